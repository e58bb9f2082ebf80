#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tests/support/postgres_server.h"
#include "tests/types/samples.h"
#include "types/function.h"
#include "types/overload.h"

namespace quorate {

// A typed constant. NULL has no text.
struct Literal {
  Type type;
  std::optional<std::string> text = std::nullopt;

  [[nodiscard]] std::string format_sql() const;
};

// Compares this layer with PostgreSQL. Both sides' outcomes are reduced to a string: the result
// type and the text of the values, or the SQLSTATE.
class DifferentialTest : public testing::Test {
 protected:
  DifferentialTest();

  void set_time_zone(const std::string& name);

  Result<Value> parse_literal(const Literal& literal);

  // Converts each literal implicitly, as a binder does.
  Result<std::vector<Value>> convert_arguments(std::span<const Literal> literals,
                                               const Signature& signature);

  std::string query_reference(const std::string& sql);

  std::string describe_values(TypeId type, std::span<const Value> values);
  static std::string describe_error(const Error& error);
  static std::string describe_outcome(Result<std::string> outcome);

  // Expects that sql, or "SELECT expression", has the outcome actual in PostgreSQL.
  void expect_statement_outcome(const std::string& sql, const std::string& actual);
  void expect_outcome(const std::string& expression, const std::string& actual);

  static std::vector<TypeId> get_types(std::span<const Literal> literals);
  static std::string format_call(std::string_view name, CallSyntax syntax,
                                 std::span<const Literal> arguments);
  Result<std::string> evaluate_call(std::string_view name, CallSyntax syntax,
                                    std::span<const Literal> arguments);

  PostgresConnection connection_ = PostgresServer::get_shared().connect();
  EvaluationContext context_;
  SampleGenerator samples_;
};

}  // namespace quorate
