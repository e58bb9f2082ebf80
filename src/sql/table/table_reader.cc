#include "sql/table/table_reader.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "sql/table/index_key.h"
#include "sql/table/index_shards.h"
#include "sql/table/row_fetcher.h"
#include "sql/table/row_format.h"
#include "types/key_encoding.h"

namespace quorate {
namespace {

constexpr double kRowsPerLeaf = 60;
constexpr double kIndexEntriesPerLeaf = 300;
constexpr double kFetchedRowCost = 4;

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

bool compares_with_null(const IndexRange& range) {
  return std::ranges::count_if(range.prefix, &Value::is_null) >
             std::popcount(range.null_positions) ||
         (range.lower && range.lower->values[0].is_null()) ||
         (range.upper && range.upper->values[0].is_null());
}

bool is_unique_key(const IndexSchema& index, const IndexRange& range) {
  return index.is_unique() && range.prefix.size() == index.columns.size() &&
         range.null_positions == 0;
}

void encode_prefix(const TableSchema& table, const IndexSchema& index, const IndexRange& range,
                   std::string& key) {
  key.clear();
  for (std::size_t position = 0; position < range.prefix.size(); ++position) {
    append_key_column(table, index.columns[position], range.prefix[position], key);
  }
}

// prefix is the encoding of range.prefix.
KeyRange make_key_range(const TableSchema& table, const IndexSchema& index, const IndexRange& range,
                        const std::string& prefix) {
  if (!range.lower && !range.upper && !range.excludes_null) {
    return {.begin = prefix, .end = get_prefix_end(prefix)};
  }
  const IndexColumn& column = index.columns[range.prefix.size()];
  // Returns the key before, or after, all keys that have the value of bound.
  const auto make_key = [&](const IndexBound& bound, bool is_after) {
    std::string key = prefix;
    for (std::size_t offset = 0; offset < bound.values.size() && !bound.values[offset].is_null();
         ++offset) {
      append_key_column(table, index.columns[range.prefix.size() + offset], bound.values[offset],
                        key);
    }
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
  covering_index_ = {
      .row_key_decoder = {table, remove_indexed_columns(table, index, needed_columns)}};
  for (const IndexColumn& column : index.columns) {
    covering_index_->selection.push_back(!column.expression && needed_columns[column.column_index]);
  }
}

void TableReader::open(StatementContext& context, const IndexRange& range, ScanDirection direction,
                       ReadMode mode) {
  close();
  context_ = &context;
  context.used_trees.record_read(*table_, *index_,
                                 range.prefix.empty() && !range.lower && !range.upper);
  mode_ = mode < ReadMode::kSnapshot ? mode : std::max(mode, context.statement->minimum_read_mode);
  // Locking a row means reading its own leaf, even if the index has every needed column.
  is_index_only_ = covering_index_ && mode_ == ReadMode::kSnapshot;
  if (compares_with_null(range)) return;
  encode_prefix(*table_, *index_, range, lookup_key_);
  if (is_unique_key(*index_, range)) {
    is_lookup_pending_ = true;
    return;
  }
  scan_keys(make_key_range(*table_, *index_, range, lookup_key_), direction);
}

std::optional<KeyRange> TableReader::get_key_range(const IndexRange& range) const {
  if (compares_with_null(range)) return std::nullopt;
  std::string prefix;
  encode_prefix(*table_, *index_, range, prefix);
  return make_key_range(*table_, *index_, range, prefix);
}

void TableReader::scan_keys(KeyRange keys, ScanDirection direction) {
  close();
  if (keys.end && keys.begin >= *keys.end) return;
  cursor_ =
      scan_index(*context_->transaction, *index_, std::move(keys), direction, get_index_mode());
  if (!index_->is_clustered() && !is_index_only_) {
    index_cursor_ = std::move(cursor_);
  }
}

Result<bool> TableReader::start_reading() {
  if (!index_cursor_) return look_up_row();
  cursor_ =
      create_row_fetcher(*context_->transaction, *table_, *index_, std::move(index_cursor_), mode_);
  return advance_cursor();
}

Result<std::size_t> TableReader::skip_rows(std::size_t row_count) {
  if (!index_cursor_ || mode_ != ReadMode::kSnapshot) return 0;
  std::size_t skipped_count = 0;
  while (skipped_count < row_count && TRY(index_cursor_->advance())) {
    ++skipped_count;
  }
  return skipped_count;
}

Result<double> TableReader::estimate_row_count(Transaction& transaction,
                                               const IndexRange& range) const {
  if (compares_with_null(range) || is_unique_key(*index_, range)) return 1;
  std::string prefix;
  encode_prefix(*table_, *index_, range, prefix);
  const double leaf_count = TRY(
      estimate_index_leaves(transaction, *index_, make_key_range(*table_, *index_, range, prefix)));
  return 1 + (leaf_count * (index_->is_clustered() ? kRowsPerLeaf : kIndexEntriesPerLeaf));
}

double TableReader::get_row_cost() const {
  return index_->is_clustered() || covering_index_ ? 1 : kFetchedRowCost;
}

void TableReader::close() {
  is_lookup_pending_ = false;
  index_cursor_.reset();
  cursor_.reset();
}

ReadMode TableReader::get_index_mode() const {
  const bool locks_rows_only = mode_ == ReadMode::kExclusive && !index_->is_clustered();
  return locks_rows_only ? context_->statement->minimum_read_mode : mode_;
}

Result<bool> TableReader::look_up_row() {
  if (!std::exchange(is_lookup_pending_, false)) return false;
  Transaction& transaction = *context_->transaction;
  std::optional<std::string_view> value =
      TRY(transaction.get(index_->tree, lookup_key_, get_index_mode()));
  if (value && !index_->is_clustered() && !is_index_only_) {
    lookup_key_.assign(*value);
    value = TRY(transaction.get(table_->get_clustered_index().tree, lookup_key_, mode_));
  }
  if (!value) return false;
  lookup_value_.assign(*value);
  stored_row_ = {.key = lookup_key_, .value = lookup_value_};
  return true;
}

Result<void> TableReader::decode_index_entry(std::span<Value> row) {
  CHECK(covering_index_);
  const StoredRow keyed_row{.key = TRY(get_row_key(*table_, *index_, stored_row_))};
  TRY(decode_key_columns(*table_, *index_, covering_index_->selection, stored_row_.key, row));
  return covering_index_->row_key_decoder.decode_row(*context_, keyed_row, row);
}

}  // namespace quorate
