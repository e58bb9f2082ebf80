#include "txn/contention/retry_matcher.h"

#include <algorithm>

namespace quorate {

void RetryMatcher::record_loss(const WriteSet& write_set, const PageAccess& lost_access) {
  is_disabled_ |= match_ == Match::kOtherRows && lost_access.tree == tree_;
  tree_ = lost_access.tree;
  leaves_.clear();
  for (const PageAccess& access : write_set.pages) {
    if (access.tree == tree_) leaves_.push_back(access.page);
  }
}

void RetryMatcher::start_retry() {
  compared_read_count_ = 0;
  match_ = Match::kUnknown;
}

bool RetryMatcher::detect_other_rows(std::span<const KeyRead> reads,
                                     std::span<const PageId> reserved_pages) {
  if (is_disabled_ || match_ != Match::kUnknown) return false;
  const auto is_leaf_of_loser = [&](const PageRead& leaf) {
    return std::ranges::binary_search(leaves_, leaf.page) ||
           std::ranges::binary_search(reserved_pages, leaf.page);
  };
  while (compared_read_count_ < reads.size() && match_ != Match::kSameRows) {
    const KeyRead& read = reads[compared_read_count_++];
    if (read.tree != tree_ || read.on_leaf_conflict != KeyRead::LeafConflict::kFail) continue;
    match_ =
        std::ranges::any_of(read.leaves, is_leaf_of_loser) ? Match::kSameRows : Match::kOtherRows;
  }
  return match_ == Match::kOtherRows;
}

}  // namespace quorate
