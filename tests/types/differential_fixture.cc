#include "tests/types/differential_fixture.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

#include "base/check.h"
#include "types/cast.h"
#include "types/functions/string_formatting.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

struct KnownDifference {
  // Matches the whole of "statement => PostgreSQL's outcome".
  const char* pattern;
  // The one outcome that is expected instead, or a SELECT that has it in PostgreSQL. \1 and \2 are
  // groups of pattern.
  const char* expectation;
};

// docs/types.md lists each difference.
constexpr auto kKnownDifferences = std::to_array<KnownDifference>({
    // PostgreSQL overflows silently.
    {R"(SELECT "age".*'-?infinity'.* => type 1186.*)", "error 22008"},
    {R"(SELECT "timezone"\('2562047788 hours'.* => .*)", "error 22023"},
    {R"(SELECT (.*::time without time zone [-+]) '2562047788 hours'::interval => .*)",
     R"(SELECT \1 2562047788 % 24 * interval '1 hour')"},
    {R"(SELECT '2562047788 hours'::interval (\+ .*::time without time zone) => .*)",
     R"(SELECT 2562047788 % 24 * interval '1 hour' \1)"},
    {R"(SELECT '294276-.* - .* => type 1186: <-10\d{7} days.*)", "error 22008"},
    {R"(SELECT .* - '294276-.* => type 1186: <10\d{7} days.*)", "error 22008"},
    // PostgreSQL neither pads nor escapes in this one cast.
    {R"(SELECT ((?:''|E'\\\\351')::"char")(::character\(3\)|::bpchar) => .*)",
     R"(SELECT \1::text\2)"},
    {R"(INSERT INTO target VALUES \(''::"char"\) .* => type 1042: <>)", "type 1042: <   >"},
    {R"(INSERT .*351'::"char"\) .*_1042 => error 22021)", "error 22001"},
    {R"(INSERT .*351'::"char"\) .* => type 1042: <\xE9>)", R"(type 1042: <\\351>)"},
    // The answer depends on types that only PostgreSQL has.
    {R"([^']*'\s*\+?(\d+)\s*'.* => type 2206: <[a-z_"].*)", R"(type 2206: <\1>)"},
    {R"(SELECT "trunc"\(NULL\) => error 42725)", "type 701: NULL"},
    {R"(SELECT NULL && NULL => error 42725)", "error 42804"},
    {R"(SELECT NULL \?\| NULL => error 42725)", "type 16: NULL"},
    {R"(SELECT (NULL::.* <@ NULL|NULL @> NULL::.*) => error 42725)", "error 42883"},
    // The binder handles this call.
    {R"(SELECT "pg_typeof"\(NULL\) => .*)", "type 2206: <text>"},
    // Arrays of json fail when the call is resolved, and in PostgreSQL when it is evaluated.
    {R"re(SELECT "array_(position|remove|replace)".*NULL::json\b.* => type \d+: NULL)re",
     "error 42883"},
    // Documented as unsupported.
    {R"(SELECT "to_char"\('[^']*(-|ago)[^']*'::interval.*)", "error 0A000"},
    {R"(SELECT "to_char"\('(?i:nan|-?inf|-?infinity)'.*)", "error 0A000"},
    {R"re(SELECT "(substring|regexp_replace)"\(NULL.* => type 25: NULL)re", "error 0A000"},
    {R"re(SELECT "([blr]trim|like_escape|length)".*NULL::bytea.* => type \d+: NULL)re",
     "error 0A000"},
    {R"re(SELECT "(gcd|lcm)".*NULL::numeric.* => type \d+: NULL)re", "error 0A000"},
    {R"re(SELECT "(overlaps|timezone)".*NULL::time without.* => type \d+: NULL)re", "error 0A000"},
    {R"(SELECT (NULL::bytea !?~~ .*|.* !?~~ NULL::bytea) => type 16: NULL)", "error 0A000"},
    {R"(SELECT array_agg.*\[\]\)\) input .*)", "error 0A000"},
    {R"(SELECT "array_.*\[\].* => error 42704)", "error 0A000"},
    // PostgreSQL drops the rest of the template after the overflow of a float without a fraction.
    {R"(SELECT "to_char".*(?:real|precision), '90.9%'.* => type 25: < ##\.>)", "type 25: < ##.%>"},
});

std::optional<std::string> find_expectation(const std::string& sql, const std::string& outcome) {
  for (const auto [pattern, expectation] : kKnownDifferences) {
    std::string result;
    if (RE2::Extract(fmt::format("{} => {}", sql, outcome),
                     RE2(fmt::format("^(?:{})$", pattern), RE2::Latin1), expectation, &result)) {
      return result;
    }
  }
  return std::nullopt;
}

}  // namespace

std::string Literal::format_sql() const {
  std::string constant = text ? quote_literal(*text) : "NULL";
  if (type.id == TypeId::kUnknown) return constant;
  // Without a length, "character" would mean character(1), and unquoted "bit" bit(1).
  if (type == Type{TypeId::kBit}) return constant + "::\"bit\"";
  const bool is_unbounded_bpchar = type == Type{TypeId::kBpchar};
  return fmt::format("{}::{}", constant, is_unbounded_bpchar ? "bpchar" : format_type(type));
}

DifferentialTest::DifferentialTest() {
  set_time_zone("America/New_York");
}

void DifferentialTest::set_time_zone(const std::string& name) {
  context_.time_zone = TimeZone::parse(name).value();
  CHECK(connection_.execute("SET TimeZone = " + quote_literal(name)).sqlstate.empty());
}

Result<Value> DifferentialTest::parse_literal(const Literal& literal) {
  return literal.text ? parse_text(literal.type, *literal.text, context_) : Value();
}

Result<std::vector<Value>> DifferentialTest::convert_arguments(std::span<const Literal> literals,
                                                               const Signature& signature) {
  std::vector<Value> values;
  for (const Literal& literal : literals) {
    const std::optional<Cast> cast =
        find_cast(literal.type, {signature.argument_types[values.size()]}, CastContext::kImplicit);
    CHECK(cast.has_value());
    values.push_back(TRY(cast->apply(TRY(parse_literal(literal)), context_)));
  }
  return values;
}

std::string DifferentialTest::query_reference(const std::string& sql) {
  const PostgresResult result = connection_.execute(sql);
  if (!result.sqlstate.empty()) return "error " + result.sqlstate;
  std::string outcome = fmt::format("type {}:", result.columns.front().type_oid);
  for (const PostgresResult::Row& row : result.rows) {
    for (const std::optional<std::string>& text : row) {
      outcome += text ? fmt::format(" <{}>", *text) : " NULL";
    }
  }
  return outcome;
}

std::string DifferentialTest::describe_values(TypeId type, std::span<const Value> values) {
  std::string outcome = fmt::format("type {}:", get_oid(type));
  for (const Value& value : values) {
    outcome +=
        value.is_null() ? " NULL" : fmt::format(" <{}>", format_value(type, value, context_));
  }
  return outcome;
}

std::string DifferentialTest::describe_error(const Error& error) {
  return "error " + get_sqlstate(error->code);
}

std::string DifferentialTest::describe_outcome(Result<std::string> outcome) {
  return outcome ? *std::move(outcome) : describe_error(outcome.error());
}

void DifferentialTest::expect_statement_outcome(const std::string& sql, const std::string& actual) {
  std::string expected = query_reference(sql);
  if (actual == expected) return;
  if (const std::optional<std::string> expectation = find_expectation(sql, expected)) {
    expected = expectation->starts_with("SELECT") ? query_reference(*expectation) : *expectation;
  }
  EXPECT_EQ(actual, expected) << sql;
}

void DifferentialTest::expect_outcome(const std::string& expression, const std::string& actual) {
  expect_statement_outcome("SELECT " + expression, actual);
}

std::vector<TypeId> DifferentialTest::get_types(std::span<const Literal> literals) {
  std::vector<TypeId> types(literals.size());
  std::ranges::transform(literals, types.begin(),
                         [](const Literal& literal) { return literal.type.id; });
  return types;
}

std::string DifferentialTest::format_call(std::string_view name, CallSyntax syntax,
                                          std::span<const Literal> arguments) {
  std::vector<std::string> texts(arguments.size());
  std::ranges::transform(arguments, texts.begin(), &Literal::format_sql);
  if (syntax == CallSyntax::kOperator) {
    return fmt::format("{} {} {}", texts.size() == 2 ? texts.front() : "", name, texts.back());
  }
  if (name == "array_subscript" || name == "array_slice") {
    return fmt::format("({})[{}]", texts.front(), fmt::join(texts.begin() + 1, texts.end(), ":"));
  }
  return fmt::format("\"{}\"({})", name, fmt::join(texts, ", "));
}

Result<std::string> DifferentialTest::evaluate_call(std::string_view name, CallSyntax syntax,
                                                    std::span<const Literal> arguments) {
  const auto resolve = syntax == CallSyntax::kOperator ? resolve_operator : resolve_function;
  const Function function = TRY(resolve(name, get_types(arguments)));
  const Value result =
      TRY(function.evaluate(TRY(convert_arguments(arguments, function)), context_));
  return describe_values(function.result_type.id, {&result, 1});
}

}  // namespace quorate
