#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "btree/key_range.h"
#include "btree/page_source.h"

namespace quorate {

// Iterates over the entries of a key range. It keeps the version of the current leaf that it first
// read, so later writes and splits neither repeat nor skip a key.
class TreeCursor {
 public:
  // Receives every leaf whose key range overlaps the part of the range scanned so far.
  using LeafObserver = absl::FunctionRef<void(const PageHandle&)>;

  TreeCursor(TreeReader& source, TreeId tree, KeyRange range, ScanDirection direction)
      : source_(source), tree_(tree), remaining_(std::move(range)), direction_(direction) {}

  // Moves to the first or next entry. Returns false at the end of the range.
  Result<bool> advance(LeafObserver observe_leaf);

  [[nodiscard]] std::string_view get_key() const { return leaf_.image->get_key(index_); }
  [[nodiscard]] std::string_view get_value() const { return leaf_.image->get_value(index_); }

 private:
  // Reads the next leaf and removes its key range from remaining_.
  Result<void> read_next_leaf();
  // Prefetches the next leaves of remaining_, more of them the longer the scan has run.
  Result<void> read_ahead();

  [[nodiscard]] bool is_finished() const {
    return is_last_leaf_ || (remaining_.end && *remaining_.end <= remaining_.begin);
  }

  TreeReader& source_;
  TreeId tree_;
  KeyRange remaining_;
  ScanDirection direction_;
  bool is_last_leaf_ = false;
  std::size_t leaf_count_ = 0;
  // The leaf_count_ at which read_ahead is next due. A short scan never reaches it.
  std::size_t read_ahead_leaf_count_ = 3;
  PageHandle leaf_;
  std::size_t index_ = 0;
  // The entries of leaf_ that are yet to be returned.
  std::size_t begin_index_ = 0;
  std::size_t end_index_ = 0;
};

}  // namespace quorate
