#include "writer/commit_watcher.h"

#include "base/probe.h"

namespace quorate {
namespace {

// Twice the entries that an author has in flight. A dropped entry is fetched from the log.
constexpr std::size_t kMaxEarlyEntryCount = 16;

}  // namespace

void CommitWatcher::watch_attempt(Slot slot, AttemptId attempt) {
  std::optional<AttemptId>& last_attempt = logs_.at(slot).last_attempt;
  if (last_attempt >= attempt) return;
  last_attempt = attempt;
  context_.send(
      context_.get_placement().get_log_replicas(slot),
      WatchRequest{
          .slot = slot, .attempt = attempt, .after_index = applier_.get_received(slot).index});
}

bool CommitWatcher::record_status(NodeId sender, const LogStatus& status) {
  const auto replica_index = context_.get_placement().find_log_replica(status.slot, sender);
  if (!replica_index) return false;
  ChosenTracker& tracker = logs_.at(status.slot).tracker;
  tracker.record(*replica_index, status);
  offer_early_entries(status.slot, tracker.get_chosen());
  return true;
}

void CommitWatcher::handle(NodeId sender, WatchReply reply) {
  if (!record_status(sender, reply.status)) return;
  const Slot slot = reply.status.slot;
  const ChosenTracker& tracker = logs_.at(slot).tracker;
  for (LogEntry& entry : reply.entries) {
    const LogPosition position = entry.header.position;
    if (!tracker.is_chosen(position)) break;
    if (position.index != applier_.get_received(slot).index + 1) continue;
    PROBE("watcher.received_entry");
    applier_.receive_entry(slot, std::move(entry));
  }
}

void CommitWatcher::handle_heartbeat(std::uint64_t next_round) {
  if (next_round - std::exchange(heartbeat_round_, next_round) < min_round_count_) return;
  std::vector<NodeId> writers = context_.get_placement().get_writer_nodes();
  std::erase(writers, context_.get_self());
  context_.send(writers, EarlyStreamRequest());
}

void CommitWatcher::handle(EarlyEntry early) {
  WatchedLog& log = logs_.at(early.slot);
  std::deque<LogEntry>& entries = log.early_entries;
  const LogPosition position = early.entry.header.position;
  if (!entries.empty()) {
    const LogPosition last = entries.back().header.position;
    if (position <= last) return;
    if (position.epoch > last.epoch) entries.clear();
  }
  if (entries.size() == kMaxEarlyEntryCount) entries.pop_front();
  entries.push_back(std::move(early.entry));
  offer_early_entries(early.slot, log.tracker.get_chosen());
}

void CommitWatcher::handle(const ChosenNotice& notice) {
  offer_early_entries(notice.slot, notice.position);
  applier_.get_fetcher().fetch_entries_through(notice.slot, notice.position);
}

void CommitWatcher::handle(NodeId sender, const SyncReply& reply) {
  for (const LogStatus& status : reply.statuses) {
    record_status(sender, status);
  }
}

// S11. A later epoch may have replaced an entry of an earlier one.
void CommitWatcher::offer_early_entries(Slot slot, LogPosition chosen) {
  std::deque<LogEntry>& entries = logs_.at(slot).early_entries;
  while (!entries.empty() && entries.front().header.position <= chosen) {
    LogEntry entry = std::move(entries.front());
    entries.pop_front();
    if (entry.header.position.epoch != chosen.epoch) continue;
    PROBE("watcher.offered_early_entry");
    applier_.offer_entry(slot, std::move(entry));
  }
}

}  // namespace quorate
