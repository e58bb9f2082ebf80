#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "protocol/node_context.h"
#include "writer/batch_timer.h"
#include "writer/log_applier.h"
#include "writer/undecided_pages.h"

namespace quorate {

// The attempts of one epoch that are collecting votes. Sends their records in batches, counts the
// replies, and aborts the losers together with everything built on them.
class VoteRound {
 public:
  // on_change is called when attempts may have won or have been aborted. Its argument says whether
  // anyone is waiting for that beyond their own clients.
  using ChangeHandler = absl::AnyInvocable<void(bool is_urgent)>;
  VoteRound(NodeContext& context, BatchTimer& batch_timer, Slot slot, LogApplier& applier,
            UndecidedPages& undecided, ChangeHandler on_change);

  // Requires that no attempt is voting.
  void start_epoch(Epoch epoch);

  // Requires that the attempt's base versions are the newest, undecided ones included (W1).
  void submit(const AttemptRef& attempt);

  // Sends the buffered requests and abort notices. Otherwise they leave when their batch closes.
  void flush();

  // Removes the attempts that may be logged now, up to about byte_limit, and returns them in log
  // order (W2 to W4). Those without writes are committed instead.
  std::vector<AttemptRef> take_winners(std::size_t byte_limit);

  // Aborts every voting attempt for which get_reason returns a reason or that has abort_reason set,
  // and their successors.
  void abort_if(absl::FunctionRef<std::optional<AbortReason>(const Attempt&)> get_reason);
  void abort_marked();

  [[nodiscard]] AttemptSequence get_low_water_mark() const { return first_sequence_; }
  [[nodiscard]] AttemptSequence get_next_sequence() const {
    return first_sequence_ + ballots_.size();
  }

  // Returns the fence for a restarted replica (V6).
  AttemptSequence create_fence() { return fence_ = get_next_sequence(); }

  // Aborts every voting attempt, because its records went to the previous replicas (M2).
  void handle_membership_change();

  void tick(bool is_quorum_answering);
  void handle(NodeId sender, const VoteReply& reply);

 private:
  struct Ballot {
    // Null once the attempt has left the round.
    AttemptRef attempt;
    // The distinct replica sets of its pages.
    absl::InlinedVector<const NodeSet*, 1> replica_sets;
    // Earlier attempts that validated a page which this one overwrites (W4).
    std::vector<AttemptRef> earlier_readers;
    NodeSet acceptances;
    NodeSet rejections;
    bool has_quorum = false;
    std::optional<AbortReason> first_rejection;
    MonotonicTime submit_time;
    std::uint64_t resend_tick = 0;
    std::uint64_t timeout_tick = 0;
  };

  // What is yet to be sent to one class of storage nodes.
  struct Outbox {
    std::string attempts;
    std::vector<AttemptSequence> aborts;
  };

  Ballot* find_ballot(AttemptSequence sequence);
  void assign_replica_sets(Ballot& ballot) const;
  void enqueue_records(Ballot& ballot);
  void send_outbox(std::size_t class_index);
  void record_acceptance(Ballot& ballot, NodeId sender);
  void record_rejection(Ballot& ballot, NodeId sender, const Rejection& rejection);
  void abort_split_vote(AttemptSequence sequence);
  void release_votes(Ballot& ballot, AttemptState final_state);
  void drop_finished_ballots();

  NodeContext& context_;
  BatchTimer& batch_timer_;
  Slot slot_;
  LogApplier& applier_;
  UndecidedPages& undecided_;
  ChangeHandler on_change_;
  BatchedCall flush_;

  Epoch epoch_ = 0;
  // ballots_[i] has sequence first_sequence_ + i.
  std::deque<Ballot> ballots_;
  AttemptSequence first_sequence_ = 0;
  // The attempts from here on have not been encoded yet.
  AttemptSequence first_unsent_sequence_ = 0;
  // The latest result of create_fence in this epoch.
  AttemptSequence fence_ = 0;
  // Indexed like Placement::get_node_classes.
  std::vector<Outbox> outboxes_;
  // The mean time from submission to a quorum.
  Duration round_trip_ = std::chrono::milliseconds(1);
};

}  // namespace quorate
