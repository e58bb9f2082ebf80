#include "sql/table/row_fetcher.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <string>
#include <vector>

#include "base/prefetch.h"
#include "sql/table/index_key.h"
#include "types/bytes.h"

namespace quorate {
namespace {

// A scan that stops after fewer entries, as under a small LIMIT, reads nothing ahead.
constexpr std::size_t kUnbatchedEntryCount = 8;
// A batch is as large as all earlier ones together, and from here on three times as large.
constexpr std::size_t kFastGrowthEntryCount = 512;
// Sorting a batch does not yield, and takes about a millisecond at this size.
constexpr std::size_t kMaxBatchSize = 32768;
constexpr std::size_t kTargetBatchBytes = std::size_t{2} << 20U;
constexpr std::size_t kKeysPerPrefetch = 128;
// In rows. The values of a batch are stored in key order, but read in the order of the index.
constexpr std::size_t kPrefetchDistance = 8;

class RowFetcher final : public Cursor {
 public:
  RowFetcher(Transaction& transaction, const TableSchema& table, const IndexSchema& index,
             std::unique_ptr<Cursor> input, ReadMode mode)
      : transaction_(transaction),
        table_(table),
        index_(index),
        input_(std::move(input)),
        mode_(mode) {}

  Result<bool> advance() override {
    do {
      if (++position_ >= rows_.size()) TRY(read_batch());
      if (rows_.empty()) return false;
    } while (!rows_[position_].exists);
    if (const std::size_t later = position_ + kPrefetchDistance; later < rows_.size()) {
      prefetch_memory(values_.data() + rows_[later].value_offset, rows_[later].value_size);
    }
    TRY(transaction_.check_for_interrupt());
    return true;
  }

  [[nodiscard]] std::string_view get_key() const override { return get_row_key(position_); }

  [[nodiscard]] std::string_view get_value() const override {
    const Row& row = rows_[position_];
    return {values_.data() + row.value_offset, row.value_size};
  }

 private:
  // The offsets are into keys_ and values_.
  struct Row {
    std::uint32_t key_offset = 0;
    std::uint32_t value_offset = 0;
    std::uint16_t key_size = 0;
    std::uint16_t value_size = 0;
    bool exists = false;
  };

  struct SortEntry {
    std::uint64_t key_prefix;
    std::size_t row_index;
  };

  [[nodiscard]] std::string_view get_row_key(std::size_t row_index) const {
    const Row& row = rows_[row_index];
    return {keys_.data() + row.key_offset, row.key_size};
  }

  // Expects the next rows to be as large as those of the previous batch.
  [[nodiscard]] std::size_t choose_batch_size() const {
    if (entry_count_ < kUnbatchedEntryCount) return 1;
    const std::size_t fitting_count =
        rows_.size() * kTargetBatchBytes / (1 + keys_.size() + values_.size());
    const std::size_t growth_factor = entry_count_ < kFastGrowthEntryCount ? 1 : 3;
    return std::min({growth_factor * entry_count_, fitting_count, kMaxBatchSize});
  }

  Result<void> read_batch() {
    const std::size_t batch_size = choose_batch_size();
    position_ = 0;
    rows_.clear();
    keys_.clear();
    values_.clear();
    for (; rows_.size() < batch_size && TRY(input_->advance()); ++entry_count_) {
      const std::string_view key =
          TRY(quorate::get_row_key(table_, index_, {input_->get_key(), input_->get_value()}));
      rows_.push_back({.key_offset = static_cast<std::uint32_t>(keys_.size()),
                       .key_size = static_cast<std::uint16_t>(key.size())});
      keys_.append(key);
    }
    return rows_.size() == 1 ? fetch_row(0) : fetch_rows_in_key_order();
  }

  [[nodiscard]] std::vector<SortEntry> sort_rows() const {
    std::vector<SortEntry> entries;
    entries.reserve(rows_.size());
    for (std::size_t row_index = 0; row_index < rows_.size(); ++row_index) {
      entries.push_back({load_sort_prefix(get_row_key(row_index)), row_index});
    }
    boost::sort::pdqsort_branchless(
        entries.begin(), entries.end(), [this](const SortEntry& left, const SortEntry& right) {
          if (left.key_prefix != right.key_prefix) return left.key_prefix < right.key_prefix;
          return get_row_key(left.row_index) < get_row_key(right.row_index);
        });
    return entries;
  }

  Result<void> fetch_rows_in_key_order() {
    const std::vector<SortEntry> entries = sort_rows();
    std::vector<std::string_view> keys;
    for (std::span remainder(entries); !remainder.empty();
         remainder = remainder.subspan(keys.size())) {
      const auto group = remainder.first(std::min(remainder.size(), kKeysPerPrefetch));
      keys.clear();
      for (const SortEntry& entry : group) {
        keys.push_back(get_row_key(entry.row_index));
      }
      TRY(transaction_.prefetch_keys(table_.get_clustered_index().tree, keys));
      for (const SortEntry& entry : group) {
        TRY(fetch_row(entry.row_index));
      }
    }
    return {};
  }

  Result<void> fetch_row(std::size_t row_index) {
    const std::optional<std::string_view> value =
        TRY(transaction_.get(table_.get_clustered_index().tree, get_row_key(row_index), mode_));
    if (!value) return {};
    Row& row = rows_[row_index];
    row.value_offset = static_cast<std::uint32_t>(values_.size());
    row.value_size = static_cast<std::uint16_t>(value->size());
    row.exists = true;
    values_.append(*value);
    return {};
  }

  Transaction& transaction_;
  const TableSchema& table_;
  const IndexSchema& index_;
  std::unique_ptr<Cursor> input_;
  ReadMode mode_;
  std::size_t entry_count_ = 0;
  // The batch, in the order of the index.
  std::vector<Row> rows_;
  std::size_t position_ = 0;
  std::string keys_;
  std::string values_;
};

}  // namespace

std::unique_ptr<Cursor> create_row_fetcher(Transaction& transaction, const TableSchema& table,
                                           const IndexSchema& index,
                                           std::unique_ptr<Cursor> index_cursor, ReadMode mode) {
  return std::make_unique<RowFetcher>(transaction, table, index, std::move(index_cursor), mode);
}

}  // namespace quorate
