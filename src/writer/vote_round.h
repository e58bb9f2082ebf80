#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "protocol/node_context.h"
#include "writer/batch_timer.h"
#include "writer/undecided_pages.h"

namespace quorate {

class ChainRepair;

// The attempts of one epoch that are collecting votes. Sends their records in batches, counts the
// replies, and aborts the losers together with the attempts that have used their changes.
class VoteRound {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    [[nodiscard]] virtual const Snapshot& get_applied_snapshot() const = 0;
    // Attempts may have won or have been aborted. is_urgent says whether anyone is waiting for that
    // beyond their own clients.
    virtual void handle_vote_change(bool is_urgent) = 0;
    // A replica has named an entry that conflicts with an attempt.
    virtual void handle_conflicting_entry(EntryId entry) = 0;
  };

  VoteRound(NodeContext& context, BatchTimer& batch_timer, Slot slot, UndecidedPages& undecided,
            Observer& observer);

  // Requires that no attempt is voting.
  void start_epoch(const EntryHeader& marker);

  // Requires that the attempt's base versions are the newest, undecided ones included (W1).
  void submit(const MutableAttemptRef& attempt);

  // Sends the buffered requests and abort notices. Otherwise they leave when their batch closes.
  void flush();

  // Removes the attempts that may be logged now, up to about byte_limit, and returns them in log
  // order, for the entry at log_index (W2 to W4). Those without writes are committed instead.
  std::vector<MutableAttemptRef> take_accepted_attempts(LogIndex log_index, std::size_t byte_limit);

  // Marks a voting attempt for the next abort_if or abort_marked. The first reason counts.
  void mark_for_abort(const Attempt& attempt, const AbortReason& reason);

  // Aborts every voting attempt for which get_reason returns a reason or that is marked,
  // and the successors that depend on them. Calls get_reason in log order.
  void abort_if(absl::FunctionRef<std::optional<AbortReason>(const Attempt&)> get_reason);
  void abort_marked();

  [[nodiscard]] AttemptSequence get_low_water_mark() const { return first_sequence_; }
  [[nodiscard]] AttemptSequence get_next_sequence() const {
    return first_sequence_ + trackers_.size();
  }

  // Returns the fence for a restarted replica (V6).
  AttemptSequence create_fence(NodeId replica);

  // Aborts every voting attempt, because its records went to the previous replicas (M2).
  void handle_membership_change();

  void tick(bool is_quorum_answering, const NodeSet& answering_nodes);
  void handle(NodeId sender, const VoteReply& reply);

 private:
  struct VoteTracker {
    // Null once the attempt has left the round.
    MutableAttemptRef attempt;
    std::optional<AbortReason> abort_reason;
    // The distinct replica sets of its pages.
    absl::InlinedVector<const NodeSet*, 1> replica_sets;
    // Earlier attempts that validated a page which this one overwrites (W4).
    std::vector<AttemptRef> earlier_readers;
    NodeSet acceptances;
    NodeSet rejections;
    // They do not vote until the attempt is decided (V6).
    NodeSet fenced_replicas;
    bool has_quorum = false;
    bool is_urgent = false;
    std::optional<AbortReason> first_rejection;
    MonotonicTime submit_time;
    MonotonicTime first_send_time;
    std::uint64_t resend_tick = 0;
    std::uint64_t timeout_tick = 0;
  };

  // What is yet to be sent to one class of storage nodes.
  struct Outbox {
    std::string attempts;
    std::vector<AttemptSequence> aborts;
  };

  // Requires that attempt is in undecided_. Puts it last in the log order.
  void add_tracker(const MutableAttemptRef& attempt);
  // Returns false if attempt, which has a stale predecessor, must be aborted.
  bool try_keep_successor(Attempt& attempt, ChainRepair& repair);
  VoteTracker* find_tracker(AttemptSequence sequence);
  void assign_replica_sets(VoteTracker& tracker) const;
  void enqueue_records(VoteTracker& tracker);
  void send_outbox(std::size_t class_index);
  void record_acceptance(VoteTracker& tracker, NodeId sender);
  void record_rejection(VoteTracker& tracker, NodeId sender, const Rejection& rejection);
  void abort_split_vote(AttemptSequence sequence);
  MutableAttemptRef release_votes(VoteTracker& tracker);
  void drop_finished_trackers();

  NodeContext& context_;
  BatchTimer& batch_timer_;
  Slot slot_;
  UndecidedPages& undecided_;
  Observer& observer_;
  BatchedCall flush_;

  Epoch epoch_ = 0;
  // trackers_[i] has sequence first_sequence_ + i.
  std::deque<VoteTracker> trackers_;
  AttemptSequence first_sequence_ = 0;
  // The trackers of the voting attempts, each after its predecessors. This is the order of their
  // sequences, except that a no-op attempt precedes the successor for which it was created.
  std::vector<VoteTracker*> log_order_;
  // The pages that mark_for_abort has named since the last abort_if.
  absl::flat_hash_set<PageId> overwritten_pages_;
  // The attempts from here on have not been encoded yet.
  AttemptSequence first_unsent_sequence_ = 0;
  // The latest result of create_fence in this epoch.
  AttemptSequence fence_ = 0;
  // Indexed like Placement::get_node_classes.
  std::vector<Outbox> outboxes_;
  // The mean time from the first request to a quorum. It excludes the wait for the batch, whose
  // interval is derived from it.
  Duration round_trip_ = std::chrono::milliseconds(1);
};

}  // namespace quorate
