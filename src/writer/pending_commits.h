#pragma once

#include <memory>
#include <span>
#include <vector>

#include "page/page_map.h"
#include "writer/attempt.h"

// A transaction that may see committed data only would lose to every attempt on its pages that was
// submitted, but not yet committed, when it began. Its view therefore includes those attempts, and
// a read of one of their pages waits for the outcome (S8).

namespace quorate {

struct PendingCommit {
  explicit PendingCommit(AttemptRef pending_attempt);

  // Returns the bits that page_filter has if the attempt writes page.
  static std::uint64_t get_filter_bits(PageId page) {
    const std::uint64_t hash = hash_page(page);
    return 1ULL << (hash >> 58U) | 1ULL << (hash >> 52U & 63U);
  }

  AttemptRef attempt;
  // A Bloom filter of the pages that it writes, so that a search rarely touches the attempt.
  std::uint64_t page_filter = 0;
};

// An immutable sequence of attempts in submission order, which views share. Some of them may have
// been decided before the list was taken.
struct PendingCommitList {
  std::shared_ptr<const void> owner;
  std::span<const PendingCommit> commits;
};

// This writer's undecided attempts that views may include. Closed under predecessors.
class PendingCommits {
 public:
  static bool is_awaitable(const WriteSet& write_set);

  // Requires that attempt has just been submitted.
  void add(const AttemptRef& attempt);

  void remove_decided();

  // Each returns the oldest attempts. The span is valid until the next change.
  [[nodiscard]] PendingCommitList get_list() const { return {oldest_commits_, get_commits()}; }
  [[nodiscard]] std::span<const PendingCommit> get_commits() const {
    return oldest_commits_ ? std::span(*oldest_commits_) : std::span<const PendingCommit>();
  }

 private:
  void append(PendingCommit pending);

  // Lists refer to its first elements, so it is only appended to, within its capacity. May be null.
  std::shared_ptr<std::vector<PendingCommit>> oldest_commits_;
  // Empty unless oldest_commits_ is full.
  std::vector<PendingCommit> later_commits_;
};

}  // namespace quorate
