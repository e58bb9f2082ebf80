#pragma once

// A value that does not fit in its row is stored in TableSchema::overflow_tree, as chunks keyed by
// a UniqueId and a chunk number. The row keeps a reference: the id and the size of the value.

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "base/result.h"
#include "sql/catalog/statement_context.h"

namespace quorate {

// Moves the largest of fields to the overflow tree until fields has at most max_size bytes. If
// that does not suffice, moves all of them as one value (see row_format.h).
Result<void> move_fields_to_overflow(StatementContext& context, const TableSchema& table,
                                     std::size_t max_size, std::string& fields);

Result<std::string> read_overflow_value(StatementContext& context, const TableSchema& table,
                                        std::string_view reference);

// Returns the fields of a row that is being replaced or deleted. If they are one overflow value,
// erases that, and the result points into buffer.
Result<std::string_view> take_fields(StatementContext& context, const TableSchema& table,
                                     std::string_view row_value, std::string& buffer);

// Calls visit with the key of each chunk that the value of a stored row refers to.
Result<void> visit_overflow_chunks(StatementContext& context, const TableSchema& table,
                                   std::string_view row_value,
                                   absl::FunctionRef<Result<void>(std::string_view)> visit);

Result<void> erase_overflow_value(StatementContext& context, const TableSchema& table,
                                  std::string_view reference);

}  // namespace quorate
