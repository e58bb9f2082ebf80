#include "storage/salvage/salvage_retention.h"

namespace quorate {
namespace {

constexpr std::uint64_t kSilentPeerTicks = 50;
constexpr std::uint64_t kMaxSilenceTicks = kMaxSnapshotAge / kTickInterval;

}  // namespace

bool SalvageRetention::has_missed_entry(NodeId node, const Peer& peer,
                                        const Snapshot& applied) const {
  const Placement& placement = context_.get_placement();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (applied[slot] > peer.applied[slot] && placement.find_log_replica(slot, node) &&
        !placement.find_log_replica(slot, context_.get_self())) {
      return true;
    }
  }
  return false;
}

void SalvageRetention::update_ranges(const Snapshot& applied) {
  const bool has_collected = recent_ != Snapshot();
  if (!has_collected) {
    for (const NodeId node : context_.get_placement().get_storage_nodes()) {
      peers_.try_emplace(node, Peer{.tick = context_.get_tick_count()});
    }
  }
  for (auto& [node, peer] : peers_) {
    const std::uint64_t silent_ticks = context_.get_tick_count() - peer.tick;
    if ((peer.has_reported && silent_ticks < kSilentPeerTicks) || silent_ticks > kMaxSilenceTicks ||
        redo_bytes_ - peer.redo_bytes > max_redo_bytes_ || !has_missed_entry(node, peer, applied)) {
      peer.range.reset();
    } else if (!peer.range || !has_collected) {
      // The first range of a process includes whatever an earlier process has kept.
      peer.range = {.first = recent_, .last = applied};
      peer.range->last.unite(recent_);
    }
  }
}

RetainedSnapshots SalvageRetention::add_ranges(RetainedSnapshots retained) {
  recent_.unite(retained.recent);
  for (const auto& [node, peer] : peers_) {
    if (!peer.range) continue;
    retained.horizon.intersect(peer.range->first);
    retained.pinned.push_back(*peer.range);
  }
  return retained;
}

}  // namespace quorate
