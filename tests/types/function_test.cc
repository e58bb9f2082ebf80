#include "types/function.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "tests/types/differential_fixture.h"
#include "types/functions/registry.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

using enum TypeId;
using Texts = std::vector<std::string>;

constexpr int kCallsPerOverload = 120;

// Returns the meaningful values of a text parameter that is a keyword or a pattern.
Texts get_vocabulary(std::string_view name, std::size_t index, const Overload& overload) {
  const bool is_regex = name.starts_with("regexp") || name == "substring" || name == "~" ||
                        name == "~*" || name == "!~" || name == "!~*";
  if (name == "date_trunc" && index == 0) {
    return {"us",      "milliseconds", "second", "minute",  "Hour",       "day", "week", "month",
            "quarter", "year",         "decade", "century", "millennium", "dow", "x"};
  }
  if (name == "extract" || name == "date_part") {
    return {
        "microseconds",    "ms",      "second",  "minute", "hour",    "day",        "week",
        "MONTH",           "quarter", "years",   "decade", "century", "millennium", "dow",
        "isodow",          "doy",     "isoyear", "epoch",  "julian",  "timezone",   "timezone_hour",
        "timezone_minute", "x"};
  }
  if (name == "timezone" || name == "date_trunc") {
    return {"UTC", "europe/berlin", "Asia/Kolkata", "PST", "CET", "+05:30", "UTC+3", "x/y"};
  }
  if (name == "encode" || (name == "decode" && index == 1)) return {"hex", "base64", "ESCAPE", "x"};
  if (name == "decode") return {"", "00ff", "YWJj", "YQ==", "YQ", "a\\001", "0g"};
  if (name.starts_with("convert") && index == 1) return {"UTF8"};
  if (name == "format" && index == 0) {
    return {"%s", "%L and %I", "%2$s %1$s %s", "100%% |%-5s|%5s|", "%", "%d", "%0$s", "plain"};
  }
  if (name == "like_escape" && index == 1) return {"", "a", "\\", "é", "ab"};
  if (name == "to_char" &&
      get_type_info(overload.parameter_types[0]).category == TypeCategory::kNumeric) {
    return {"9",        "999",      "000",      "9099",         "FM999",          "999.99",
            "990.00",   "FM999.99", "FM990.09", "9,999,999.99", "FM9G999G990D00", "$9,999.00",
            "FM$0,000", "90.9%"};
  }
  if (name == "to_char" && overload.parameter_types[0] == kInterval) {
    return {"HH24:MI:SS", "YYYY-MM-DD HH12 MS US", "FMHH24\"h\" SSSS"};
  }
  if (name == "to_char") {
    return {"",
            "YYYY-MM-DD HH24:MI:SS.US",
            "YYYY-MM-DD\"T\"HH24:MI:SS.MSOF",
            "Day, DD Month YY BC",
            "FMDay, FMDDth FMMonth YYY",
            "dy DY mon MON month",
            "HH12:MI am PM hh TZ tz TZH:TZM",
            "IYYY-IW-ID IY Q WW W DDD D J",
            "FF1 FF3 FF6 FMMS SSSS Y DDTH",
            "yyyymmdd \\\"x"};
  }
  if (is_regex && index == 1) {
    return {"a",      "^a.*b$",  "(a|ba)(b?)", "[[:upper:]]+", "\\s+", "a*",      "",
            "\\w+?",  "(a)|(b)", "[^a,]",      "é{1,2}",       "É",    "\\ya\\y", "(?i)A",
            "[\\s,]", "(",       "\\\\",       "(?:a )+\\Z"};
  }
  if (name == "regexp_replace" && index == 2) return {"", "X", "<\\&>", "\\2\\1", "\\\\\\x"};
  if (is_regex && index >= 2) return {"", "g", "i", "gi", "z"};
  return {};
}

// Excludes what cannot be compared call by call. Other tests cover these functions.
bool is_compared_by_call(std::string_view name, const Overload& overload) {
  static const std::set<std::string_view> kExcluded = {"random",
                                                       "gen_random_uuid",
                                                       "gen_random_bytes",
                                                       "gen_salt",
                                                       "crypt",
                                                       "digest",
                                                       "hmac",
                                                       "now",
                                                       "transaction_timestamp",
                                                       "statement_timestamp",
                                                       "clock_timestamp",
                                                       "similar_to_escape",
                                                       "to_date",
                                                       "pg_partition_ancestors",
                                                       "generate_series"};
  const std::vector<TypeId>& types = overload.parameter_types;
  return !kExcluded.contains(name) && !name.starts_with('_') && !name.starts_with("uuid_") &&
         std::ranges::count(types, kRegproc) == 0 &&
         std::ranges::count(types, kRegprocedure) == 0 &&
         std::ranges::count(types, kAnyEnum) == 0 && std::ranges::count(types, kRecord) == 0 &&
         !(name == "age" && types.size() == 1) && !(name == "to_timestamp" && types.size() == 2);
}

class FunctionTest : public DifferentialTest {
 protected:
  // Visits in a fixed order, which the order of the hash table is not.
  template <typename Routine, typename Visitor>
  static void visit_overloads(const OverloadTable<Routine>& table, Visitor visit) {
    std::multimap<std::string_view, const Overload*> overloads;
    table.visit_overloads([&](std::string_view name, const Overload& overload, bool is_supported) {
      if (is_supported && is_compared_by_call(name, overload)) overloads.emplace(name, &overload);
    });
    ASSERT_FALSE(overloads.empty());
    for (const auto& [name, overload] : overloads) {
      visit(name, *overload);
    }
  }

  std::vector<TypeId> choose_types(const Overload& overload) {
    std::vector<TypeId> types = overload.parameter_types;
    if (overload.is_variadic) {
      types.resize(types.size() + samples_.generate_index(4), TypeId{types.back()});
    }
    const TypeId element_type = samples_.choose_element(std::array{kInt4, kText});
    for (TypeId& type : types) {
      if (type == kAnyArray || type == kAnyCompatibleArray) {
        type = *find_array_type(element_type);
      } else if (type == kAnyCompatible) {
        type = element_type;
      } else if (get_type_info(type).category == TypeCategory::kPseudo) {
        type = samples_.choose_element(get_sampled_types());
      }
    }
    return types;
  }

  std::vector<Literal> generate_arguments(std::string_view name, const Overload& overload,
                                          std::span<const TypeId> types) {
    std::vector<Literal> arguments;
    for (const TypeId type : types) {
      Texts texts;
      if (type == kText || type == kName) texts = get_vocabulary(name, arguments.size(), overload);
      if (type == kInt4 && (name == "repeat" || name.ends_with("pad"))) {
        texts = {"-1", "0", "1", "5", "12"};
      }
      // PostgreSQL 15 overflows silently on larger fields.
      if (name == "make_interval") texts = {"-70", "0", "1", "13", "100000"};
      Literal& argument = arguments.emplace_back(Literal{.type = {type}});
      if (samples_.generate_index(20) == 0) continue;
      argument.text = texts.empty() ? samples_.generate_text(type) : samples_.choose_element(texts);
    }
    return arguments;
  }

  void compare_calls(const OverloadTable<Function>& table, CallSyntax syntax) {
    visit_overloads(table, [&](std::string_view name, const Overload& overload) {
      for (int count = 0; count < kCallsPerOverload; ++count) {
        const auto arguments = generate_arguments(name, overload, choose_types(overload));
        expect_outcome(format_call(name, syntax, arguments),
                       describe_outcome(evaluate_call(name, syntax, arguments)));
      }
    });
  }

  // Calls each name with NULLs of arbitrary types, and compares the result type or the error.
  void compare_resolution(const OverloadTable<Function>& table, CallSyntax syntax) {
    visit_overloads(table, [&](std::string_view name, const Overload& overload) {
      // The binder checks the types of subscripts.
      if (name == "array_subscript" || name == "array_slice") return;
      for (int count = 0; count < 30 && !overload.parameter_types.empty(); ++count) {
        std::vector<Literal> arguments;
        for (const TypeId type : choose_types(overload)) {
          const TypeId other_type = samples_.choose_element(get_sampled_types());
          arguments.push_back({{samples_.choose_element(std::array{type, kUnknown, other_type})}});
        }
        // OVERLAPS with an interval is not supported.
        if (name == "overlaps" && std::ranges::count(get_types(arguments), kInterval) > 0) continue;
        expect_outcome(format_call(name, syntax, arguments),
                       describe_outcome(evaluate_call(name, syntax, arguments)));
      }
    });
  }

  Result<std::string> evaluate_aggregate(std::string_view name, std::span<const TypeId> types,
                                         const std::vector<std::vector<Literal>>& rows) {
    const Aggregate aggregate = TRY(resolve_aggregate(name, types));
    const std::unique_ptr<Accumulator> accumulator = aggregate.create_accumulator();
    for (const std::vector<Literal>& row : rows) {
      TRY(accumulator->add_row({TRY(convert_arguments(row, aggregate)), aggregate, context_}));
    }
    const Value result = TRY(accumulator->compute_result());
    return describe_values(aggregate.result_type.id, {&result, 1});
  }

  Result<std::string> evaluate_set_function(std::string_view name,
                                            std::span<const Literal> literals) {
    const SetFunction function = TRY(resolve_set_function(name, get_types(literals)));
    const std::vector<Value> arguments = TRY(convert_arguments(literals, function));
    std::vector<Value> values;
    if (std::ranges::none_of(arguments, &Value::is_null)) {
      const auto generator = TRY(function.create_generator({arguments, function, context_}));
      for (std::vector<Value> row(function.columns.size()); TRY(generator->generate_row(row));) {
        values.insert(values.end(), row.begin(), row.end());
      }
    }
    // A second column always has the text format of the first.
    return describe_values(function.result_type.id, values);
  }

  void compare_set_function(std::string_view name, const std::vector<Literal>& arguments) {
    expect_outcome("* FROM " + format_call(name, CallSyntax::kFunction, arguments),
                   describe_outcome(evaluate_set_function(name, arguments)));
  }
};

TEST_F(FunctionTest, OperatorsMatchPostgres) {
  compare_calls(get_registry().operators, CallSyntax::kOperator);
}

TEST_F(FunctionTest, FunctionsMatchPostgres) {
  compare_calls(get_registry().functions, CallSyntax::kFunction);
}

TEST_F(FunctionTest, OverloadResolutionMatchesPostgres) {
  compare_resolution(get_registry().operators, CallSyntax::kOperator);
  compare_resolution(get_registry().functions, CallSyntax::kFunction);
}

// A missing overload would be reported as nonexistent, or replaced by another one through a cast.
TEST_F(FunctionTest, EveryOverloadOfAKnownNameIsRegistered) {
  std::map<std::string, std::set<std::string>> registered;
  std::set<std::string> unsupported_names;
  const auto collect_overload = [&](const std::string& name, const Overload& overload,
                                    bool is_supported) {
    if (!is_supported && overload.is_variadic) unsupported_names.insert(name);
    std::vector<std::uint32_t> oids(overload.parameter_types.size());
    std::ranges::transform(overload.parameter_types, oids.begin(), get_oid);
    registered[name].insert(fmt::to_string(fmt::join(oids, " ")));
  };
  get_registry().functions.visit_overloads(collect_overload);
  get_registry().operators.visit_overloads(collect_overload);
  get_registry().aggregates.visit_overloads(collect_overload);
  get_registry().set_functions.visit_overloads(collect_overload);

  std::vector<std::uint32_t> known_oids;
  for (const TypeInfo& type : get_all_types()) {
    known_oids.push_back(get_oid(type.id));
  }
  // Comparisons among date and time types go through find_comparison_conversion.
  const PostgresResult overloads = connection_.execute(fmt::format(R"(
      SELECT name, array_to_string(types, ' '), types::regtype[] FROM (
        SELECT proname AS name, proargtypes::oid[] AS types FROM pg_proc
        WHERE provariadic IN (0, 2276)
        UNION SELECT oprname, array_remove(ARRAY[oprleft, oprright], 0) FROM pg_operator
        WHERE oprresult <> 16 OR NOT ARRAY[oprleft, oprright] <@ '{{1082, 1114, 1184, 30}}'
      ) overloads WHERE types <@ '{{{}}}')",
                                                                   fmt::join(known_oids, ",")));
  ASSERT_GT(overloads.rows.size(), 1000U) << overloads.error_message;
  for (const PostgresResult::Row& row : overloads.rows) {
    const auto signatures = registered.find(*row[0]);
    EXPECT_TRUE(signatures == registered.end() || unsupported_names.contains(*row[0]) ||
                signatures->second.contains(*row[1]))
        << "missing " << *row[0] << *row[2];
  }
}

TEST_F(FunctionTest, AggregatesMatchPostgres) {
  visit_overloads(get_registry().aggregates, [&](std::string_view name, const Overload& overload) {
    for (int count = 0; count < kCallsPerOverload && !overload.parameter_types.empty(); ++count) {
      const std::vector<TypeId> types = choose_types(overload);
      std::vector<std::vector<Literal>> rows;
      Texts row_texts;
      for (std::size_t index = samples_.generate_index(5); index < 5; ++index) {
        rows.push_back(generate_arguments(name, overload, types));
        row_texts.push_back(format_call("", CallSyntax::kFunction, rows.back()).substr(2));
      }
      const bool is_empty = count == 0;
      if (is_empty) rows.clear();
      expect_outcome(
          fmt::format("{}(column1{}) FROM (VALUES {}) input WHERE {}", name,
                      types.size() == 2 ? ", column2" : "", fmt::join(row_texts, ", "), !is_empty),
          describe_outcome(evaluate_aggregate(name, types, rows)));
    }
  });
}

TEST_F(FunctionTest, SetFunctionsMatchPostgres) {
  visit_overloads(
      get_registry().set_functions, [&](std::string_view name, const Overload& overload) {
        for (int count = 0; count < kCallsPerOverload; ++count) {
          compare_set_function(name, generate_arguments(name, overload, choose_types(overload)));
        }
      });
  const auto compare_series = [this](TypeId type, TypeId step_type, const Texts& texts) {
    std::vector<Literal> arguments;
    for (const std::string& text : texts) {
      arguments.push_back({{arguments.size() < 2 ? type : step_type}, text});
    }
    compare_set_function("generate_series", arguments);
  };
  compare_series(kInt4, kInt4, {"1", "3"});
  compare_series(kInt4, kInt4, {"3", "1"});
  compare_series(kInt4, kInt4, {"9", "1", "-4"});
  compare_series(kInt4, kInt4, {"1", "3", "0"});
  compare_series(kInt8, kInt8, {"9223372036854775806", "9223372036854775807"});
  compare_series(kNumeric, kNumeric, {"0.5", "2", "0.75"});
  compare_series(kNumeric, kNumeric, {"1", "NaN"});
  compare_series(kTimestamp, kInterval, {"2024-01-31", "2024-05-01", "1 month"});
  compare_series(kDate, kInterval, {"2024-03-12", "2024-03-08", "-1 day"});
}

TEST_F(FunctionTest, TemplatesParseAsInPostgres) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"2024-02-29 13:04:05.12", "YYYY-MM-DD HH24:MI:SS.MS"},
      {"20240301", "YYYYMMDD"},
      {"5/3/24", "DD.MM.YY"},
      {"05 Dec 2000 12:30 am", "DD Mon YYYY HH:MI AM"},
      {"MARCH  2021", "Month YYYY"},
      {"2023-02-29", "YYYY-MM-DD"},
      {"2024-13-01", "YYYY-MM-DD"},
      {"2024-01-01T25", "YYYY-MM-DD\"T\"HH24"},
      {"2024 Foo", "YYYY Mon"},
      {"x", "YYYY"},
      {"2024 1.000005", "YYYY SS.US"}};
  for (const auto& [text, format] : cases) {
    for (const std::string_view name : {"to_date", "to_timestamp"}) {
      const std::vector<Literal> arguments = {{{kText}, text}, {{kText}, format}};
      expect_outcome(format_call(name, CallSyntax::kFunction, arguments),
                     describe_outcome(evaluate_call(name, CallSyntax::kFunction, arguments)));
    }
  }
}

std::string generate_regex(std::mt19937_64& random, int depth, std::string_view laziness) {
  const auto choose = [&](std::initializer_list<std::string_view> choices) {
    return std::string(*(choices.begin() + (random() % choices.size())));
  };
  std::string pattern;
  for (std::uint64_t atom_count = 1 + (random() % 3); atom_count > 0; --atom_count) {
    pattern += depth > 0 && random() % 2 == 0
                   ? choose({"(", "(", "(?:"}) + generate_regex(random, depth - 1, laziness) + ")"
                   : choose({"a", "b", "a", "b", ".", "[ab]", "c"});
    if (random() % 5 < 2) pattern += choose({"?", "*", "+", "{1,2}"}).append(laziness);
    if (atom_count > 1 && random() % 6 == 0) pattern += "|";
  }
  return pattern;
}

TEST_F(FunctionTest, RegexGroupsMatchPostgresOrAreUnsupported) {
  constexpr int kCallCount = 20'000;
  std::mt19937_64 random(GTEST_FLAG_GET(random_seed));
  int compared_count = 0;
  for (int count = 0; count < kCallCount; ++count) {
    std::string text(random() % 7, 'a');
    std::ranges::generate(text, [&] { return "aabbc"[random() % 5]; });
    const std::vector<Literal> arguments = {
        {{kText}, text}, {{kText}, generate_regex(random, 2, count % 5 == 0 ? "?" : "")}};
    Result<std::string> outcome = evaluate_call("regexp_match", CallSyntax::kFunction, arguments);
    if (!outcome && outcome.error()->code == ErrorCode::kFeatureNotSupported) continue;
    ++compared_count;
    expect_outcome(format_call("regexp_match", CallSyntax::kFunction, arguments),
                   describe_outcome(std::move(outcome)));
  }
  EXPECT_GT(compared_count, kCallCount / 2);
}

TEST_F(FunctionTest, EveryShortLikePatternMatchesPostgres) {
  Texts patterns = {""};
  for (std::size_t index = 0; patterns[index].size() < 5; ++index) {
    for (const char character : {'a', '%', '_', '\\'}) {
      patterns.push_back(patterns[index] + character);
    }
  }
  for (const std::string& pattern : patterns) {
    for (const char* text : {"", "a", "ba", "a\\a"}) {
      const std::vector<Literal> operands = {{{kText}, text}, {{kText}, pattern}};
      expect_outcome(format_call("~~", CallSyntax::kOperator, operands),
                     describe_outcome(evaluate_call("~~", CallSyntax::kOperator, operands)));
    }
  }
}

TEST_F(FunctionTest, EveryZoneAbbreviationMatchesPostgres) {
  const PostgresResult abbreviations =
      connection_.execute("SELECT abbrev FROM pg_timezone_abbrevs");
  ASSERT_GT(abbreviations.rows.size(), 150U);
  for (const PostgresResult::Row& row : abbreviations.rows) {
    for (const char* time : {"1900-01-01 12:00", "1991-12-01 12:00", "2005-07-01 12:00",
                             "2012-07-01 12:00", "2014-10-26 01:30", "2031-05-06 12:00"}) {
      for (const auto& [type, text] :
           {std::pair(kTimestamp, std::string(time)),
            std::pair(kTimestampTz, fmt::format("{} {}", time, *row[0]))}) {
        const std::vector<Literal> arguments = {{{kText}, row[0]}, {{type}, text}};
        expect_outcome(
            format_call("timezone", CallSyntax::kFunction, arguments),
            describe_outcome(evaluate_call("timezone", CallSyntax::kFunction, arguments)));
      }
    }
  }
}

TEST_F(FunctionTest, SimilarToMatchesPostgres) {
  const Function translate = resolve_function("similar_to_escape", std::array{kText}).value();
  for (const std::string pattern :
       {"a%", "_b%", "%(a|b){2}%", "[a_]+", "a.%", "%\\%%", "[^[:lower:]]%"}) {
    const Value regex =
        translate.evaluate(std::array{Value::from_string(pattern)}, context_).value();
    for (int count = 0; count < kCallsPerOverload; ++count) {
      const std::vector<Literal> operands = {{{kText}, samples_.generate_text(kText)},
                                             {{kText}, std::string(regex.get_string())}};
      expect_outcome(fmt::format("{} SIMILAR TO '{}'", operands[0].format_sql(), pattern),
                     describe_outcome(evaluate_call("~", CallSyntax::kOperator, operands)));
    }
  }
}

}  // namespace
}  // namespace quorate
