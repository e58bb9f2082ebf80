#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/binder/extracted_calls.h"
#include "sql/binder/scope.h"
#include "sql/binder/statement_state.h"
#include "sql/parser/ast.h"

namespace quorate::binder {

// The part of a statement that an expression is in.
struct Clause {
  StatementState& state;
  const Scope& scope;
  // For errors, such as "WHERE".
  std::string_view name;
  // Required by the next three fields.
  ExtractedCalls* calls = nullptr;
  bool allows_aggregates = false;
  bool allows_windows = false;
  bool allows_set_functions = false;
  // False for a stored expression.
  bool allows_subqueries_and_parameters = true;
};

// The result can have the unknown type only if it is a literal or a parameter.
Result<Expression> bind_expression(const Clause& clause, const ast::Expression& expression);
Result<std::vector<Expression>> bind_expressions(const Clause& clause,
                                                 std::span<const ast::Expression> expressions);

// Fails if argument, an argument of the boolean construct, reads a set-returning call.
Result<void> check_returns_no_set(const Clause& clause, const Expression& argument,
                                  std::string_view construct);

// Binds an argument of construct that must be boolean.
Result<Expression> bind_condition(const Clause& clause, const ast::Expression& expression,
                                  std::string_view construct);
Result<std::vector<Expression>> bind_conjuncts(const Clause& clause,
                                               const std::optional<ast::Expression>& condition);

// Binds the argument of LIMIT, OFFSET or a frame bound, which cannot read slots from first_slot on.
Result<std::optional<Expression>> bind_row_count(const Clause& clause,
                                                 const std::optional<ast::Expression>& count,
                                                 Slot first_slot);

// Returns the result of make_body, which can copy its argument as often as it needs subject.
// subject is still evaluated once.
Result<Expression> share_subject(
    Expression subject, absl::FunctionRef<Result<Expression>(const Expression&)> make_body);

// Also records the dependency of stored SQL on a user type.
Result<Type> bind_type_name(StatementState& state, const ast::TypeName& name);

}  // namespace quorate::binder
