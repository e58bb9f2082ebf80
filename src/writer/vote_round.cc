#include "writer/vote_round.h"

#include <algorithm>

#include "base/probe.h"
#include "writer/chain_repair.h"
#include "writer/routing.h"

namespace quorate {
namespace {

constexpr std::uint64_t kResendTicks = 2;
constexpr std::uint64_t kTimeoutTicks = 50;
// Added while the storage nodes answer other requests, because then they are probably only busy.
constexpr std::uint64_t kBusyTimeoutTicks = 150;
constexpr std::size_t kMaxRequestBytes = std::size_t{4} << 20U;

}  // namespace

VoteRound::VoteRound(NodeContext& context, BatchTimer& batch_timer, Slot slot,
                     UndecidedPages& undecided, Observer& observer)
    : context_(context),
      batch_timer_(batch_timer),
      slot_(slot),
      undecided_(undecided),
      observer_(observer),
      flush_(batch_timer, [this] { flush(); }) {}

void VoteRound::start_epoch(const EntryHeader& marker) {
  CHECK(trackers_.empty());
  flush();
  epoch_ = marker.position.epoch;
  first_sequence_ = marker.low_water_mark;
  fence_ = first_sequence_;
  first_unsent_sequence_ = first_sequence_;
}

void VoteRound::handle_membership_change() {
  outboxes_.assign(context_.get_placement().get_node_classes().size(), {});
  for (VoteTracker& tracker : trackers_) {
    if (tracker.attempt) assign_replica_sets(tracker);
  }
  abort_if([](const Attempt&) { return AbortReason{.cause = AbortCause::kMembershipChanged}; });
}

void VoteRound::assign_replica_sets(VoteTracker& tracker) const {
  tracker.replica_sets.clear();
  for (const PageAccess& access : tracker.attempt->pages) {
    const NodeSet& nodes = context_.get_placement().get_page_nodes(access.page);
    if (std::ranges::none_of(tracker.replica_sets,
                             [&](const NodeSet* set) { return *set == nodes; })) {
      tracker.replica_sets.push_back(&nodes);
    }
  }
}

void VoteRound::submit(const MutableAttemptRef& attempt) {
  undecided_.add(attempt);
  add_tracker(attempt);
}

void VoteRound::add_tracker(const MutableAttemptRef& attempt) {
  CHECK(attempt->get_sequence() == get_next_sequence());
  VoteTracker& tracker = trackers_.emplace_back();
  log_order_.push_back(&tracker);
  tracker.attempt = attempt;
  tracker.is_urgent = attempt->is_urgent;
  tracker.submit_time = context_.get_time();
  tracker.timeout_tick =
      context_.get_tick_count() + kTimeoutTicks + 4 * attempt->get_redo_bytes() / kBytesPerTick;
  assign_replica_sets(tracker);
  for (const PageAccess& access : attempt->pages) {
    if (access.kind != RecordKind::kWrite) continue;
    // Readers before the previous write are ordered through that write, which is a predecessor.
    const auto accesses = std::views::reverse(undecided_.find_accesses(access.page));
    for (auto other = std::next(std::ranges::find(accesses, &access, &UndecidedAccess::page));
         other != accesses.end() && !other->is_write; ++other) {
      tracker.earlier_readers.push_back(other->attempt);
    }
  }
  tracker.has_quorum = tracker.replica_sets.empty();
  if (tracker.has_quorum) observer_.handle_vote_change(false);
  flush_.request(attempt->is_urgent);
}

void VoteRound::enqueue_records(VoteTracker& tracker) {
  const Attempt& attempt = *tracker.attempt;
  tracker.resend_tick = context_.get_tick_count() + kResendTicks +
                        attempt.get_redo_bytes() / kBytesPerTick +
                        (context_.get_time() - tracker.submit_time) / kTickInterval;
  const Placement& placement = context_.get_placement();
  for (const std::size_t index : find_node_classes(placement, attempt)) {
    const std::vector<NodeId>& nodes = placement.get_node_classes()[index];
    AttemptRecords part{.sequence = attempt.get_sequence(),
                        .priority = attempt.priority,
                        .is_hidden = attempt.is_hidden || attempt.has_change_record};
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
  context_.send(nodes,
                VoteRequest{slot_, epoch_, observer_.get_applied_snapshot(), outbox.attempts});
  outbox.attempts.clear();
}

void VoteRound::flush() {
  while (first_unsent_sequence_ < get_next_sequence()) {
    absl::InlinedVector<VoteTracker*, kPrefetchedAttemptCount> group;
    while (first_unsent_sequence_ < get_next_sequence() && group.size() < kPrefetchedAttemptCount) {
      if (VoteTracker* const tracker = find_tracker(first_unsent_sequence_++)) {
        group.push_back(tracker);
        tracker->attempt->prefetch();
      }
    }
    for (const VoteTracker* const tracker : group) {
      tracker->attempt->prefetch_redo();
    }
    for (VoteTracker* const tracker : group) {
      tracker->first_send_time = context_.get_time();
      enqueue_records(*tracker);
    }
  }
  for (std::size_t index = 0; index < outboxes_.size(); ++index) {
    send_outbox(index);
  }
}

VoteRound::VoteTracker* VoteRound::find_tracker(AttemptSequence sequence) {
  if (sequence < first_sequence_ || sequence >= get_next_sequence()) return nullptr;
  VoteTracker& tracker = trackers_[sequence - first_sequence_];
  return tracker.attempt ? &tracker : nullptr;
}

void VoteRound::handle(NodeId sender, const VoteReply& reply) {
  if (reply.epoch != epoch_) return;
  for (const AttemptSequence sequence : reply.acceptances) {
    if (VoteTracker* const tracker = find_tracker(sequence)) record_acceptance(*tracker, sender);
  }
  if (reply.rejections.empty()) return;
  for (const Rejection& rejection : reply.rejections) {
    observer_.handle_conflicting_entry(rejection.conflicting_entry);
    VoteTracker* const tracker = find_tracker(rejection.sequence);
    if (tracker != nullptr && !tracker->has_quorum) record_rejection(*tracker, sender, rejection);
  }
  abort_marked();
}

void VoteRound::record_acceptance(VoteTracker& tracker, NodeId sender) {
  if (tracker.has_quorum) return;
  tracker.acceptances.set(get_node_index(sender));
  tracker.rejections.reset(get_node_index(sender));
  tracker.has_quorum = std::ranges::all_of(tracker.replica_sets, [&](const NodeSet* replicas) {
    return (tracker.acceptances & *replicas).count() >= kQuorum;
  });
  if (!tracker.has_quorum) return;
  // It is about to be appended.
  tracker.attempt->prefetch();
  tracker.attempt->set_won_votes();
  round_trip_ +=
      std::min(context_.get_time() - tracker.first_send_time - round_trip_, kTickInterval) / 16;
  batch_timer_.set_round_trip(round_trip_);
  observer_.handle_vote_change(tracker.is_urgent);
}

void VoteRound::record_rejection(VoteTracker& tracker, NodeId sender, const Rejection& rejection) {
  const AbortReason reason =
      rejection.reason == RejectionReason::kBelowFloor
          ? AbortReason{.cause = AbortCause::kWriterRecovered}
          : AbortReason{.page = rejection.page,
                        .conflicting_slot = rejection.conflicting_entry.slot};
  tracker.rejections.set(get_node_index(sender));
  const auto is_unreachable = [&](const NodeSet* replicas) {
    return (tracker.rejections & *replicas).count() > kReplicaCount - kQuorum;
  };
  if (rejection.reason == RejectionReason::kStaleBase ||
      std::ranges::any_of(tracker.replica_sets, is_unreachable)) {
    tracker.abort_reason = reason;
  } else if (!tracker.first_rejection) {
    // The replicas that could break the tie may be down.
    const Duration delay = std::max(round_trip_, context_.get_time() - tracker.submit_time) * 3 / 2;
    tracker.first_rejection = reason;
    context_.get_loop().schedule(
        delay, [this, sequence = rejection.sequence] { abort_split_vote(sequence); });
  }
}

void VoteRound::abort_split_vote(AttemptSequence sequence) {
  VoteTracker* const tracker = find_tracker(sequence);
  if (tracker == nullptr || tracker->has_quorum || !tracker->first_rejection) return;
  PROBE("commit.split_vote_timeout");
  tracker->abort_reason = tracker->first_rejection;
  abort_marked();
}

AttemptSequence VoteRound::create_fence(NodeId replica) {
  for (VoteTracker& tracker : trackers_) {
    tracker.fenced_replicas.set(get_node_index(replica));
  }
  return fence_ = get_next_sequence();
}

void VoteRound::tick(bool is_quorum_answering, const NodeSet& answering_nodes) {
  const std::uint64_t now = context_.get_tick_count();
  for (VoteTracker& tracker : trackers_) {
    if (!tracker.attempt || tracker.has_quorum ||
        tracker.attempt->get_sequence() >= first_unsent_sequence_) {
      continue;
    }
    // Restarted replicas answer, but do not vote until the attempts below their fence are decided.
    const bool may_be_busy = is_quorum_answering && tracker.attempt->get_sequence() >= fence_;
    // An attempt that needs such a replica blocks every commit, so its size gives it no more time.
    const std::uint64_t wait_ticks =
        is_quorum_answering && !may_be_busy
            ? kTimeoutTicks
            : kTimeoutTicks + kBusyTimeoutTicks + tracker.attempt->get_redo_bytes() / kBytesPerTick;
    const auto lacks_voters = [&](const NodeSet* replicas) {
      return (*replicas & (tracker.acceptances | (answering_nodes - tracker.fenced_replicas)))
                 .count() < kQuorum;
    };
    const bool lacks_quorum =
        context_.get_time() - tracker.submit_time > wait_ticks * kTickInterval &&
        std::ranges::any_of(tracker.replica_sets, lacks_voters);
    if (lacks_quorum || now >= tracker.timeout_tick + (may_be_busy ? kBusyTimeoutTicks : 0)) {
      PROBE("commit.vote_timeout");
      tracker.abort_reason = {.cause = AbortCause::kNoQuorum};
    } else if (now >= tracker.resend_tick) {
      enqueue_records(tracker);
    }
  }
  flush();
  abort_marked();
}

void VoteRound::mark_for_abort(const Attempt& attempt, const AbortReason& reason) {
  VoteTracker* const tracker = find_tracker(attempt.get_sequence());
  CHECK(tracker != nullptr && tracker->attempt.get() == &attempt);
  if (!tracker->abort_reason) tracker->abort_reason = reason;
  overwritten_pages_.insert(reason.page);
}

void VoteRound::abort_marked() {
  abort_if([](const Attempt&) { return std::nullopt; });
}

void VoteRound::abort_if(absl::FunctionRef<std::optional<AbortReason>(const Attempt&)> get_reason) {
  ChainRepair repair(undecided_, std::exchange(overwritten_pages_, {}));
  std::vector<MutableAttemptRef> aborted;
  const std::vector<VoteTracker*> old_order = log_order_;
  log_order_.clear();
  for (VoteTracker* const next : old_order) {
    VoteTracker& tracker = *next;
    Attempt& attempt = *tracker.attempt;
    if (!tracker.abort_reason) tracker.abort_reason = get_reason(attempt);
    if (!tracker.abort_reason &&
        std::ranges::any_of(attempt.predecessors, &Predecessor::is_stale) &&
        !try_keep_successor(attempt, repair)) {
      PROBE("commit.cascading_abort");
      tracker.abort_reason = {.cause = AbortCause::kPredecessorAborted};
    }
    if (!tracker.abort_reason) {
      log_order_.push_back(&tracker);
      continue;
    }
    PROBE("commit.aborted_attempt");
    if (!tracker.has_quorum && tracker.acceptances.count() >= 2 &&
        tracker.rejections.count() >= 2) {
      PROBE("commit.split_vote");
    }
    repair.record_abort(tracker.attempt, *tracker.abort_reason);
    aborted.emplace_back(release_votes(tracker))->set_aborted(*tracker.abort_reason);
  }
  for (const MutableAttemptRef& attempt : aborted) {
    undecided_.remove(*attempt);
  }
  drop_finished_trackers();
  if (!aborted.empty()) observer_.handle_vote_change(true);
}

bool VoteRound::try_keep_successor(Attempt& attempt, ChainRepair& repair) {
  // A restarted replica would not vote on the no-op attempts until this one is decided (V6).
  if (attempt.get_sequence() < fence_) return false;
  const auto no_ops = repair.try_keep_successor(attempt);
  if (!no_ops) return false;
  PROBE("commit.kept_successor");
  for (const MutableAttemptRef& no_op : *no_ops) {
    PROBE("commit.no_op_attempt");
    no_op->set_sequence(get_next_sequence());
    add_tracker(no_op);
  }
  return true;
}

MutableAttemptRef VoteRound::release_votes(VoteTracker& tracker) {
  MutableAttemptRef attempt = std::move(tracker.attempt);
  for (const std::size_t index : find_node_classes(context_.get_placement(), *attempt)) {
    outboxes_[index].aborts.push_back(attempt->get_sequence());
  }
  flush_.request(/*is_urgent=*/true);
  return attempt;
}

std::vector<MutableAttemptRef> VoteRound::take_accepted_attempts(LogIndex log_index,
                                                                 std::size_t byte_limit) {
  std::vector<MutableAttemptRef> accepted;
  std::size_t bytes = 0;
  for (VoteTracker* const next : log_order_) {
    VoteTracker& tracker = *next;
    if (bytes >= byte_limit) break;
    if (!tracker.has_quorum ||
        std::ranges::any_of(tracker.attempt->predecessors, &Predecessor::is_voting) ||
        std::ranges::any_of(tracker.earlier_readers, &Attempt::is_voting)) {
      continue;
    }
    if (!tracker.attempt->has_writes()) {
      undecided_.remove(*tracker.attempt);
      release_votes(tracker)->set_committed();
      continue;
    }
    tracker.attempt->set_appended(log_index);
    tracker.attempt->prefetch_redo();
    bytes += tracker.attempt->get_redo_bytes();
    accepted.push_back(std::move(tracker.attempt));
  }
  drop_finished_trackers();
  return accepted;
}

void VoteRound::drop_finished_trackers() {
  std::erase_if(log_order_, [](const VoteTracker* tracker) { return !tracker->attempt; });
  for (; !trackers_.empty() && !trackers_.front().attempt; trackers_.pop_front()) {
    ++first_sequence_;
  }
}

}  // namespace quorate
