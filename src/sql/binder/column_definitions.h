#pragma once

// The functions in FROM whose columns the query defines: routines that return the type record, and
// json_to_record with its relatives.

#include <optional>
#include <span>

#include "sql/binder/bind_expression.h"
#include "sql/binder/bind_from.h"

namespace quorate::binder {

// Gives the record that function returns the fields of definitions.
Result<void> define_result_columns(StatementState& state,
                                   std::span<const ast::FunctionColumn> definitions,
                                   BoundFrom& function);

// If function converts JSON to records, returns one with a row for each of their JSON objects.
[[nodiscard]] std::optional<ast::TableFunction> find_json_source(
    const StatementState& state, const ast::TableFunction& function);

// Returns the result of function. objects is that of find_json_source.
Result<BoundFrom> expand_json_records(const Clause& clause, const ast::TableFunction& function,
                                      BoundFrom objects);

}  // namespace quorate::binder
