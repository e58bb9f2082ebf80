#pragma once

// The passes over existing rows that schema changes make.
//
// Inside the transaction that changes the schema, a pass reads with ReadMode::kExclusive, so that
// every writer that still has the old schema conflicts with it, unless the commit accounts for
// those writers (schema_proposal.h). After that transaction has committed, a snapshot is enough,
// because all later writes follow the new schema.

#include <absl/functional/function_ref.h>

#include <functional>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/catalog/statement_context.h"
#include "sql/table/row_decoder.h"

namespace quorate {

// The first row_limit rows whose keys are at least first_key, and below end_key if that is present.
struct ScanExtent {
  std::string first_key;
  std::optional<std::string> end_key;
  std::size_t row_limit = std::numeric_limits<std::size_t>::max();
};

// The first_key that continues a scan, or nullopt if it reached the end of its keys.
using NextKey = std::optional<std::string>;

using RowVisitor = absl::FunctionRef<Result<void>(std::string_view row_key, std::vector<Value>&)>;

// Calls visit with the given columns of each row.
Result<NextKey> scan_table(StatementContext& context, const TableSchema& table,
                           std::span<const std::uint16_t> column_indexes, ReadMode mode,
                           RowVisitor visit, const ScanExtent& extent = {});

// Fails if a row violates a NOT NULL, CHECK or foreign key constraint of table.
Result<NextKey> validate_table(StatementContext& context, const TableSchema& table, ReadMode mode,
                               ReadMode parent_mode, const ScanExtent& extent = {});

// Fails if a row violates the CHECK constraint or foreign key constraint_id.
Result<NextKey> validate_rows(StatementContext& context, const TableSchema& table,
                              ObjectId constraint_id, ReadMode mode, const ScanExtent& extent = {});

Result<void> validate_not_null(StatementContext& context, const TableSchema& table,
                               std::uint16_t column_index, ReadMode mode);

// Gives table new, empty trees, and drops those that it had.
Result<void> replace_trees(StatementContext& context, TableSchema& table);
Result<void> drop_trees(Transaction& transaction, const TableSchema& table);

using RowConverter = std::function<Result<void>(std::vector<Value>&)>;

// Copies the rows of old_table to new trees of new_table, which starts with the same trees.
// convert_row, if given, turns a row of one into a row of the other.
Result<void> rewrite_table(StatementContext& context, const TableSchema& old_table,
                           TableSchema& new_table, const RowConverter& convert_row = {});

}  // namespace quorate
