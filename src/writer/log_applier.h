#pragma once

#include <array>
#include <deque>

#include "protocol/log_fetcher.h"

namespace quorate {

// Puts the chosen entries of all logs, from the stream or the log replicas, into dependency order
// (S1), and defines the writer's applied snapshot.
class LogApplier final : public LogConsumer {
 public:
  // get_snapshot is up to date only in handle_progress.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void apply_entry(Slot slot, LogEntry& entry) = 0;
    // The effects of the entries of slot up to header are unknown (T3).
    virtual void skip_entries(Slot slot, const EntryHeader& header) = 0;
    // Called after one or more entries were applied or skipped.
    virtual void handle_progress() = 0;
  };

  LogApplier(NodeContext& context, const ReplicaRanking& ranking, Observer& observer)
      : observer_(observer), fetcher_(context, ranking, *this) {}

  [[nodiscard]] LogFetcher& get_fetcher() { return fetcher_; }

  // Returns the last closed snapshot that was applied.
  [[nodiscard]] const Snapshot& get_snapshot() const { return snapshot_; }

  // False from a skip until the dependencies of the skipped entries are applied or skipped too.
  [[nodiscard]] bool is_consistent() const { return is_consistent_; }

  [[nodiscard]] const EntryHeader& get_applied(Slot slot) const { return logs_.at(slot).applied; }

  // Until this is called, the applier starts each log at its end instead of reading it.
  void require_history() { needs_history_ = true; }

  // Takes a chosen entry that may be a duplicate or follow a gap.
  void offer_entry(Slot slot, LogEntry entry);

  [[nodiscard]] LogPosition get_received(Slot slot) const override {
    return get_received_header(slot).position;
  }
  void receive_entry(Slot slot, LogEntry entry) override;

 private:
  struct Log {
    EntryHeader applied;
    // Waiting for their dependencies.
    std::deque<LogEntry> queue;
    std::size_t queued_bytes = 0;
    LogIndex offered_index = 0;
  };

  [[nodiscard]] const EntryHeader& get_received_header(Slot slot) const;
  [[nodiscard]] LowWaterMark get_low_water_mark(Slot slot) const override {
    return get_received_header(slot).low_water_mark;
  }
  [[nodiscard]] LogIndex get_delivered_index(Slot slot) const override {
    return logs_.at(slot).offered_index;
  }
  [[nodiscard]] bool needs_history() const override { return needs_history_; }
  void skip_through(Slot slot, const EntryHeader& header) override;

  void apply_ready_entries();
  void require_snapshot(const Snapshot& snapshot);

  Observer& observer_;
  LogFetcher fetcher_;
  std::array<Log, kSlotCount> logs_;
  Snapshot applied_indexes_;
  Snapshot skipped_dependencies_;
  Snapshot snapshot_;
  bool is_consistent_ = true;
  bool needs_history_ = false;
};

}  // namespace quorate
