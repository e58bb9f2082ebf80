#pragma once

// Builds typed expressions from bound operands: casts, calls and operators.

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/binder/statement_state.h"
#include "types/cast.h"

namespace quorate::binder {

[[nodiscard]] bool is_untyped_parameter(const Expression& expression);

// Returns the type of the elements if type is an array of a domain, or a domain over such an array.
[[nodiscard]] std::optional<Type> find_element_domain(const StatementState& state, Type type);

[[nodiscard]] std::vector<TypeId> get_type_ids(std::span<const Expression> expressions);

// Converts expression to target, and infers the type of an untyped parameter. Keeps the typmod of
// expression if target has none. Fails with kCannotCoerce.
Result<Expression> coerce_expression(StatementState& state, Expression expression, Type target,
                                     CastContext cast_context = CastContext::kImplicit);

// Converts as an assignment does. Fails with kDatatypeMismatch; subject names the target there.
Result<Expression> coerce_assignment(StatementState& state, Expression expression, Type target,
                                     std::string_view subject);

// Makes an untyped literal or parameter text.
Result<void> resolve_unknown_type(StatementState& state, Expression& expression);

// Converts each of arguments to the corresponding one of types.
Result<void> coerce_arguments(StatementState& state, std::span<Expression> arguments,
                              std::span<const TypeId> types);

// If an operand is an array of a domain, reads the untyped ones that types make such an array, or
// an element, with the typmod of the domain.
Result<void> read_domain_operands(StatementState& state, std::span<Expression> operands,
                                  std::span<const TypeId> types);

// Converts an operand of a comparison to the type that the operator takes.
Result<void> coerce_compared_value(StatementState& state, Expression& value, TypeId type);

// Converts expressions to their common type, and returns it. construct is for errors.
Result<Type> coerce_to_common_type(StatementState& state, std::span<Expression* const> expressions,
                                   std::string_view construct);
Result<Type> coerce_to_common_type(StatementState& state, std::span<Expression> expressions,
                                   std::string_view construct);

// Fails unless values of type can be sorted and grouped.
Result<void> check_comparable(TypeId type);

// Converts the arguments, and evaluates the call now if its result cannot vary.
Result<Expression> make_call(StatementState& state, std::string name, Function function,
                             std::vector<Expression> arguments);

Result<Expression> make_operator(StatementState& state, std::string_view name,
                                 std::vector<Expression> operands);
Result<Expression> make_operator(StatementState& state, std::string_view name, Expression left,
                                 Expression right);

struct ResolvedPredicate {
  plan::Predicate predicate;
  TypeId left_type;
  TypeId right_type;
};

// Resolves a binary operator, and fails unless it is boolean.
Result<ResolvedPredicate> resolve_predicate(std::string_view name, TypeId left_type,
                                            TypeId right_type);

}  // namespace quorate::binder
