#pragma once

// PostgreSQL makes some statements wait for a transaction that has changed a row: FOR SHARE, ON
// CONFLICT DO NOTHING, and an insertion of its unique key. Here they can finish first. The later
// reads of that transaction must then see the writes of their sessions, so they cannot be plain
// reads (W15).
//
// The first such statement on a tree therefore sets a permanent marker. A transaction with plain
// reads validates that the trees which it had written before them have none.

#include <absl/container/inlined_vector.h>

#include "txn/transaction.h"

namespace quorate {

class PageTransaction;
class ReadView;
struct TransactionServices;

class SharedLockMarkers {
 public:
  void record_lock(TreeId tree, RowLockKind kind);
  void record_write(TreeId tree);

  // Returns whether view has a marker of a tree that has been written so far.
  Result<bool> has_marked_write(ReadView& view);
  // Makes the commit depend on the last result of has_marked_write, which was false.
  void require_unmarked_writes() { required_count_ = unmarked_count_; }

  // Call once every plain read has become a validated one.
  void clear_required_writes() { required_count_ = 0; }

  // Returns whether the snapshot of target lacks the marker of a tree that has been locked.
  Result<bool> has_unmarked_lock(PageTransaction& target) const;

  // Makes the attempt of target validate and set the markers. Returns false if a marker that must
  // be absent is present.
  Result<bool> add_to_attempt(PageTransaction& target);

  // Call before add_to_attempt if the snapshot of target is old, so that target would lose to
  // another transaction that sets the same markers, and if target may never commit. Sets them in a
  // separate transaction. Unless may_fail_target, leaves those that must be absent to
  // add_to_attempt.
  Result<void> commit_markers(TransactionServices& services, PageTransaction& target,
                              bool may_fail_target = false);

 private:
  using Trees = absl::InlinedVector<TreeId, 4>;

  Trees locked_trees_;
  Trees written_trees_;
  // Both count the first written_trees_.
  std::size_t unmarked_count_ = 0;
  std::size_t required_count_ = 0;
};

// Erases the marker of a tree that has been dropped.
Result<void> erase_shared_lock_marker(Transaction& transaction, TreeId tree);

}  // namespace quorate
