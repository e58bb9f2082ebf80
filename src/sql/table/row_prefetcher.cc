#include "sql/table/row_prefetcher.h"

#include <algorithm>
#include <string>
#include <vector>

#include "sql/table/index_key.h"

namespace quorate {
namespace {

// A scan that stops after fewer entries, as under a small LIMIT, reads nothing ahead.
constexpr std::size_t kMinBatchSize = 8;
constexpr std::size_t kMaxBatchSize = 64;

class RowPrefetcher final : public Cursor {
 public:
  RowPrefetcher(Transaction& transaction, const TableSchema& table, const IndexSchema& index,
                std::unique_ptr<Cursor> input)
      : transaction_(transaction), table_(table), index_(index), input_(std::move(input)) {}

  Result<bool> advance() override {
    if (++entry_count_ <= kMinBatchSize) return input_->advance();
    if (++position_ >= batch_size_) TRY(read_batch());
    return position_ < batch_size_;
  }

  [[nodiscard]] std::string_view get_key() const override {
    if (batch_.empty()) return input_->get_key();
    return batch_[position_].key;
  }

  [[nodiscard]] std::string_view get_value() const override {
    if (batch_.empty()) return input_->get_value();
    return batch_[position_].value;
  }

 private:
  struct Entry {
    std::string key;
    std::string value;
  };

  Result<void> read_batch() {
    batch_.resize(std::min(entry_count_, kMaxBatchSize));
    row_keys_.clear();
    position_ = 0;
    for (batch_size_ = 0; batch_size_ < batch_.size() && TRY(input_->advance()); ++batch_size_) {
      Entry& entry = batch_[batch_size_];
      entry.key = input_->get_key();
      entry.value = input_->get_value();
      row_keys_.push_back(TRY(get_row_key(table_, index_, {entry.key, entry.value})));
    }
    return transaction_.prefetch_keys(table_.get_clustered_index().tree, row_keys_);
  }

  Transaction& transaction_;
  const TableSchema& table_;
  const IndexSchema& index_;
  std::unique_ptr<Cursor> input_;
  std::size_t entry_count_ = 0;
  // Only the first batch_size_ elements are valid. The others are kept for their buffers.
  std::vector<Entry> batch_;
  std::size_t batch_size_ = 0;
  std::size_t position_ = 0;
  std::vector<std::string_view> row_keys_;
};

}  // namespace

std::unique_ptr<Cursor> add_row_prefetcher(Transaction& transaction, const TableSchema& table,
                                           const IndexSchema& index,
                                           std::unique_ptr<Cursor> index_cursor) {
  return std::make_unique<RowPrefetcher>(transaction, table, index, std::move(index_cursor));
}

}  // namespace quorate
