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

// Matches "statement | expected outcome | actual outcome". docs/types.md lists each difference.
constexpr auto kKnownDifferences = std::to_array<const char*>({
    // PostgreSQL overflows silently.
    R"(^SELECT "age".*infinity.*actual error 22008)",
    R"(^SELECT ("timezone".|.*::time without time zone).*'2562047788 hours')",
    R"('2562047788 hours'::interval \+ .*::time without)",
    R"('294276-.*expected type 1186.*actual error 22008)",
    // PostgreSQL neither pads nor escapes in this one cast.
    R"(('|351')::"char"(::character.3.|::bpchar|. RETURNING value AS target_1042) )",
    // The answer depends on types that only PostgreSQL has.
    R"(expected type 2206: <[a-z_"].*actual type 2206: <\d+>)",
    R"(^SELECT (NULL \S+ NULL|"trunc".NULL.) \| expected error 42725)",
    R"((<@|@>) .*expected error 42725 \| actual error 42883)",
    R"(^SELECT "pg_typeof".NULL. )",
    // RE2 gives an ambiguous group its first alternative, and PostgreSQL its longest.
    R"(\(a\|ab\)\(b\?\))",
    // Arrays of json fail when the call is resolved, and in PostgreSQL when it is evaluated.
    R"(^SELECT "array_.*NULL::json.*actual error 42883)",
    // Of duplicate keys in json, only the last is searched for the rest of a path.
    R"(("a".*"a"|"b".*"b"|"ab".*"ab"|"1".*"1").*::json( #>|, ).*actual type \d+: NULL$)",
    // A LIKE pattern that ends in its escape character fails only if matching reaches that far.
    R"(~~.*\\'::text \| expected (error 22025|type 16: <.> \| actual error 22025))",
    // Documented as unsupported.
    R"(^SELECT "to_char".*(::interval|::real|::double|'NaN'|'Infinity'|'-inf').*error 0A000$)",
    R"(^SELECT .(substring|regexp_replace)..NULL.*expected type 25: NULL \| actual error 0A000)",
    R"(^SELECT array_agg.*\[\].*actual error 0A000)",
    R"(^SELECT .*NULL::(bytea|numeric|time without).*expected type \d+: NULL \| actual error 0A000)",
    R"(\[\].*expected error 42704 \| actual error 0A000)",
});

bool is_known_difference(const std::string& difference) {
  return std::ranges::any_of(kKnownDifferences, [&](const char* pattern) {
    return RE2::PartialMatch(difference, RE2(pattern, RE2::Latin1));
  });
}

}  // namespace

std::string Literal::format_sql() const {
  std::string constant = text ? quote_literal(*text) : "NULL";
  if (type.id == TypeId::kUnknown) return constant;
  // Without a length, "character" would mean character(1).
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
  const std::string expected = query_reference(sql);
  if (actual == expected) return;
  const std::string difference = fmt::format("{} | expected {} | actual {}", sql, expected, actual);
  if (!is_known_difference(difference)) ADD_FAILURE() << difference;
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
