#include "writer/vote_round.h"

#include <algorithm>

#include "base/probe.h"
#include "writer/routing.h"

namespace quorate {
namespace {

constexpr std::uint64_t kResendTicks = 2;
constexpr std::uint64_t kTimeoutTicks = 50;
// Added while the storage nodes answer other requests, because then they are probably only busy.
constexpr std::uint64_t kBusyTimeoutTicks = 150;
constexpr std::size_t kMaxRequestBytes = std::size_t{4} << 20U;

bool is_voting(const AttemptRef& attempt) {
  return attempt->state == AttemptState::kVoting;
}

bool has_writes(const Attempt& attempt) {
  return std::ranges::count(attempt.pages, RecordKind::kWrite, &PageAccess::kind) > 0 ||
         !attempt.altered_trees.empty();
}

}  // namespace

VoteRound::VoteRound(NodeContext& context, BatchTimer& batch_timer, Slot slot, LogApplier& applier,
                     UndecidedPages& undecided, ChangeHandler on_change)
    : context_(context),
      batch_timer_(batch_timer),
      slot_(slot),
      applier_(applier),
      undecided_(undecided),
      on_change_(std::move(on_change)),
      flush_(batch_timer, [this] { flush(); }) {}

void VoteRound::start_epoch(Epoch epoch) {
  CHECK(ballots_.empty());
  flush();
  epoch_ = epoch;
  first_sequence_ = 0;
  fence_ = 0;
  first_unsent_sequence_ = 0;
}

void VoteRound::handle_membership_change() {
  outboxes_.assign(context_.get_placement().get_node_classes().size(), {});
  for (Ballot& ballot : ballots_) {
    if (ballot.attempt) assign_replica_sets(ballot);
  }
  abort_if([](const Attempt&) { return AbortReason{.cause = AbortCause::kMembershipChanged}; });
}

void VoteRound::assign_replica_sets(Ballot& ballot) const {
  ballot.replica_sets.clear();
  for (const PageAccess& access : ballot.attempt->pages) {
    const NodeSet& nodes = context_.get_placement().get_page_nodes(access.page);
    if (std::ranges::none_of(ballot.replica_sets,
                             [&](const NodeSet* set) { return *set == nodes; })) {
      ballot.replica_sets.push_back(&nodes);
    }
  }
}

void VoteRound::submit(const AttemptRef& attempt) {
  attempt->sequence = get_next_sequence();
  Ballot& ballot = ballots_.emplace_back();
  ballot.attempt = attempt;
  ballot.submit_time = context_.get_time();
  ballot.timeout_tick =
      context_.get_tick_count() + kTimeoutTicks + 4 * attempt->get_redo_bytes() / kBytesPerTick;
  assign_replica_sets(ballot);
  for (const PageAccess& access : attempt->pages) {
    if (access.kind != RecordKind::kWrite) continue;
    // Readers before the previous write are ordered through that write, which is a predecessor.
    const auto earlier = undecided_.find_accesses(access.page);
    for (auto other = earlier.rbegin();
         other != earlier.rend() && other->page->kind == RecordKind::kRead; ++other) {
      ballot.earlier_readers.push_back(other->attempt);
    }
  }
  undecided_.add(attempt);
  ballot.has_quorum = ballot.replica_sets.empty();
  if (ballot.has_quorum) on_change_(false);
  flush_.request(attempt->is_urgent);
}

void VoteRound::enqueue_records(Ballot& ballot) {
  const Attempt& attempt = *ballot.attempt;
  ballot.resend_tick = context_.get_tick_count() + kResendTicks +
                       attempt.get_redo_bytes() / kBytesPerTick +
                       (context_.get_time() - ballot.submit_time) / kTickInterval;
  const Placement& placement = context_.get_placement();
  for (const std::size_t index : find_node_classes(placement, attempt)) {
    const std::vector<NodeId>& nodes = placement.get_node_classes()[index];
    AttemptRecords part{
        .sequence = attempt.sequence, .priority = attempt.priority, .is_hidden = attempt.is_hidden};
    for (const PageAccess& access : attempt.pages) {
      if (placement.stores_page(nodes.front(), access.page)) {
        part.records.push_back(access.to_record());
      }
    }

    encode_to(outboxes_[index].attempts, part);
    if (outboxes_[index].attempts.size() > kMaxRequestBytes) send_outbox(index);
  }
}

void VoteRound::send_outbox(std::size_t class_index) {
  const std::vector<NodeId>& nodes = context_.get_placement().get_node_classes()[class_index];
  Outbox& outbox = outboxes_[class_index];
  // Aborts go first, because a retry uses the same pages and base versions.
  if (!outbox.aborts.empty()) {
    context_.send(nodes, AbortNotice{slot_, epoch_, std::exchange(outbox.aborts, {})});
  }
  if (outbox.attempts.empty()) return;
  // The snapshot may have grown since the bind, but by W7 not on these pages.
  context_.send(nodes, VoteRequest{slot_, epoch_, applier_.get_snapshot(), outbox.attempts});
  outbox.attempts.clear();
}

void VoteRound::flush() {
  for (; first_unsent_sequence_ < get_next_sequence(); ++first_unsent_sequence_) {
    if (Ballot* const ballot = find_ballot(first_unsent_sequence_)) enqueue_records(*ballot);
  }
  for (std::size_t index = 0; index < outboxes_.size(); ++index) {
    send_outbox(index);
  }
}

VoteRound::Ballot* VoteRound::find_ballot(AttemptSequence sequence) {
  if (sequence < first_sequence_ || sequence >= get_next_sequence()) return nullptr;
  Ballot& ballot = ballots_[sequence - first_sequence_];
  return ballot.attempt ? &ballot : nullptr;
}

void VoteRound::handle(NodeId sender, const VoteReply& reply) {
  if (reply.epoch != epoch_) return;
  for (const AttemptSequence sequence : reply.acceptances) {
    if (Ballot* const ballot = find_ballot(sequence)) record_acceptance(*ballot, sender);
  }
  if (reply.rejections.empty()) return;
  for (const Rejection& rejection : reply.rejections) {
    applier_.get_fetcher().require(rejection.rival);
    Ballot* const ballot = find_ballot(rejection.sequence);
    if (ballot != nullptr && !ballot->has_quorum) record_rejection(*ballot, sender, rejection);
  }
  abort_marked();
}

void VoteRound::record_acceptance(Ballot& ballot, NodeId sender) {
  if (ballot.has_quorum) return;
  ballot.acceptances.set(get_node_index(sender));
  ballot.rejections.reset(get_node_index(sender));
  ballot.has_quorum = std::ranges::all_of(ballot.replica_sets, [&](const NodeSet* replicas) {
    return (ballot.acceptances & *replicas).count() >= kQuorum;
  });
  if (!ballot.has_quorum) return;
  round_trip_ +=
      std::min(context_.get_time() - ballot.submit_time - round_trip_, kTickInterval) / 16;
  batch_timer_.set_round_trip(round_trip_);
  on_change_(ballot.attempt->is_urgent);
}

void VoteRound::record_rejection(Ballot& ballot, NodeId sender, const Rejection& rejection) {
  const AbortReason reason =
      rejection.reason == RejectionReason::kBelowFloor
          ? AbortReason{.cause = AbortCause::kWriterRecovered}
          : AbortReason{.page = rejection.page, .rival = rejection.rival.slot};
  ballot.rejections.set(get_node_index(sender));
  const auto is_unreachable = [&](const NodeSet* replicas) {
    return (ballot.rejections & *replicas).count() > kReplicaCount - kQuorum;
  };
  if (rejection.reason == RejectionReason::kStaleBase ||
      std::ranges::any_of(ballot.replica_sets, is_unreachable)) {
    ballot.attempt->abort_reason = reason;
  } else if (!ballot.first_rejection) {
    // The replicas that could break the tie may be down.
    const Duration delay = std::max(round_trip_, context_.get_time() - ballot.submit_time) * 3 / 2;
    ballot.first_rejection = reason;
    context_.get_loop().schedule(
        delay, [this, sequence = rejection.sequence] { abort_split_vote(sequence); });
  }
}

void VoteRound::abort_split_vote(AttemptSequence sequence) {
  const Ballot* const ballot = find_ballot(sequence);
  if (ballot == nullptr || ballot->has_quorum || !ballot->first_rejection) return;
  PROBE("commit.split_vote_timeout");
  ballot->attempt->abort_reason = ballot->first_rejection;
  abort_marked();
}

void VoteRound::tick(bool is_quorum_answering) {
  const std::uint64_t now = context_.get_tick_count();
  for (Ballot& ballot : ballots_) {
    if (!ballot.attempt || ballot.has_quorum ||
        ballot.attempt->sequence >= first_unsent_sequence_) {
      continue;
    }
    // Restarted replicas answer, but do not vote until the attempts below their fence are decided.
    const bool may_be_busy = is_quorum_answering && ballot.attempt->sequence >= fence_;
    if (now >= ballot.timeout_tick + (may_be_busy ? kBusyTimeoutTicks : 0)) {
      PROBE("commit.vote_timeout");
      ballot.attempt->abort_reason = {.cause = AbortCause::kNoQuorum};
    } else if (now >= ballot.resend_tick) {
      enqueue_records(ballot);
    }
  }
  flush();
  abort_marked();
}

void VoteRound::abort_marked() {
  abort_if([](const Attempt&) { return std::nullopt; });
}

void VoteRound::abort_if(absl::FunctionRef<std::optional<AbortReason>(const Attempt&)> get_reason) {
  const auto is_aborted = [](const AttemptRef& other) {
    return other->state == AttemptState::kAborted;
  };
  bool has_aborted = false;
  for (Ballot& ballot : ballots_) {
    if (!ballot.attempt) continue;
    Attempt& attempt = *ballot.attempt;
    if (!attempt.abort_reason) attempt.abort_reason = get_reason(attempt);
    if (!attempt.abort_reason && std::ranges::any_of(attempt.predecessors, is_aborted)) {
      PROBE("commit.cascading_abort");
      attempt.abort_reason = {.cause = AbortCause::kPredecessorAborted};
    }
    if (!attempt.abort_reason) continue;
    PROBE("commit.aborted_attempt");
    if (!ballot.has_quorum && ballot.acceptances.count() >= 2 && ballot.rejections.count() >= 2) {
      PROBE("commit.split_vote");
    }
    release_votes(ballot, AttemptState::kAborted);
    has_aborted = true;
  }
  drop_finished_ballots();
  if (has_aborted) on_change_(true);
}

void VoteRound::release_votes(Ballot& ballot, AttemptState final_state) {
  const AttemptRef attempt = std::move(ballot.attempt);
  for (const std::size_t index : find_node_classes(context_.get_placement(), *attempt)) {
    outboxes_[index].aborts.push_back(attempt->sequence);
  }
  flush_.request(/*is_urgent=*/true);
  undecided_.remove(*attempt);
  attempt->settle(final_state);
}

std::vector<AttemptRef> VoteRound::take_winners(std::size_t byte_limit) {
  std::vector<AttemptRef> winners;
  std::size_t bytes = 0;
  for (Ballot& ballot : ballots_) {
    if (bytes >= byte_limit) break;
    if (!ballot.attempt || !ballot.has_quorum ||
        std::ranges::any_of(ballot.attempt->predecessors, is_voting) ||
        std::ranges::any_of(ballot.earlier_readers, is_voting)) {
      continue;
    }
    if (!has_writes(*ballot.attempt)) {
      release_votes(ballot, AttemptState::kCommitted);
      continue;
    }
    ballot.attempt->state = AttemptState::kAppended;
    ballot.attempt->predecessors.clear();
    bytes += ballot.attempt->get_redo_bytes();
    winners.push_back(std::move(ballot.attempt));
  }
  drop_finished_ballots();
  return winners;
}

void VoteRound::drop_finished_ballots() {
  for (; !ballots_.empty() && !ballots_.front().attempt; ballots_.pop_front()) {
    ++first_sequence_;
  }
}

}  // namespace quorate
