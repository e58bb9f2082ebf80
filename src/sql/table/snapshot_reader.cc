#include "sql/table/snapshot_reader.h"

#include <algorithm>

namespace quorate {
namespace {

// A scan looks for a known run after each such number of consecutive changed rows.
constexpr std::size_t kRunCheckInterval = 4;

ColumnMask add_index_columns(ColumnMask columns, const IndexSchema& index) {
  for (const std::uint16_t column_index : index.get_column_indexes()) {
    columns[column_index] = true;
  }
  return columns;
}

}  // namespace

SnapshotReader::SnapshotReader(const TableSchema& table, const IndexSchema& index,
                               const ColumnMask& needed_columns)
    : table_(table),
      index_(index),
      reader_(table, index, add_index_columns(needed_columns, index), /*needs_stored_row=*/true),
      encoder_(table, index),
      next_row_(table.columns.size() + 2) {}

void SnapshotReader::open(StatementContext& context, const IndexRange& range,
                          ScanDirection direction, ReadMode mode) {
  context_ = &context;
  changes_ = &context.statement->snapshot->get_changed_rows(table_);
  change_count_ = changes_->get_change_count();
  direction_ = direction;
  // The scan that found a run must have tracked its range in the same way.
  skips_runs_ = mode == ReadMode::kSnapshot;
  remaining_keys_ = reader_.get_key_range(range);
  next_key_.reset();
  reader_.open(context, range, direction, mode);
  is_point_lookup_ = reader_.is_lookup_pending();
}

Result<bool> SnapshotReader::read_row(std::span<Value> row) {
  if (!remaining_keys_) return false;
  TRY(changes_->index_new_keys());
  KeyRange& keys = *remaining_keys_;
  // A cursor can hold index entries that a change has since removed.
  if (std::exchange(change_count_, changes_->get_change_count()) != changes_->get_change_count() &&
      !is_point_lookup_) {
    reader_.scan_keys(keys, direction_);
    next_key_.reset();
  }
  if (!next_key_) TRY(read_unchanged_row());
  const bool is_forward = direction_ == ScanDirection::kForward;
  std::string key;
  if (const auto* entry = TRY(find_old_entry(keys));
      entry != nullptr && (!next_key_ || (entry->first < *next_key_) == is_forward)) {
    key = entry->first;
    std::ranges::copy(TRY(changes_->read_old_row(entry->second)), row.begin());
  } else if (next_key_) {
    key = std::move(*next_key_);
    next_key_.reset();
    std::ranges::move(next_row_, row.begin());
  } else {
    return false;
  }
  if (is_forward) {
    keys.begin = std::move(key) + '\0';
  } else {
    keys.end = std::move(key);
  }
  return true;
}

Result<void> SnapshotReader::read_unchanged_row() {
  const std::span<Value> columns = std::span(next_row_).first(table_.columns.size());
  std::string start_key;
  for (std::size_t changed_count = 1;; ++changed_count) {
    if (!TRY(reader_.read_row(columns))) return {};
    if (!changes_->has_row(reader_.get_stored_row().key)) break;
    if (!skips_runs_ || changed_count % kRunCheckInterval != 0) continue;
    if (changed_count == kRunCheckInterval) {
      start_key = TRY(encode_current_key());
    } else {
      TRY(skip_changed_run(start_key));
    }
  }
  const StoredRow& stored_row = reader_.get_stored_row();
  next_row_[columns.size()] = Value::from_string(stored_row.key);
  next_row_.back() = Value::from_string(stored_row.value);
  next_key_ = TRY(encode_current_key());
  return {};
}

Result<std::string> SnapshotReader::encode_current_key() {
  const std::string_view row_key = reader_.get_stored_row().key;
  std::string key(row_key);
  if (!index_.is_clustered()) {
    TRY(encoder_.encode_entry(*context_, std::span(next_row_).first(table_.columns.size()), row_key,
                              key));
  }
  return key;
}

Result<void> SnapshotReader::skip_changed_run(const std::string& start_key) {
  const std::string key = TRY(encode_current_key());
  const auto& [first_key, last_key] =
      *TRY(changes_->merge_run(index_, std::min(start_key, key), std::max(start_key, key)));
  const bool is_forward = direction_ == ScanDirection::kForward;
  if (key == (is_forward ? last_key : first_key)) return {};
  KeyRange keys = *remaining_keys_;
  if (is_forward) {
    keys.begin = last_key + '\0';
  } else {
    keys.end = first_key;
  }
  reader_.scan_keys(std::move(keys), direction_);
  return {};
}

Result<const ChangedRows::EntryMap::value_type*> SnapshotReader::find_old_entry(
    const KeyRange& keys) {
  if (change_count_ == 0 || (keys.end && keys.begin >= *keys.end)) return nullptr;
  const ChangedRows::EntryMap& entries = *TRY(changes_->get_old_entries(*context_, index_));
  const auto begin = entries.lower_bound(keys.begin);
  const auto end = keys.end ? entries.lower_bound(*keys.end) : entries.end();
  if (begin == end) return nullptr;
  return &*(direction_ == ScanDirection::kForward ? begin : std::prev(end));
}

}  // namespace quorate
