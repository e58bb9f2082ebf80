#pragma once

// The detail of a violation shows values only to a role that may select from their table.

#include <span>
#include <string>

#include "base/result.h"
#include "sql/catalog/statement_context.h"

namespace quorate {

// Returns whether the values of a row caused error, so that the transaction itself still works.
[[nodiscard]] bool is_row_error(const Error& error);

// Fails with kNotNullViolation. TableWriter checks this itself; call it before evaluating CHECK
// constraints or looking for a conflict, so that errors come in PostgreSQL's order.
Result<void> check_not_null(StatementContext& context, const TableSchema& table,
                            std::span<const Value> row);

// Returns the detail of an error about row.
std::string describe_failing_row(StatementContext& context, const TableSchema& table,
                                 std::span<const Value> row);

// Returns the kCheckViolation for row.
Failure make_check_violation(StatementContext& context, const TableSchema& table,
                             const CheckConstraint& check, std::span<const Value> row);

// Returns the kUniqueViolation for key, a result of IndexEncoder::describe_key.
Failure make_unique_violation(const StatementContext& context, const TableSchema& table,
                              const IndexSchema& index, std::string_view key);

// Returns text such as `Key (a, b)=(1, 2)`. key has one value for each of column_indexes.
std::string describe_key(StatementContext& context, const TableSchema& table,
                         std::span<const std::uint16_t> column_indexes, std::span<const Value> key);

}  // namespace quorate
