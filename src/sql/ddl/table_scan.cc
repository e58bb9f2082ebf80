#include "sql/ddl/table_scan.h"

#include <algorithm>
#include <numeric>

#include "sql/ddl/catalog_editor.h"
#include "sql/ddl/index_build.h"
#include "sql/ddl/index_entries.h"
#include "sql/spill/record_sorter.h"
#include "sql/table/constraint_violation.h"
#include "sql/table/foreign_key.h"
#include "sql/table/index_key.h"
#include "sql/table/row_lookahead.h"
#include "sql/table/row_validator.h"
#include "sql/table/table_writer.h"

namespace quorate {
namespace {

// Fills an empty table in the order of its clustered index. Rows are inserted at once for as long
// as they arrive in that order, and are sorted from then on.
class OrderedRowWriter {
 public:
  OrderedRowWriter(StatementContext& context, const TableSchema& table)
      : context_(context),
        table_(table),
        writer_(*context.catalog, table),
        limits_(context.get_memory_limits(MemoryUse::kSchemaChange)) {}

  // is_written says that the row belongs in StatementContext::written_rows.
  Result<void> add_row(std::span<const Value> row, bool is_written) {
    TRY(check_not_null(context_, table_, row));
    std::swap(key_, previous_key_);
    encode_key_columns(table_, table_.get_clustered_index(), row, key_);
    is_ordered_ = is_ordered_ && key_ >= previous_key_;
    if (is_ordered_) return insert_row(row, is_written);
    payload_.assign(1, static_cast<char>(is_written));
    for (const Value& value : row) {
      value.serialize(payload_);
    }
    return sorter_.add_record(*context_.transaction, {key_, payload_});
  }

  Result<void> finish_rows() {
    TRY(sorter_.sort_records(*context_.transaction));
    std::vector<Value> row(table_.columns.size());
    while (TRY(sorter_.advance())) {
      std::string_view payload = sorter_.get_record().payload;
      const bool is_written = payload.front() != 0;
      payload.remove_prefix(1);
      for (Value& value : row) {
        value.deserialize(payload);
      }
      TRY(insert_row(row, is_written));
    }
    sorter_.clear();
    return {};
  }

 private:
  Result<void> insert_row(std::span<const Value> row, bool is_written) {
    const Result<std::string_view> row_key = writer_.store_row(context_, row);
    if (row_key) {
      if (is_written) context_.written_rows.add_row(table_.id, *row_key);
      return {};
    }
    if (row_key.error()->code != ErrorCode::kUniqueViolation) return Failure(row_key.error());
    return report_duplicate(context_, table_, table_.get_clustered_index(), row);
  }

  StatementContext& context_;
  const TableSchema& table_;
  TableWriter writer_;
  MemoryLimits limits_;
  MemoryAccount memory_{limits_};
  RecordSorter sorter_{memory_};
  bool is_ordered_ = true;
  std::string key_;
  std::string previous_key_;
  std::string payload_;
};

// Decodes some columns of the rows in a ScanExtent.
class RowScan {
 public:
  RowScan(StatementContext& context, const TableSchema& table,
          std::span<const std::uint16_t> column_indexes, ReadMode mode, const ScanExtent& extent)
      : context_(context),
        column_count_(table.columns.size()),
        decoder_(table, make_column_mask(table, column_indexes)),
        cursor_(context.transaction->scan(table.get_clustered_index().tree,
                                          {extent.first_key, extent.end_key},
                                          ScanDirection::kForward, mode)),
        remaining_row_count_(extent.row_limit) {}

  Result<bool> read_row(std::vector<Value>& row) {
    if (!TRY(cursor_->advance())) return false;
    if (remaining_row_count_-- == 0) {
      next_key_ = get_row_key();
      return false;
    }
    row.resize(column_count_);
    TRY(decoder_.decode_row(context_, {get_row_key(), cursor_->get_value()}, row));
    return true;
  }

  [[nodiscard]] std::string_view get_row_key() const { return cursor_->get_key(); }
  // Requires that read_row has returned false.
  [[nodiscard]] const NextKey& get_next_key() const { return next_key_; }

 private:
  StatementContext& context_;
  std::size_t column_count_;
  RowDecoder decoder_;
  std::unique_ptr<Cursor> cursor_;
  std::size_t remaining_row_count_;
  NextKey next_key_;
};

// Returns result, which is that of a check of the row. An untracked scan can have missed the commit
// that corrected it, so the read on which an error depends has to be confirmed (W15).
Result<void> track_rejected_row(StatementContext& context, const TableSchema& table,
                                std::string_view row_key, ReadMode mode, Result<void> result) {
  if (!result && mode == ReadMode::kUntracked && is_row_error(result.error()))
    TRY(context.transaction->get(table.get_clustered_index().tree, row_key, ReadMode::kSnapshot));
  return result;
}

}  // namespace

Result<NextKey> scan_table(StatementContext& context, const TableSchema& table,
                           std::span<const std::uint16_t> column_indexes, ReadMode mode,
                           RowVisitor visit, const ScanExtent& extent) {
  RowScan scan(context, table, column_indexes, mode, extent);
  for (std::vector<Value> row; TRY(scan.read_row(row));) {
    TRY(track_rejected_row(context, table, scan.get_row_key(), mode,
                           visit(scan.get_row_key(), row)));
  }
  return scan.get_next_key();
}

Result<NextKey> validate_table(StatementContext& context, const TableSchema& table, ReadMode mode,
                               ReadMode parent_mode, const ScanExtent& extent) {
  const RowValidator validator = TRY(RowValidator::create(context, table));
  RowLookahead rows(table);
  TRY(rows.add_foreign_keys(context));
  RowScan scan(context, table, validator.get_column_indexes(), mode, extent);
  std::vector<std::string> row_keys(RowLookahead::kMaxRowCount);
  const auto read_row = [&](std::size_t row_index, std::vector<Value>& row) -> Result<bool> {
    if (!TRY(scan.read_row(row))) return false;
    row_keys[row_index] = scan.get_row_key();
    return true;
  };
  while (TRY(rows.advance(*context.transaction, read_row))) {
    Result<void> result = validator.validate_row(context, rows.get_row(), parent_mode);
    if (!result && result.error()->code == ErrorCode::kForeignKeyViolation &&
        parent_mode == ReadMode::kUntracked) {
      // The read of the missing parent has to be confirmed too.
      for (const ForeignKey& key : table.foreign_keys) {
        TRY(is_orphan(context, key, rows.get_row(), ReadMode::kSnapshot));
      }
    }
    TRY(track_rejected_row(context, table, row_keys[rows.get_row_index()], mode,
                           std::move(result)));
  }
  return scan.get_next_key();
}

Result<NextKey> validate_rows(StatementContext& context, const TableSchema& table,
                              ObjectId constraint_id, ReadMode mode, const ScanExtent& extent) {
  TableSchema checked_table = remove_row_constraints(table);
  const auto has_id = [&](const auto& constraint) { return constraint.id == constraint_id; };
  std::ranges::copy_if(table.checks, std::back_inserter(checked_table.checks), has_id);
  std::ranges::copy_if(table.foreign_keys, std::back_inserter(checked_table.foreign_keys), has_id);
  const bool locks_parents = mode == ReadMode::kExclusive && !checked_table.foreign_keys.empty();
  return validate_table(context, checked_table, mode,
                        locks_parents ? get_parent_read_mode(checked_table.foreign_keys[0]) : mode,
                        extent);
}

Result<void> validate_not_null(StatementContext& context, const TableSchema& table,
                               std::uint16_t column_index, ReadMode mode) {
  TableSchema checked_table = remove_row_constraints(table);
  checked_table.columns[column_index].is_not_null = true;
  TRY(validate_table(context, checked_table, mode, mode));
  return {};
}

Result<void> replace_trees(StatementContext& context, TableSchema& table) {
  TRY(drop_trees(*context.transaction, table));
  for (IndexSchema& index : table.indexes) {
    index.tree = TRY(create_table_tree(context, table.id));
    // An online build cannot load a tree that it did not create.
    index.is_maintained = true;
  }
  table.overflow_tree = TRY(create_table_tree(context, table.id));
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
                           TableSchema& new_table, const RowConverter& convert_row) {
  context.used_trees.record_read(old_table, old_table.get_clustered_index(), /*is_unbounded=*/true);
  TRY(replace_trees(context, new_table));
  // Secondary indexes are filled afterwards, each in its own key order.
  TableSchema bare_table = new_table;
  bare_table.indexes.resize(1);
  OrderedRowWriter writer(context, bare_table);
  const auto collect_row = [&](std::string_view row_key, std::vector<Value>& row) -> Result<void> {
    if (convert_row) TRY(convert_row(row));
    return writer.add_row(row, convert_row || context.written_rows.has_row(old_table.id, row_key));
  };
  std::vector<std::uint16_t> all_columns(old_table.columns.size());
  std::iota(all_columns.begin(), all_columns.end(), 0);
  TRY(scan_table(context, old_table, all_columns, ReadMode::kExclusive, collect_row));
  TRY(writer.finish_rows());

  for (const IndexSchema& index : std::span(new_table.indexes).subspan(1)) {
    TRY(fill_index(context, new_table, index, ReadMode::kExclusive));
  }
  return {};
}

}  // namespace quorate
