#pragma once

// PostgreSQL makes a statement wait for a transaction that has changed its row. Here it can finish
// first, and no conflict follows if its lock is shared or is rolled back. The later reads of that
// transaction must then see the writes of the statement's session, so they cannot be plain (W15).
//
// The first such lock in a tree therefore sets a permanent marker. A transaction with plain reads
// validates that the trees which it had written before them have none.
//
// A rollback sets the marker after its client has seen the results of its writes, so such a
// transaction can commit in between. If its plain reads are outdated by then, it leaves an
// *outdated read record* for those trees. A marker that follows such a record is *late*, and its
// transaction must compare its reads again.

#include <absl/container/inlined_vector.h>

#include "txn/transaction.h"

namespace quorate {

class PageTransaction;
class ReadView;
struct TransactionServices;

class SharedLockMarkers {
 public:
  // A new row blocks only other insertions, so those have a separate marker.
  enum class RowKind : std::uint8_t { kExisting, kNew };
  using MarkerId = std::pair<TreeId, RowKind>;

  void record_lock(TreeId tree, RowLockKind kind);
  void record_write(TreeId tree, RowKind kind);

  void create_savepoint(SavepointId savepoint);
  // Makes the locks since savepoint, or without one all locks, count as shared ones.
  void roll_back_to(std::optional<SavepointId> savepoint);

  // Returns whether view has a marker of a tree that has been written so far.
  Result<bool> has_marked_write(ReadView& view);
  // Makes the commit depend on the last result of has_marked_write, which was false.
  void require_unmarked_writes() { required_count_ = unmarked_count_; }

  // Call once every plain read has become a validated one.
  void clear_required_writes() { required_count_ = 0; }

  // Returns whether the snapshot of target lacks a record that add_outdated_read_records sets.
  Result<bool> lacks_outdated_read_record(PageTransaction& target);
  Result<void> add_outdated_read_records(PageTransaction& target);

  // Returns whether the snapshot of target lacks the marker of a tree that has been locked.
  Result<bool> has_unmarked_lock(PageTransaction& target);

  // Makes the attempt of target validate and set the markers. Returns false if a marker that must
  // be absent is present.
  Result<bool> add_to_attempt(PageTransaction& target);

  // Call before add_to_attempt if the snapshot of target is old, so that target would lose to
  // another transaction that sets the same markers, and if target may never commit. Sets them in a
  // separate transaction. Unless may_fail_target, leaves those that must be absent to
  // add_to_attempt. Returns whether a marker was late.
  Result<bool> commit_markers(TransactionServices& services, PageTransaction& target,
                              bool may_fail_target = false);

 private:
  struct Lock {
    enum class State : std::uint8_t { kExclusive, kNeedsMarker, kHasMarker };

    MarkerId marker;
    State state = State::kExclusive;
    // A rollback to one of this many first savepoints releases the lock.
    std::size_t savepoint_count = 0;
  };

  absl::InlinedVector<Lock, 4> locks_;
  std::size_t savepoint_count_ = 0;
  absl::InlinedVector<MarkerId, 4> writes_;
  // Both count the first writes_.
  std::size_t unmarked_count_ = 0;
  std::size_t required_count_ = 0;
};

// Erases the markers of a tree that has been dropped.
Result<void> erase_shared_lock_marker(Transaction& transaction, TreeId tree);

}  // namespace quorate
