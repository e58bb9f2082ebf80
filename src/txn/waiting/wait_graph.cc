#include "txn/waiting/wait_graph.h"

#include <algorithm>

namespace quorate {
namespace {

SessionId get_session(const QueuedRowClaim& queued) {
  return {queued.slot, queued.claim.process_id};
}

SessionId get_session(const LockRequest& request) {
  return {request.owner.writer_epoch.slot, request.owner.process_id};
}

}  // namespace

WaitGraph::WaitGraph(std::span<const QueuedRowClaim> claims, std::span<const LockQueue> queues) {
  for (const QueuedRowClaim& queued : claims) {
    if (queued.is_granted) continue;
    Wait& wait = waits_[get_session(queued)];
    // A statement waits for its claims in order.
    if (wait.queued != nullptr && wait.id < queued.claim.id) continue;
    wait = {.id = queued.claim.id,
            .queued = &queued,
            .row_claims = std::ranges::equal_range(
                claims, queued.claim.row, {},
                [](const QueuedRowClaim& other) { return other.claim.row; })};
  }
  for (const std::span<const LockRequest> queue : queues) {
    for (std::size_t index = 0; index < queue.size(); ++index) {
      Wait wait{.id = queue[index].serial_number};
      for (const LockRequest& earlier : queue.first(index)) {
        if (earlier.conflicts_with(queue[index]))
          wait.lock_blockers.push_back(get_session(earlier));
      }
      if (!wait.lock_blockers.empty()) waits_.emplace(get_session(queue[index]), std::move(wait));
    }
  }
}

std::vector<SessionId> WaitGraph::list_blockers(SessionId session, bool includes_waiters) const {
  const auto entry = waits_.find(session);
  if (entry == waits_.end()) return {};
  const Wait& wait = entry->second;
  std::vector<SessionId> blockers = wait.lock_blockers;
  const auto is_rival = [&](const QueuedRowClaim& other) {
    return get_session(other) != session && are_in_conflict(other.claim, wait.queued->claim);
  };
  const auto is_ahead = [&](const QueuedRowClaim& other) {
    return !other.is_granted && &other < wait.queued && is_rival(other);
  };
  // A one-shot claim behind another transaction waits for the one-shot holders too.
  const bool is_behind_rival = std::ranges::any_of(wait.row_claims, is_ahead);
  for (const QueuedRowClaim& other : wait.row_claims) {
    const bool has_conflicting_mode =
        get_session(other) != session && are_in_conflict(other.claim.mode, wait.queued->claim.mode);
    if (other.is_granted ? is_rival(other) || (is_behind_rival && has_conflicting_mode)
                         : includes_waiters && is_ahead(other)) {
      blockers.push_back(get_session(other));
    }
  }
  std::ranges::sort(blockers);
  blockers.erase(std::ranges::unique(blockers).begin(), blockers.end());
  return blockers;
}

// A claim that conflicts only with waiting ones passes them, so those form no cycle.
std::vector<std::uint64_t> WaitGraph::find_deadlock(SessionId session) const {
  const auto own_wait = waits_.find(session);
  if (own_wait == waits_.end() || own_wait->second.queued == nullptr) return {};
  const Priority priority = own_wait->second.queued->claim.priority;
  // For each session that was reached, the one that waits for it.
  std::map<SessionId, SessionId> waiters;
  for (std::vector<SessionId> pending = {session}; !pending.empty();) {
    const SessionId waiter = pending.back();
    pending.pop_back();
    for (const SessionId blocker : list_blockers(waiter, /*includes_waiters=*/false)) {
      if (blocker == session) {
        std::vector<std::uint64_t> ids = {own_wait->second.id};
        for (SessionId member = waiter; member != session; member = waiters.at(member)) {
          ids.push_back(waits_.at(member).id);
        }
        return ids;
      }
      const auto wait = waits_.find(blocker);
      if (wait == waits_.end()) continue;
      const QueuedRowClaim* const queued = wait->second.queued;
      if (queued != nullptr && queued->claim.priority > priority) continue;
      if (waiters.emplace(blocker, waiter).second) pending.push_back(blocker);
    }
  }
  return {};
}

}  // namespace quorate
