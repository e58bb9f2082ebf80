#include "storage/snapshot_retention.h"

namespace quorate {
namespace {

constexpr std::uint64_t kGossipIntervalTicks = 25;
// After this much silence, a writer keeps only the versions around its last reported snapshot.
constexpr std::uint64_t kMaxRecentAgeTicks = 250;

void expire_holds(std::map<Slot, SnapshotHold>& holds, std::uint64_t max_age_ticks) {
  for (auto& [slot, hold] : holds) {
    ++hold.age_ticks;
  }
  std::erase_if(holds, [&](const auto& entry) { return entry.second.age_ticks > max_age_ticks; });
}

}  // namespace

void SnapshotRetention::handle(const Heartbeat& heartbeat) {
  short_holds_[heartbeat.slot] = {.snapshot = heartbeat.oldest_snapshot};
  const auto hold = long_holds_.find(heartbeat.slot);
  if (hold != long_holds_.end() && !hold->second.snapshot.includes(heartbeat.oldest_snapshot)) {
    long_holds_.erase(hold);
  }
}

void SnapshotRetention::handle(const SnapshotHold& hold) {
  SnapshotHold& known = long_holds_.try_emplace(hold.slot, hold).first->second;
  // Only the writer renews a hold, so that delayed copies do not keep each other from expiring.
  if (hold.age_ticks == 0) known = hold;
}

void SnapshotRetention::tick() {
  expire_holds(short_holds_, silence_ticks_);
  expire_holds(long_holds_, kMaxSnapshotAge / kTickInterval);
  // A peer that restarts cannot learn the hold from a silent writer.
  for (const auto& [slot, hold] : long_holds_) {
    if (hold.age_ticks % kGossipIntervalTicks != 0) continue;
    context_.send(context_.get_placement().get_storage_nodes(), hold);
  }
}

std::optional<Snapshot> SnapshotRetention::find_horizon() const {
  const auto is_unheard_writer = [&](const Member& member) {
    return member.info.slot && !short_holds_.contains(*member.info.slot);
  };
  if (context_.get_tick_count() < silence_ticks_ &&
      std::ranges::any_of(context_.get_placement().get_membership().members, is_unheard_writer)) {
    return std::nullopt;
  }
  std::optional<Snapshot> horizon;
  for (const auto* const holds : {&short_holds_, &long_holds_}) {
    for (const auto& [slot, hold] : *holds) {
      if (!horizon) horizon = hold.snapshot;
      horizon->intersect(hold.snapshot);
    }
  }
  return horizon;
}

std::optional<RetainedSnapshots> SnapshotRetention::find_retained_snapshots() const {
  const std::optional<Snapshot> horizon = find_horizon();
  if (!horizon) return std::nullopt;
  RetainedSnapshots retained{.horizon = *horizon};
  for (const auto& [slot, hold] : long_holds_) {
    retained.pinned.push_back(hold.snapshot);
    std::ranges::copy(hold.later_snapshots, std::back_inserter(retained.pinned));
  }
  std::optional<Snapshot> recent;
  for (const auto& [slot, hold] : short_holds_) {
    const auto listed = long_holds_.find(slot);
    const bool is_listed = listed != long_holds_.end() && !listed->second.later_snapshots.empty();
    const Snapshot& first_unlisted =
        is_listed ? listed->second.later_snapshots.back() : hold.snapshot;
    if (hold.age_ticks > kMaxRecentAgeTicks) {
      retained.pinned.push_back(first_unlisted);
      continue;
    }
    if (!recent) recent = first_unlisted;
    recent->intersect(first_unlisted);
  }
  retained.recent = recent.value_or(*horizon);
  return retained;
}

std::optional<RetainedSnapshots> SnapshotRetention::take_due_snapshots(const Snapshot& applied) {
  std::optional<RetainedSnapshots> current = find_retained_snapshots();
  if (!current) delayed_snapshots_.reset();
  // The hold of an older snapshot takes effect at once.
  const bool has_older_snapshot =
      current && delayed_snapshots_ && !current->horizon.includes(delayed_snapshots_->horizon);
  if (!has_older_snapshot && context_.get_time() < due_time_) return std::nullopt;
  due_time_ = context_.get_time() + collection_delay_;
  std::optional<RetainedSnapshots> due = std::exchange(delayed_snapshots_, current);
  if (has_older_snapshot) return current;
  return due && applied.includes(due->horizon) ? std::move(due) : std::nullopt;
}

}  // namespace quorate
