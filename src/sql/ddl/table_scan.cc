#include "sql/ddl/table_scan.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <numeric>

#include "sql/ddl/stored_expression.h"
#include "sql/table/foreign_key.h"
#include "sql/table/index_key.h"
#include "sql/table/index_shards.h"
#include "sql/table/table_writer.h"

namespace quorate {
namespace {

Result<void> report_duplicate(StatementContext& context, const TableSchema& table,
                              const IndexSchema& index, std::span<const Value> row) {
  const std::string key = TRY(IndexEncoder(table, index).describe_key(context, row));
  return Failure(Error({.code = ErrorCode::kUniqueViolation,
                        .message = fmt::format(R"(could not create unique index "{}")", index.name),
                        .detail = fmt::format("Key {} is duplicated.", key),
                        .table_name = table.name,
                        .constraint_name = index.name}));
}

Result<NextKey> validate_check(StatementContext& context, const TableSchema& table,
                               const CheckConstraint& check, ReadMode mode,
                               const ScanExtent& extent) {
  const RowExpression condition = TRY(bind_check(context, table, check.sql));
  const auto visit = [&](std::string_view, std::vector<Value>& row) -> Result<void> {
    const Value result = TRY(condition.evaluate(context, row));
    if (result.is_null() || result.get_bool()) return {};
    return Failure(Error(
        {.code = ErrorCode::kCheckViolation,
         .message = fmt::format(R"(check constraint "{}" of relation "{}" is violated by some row)",
                                check.name, table.name),
         .table_name = table.name,
         .constraint_name = check.name}));
  };
  return scan_table(context, table, condition.get_column_indexes(), mode, visit, extent);
}

Result<NextKey> validate_foreign_key(StatementContext& context, const TableSchema& table,
                                     const ForeignKey& foreign_key, ReadMode mode,
                                     const ScanExtent& extent) {
  const ReadMode parent_mode =
      mode == ReadMode::kSnapshot ? mode : get_parent_read_mode(foreign_key);
  const auto visit = [&](std::string_view, std::vector<Value>& row) -> Result<void> {
    const std::vector<Value> key = select_values(row, foreign_key.column_indexes);
    if (std::ranges::any_of(key, &Value::is_null) ||
        TRY(has_parent_row(context, foreign_key, key, parent_mode))) {
      return {};
    }
    return make_missing_parent_violation(context, {&table, &foreign_key}, key);
  };
  return scan_table(context, table, foreign_key.column_indexes, mode, visit, extent);
}

// Concurrent writers have already added some entries of an incomplete index.
Result<void> add_missing_entry(StatementContext& context, const TableSchema& table,
                               const IndexSchema& index, StoredRow entry) {
  const bool may_be_in_other_shard = index.is_sharded && !index.is_readable;
  if (may_be_in_other_shard && TRY(find_index_entry(context, index, entry.key))) return {};
  if (TRY(insert_index_entry(context, index, entry.key, entry.value)) ||
      TRY(find_index_entry(context, index, entry.key)) == entry.value) {
    return {};
  }
  const auto report_row = [&](std::string_view, std::vector<Value>& row) {
    return report_duplicate(context, table, index, row);
  };
  TRY(scan_table(context, table, index.get_column_indexes(), ReadMode::kSnapshot, report_row,
                 {.first_key = std::string(TRY(get_row_key(table, index, entry)))}));
  return {};
}

// Passes the entries to consume in key order. Unlike a sort, this never holds the event loop.
template <typename Mapped, typename Consume>
Result<void> drain_entries(absl::btree_map<std::string, Mapped>& entries, Consume consume) {
  for (auto entry = entries.begin(); entry != entries.end(); entry = entries.erase(entry)) {
    TRY(consume(entry->first, entry->second));
  }
  return {};
}

}  // namespace

Result<NextKey> scan_table(StatementContext& context, const TableSchema& table,
                           std::span<const std::uint16_t> column_indexes, ReadMode mode,
                           RowVisitor visit, const ScanExtent& extent) {
  ColumnMask columns(table.columns.size());
  for (const std::uint16_t column_index : column_indexes) {
    columns[column_index] = true;
  }
  const RowDecoder decoder(table, columns);
  const std::unique_ptr<Cursor> cursor = context.transaction->scan(
      table.get_clustered_index().tree, {.begin = extent.first_key}, ScanDirection::kForward, mode);
  std::vector<Value> row;
  for (std::size_t row_count = 0; TRY(cursor->advance()); ++row_count) {
    if (row_count == extent.row_limit) return std::string(cursor->get_key());
    row.resize(table.columns.size());
    TRY(decoder.decode_row(context, {cursor->get_key(), cursor->get_value()}, row));
    TRY(visit(cursor->get_key(), row));
  }
  return std::nullopt;
}

Result<NextKey> fill_index(StatementContext& context, const TableSchema& table,
                           const IndexSchema& index, const ScanExtent& extent) {
  absl::btree_map<std::string, std::string> entries;
  std::string key;
  IndexEncoder encoder(table, index);
  const auto collect_entry = [&](std::string_view row_key,
                                 std::vector<Value>& row) -> Result<void> {
    const std::optional<std::string_view> value =
        TRY(encoder.encode_entry(context, row, row_key, key));
    if (!value) return {};
    if (entries.emplace(key, *value).second) return {};
    return report_duplicate(context, table, index, row);
  };
  NextKey next_key = TRY(scan_table(context, table, index.get_column_indexes(),
                                    ReadMode::kExclusive, collect_entry, extent));
  TRY(drain_entries(entries, [&](const std::string& entry_key, const std::string& value) {
    return add_missing_entry(context, table, index, {entry_key, value});
  }));
  return next_key;
}

Result<NextKey> validate_rows(StatementContext& context, const TableSchema& table,
                              ObjectId constraint_id, ReadMode mode, const ScanExtent& extent) {
  const auto check = std::ranges::find(table.checks, constraint_id, &CheckConstraint::id);
  if (check != table.checks.end()) return validate_check(context, table, *check, mode, extent);
  const auto foreign_key = std::ranges::find(table.foreign_keys, constraint_id, &ForeignKey::id);
  return validate_foreign_key(context, table, *foreign_key, mode, extent);
}

Result<void> validate_not_null(StatementContext& context, const TableSchema& table,
                               std::uint16_t column_index) {
  const auto visit = [&](std::string_view, std::vector<Value>& row) -> Result<void> {
    if (!row[column_index].is_null()) return {};
    const std::string& column_name = table.columns[column_index].name;
    return Failure(
        Error({.code = ErrorCode::kNotNullViolation,
               .message = fmt::format(R"(column "{}" of relation "{}" contains null values)",
                                      column_name, table.name),
               .table_name = table.name,
               .column_name = column_name}));
  };
  TRY(scan_table(context, table, std::span(&column_index, 1), ReadMode::kExclusive, visit));
  return {};
}

Result<void> replace_trees(Transaction& transaction, TableSchema& table) {
  TRY(drop_trees(transaction, table));
  for (IndexSchema& index : table.indexes) {
    index.tree = TRY(transaction.create_tree());
  }
  table.overflow_tree = TRY(transaction.create_tree());
  for (ColumnSchema& column : table.columns) {
    column.initial_value.reset();
  }
  return {};
}

Result<void> drop_trees(Transaction& transaction, const TableSchema& table) {
  if (table.overflow_tree == TreeId::kNone) return {};
  for (const IndexSchema& index : table.indexes) {
    TRY(transaction.drop_tree(index.tree));
  }
  return transaction.drop_tree(table.overflow_tree);
}

Result<void> rewrite_table(StatementContext& context, const TableSchema& old_table,
                           TableSchema& new_table,
                           absl::FunctionRef<Result<void>(std::vector<Value>&)> convert_row) {
  TRY(replace_trees(*context.transaction, new_table));
  // Secondary indexes are filled afterwards, each in its own key order.
  TableSchema bare_table = new_table;
  bare_table.indexes.resize(1);
  bare_table.foreign_keys.clear();
  const IndexSchema& clustered_index = bare_table.get_clustered_index();
  TableWriter writer(*context.catalog, bare_table);

  absl::btree_map<std::string, std::vector<Value>> rows;
  std::string key;
  const auto collect_row = [&](std::string_view, std::vector<Value>& row) -> Result<void> {
    TRY(convert_row(row));
    if (clustered_index.columns.empty()) return writer.insert_row(context, row);
    TRY(check_not_null(context, bare_table, row));
    encode_key_columns(bare_table, clustered_index, row, key);
    if (rows.emplace(key, row).second) return {};
    return report_duplicate(context, bare_table, clustered_index, row);
  };
  std::vector<std::uint16_t> all_columns(old_table.columns.size());
  std::iota(all_columns.begin(), all_columns.end(), 0);
  TRY(scan_table(context, old_table, all_columns, ReadMode::kExclusive, collect_row));
  TRY(drain_entries(rows, [&](const std::string&, const std::vector<Value>& row) {
    return writer.insert_row(context, row);
  }));

  for (const IndexSchema& index : std::span(new_table.indexes).subspan(1)) {
    TRY(fill_index(context, new_table, index));
  }
  return {};
}

}  // namespace quorate
