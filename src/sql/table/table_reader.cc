#include "sql/table/table_reader.h"

#include <algorithm>
#include <utility>

#include "sql/table/index_key.h"
#include "sql/table/index_shards.h"
#include "sql/table/row_format.h"
#include "sql/table/row_prefetcher.h"
#include "types/key_encoding.h"

namespace quorate {
namespace {

// Returns the needed columns that cannot be decoded from the columns of index.
ColumnMask remove_indexed_columns(const TableSchema& table, const IndexSchema& index,
                                  ColumnMask needed_columns) {
  for (const IndexColumn& column : index.columns) {
    if (!column.expression && is_key_decodable(table.columns[column.column_index].type)) {
      needed_columns[column.column_index] = false;
    }
  }
  return needed_columns;
}

bool is_covering(const TableSchema& table, const IndexSchema& index,
                 const ColumnMask& needed_columns) {
  const ColumnMask remaining = remove_indexed_columns(table, index, needed_columns);
  for (std::size_t column_index = 0; column_index < remaining.size(); ++column_index) {
    if (remaining[column_index] && !is_stored_in_key(table, column_index)) return false;
  }
  return true;
}

bool has_null(const IndexRange& range) {
  return std::ranges::any_of(range.prefix, &Value::is_null) ||
         (range.lower && range.lower->value.is_null()) ||
         (range.upper && range.upper->value.is_null());
}

// prefix is the encoding of range.prefix.
KeyRange make_key_range(const TableSchema& table, const IndexSchema& index, const IndexRange& range,
                        const std::string& prefix) {
  if (!range.lower && !range.upper) return {.begin = prefix, .end = get_prefix_end(prefix)};
  const IndexColumn& column = index.columns[range.prefix.size()];
  // Returns the key before, or after, all keys that have the value of bound.
  const auto make_key = [&](const IndexBound& bound, bool is_after) {
    std::string key = prefix;
    append_key_column(table, column, bound.value, key);
    return is_after ? *get_prefix_end(std::move(key)) : key;
  };
  const std::optional<IndexBound>& first = column.is_descending ? range.upper : range.lower;
  const std::optional<IndexBound>& last = column.is_descending ? range.lower : range.upper;
  return {.begin = first ? make_key(*first, !first->is_inclusive)
                         : prefix + std::string(kFirstNonNullKey),
          .end = last ? make_key(*last, last->is_inclusive) : prefix + std::string(kNullsLastKey)};
}

}  // namespace

TableReader::TableReader(const TableSchema& table, const IndexSchema& index,
                         const ColumnMask& needed_columns, bool needs_stored_row)
    : table_(&table), index_(&index), decoder_(table, needed_columns) {
  if (index.is_clustered() || needs_stored_row || !is_covering(table, index, needed_columns)) {
    return;
  }
  decoder_ = RowDecoder(table, remove_indexed_columns(table, index, needed_columns));
  index_selection_.emplace();
  for (const IndexColumn& column : index.columns) {
    index_selection_->push_back(!column.expression && needed_columns[column.column_index]);
  }
}

void TableReader::open(StatementContext& context, const IndexRange& range, ScanDirection direction,
                       ReadMode mode) {
  close();
  context_ = &context;
  mode_ = std::max(mode, context.minimum_read_mode);
  if (has_null(range)) return;
  lookup_key_.clear();
  for (std::size_t position = 0; position < range.prefix.size(); ++position) {
    append_key_column(*table_, index_->columns[position], range.prefix[position], lookup_key_);
  }
  if (index_->is_unique() && range.prefix.size() == index_->columns.size()) {
    is_lookup_pending_ = true;
    return;
  }
  KeyRange key_range = make_key_range(*table_, *index_, range, lookup_key_);
  if (key_range.end && key_range.begin >= *key_range.end) return;
  cursor_ =
      scan_index(*context.transaction, *index_, std::move(key_range), direction, get_index_mode());
  if (!index_->is_clustered() && !index_selection_) {
    cursor_ = add_row_prefetcher(*context.transaction, *table_, *index_, std::move(cursor_));
  }
}

Result<bool> TableReader::read_row(std::span<Value> row) {
  do {
    if (!TRY(read_index_entry())) return false;
  } while (!TRY(fetch_row()));
  if (index_selection_) {
    TRY(decode_key_columns(*table_, *index_, *index_selection_, index_entry_.key, row));
  }
  TRY(decoder_.decode_row(*context_, stored_row_, row));
  return true;
}

void TableReader::close() {
  is_lookup_pending_ = false;
  cursor_.reset();
}

ReadMode TableReader::get_index_mode() const {
  const bool locks_rows_only = mode_ == ReadMode::kExclusive && !index_->is_clustered();
  return locks_rows_only ? context_->minimum_read_mode : mode_;
}

Result<bool> TableReader::read_index_entry() {
  if (std::exchange(is_lookup_pending_, false)) {
    const std::optional<std::string_view> value =
        TRY(context_->transaction->get(index_->tree, lookup_key_, get_index_mode()));
    if (!value) return false;
    lookup_value_.assign(*value);
    index_entry_ = {.key = lookup_key_, .value = lookup_value_};
    return true;
  }
  if (!cursor_) return false;
  if (!TRY(cursor_->advance())) {
    cursor_.reset();
    return false;
  }
  index_entry_ = {.key = cursor_->get_key(), .value = cursor_->get_value()};
  return true;
}

Result<bool> TableReader::fetch_row() {
  if (index_->is_clustered()) {
    stored_row_ = index_entry_;
    return true;
  }
  stored_row_ = {.key = TRY(get_row_key(*table_, *index_, index_entry_))};
  // Locking a row means reading its own leaf, even if the index has every needed column.
  if (index_selection_ && mode_ == ReadMode::kSnapshot) return true;
  const std::optional<std::string_view> value =
      TRY(context_->transaction->get(table_->get_clustered_index().tree, stored_row_.key, mode_));
  if (!value) return false;
  fetched_value_.assign(*value);
  stored_row_.value = fetched_value_;
  return true;
}

}  // namespace quorate
