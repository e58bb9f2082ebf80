#pragma once

#include <deque>

#include "protocol/chosen_tracker.h"
#include "protocol/clock_step_delay.h"
#include "protocol/node_context.h"
#include "writer/attempt.h"
#include "writer/batch_timer.h"

namespace quorate {

// The entries that this writer has appended to its log and not yet applied. Sends them until they
// are chosen (L3), and then tells the storage nodes and the other writers.
class LogAppender {
 public:
  LogAppender(NodeContext& context, BatchTimer& batch_timer, Slot slot);

  // Requires that the marker is chosen and that no entry is pending. previous_process_time is that
  // of SyncReply.
  void start_epoch(const EntryHeader& marker, std::int64_t previous_process_time);

  // Samples the wall clock, and returns whether a step awaits an entry without attempts.
  bool detect_clock_step();

  // Stops sending. The pending entries keep waiting for their outcome, which the log will show.
  void end_epoch() { is_sending_ = false; }

  [[nodiscard]] std::size_t get_pending_count() const { return pending_.size(); }
  [[nodiscard]] const EntryHeader& get_last_header() const { return last_header_; }

  // Returns whether the oldest pending entry has waited so long that its clients were answered.
  [[nodiscard]] bool has_timed_out() const;

  // Call it for each entry that the writer applies or skips to.
  void record_applied(Slot slot, LogPosition position) { applied_.at(slot) = position; }

  // Sets the position, membership version, altered trees and dependency epochs of header, and
  // appends the entry.
  void append(EntryHeader header, std::vector<MutableAttemptRef> attempts);

  // Returns the pending entries that report shows to be chosen, once each.
  std::vector<LogEntry> handle(NodeId sender, const LogStatusReport& report);

  // Call with each chosen entry of this slot, in order. If it is a pending one, publishes it and
  // returns its attempts, for the caller to apply and commit. An entry of a later epoch aborts the
  // pending attempts.
  std::optional<std::vector<MutableAttemptRef>> complete_entry(LogEntry& chosen);

  // Call when the entries up to header are skipped. Ends the pending attempts that it decides,
  // or makes unknowable, and returns them.
  std::vector<MutableAttemptRef> complete_skipped_entries(const EntryHeader& header);

  // Call with the sender of an EarlyStreamRequest.
  void start_early_stream(NodeId writer);

  void handle_membership_change();
  void tick();

 private:
  using NodeList = absl::InlinedVector<NodeId, kSlotCount>;

  struct PendingEntry {
    // The entry is moved out when it is chosen.
    AppendRequest request;
    LogPosition position;
    std::vector<MutableAttemptRef> attempts;
    // The next epoch logs it again if this entry is lost.
    std::optional<ClockStep> clock_step;
    // The writers that were sent the entry when it was appended.
    NodeList early_receivers;
    bool is_chosen = false;
    std::uint64_t append_tick = 0;
    std::uint64_t resend_tick = 0;
    std::uint64_t timeout_tick = 0;
  };

  // Makes the next notices show a gap to every node that has not applied the entry at index.
  void reset_back_links(LogIndex index);
  void send_entry(PendingEntry& pending);
  void stream_early_entry(PendingEntry& pending);
  void stream_chosen_entry(const LogEntry& entry, const PendingEntry& pending);
  void queue_commit_notices(const EntryHeader& header,
                            const std::vector<MutableAttemptRef>& attempts);
  void queue_commit_notice(std::size_t class_index, std::vector<AttemptSequence> sequences);
  void send_queued_notices(Duration max_delay = {});

  NodeContext& context_;
  const BatchTimer& batch_timer_;
  Slot slot_;
  std::vector<NodeId> other_writers_;
  NodeArray<std::uint64_t> early_stream_end_ticks_;
  bool is_sending_ = false;
  EntryHeader last_header_;
  LogPositions applied_;
  std::deque<PendingEntry> pending_;
  ChosenTracker tracker_;
  ClockStepDelay step_delay_;
  // A smaller step is within the latency with which the writers follow each other's clocks.
  ClockStepDetector step_detector_{std::chrono::microseconds(500)};
  std::deque<ClockStep> unlogged_steps_;

  // The last entry published, and per node class the last one announced to it.
  CommitNotice last_notice_;
  std::vector<LogIndex> notified_indexes_;
  // With their class indexes. They wait to share a frame with the next votes or entry.
  std::vector<std::pair<std::size_t, CommitNotice>> queued_notices_;
  BatchedCall send_queued_notices_;
};

}  // namespace quorate
