#include "txn/waiting/row_turns.h"

#include <algorithm>
#include <tuple>

#include "base/probe.h"

namespace quorate {
namespace {

// A listing ends without the nodes that have not answered by then, if it has a quorum of each
// replica set, and otherwise after the second time.
constexpr std::uint64_t kListingTicks = 5;
constexpr std::uint64_t kListingTimeoutTicks = 100;
constexpr std::size_t kMaxConflictingTurnCount = 65'536;

std::vector<std::uint64_t> list_rows(std::span<const QueuedRowClaim> claims) {
  std::vector<std::uint64_t> rows;
  for (const QueuedRowClaim& queued : claims) {
    rows.push_back(queued.claim.row);
  }
  return rows;
}

}  // namespace

RowTurns::RowTurns(Writer& writer)
    : writer_(writer),
      context_(writer.get_context()),
      send_updates_(writer.get_batch_timer(), [this] { send_updates(); }) {}

SegmentId RowTurns::get_row_segment(std::uint64_t row) const {
  return static_cast<SegmentId>(row % context_.get_placement().get_segment_count());
}

const ReplicaSet& RowTurns::get_replicas(std::uint64_t row) const {
  return context_.get_placement().get_segment_replicas(get_row_segment(row));
}

void RowTurns::update_configuration() {
  // An available writer has applied the commits of its earlier epochs.
  if (epoch_ != writer_.get_epoch() && writer_.is_available()) {
    epoch_ = writer_.get_epoch();
    for (const ClaimId id : std::exchange(waiting_ids_, {})) {
      tickets_.at(id).waiters->notify_all();
    }
    tickets_.clear();
    unsent_updates_.clear();
    sequences_.clear();
  }
  const MembershipVersion version = context_.get_placement().get_version();
  if (std::exchange(membership_version_, version) != version) revise_waiting_claims();
}

RowTurns::ClaimId RowTurns::place_claim(RowClaim claim, WaitList& waiters) {
  update_configuration();
  claim.id = ++last_id_;
  waiting_ids_.insert(waiting_ids_.end(), claim.id);
  send_claim(
      tickets_.emplace_hint(tickets_.end(), claim.id, Ticket{.claim = claim, .waiters = &waiters})
          ->second);
  return claim.id;
}

void RowTurns::release_claim(ClaimId id) {
  const auto ticket = tickets_.find(id);
  if (ticket == tickets_.end()) return;
  for (const NodeId node : get_replicas(ticket->second.claim.row)) {
    unsent_updates_[node].released_ids.push_back(id);
  }
  // A claim that has had to wait probably has successors.
  ticket->second.is_queued ? send_updates_.request(/*is_urgent=*/true)
                           : send_updates_.request_soon();
  if (!ticket->second.claim.is_held) waiting_ids_.erase(id);
  tickets_.erase(ticket);
}

void RowTurns::announce_release(ClaimId id) {
  if (const auto ticket = tickets_.find(id); ticket != tickets_.end())
    ticket->second.is_release_announced = true;
}

void RowTurns::release_after(AttemptRef attempt, std::vector<ClaimId> ids) {
  deferred_releases_.emplace_back(std::move(attempt), std::move(ids));
}

RowTurns::Status RowTurns::get_status(ClaimId id) const {
  const auto ticket = tickets_.find(id);
  if (ticket == tickets_.end()) return Status::kLost;
  if (ticket->second.claim.is_held) return Status::kHeld;
  return ticket->second.is_queued ? Status::kQueued : Status::kRequested;
}

std::vector<std::uint64_t> RowTurns::poll_held_rows(ClaimId id) {
  Ticket& ticket = tickets_.at(id);
  const std::uint64_t now = context_.get_tick_count();
  if (!ticket.held_rows.empty() || std::exchange(ticket.poll_tick, now) == now)
    return std::exchange(ticket.held_rows, {});
  const std::vector<QueuedRowClaim> turns =
      list_conflicting_turns(writer_.get_slot(), ticket.claim);
  if (turns.empty()) {
    std::vector<NodeId> writers = context_.get_placement().get_writer_nodes();
    std::erase(writers, context_.get_self());
    context_.send(writers, RowClaimRequest{writer_.get_slot(), id, ticket.claim});
  }
  return list_rows(turns);
}

std::vector<QueuedRowClaim> RowTurns::list_conflicting_turns(Slot slot,
                                                             const RowClaim& claim) const {
  std::vector<QueuedRowClaim> turns;
  bool has_row = false;
  for (const auto& [id, ticket] : tickets_) {
    const RowClaim& other = ticket.claim;
    const bool is_own = slot == writer_.get_slot() && other.owner == claim.owner;
    if (!other.is_held || ticket.is_release_announced || is_own ||
        other.relation_id != claim.relation_id || !are_in_conflict(other, claim)) {
      continue;
    }
    has_row |= other.row == claim.row;
    if (other.row == claim.row || turns.size() < kMaxConflictingTurnCount)
      turns.push_back({.slot = writer_.get_slot(), .claim = other, .is_granted = true});
  }
  if (!has_row) turns.clear();
  return turns;
}

void RowTurns::send_claim(Ticket& ticket) {
  ticket.send_tick = context_.get_tick_count();
  for (const NodeId node : get_replicas(ticket.claim.row)) {
    unsent_updates_[node].claims.push_back(ticket.claim);
  }
  send_updates_.request_soon();
}

void RowTurns::revise_claim(Ticket& ticket) {
  ++ticket.claim.revision;
  ticket.grants = ticket.refusals = {};
  ticket.is_contested = false;
  send_claim(ticket);
}

void RowTurns::revise_waiting_claims() {
  for (const ClaimId id : waiting_ids_) {
    revise_claim(tickets_.at(id));
  }
}

void RowTurns::handle_refusal(Ticket& ticket) {
  if (!std::exchange(ticket.is_queued, true)) ticket.waiters->notify_all();
  if (!ticket.is_contested) return;
  PROBE("row_turns.yielded_grants");
  revise_claim(ticket);
}

void RowTurns::handle(NodeId sender, const RowTurnNotice& notice) {
  update_configuration();
  if (notice.epoch != epoch_) return;
  released_.unite(notice.released);
  for (const RowClaimState& state : notice.states) {
    const auto entry = tickets_.find(state.id);
    if (entry == tickets_.end()) continue;
    Ticket& ticket = entry->second;
    if (state.revision != ticket.claim.revision) continue;
    // A listing must show the holder without the replicas of its quorum too.
    if (ticket.claim.is_held && !state.is_granted) send_claim(ticket);
    if (ticket.claim.is_held) continue;
    const auto replica_index = find_replica_index(get_replicas(ticket.claim.row), sender);
    if (!replica_index) continue;
    (state.is_granted ? ticket.grants : ticket.refusals).set(*replica_index);
    ticket.refusals &= ~ticket.grants;
    ticket.is_contested |= state.is_contested;
    if (ticket.grants.count() >= kQuorum) {
      ticket.claim.is_held = true;
      if (ticket.refusals.any()) send_claim(ticket);
      waiting_ids_.erase(state.id);
      ticket.waiters->notify_all();
    } else if (ticket.refusals.count() > kReplicaCount - kQuorum) {
      handle_refusal(ticket);
    }
  }
}

void RowTurns::handle(NodeId sender, const RowClaimRequest& request) {
  if (!writer_.is_available()) return;
  update_configuration();
  if (request.refused_claim) {
    RowQueueReply reply{request.nonce,
                        list_conflicting_turns(request.slot, *request.refused_claim)};
    if (!reply.claims.empty()) context_.send(sender, std::move(reply));
    return;
  }
  if (request.slot != writer_.get_slot()) return;
  // The sender may have forgotten a grant that is counted, or is still on its way (Q3).
  revise_waiting_claims();
  unsent_updates_.erase(sender);
  RowClaimUpdate update{.nonce = request.nonce};
  for (const auto& [id, ticket] : tickets_) {
    if (find_replica_index(get_replicas(ticket.claim.row), sender))
      update.claims.push_back(ticket.claim);
  }
  send_update(sender, std::move(update));
}

void RowTurns::send_update(NodeId node, RowClaimUpdate update) {
  update.slot = writer_.get_slot();
  update.epoch = epoch_;
  update.sequence = ++sequences_[node];
  update.applied_index = writer_.get_applier().get_snapshot()[update.slot];
  context_.send(node, std::move(update));
}

void RowTurns::send_updates() {
  for (auto& [node, update] : std::exchange(unsent_updates_, {})) {
    send_update(node, std::move(update));
  }
}

Result<void> RowTurns::wait_for_previous_holders(ClientFiber& fiber) {
  LogApplier& applier = writer_.get_applier();
  const Snapshot released = released_;
  const auto is_applied = [&] { return applier.get_snapshot().includes(released); };
  while (!is_applied()) {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      applier.get_fetcher().fetch_entries_through({.slot = slot, .index = released[slot]});
    }
    TRY(fiber.wait_interruptibly(apply_waiters_,
                                 [&] { return is_applied() || !writer_.is_available(); }));
    TRY(fiber.wait_until_available());
  }
  return {};
}

void RowTurns::tick() {
  if (last_id_ == 0) return;
  update_configuration();
  const std::uint64_t now = context_.get_tick_count();
  for (const ClaimId id : waiting_ids_) {
    Ticket& ticket = tickets_.at(id);
    // The replicas that have not answered may be down.
    if (ticket.refusals.any() && now > ticket.send_tick + 1) handle_refusal(ticket);
    // A replica answers each repetition, in case its notice was lost.
    if (now >= ticket.send_tick + kTicksPerHeartbeat) send_claim(ticket);
    ticket.waiters->notify_all();
  }
  std::erase_if(deferred_releases_, [&](const auto& release) {
    if (release.first->is_undecided()) return false;
    std::ranges::for_each(release.second, [&](ClaimId id) { release_claim(id); });
    return true;
  });
  // An empty update shows a replica that it has missed the last one.
  if (context_.is_heartbeat_tick()) {
    for (const NodeId node : context_.get_placement().get_storage_nodes()) {
      if (sequences_.contains(node)) unsent_updates_.try_emplace(node);
    }
    send_updates_.request(/*is_urgent=*/false);
  }
  if (current_listing_ && now >= current_listing_->start_tick + kListingTicks &&
      (now >= current_listing_->start_tick + kListingTimeoutTicks || has_listing_quorums())) {
    finish_listing();
  }
  apply_waiters_.notify_all();
}

// --- Listings ---

Result<std::shared_ptr<const std::vector<QueuedRowClaim>>> RowTurns::list_claims(
    ClientFiber& fiber, bool is_contended_only) {
  TRY(fiber.wait_until_available());
  if (!next_listing_) {
    next_listing_ = std::make_shared<Listing>(Listing{.request = {++last_id_, is_contended_only}});
  }
  const std::shared_ptr<Listing> listing = next_listing_;
  listing->request.is_contended_only &= is_contended_only;
  if (!current_listing_) start_listing();
  TRY(fiber.wait_interruptibly(listing_waiters_, [&] { return listing->claims != nullptr; }));
  return listing->claims;
}

bool RowTurns::has_listing_quorums() const {
  const Placement& placement = context_.get_placement();
  const auto has_replied = [&](NodeId node) { return current_listing_->replies.contains(node); };
  for (std::uint32_t segment = 0; segment < placement.get_segment_count(); ++segment) {
    const ReplicaSet& replicas = placement.get_segment_replicas(static_cast<SegmentId>(segment));
    if (std::cmp_less(std::ranges::count_if(replicas, has_replied), kQuorum)) return false;
  }
  return true;
}

void RowTurns::start_listing() {
  current_listing_ = std::move(next_listing_);
  if (!current_listing_) return;
  send_updates();
  current_listing_->start_tick = context_.get_tick_count();
  context_.send(context_.get_placement().get_storage_nodes(), current_listing_->request);
}

void RowTurns::handle(NodeId sender, RowQueueReply reply) {
  // The ids of claims and the nonces of listings come from one counter.
  if (waiting_ids_.contains(reply.nonce)) {
    Ticket& ticket = tickets_.at(reply.nonce);
    std::vector<std::uint64_t> rows = list_rows(reply.claims);
    if (std::ranges::count(rows, ticket.claim.row) > 0) ticket.held_rows = std::move(rows);
    ticket.waiters->notify_all();
  }
  if (!current_listing_ || reply.nonce != current_listing_->request.nonce) return;
  current_listing_->replies.emplace(sender, std::move(reply.claims));
  if (current_listing_->replies.size() == context_.get_placement().get_storage_nodes().size())
    finish_listing();
}

// A replica that has missed an update lists a released claim, and one outside the holder's quorum
// may have granted a waiting one.
void RowTurns::finish_listing() {
  struct Tally {
    QueuedRowClaim queued;
    std::size_t reply_count = 0;
    std::size_t grant_count = 0;
  };
  absl::btree_map<std::tuple<std::uint64_t, Priority, Slot, ClaimId>, Tally> tallies;
  for (const auto& [node, claims] : current_listing_->replies) {
    for (const QueuedRowClaim& queued : claims) {
      const RowClaim& claim = queued.claim;
      Tally& tally = tallies[{claim.row, claim.priority, queued.slot, claim.id}];
      tally.queued = queued;
      ++tally.reply_count;
      tally.grant_count += queued.is_granted ? 1 : 0;
    }
  }
  auto claims = std::make_shared<std::vector<QueuedRowClaim>>();
  for (auto& [key, tally] : tallies) {
    if (tally.reply_count <= kReplicaCount - kQuorum) continue;
    tally.queued.is_granted = 2 * tally.grant_count > tally.reply_count;
    claims->push_back(tally.queued);
  }
  current_listing_->claims = std::move(claims);
  listing_waiters_.notify_all();
  start_listing();
}

}  // namespace quorate
