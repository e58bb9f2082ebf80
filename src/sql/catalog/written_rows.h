#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <string_view>
#include <vector>

#include "sql/catalog/schema.h"

namespace quorate {

// The rows that the current transaction has inserted or updated, as hashes. An update of such a
// row checks its foreign keys even if it does not change them (see sql/table/foreign_key.h), and
// a locking cursor skips it. The hashes have 64 bits and a random seed.
class WrittenRows {
 public:
  // Bounds the memory of a bulk load. Beyond it, only watched rows and those with a pending check
  // are kept.
  static constexpr std::size_t kMaxCheckedRowCount = 65'536;

  void add_row(ObjectId table_id, std::string_view row_key, bool has_pending_check = false) {
    const bool is_needed = has_pending_check || hashes_.size() < kMaxCheckedRowCount;
    if (!is_needed && watched_hashes_.empty()) return;
    const std::size_t hash = hash_row(table_id, row_key);
    if (is_needed || watched_hashes_.contains(hash)) hashes_.push_back(hash);
  }

  void watch_row(ObjectId table_id, std::string_view row_key) {
    watched_hashes_.insert(hash_row(table_id, row_key));
  }

  // Ignores the writes before the one at which get_write_count returned first_write_index.
  [[nodiscard]] bool has_row(ObjectId table_id, std::string_view row_key,
                             std::size_t first_write_index = 0) {
    for (; indexed_count_ < hashes_.size(); ++indexed_count_) {
      index_[hashes_[indexed_count_]] = indexed_count_;
    }
    const auto entry = index_.find(hash_row(table_id, row_key));
    return entry != index_.end() && entry->second >= first_write_index;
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

  void clear() {
    roll_back_to(0);
    if (!watched_hashes_.empty()) watched_hashes_ = {};
  }

 private:
  static std::size_t hash_row(ObjectId table_id, std::string_view row_key) {
    return absl::HashOf(table_id, row_key);
  }

  // In the order of the writes.
  std::vector<std::size_t> hashes_;
  // The last position of each among the first indexed_count_. Most transactions never search, and
  // so never fill it.
  absl::flat_hash_map<std::size_t, std::size_t> index_;
  std::size_t indexed_count_ = 0;
  absl::flat_hash_set<std::size_t> watched_hashes_;
};

}  // namespace quorate
