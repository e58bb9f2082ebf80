#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "txn/contention/split_tracker.h"

namespace quorate {

// What a transaction that has lost on a SKIP LOCKED search leaves for its retry.
struct LostSearch {
  // Identifies the first statement of the loser whose search was validated.
  std::uint64_t fingerprint = 0;
  MonotonicTime retry_deadline;
  Priority priority = 0;
  Duration duration{};
  // The pages that the retry reserves. Empty after the first loss.
  std::vector<PageId> pages;
  SplitTracker splits;
};

// The lost searches of one writer whose retry has not started. A steady producer fails every
// attempt that has no reservation, and a connection pool sends each attempt to another connection,
// so these belong to the writer. Requires the writer's lock.
class LostSearches {
 public:
  void add_search(LostSearch search);

  // Removes and returns the oldest search with fingerprint whose retry_deadline is after now.
  std::optional<LostSearch> take_search(std::uint64_t fingerprint, MonotonicTime now);

 private:
  // Ordered by retry_deadline.
  std::deque<LostSearch> searches_;
};

}  // namespace quorate
