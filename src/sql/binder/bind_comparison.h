#pragma once

// Comparisons that involve rows, lists, arrays or subqueries.

#include <span>
#include <string_view>
#include <vector>

#include "sql/binder/bind_expression.h"

namespace quorate::binder {

Result<Expression> bind_row_comparison(const Clause& clause, std::string_view operator_name,
                                       const ast::Expression& left, const ast::Expression& right);

Result<Expression> bind_null_test(const Clause& clause, const ast::Expression& operand,
                                  bool is_negated);

Result<Expression> bind_distinct_test(const Clause& clause, const ast::Expression& left,
                                      const ast::Expression& right);

Result<Expression> bind_in_list(const Clause& clause, const ast::Expression& subject,
                                std::span<const ast::Expression> list);

Result<Expression> bind_between(const Clause& clause, std::span<const ast::Expression> operands,
                                bool is_symmetric);

// Requires that elements have element_type.
Result<Expression> make_array(Type element_type, std::vector<Expression> elements);

Result<Expression> make_array_comparison(StatementState& state, const ast::ArrayComparison& syntax,
                                         Expression value, Expression array);

// Returns the elements of a row constructor, with `table.*` expanded, or else operand itself.
Result<std::vector<Expression>> bind_row(const Clause& clause, const ast::Expression& operand);

}  // namespace quorate::binder
