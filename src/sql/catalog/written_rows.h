#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <string_view>
#include <vector>

#include "sql/catalog/schema.h"

namespace quorate {

// The rows that the current transaction has inserted or updated, as hashes. An update of such a
// row checks its foreign keys even if it does not change them (see sql/table/foreign_key.h), so a
// hash collision only adds a check.
class WrittenRows {
 public:
  // Bounds the memory of a bulk load. Beyond it, only the rows with a pending check are kept.
  static constexpr std::size_t kMaxCheckedRowCount = 65'536;

  void add_row(ObjectId table_id, std::string_view row_key, bool has_pending_check = false) {
    if (has_pending_check || hashes_.size() < kMaxCheckedRowCount) {
      hashes_.push_back(hash_row(table_id, row_key));
    }
  }

  [[nodiscard]] bool has_row(ObjectId table_id, std::string_view row_key) {
    for (; indexed_count_ < hashes_.size(); ++indexed_count_) {
      index_.insert(hashes_[indexed_count_]);
    }
    return index_.contains(hash_row(table_id, row_key));
  }

  [[nodiscard]] std::size_t get_write_count() const { return hashes_.size(); }

  // Restores the state in which get_write_count returned write_count.
  void roll_back_to(std::size_t write_count) {
    constexpr std::size_t kMaxIdleCapacity = 64;
    hashes_.resize(write_count);
    if (hashes_.empty() && hashes_.capacity() > kMaxIdleCapacity) hashes_.shrink_to_fit();
    if (indexed_count_ <= write_count) return;
    index_.clear();
    indexed_count_ = 0;
  }

 private:
  static std::size_t hash_row(ObjectId table_id, std::string_view row_key) {
    return absl::HashOf(table_id, row_key);
  }

  // In the order of the writes.
  std::vector<std::size_t> hashes_;
  // The first indexed_count_ of them. Most transactions never search, and so never fill it.
  absl::flat_hash_set<std::size_t> index_;
  std::size_t indexed_count_ = 0;
};

}  // namespace quorate
