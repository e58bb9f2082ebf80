#include "storage/pages/snapshot_retention.h"

#include <bitset>

#include "storage/checkpoint.h"

namespace quorate {
namespace {

constexpr std::uint64_t kGossipIntervalTicks = 25;
// Far longer than a writer keeps taking snapshots after it has lost its quorum.
constexpr std::uint64_t kUnavailableWriterTicks = 250;

// Returns whether the hold that a peer has repeated should replace known.
bool is_better_informed(const SnapshotHold& repeated, const SnapshotHold& known) {
  // An empty snapshot is the assumption of a node that has not heard the writer since its start.
  const bool is_reported = repeated.snapshot != Snapshot();
  if (known.snapshot == Snapshot()) return is_reported || repeated.age_ticks > known.age_ticks;
  return is_reported && repeated.age_ticks + kUnavailableWriterTicks / 2 < known.age_ticks;
}

}  // namespace

void SnapshotRetention::handle(const Heartbeat& heartbeat) {
  WriterState& writer = writers_[{heartbeat.slot, ProcessId::kNone}];
  if (writer.process != heartbeat.owner) {
    if (heartbeat.owner != ProcessId::kNone) writers_.erase({heartbeat.slot, heartbeat.owner});
    if (writer.may_be_running && writer.process != ProcessId::kNone) {
      WriterState& replaced = writers_[{heartbeat.slot, writer.process}] = writer;
      replaced.hold.replaced_process = writer.process;
    }
    writer.hold.later_snapshots.clear();
    writer.process = heartbeat.owner;
  }
  writer.may_be_running = false;
  SnapshotHold& hold = writer.hold;
  if (hold.later_snapshots.empty() || !hold.snapshot.includes(heartbeat.oldest_snapshot)) {
    hold = {.slot = heartbeat.slot, .snapshot = heartbeat.oldest_snapshot};
  }
  hold.age_ticks = 0;
  hold.upper_bound.reset();
  writer.unavailable_time.reset();
}

void SnapshotRetention::handle_local_close(NodeId peer) {
  const Member* const member = context_.get_placement().get_membership().find_member(peer);
  if (member == nullptr || !member->info.slot) return;
  writers_[{*member->info.slot, ProcessId::kNone}].may_be_running = true;
}

void SnapshotRetention::handle(const SnapshotHold& hold) {
  // The sender may have missed the return of a replaced process.
  if (hold.replaced_process != ProcessId::kNone &&
      hold.replaced_process == writers_[{hold.slot, ProcessId::kNone}].process) {
    return;
  }
  WriterState& known =
      writers_.try_emplace({hold.slot, hold.replaced_process}, WriterState{.hold = hold})
          .first->second;
  if (hold.age_ticks == 0 && !hold.snapshot.includes(known.hold.snapshot)) {
    // It can be from a replaced process, whose list omits the snapshots of its successor.
    known.hold.snapshot.intersect(hold.snapshot);
    known.hold.later_snapshots.clear();
  } else if (hold.age_ticks == 0) {
    // A writer without a quorum sends these too, so they do not count as heartbeats.
    known.hold.snapshot = hold.snapshot;
    known.hold.later_snapshots = hold.later_snapshots;
  } else if (is_better_informed(hold, known.hold)) {
    known.hold = hold;
    known.unavailable_time.reset();
  }
}

void SnapshotRetention::record_targets(const SyncTargets& targets) {
  for (auto& [id, writer] : writers_) {
    if (writer.hold.upper_bound || !writer.unavailable_time ||
        targets.start_time < *writer.unavailable_time) {
      continue;
    }
    writer.hold.upper_bound = get_indexes(targets.positions);
  }
}

void SnapshotRetention::tick() {
  std::bitset<kSlotCount> member_slots;
  for (const Member& member : context_.get_placement().get_membership().members) {
    if (const std::optional<Slot> slot = member.info.slot) {
      member_slots.set(*slot);
      writers_[{*slot, ProcessId::kNone}].hold.slot = *slot;
    }
  }
  std::erase_if(writers_, [&](const auto& entry) {
    const auto& [slot, replaced_process] = entry.first;
    const WriterState& writer = entry.second;
    return (writer.unavailable_time && !member_slots.test(slot)) ||
           (replaced_process != ProcessId::kNone && writer.hold.age_ticks > silence_ticks_);
  });
  for (auto& [id, writer] : writers_) {
    if (++writer.hold.age_ticks > kUnavailableWriterTicks && !writer.unavailable_time) {
      writer.unavailable_time = context_.get_time();
    }
    // A peer that restarts cannot learn the hold from a silent writer.
    if (writer.hold.age_ticks % kGossipIntervalTicks == 0) {
      context_.send(context_.get_placement().get_storage_nodes(), writer.hold);
    }
  }
}

std::optional<RetainedSnapshots> SnapshotRetention::find_retained_snapshots() const {
  std::optional<RetainedSnapshots> retained;
  std::optional<Snapshot> recent;
  for (const auto& [id, writer] : writers_) {
    const SnapshotHold& hold = writer.hold;
    const bool has_never_opened = hold.upper_bound && (*hold.upper_bound)[id.first] == 0;
    if (hold.age_ticks > silence_ticks_ || has_never_opened) continue;
    if (!retained) retained = {.horizon = hold.snapshot};
    retained->horizon.intersect(hold.snapshot);
    retained->pinned.push_back({hold.snapshot, hold.snapshot});
    for (const Snapshot& snapshot : hold.later_snapshots) {
      retained->pinned.push_back({snapshot, snapshot});
    }
    SnapshotRange& unlisted = retained->pinned.back();
    if (hold.upper_bound) {
      unlisted.last.unite(*hold.upper_bound);
      continue;
    }
    if (!recent) recent = unlisted.first;
    recent->intersect(unlisted.first);
  }
  if (retained) retained->recent = recent.value_or(retained->horizon);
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
  return due && applied.includes(due->horizon) && applied.includes(due->recent) ? std::move(due)
                                                                                : std::nullopt;
}

}  // namespace quorate
