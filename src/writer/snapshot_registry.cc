#include "writer/snapshot_registry.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr Duration kShortTransactionDuration = std::chrono::milliseconds(200);

bool is_unused(const std::shared_ptr<RegisteredState>& state) {
  return state.use_count() == 1;
}

}  // namespace

const std::shared_ptr<RegisteredState>& SnapshotRegistry::register_state(const ReadState& state) {
  if (std::exchange(can_share_newest_, true) && state == *states_.back()) return states_.back();
  while (!states_.empty() && is_unused(states_.back())) {
    states_.pop_back();
  }
  while (!states_.empty() && is_unused(states_.front())) {
    states_.pop_front();
  }
  return states_.emplace_back(std::make_shared<RegisteredState>(state, loop_.get_time()));
}

void SnapshotRegistry::tick() {
  can_share_newest_ = false;
  std::erase_if(states_, is_unused);
  while (!pinned_states_.empty() && pinned_states_.front() == states_.front()) {
    pinned_states_.pop_front();
  }
  newest_long_lived_.reset();
  const MonotonicTime cutoff = loop_.get_time() - kShortTransactionDuration;
  for (const auto& state : states_) {
    if (state->registration_time < cutoff) newest_long_lived_ = state->snapshot;
  }
}

const Snapshot* SnapshotRegistry::find_newest() const {
  const auto state = std::find_if_not(states_.rbegin(), states_.rend(), is_unused);
  return state == states_.rend() ? nullptr : &(*state)->snapshot;
}

const Snapshot* SnapshotRegistry::find_oldest(MonotonicTime not_before) const {
  for (const auto& state : states_) {
    if (state->registration_time >= not_before && !is_unused(state)) return &state->snapshot;
  }
  return nullptr;
}

std::vector<Snapshot> SnapshotRegistry::list_snapshots(MonotonicTime not_before,
                                                       MonotonicTime cutoff,
                                                       const Snapshot& next) const {
  std::vector<Snapshot> snapshots;
  for (const auto& state : states_) {
    if (state->registration_time < not_before || is_unused(state)) continue;
    if (snapshots.empty() || snapshots.back() != state->snapshot) {
      snapshots.push_back(state->snapshot);
    }
    if (state->registration_time >= cutoff) return snapshots;
  }
  snapshots.push_back(next);
  return snapshots;
}

}  // namespace quorate
