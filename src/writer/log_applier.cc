#include "writer/log_applier.h"

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxQueuedBytesPerLog = std::size_t{64} << 20U;

}  // namespace

const EntryHeader& LogApplier::get_received_header(Slot slot) const {
  const Log& log = logs_.at(slot);
  return log.queue.empty() ? log.applied : log.queue.back().header;
}

void LogApplier::offer_entry(Slot slot, LogEntry entry) {
  const LogPosition position = entry.header.position;
  logs_.at(slot).offered_index = position.index;
  fetcher_.deliver_entry(slot, std::move(entry));
  fetcher_.fetch_entries_through(slot, position);
}

void LogApplier::receive_entry(Slot slot, LogEntry entry) {
  Log& log = logs_.at(slot);
  if (log.queued_bytes > kMaxQueuedBytesPerLog) return;
  log.queued_bytes += entry.get_bytes();
  log.queue.push_back(std::move(entry));
  if (log.queue.size() == 1) apply_ready_entries();
}

void LogApplier::skip_through(Slot slot, const EntryHeader& header) {
  if (needs_history_) PROBE("applier.skipped_truncated_entries");
  observer_.skip_entries(slot, header);
  logs_.at(slot) = {.applied = header};
  applied_indexes_[slot] = header.position.index;
  skipped_dependencies_.unite(header.dependencies);
  is_consistent_ = false;
  require_snapshot(skipped_dependencies_);
  apply_ready_entries();
}

void LogApplier::apply_ready_entries() {
  for (bool has_progressed = true; std::exchange(has_progressed, false);) {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      Log& log = logs_.at(slot);
      while (!log.queue.empty() &&
             applied_indexes_.includes(log.queue.front().header.dependencies)) {
        LogEntry entry = std::move(log.queue.front());
        log.queue.pop_front();
        log.queued_bytes -= entry.get_bytes();
        log.applied = entry.header;
        observer_.apply_entry(slot, entry);
        applied_indexes_[slot] = log.applied.position.index;
        has_progressed = true;
      }
    }
  }
  for (const Log& log : logs_) {
    if (!log.queue.empty()) require_snapshot(log.queue.front().header.dependencies);
  }
  is_consistent_ = is_consistent_ || applied_indexes_.includes(skipped_dependencies_);
  if (is_consistent_) snapshot_ = applied_indexes_;
  observer_.handle_progress();
}

void LogApplier::require_snapshot(const Snapshot& snapshot) {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (snapshot[slot] > applied_indexes_[slot]) {
      fetcher_.fetch_entries_through({.slot = slot, .index = snapshot[slot]});
    }
  }
}

}  // namespace quorate
