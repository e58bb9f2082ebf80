#include "storage/votes/row_claim_table.h"

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

// After this long, a claim that conflicts with no grant passes the claims that wait. The order of
// a queue therefore causes no deadlock. A one-shot claim also needs a mode that conflicts with no
// grant, because overlapping ones would never leave the row free.
constexpr std::uint64_t kPassingTicks = 10;
constexpr std::uint64_t kContestDelayTicks = 3;
constexpr std::size_t kMaxListedClaimCount = 65'536;

bool has_same_owner(const QueuedRowClaim& left, const QueuedRowClaim& right) {
  return left.slot == right.slot && left.claim.owner == right.claim.owner;
}

// The strongest modes of some claims, which suffice to find a conflict with any of them.
class ClaimSummary {
 public:
  void add_claim(const RowClaim& claim) {
    const RowClaim*& strongest = claims_.at(claim.is_one_shot ? 1 : 0);
    if (strongest == nullptr || strongest->mode < claim.mode) strongest = &claim;
  }

  [[nodiscard]] bool has_conflict(const RowClaim& claim) const {
    return std::ranges::any_of(claims_, [&](const RowClaim* other) {
      return other != nullptr && are_in_conflict(*other, claim);
    });
  }

 private:
  std::array<const RowClaim*, 2> claims_{};
};

}  // namespace

RowClaimTable::RowClaimTable(NodeContext& context, const VotingFence& fence,
                             const AppliedLogs& applied)
    : context_(context),
      fence_(fence),
      applied_(applied),
      send_notices_(context.get_loop(), [this] { send_notices(); }) {}

void RowClaimTable::handle(NodeId sender, const RowClaimUpdate& update) {
  const Slot slot = update.slot;
  Stream& stream = streams_.at(slot);
  if (update.epoch < std::max(stream.epoch, applied_.at(slot).position.epoch)) return;
  if (nonce_ == 0) nonce_ = context_.get_loop().generate_random() | 1U;
  released_[slot] = std::max(released_[slot], update.applied_index);
  send_notices_.request();
  if (update.epoch > stream.epoch) {
    remove_other_claims(slot, {});
    stream = {.node = sender, .epoch = update.epoch, .is_recovered = stream.is_recovered};
  }
  if (update.sequence <= stream.sequence) return;
  if (update.nonce == nonce_) {
    remove_other_claims(slot, update.claims);
    stream.is_recovered = true;
    stream.has_gap = false;
    stream.next_request_tick = 0;
  } else if (update.nonce || update.sequence != stream.sequence + 1) {
    PROBE("row_claims.lost_update");
    stream.has_gap = true;
    return;
  }
  stream.sequence = update.sequence;
  for (const RowClaim& claim : update.claims) {
    place_claim(slot, claim);
  }
  for (const std::uint64_t id : update.released_ids) {
    remove_claim(slot, id);
  }
}

void RowClaimTable::place_claim(Slot slot, const RowClaim& claim) {
  Claimants& claimants = rows_[claim.row];
  changed_rows_.insert(claim.row);
  const Claimant placed{.queued = {.slot = slot, .claim = claim, .is_granted = claim.is_held},
                        .arrival_tick = context_.get_tick_count()};
  if (streams_.at(slot).rows.emplace(claim.id, claim.row).second) {
    claimants.insert(
        std::ranges::upper_bound(claimants, claim.priority, {},
                                 [](const Claimant& other) { return other.queued.claim.priority; }),
        placed);
    return;
  }
  Claimant& claimant = *std::ranges::find_if(claimants, [&](const Claimant& other) {
    return other.queued.slot == slot && other.queued.claim.id == claim.id;
  });
  if (claim.is_held || claim.revision != claimant.queued.claim.revision) claimant = placed;
  claimant.needs_notice = true;
}

void RowClaimTable::remove_claim(Slot slot, std::uint64_t id) {
  const auto entry = streams_.at(slot).rows.extract(id);
  if (entry.empty()) return;
  Claimants& claimants = rows_.at(entry.mapped());
  claimants.erase(std::ranges::find_if(claimants, [&](const Claimant& claimant) {
    return claimant.queued.slot == slot && claimant.queued.claim.id == id;
  }));
  if (!claimants.empty()) {
    changed_rows_.insert(entry.mapped());
    return;
  }
  rows_.erase(entry.mapped());
  changed_rows_.erase(entry.mapped());
  contended_rows_.erase(entry.mapped());
}

void RowClaimTable::remove_other_claims(Slot slot, std::span<const RowClaim> kept_claims) {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, row] : streams_.at(slot).rows) {
    if (!std::ranges::binary_search(kept_claims, id, {}, &RowClaim::id)) ids.push_back(id);
  }
  for (const std::uint64_t id : ids) {
    remove_claim(slot, id);
  }
}

void RowClaimTable::release_ended_epoch(Slot slot) {
  Stream& stream = streams_.at(slot);
  const LogPosition position = applied_.at(slot).position;
  if (stream.rows.empty() || position.epoch <= stream.epoch) return;
  PROBE("row_claims.ended_epoch");
  released_[slot] = std::max(released_[slot], position.index);
  remove_other_claims(slot, {});
  stream.has_gap = false;
  send_notices_.request();
}

// The node may have become a replica of other rows.
void RowClaimTable::handle_membership_change() {
  for (Stream& stream : streams_) {
    stream.is_recovered = false;
    stream.next_request_tick = 0;
  }
}

void RowClaimTable::tick() {
  if (nonce_ == 0) return;
  changed_rows_.insert(contended_rows_.begin(), contended_rows_.end());
  send_notices();
}

bool RowClaimTable::recover_claims() {
  // Until then, applied_ may not show every open epoch.
  if (!fence_.is_passed()) return false;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    Stream& stream = streams_.at(slot);
    const LogProgress& log = applied_.at(slot);
    if (log.is_closed && stream.epoch <= log.position.epoch) {
      released_[slot] = std::max(released_[slot], log.position.index);
      stream.is_recovered = true;
      stream.has_gap = false;
    }
    if ((stream.is_recovered && !stream.has_gap) ||
        context_.get_tick_count() < stream.next_request_tick) {
      continue;
    }
    stream.next_request_tick = context_.get_tick_count() + kTicksPerHeartbeat;
    context_.send(context_.get_placement().get_writer_nodes(),
                  RowClaimRequest{.slot = slot, .nonce = nonce_});
  }
  return std::ranges::all_of(streams_, &Stream::is_recovered);
}

// A claim is granted if it conflicts with no grant and no older claim. It also passes older claims
// if its owner has a grant, or if the row has just become free, so that each turn of a shared mode
// admits all who wait for it.
void RowClaimTable::grant_claims(Claimants& claimants) const {
  const std::uint64_t now = context_.get_tick_count();
  absl::InlinedVector<const QueuedRowClaim*, 8> grants;
  ClaimSummary granted;
  for (const Claimant& claimant : claimants) {
    if (!claimant.queued.is_granted) continue;
    grants.push_back(&claimant.queued);
    granted.add_claim(claimant.queued.claim);
  }
  const bool was_free = grants.empty();
  ClaimSummary waiting;
  for (Claimant& claimant : claimants) {
    QueuedRowClaim& queued = claimant.queued;
    const bool passes = waiting.has_conflict(queued.claim);
    const auto is_own = [&](const QueuedRowClaim* grant) { return has_same_owner(*grant, queued); };
    const auto is_blocker = [&](const QueuedRowClaim* grant) {
      return !is_own(grant) && are_in_conflict(grant->claim, queued.claim);
    };
    const auto has_conflicting_mode = [&](const QueuedRowClaim* grant) {
      return are_in_conflict(grant->claim.mode, queued.claim.mode);
    };
    if (!queued.is_granted &&
        (!granted.has_conflict(queued.claim) || std::ranges::none_of(grants, is_blocker)) &&
        (!passes || was_free ||
         (now >= claimant.arrival_tick + kPassingTicks &&
          std::ranges::none_of(grants, has_conflicting_mode)) ||
         std::ranges::any_of(grants, is_own))) {
      queued.is_granted = claimant.needs_notice = true;
      claimant.contest_tick = passes ? now + kContestDelayTicks : 0;
      grants.push_back(&queued);
      granted.add_claim(queued.claim);
    }
    if (!queued.is_granted) {
      waiting.add_claim(queued.claim);
    } else if (passes && now >= claimant.contest_tick && !claimant.is_contested) {
      claimant.is_contested = claimant.needs_notice = true;
    }
  }
}

void RowClaimTable::send_notices() {
  if (!recover_claims()) return;
  std::array<std::vector<RowClaimState>, kSlotCount> states;
  for (const std::uint64_t row : std::exchange(changed_rows_, {})) {
    Claimants& claimants = rows_.at(row);
    grant_claims(claimants);
    bool is_contended = false;
    for (Claimant& claimant : claimants) {
      const auto& [slot, claim, is_granted] = claimant.queued;
      is_contended |= !is_granted;
      if (!std::exchange(claimant.needs_notice, false)) continue;
      states.at(slot).push_back({claim.id, claim.revision, is_granted, claimant.is_contested});
    }
    is_contended ? void(contended_rows_.insert(row)) : void(contended_rows_.erase(row));
  }
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (states.at(slot).empty()) continue;
    const Stream& stream = streams_.at(slot);
    context_.send(stream.node, RowTurnNotice{stream.epoch, released_, std::move(states.at(slot))});
  }
}

void RowClaimTable::handle(NodeId sender, const RowQueueRequest& request) {
  RowQueueReply reply{.nonce = request.nonce};
  const auto add_claims = [&](const Claimants& claimants) {
    if (reply.claims.size() >= kMaxListedClaimCount) return;
    std::ranges::transform(claimants, std::back_inserter(reply.claims), &Claimant::queued);
  };
  for (const std::uint64_t row : contended_rows_) {
    add_claims(rows_.at(row));
  }
  if (!request.is_contended_only) {
    for (const auto& [row, claimants] : rows_) {
      if (!contended_rows_.contains(row)) add_claims(claimants);
    }
  }
  context_.send(sender, std::move(reply));
}

}  // namespace quorate
