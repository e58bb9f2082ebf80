#pragma once

#include <span>
#include <vector>

#include "txn/rows/key_read.h"

namespace quorate {

// Detects that the transaction after an interactive loser uses other rows of the tree that was
// lost, and so does not need the loser's reservation.
class RetryMatcher {
 public:
  void record_loss(const WriteSet& write_set, const PageAccess& lost_access);
  void start_retry();

  // Returns true, once, if reads write or lock only leaves of that tree that the loser did not, and
  // that are not among the sorted reserved_pages.
  bool detect_other_rows(std::span<const KeyRead> reads, std::span<const PageId> reserved_pages);

 private:
  enum class Match : std::uint8_t { kUnknown, kSameRows, kOtherRows };

  TreeId tree_ = PageId::kNone;
  // The loser's leaves in tree_. Sorted.
  std::vector<PageId> leaves_;
  std::size_t compared_read_count_ = 0;
  Match match_ = Match::kUnknown;
  // A transaction that began with other rows has lost on tree_ again, so it may have been a retry.
  bool is_disabled_ = false;
};

}  // namespace quorate
