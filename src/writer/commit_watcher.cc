#include "writer/commit_watcher.h"

#include "base/probe.h"

namespace quorate {

void CommitWatcher::watch_attempt(Slot slot, AttemptId attempt) {
  std::optional<AttemptId>& last_attempt = logs_.at(slot).last_attempt;
  if (last_attempt >= attempt) return;
  last_attempt = attempt;
  context_.send(
      context_.get_placement().get_log_replicas(slot),
      WatchRequest{
          .slot = slot, .attempt = attempt, .after_index = consumer_.get_received(slot).index});
}

void CommitWatcher::handle(NodeId sender, WatchReply reply) {
  const Slot slot = reply.status.slot;
  const auto replica_index = context_.get_placement().find_log_replica(slot, sender);
  if (!replica_index) return;
  ChosenTracker& tracker = logs_.at(slot).tracker;
  tracker.record(*replica_index, reply.status);
  for (LogEntry& entry : reply.entries) {
    const LogPosition position = entry.header.position;
    if (!tracker.is_chosen(position)) break;
    if (position.index != consumer_.get_received(slot).index + 1) continue;
    PROBE("watcher.received_entry");
    consumer_.receive_entry(slot, std::move(entry));
  }
}

}  // namespace quorate
