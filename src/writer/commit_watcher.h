#pragma once

#include <array>
#include <deque>

#include "protocol/chosen_tracker.h"
#include "writer/log_applier.h"

namespace quorate {

// Learns from the log replicas that another writer's entry is chosen, when that writer does. The
// stream of chosen entries is one message delay later, which would lengthen every turn on a hot
// page and nearly every sync_logs round. See journal/decisions/interactive-latency.md.
class CommitWatcher {
 public:
  // The early stream costs frames, so only a writer with this many sync_logs rounds per heartbeat
  // requests it.
  static constexpr std::uint64_t kDefaultMinRoundCount = 40;

  CommitWatcher(NodeContext& context, LogApplier& applier) : context_(context), applier_(applier) {}

  void set_min_round_count(std::uint64_t count) { min_round_count_ = count; }

  // Asks the replicas of the log of slot to report when they hold the outcome of attempt, unless
  // that or a later attempt is already watched. Nothing is resent: the stream is the fallback.
  void watch_attempt(Slot slot, AttemptId attempt);

  void handle(NodeId sender, WatchReply reply);

  // The early stream (S11). Call handle_heartbeat with LogSync::get_next_round.
  void handle_heartbeat(std::uint64_t next_round);
  void handle(EarlyEntry early);
  void handle(const ChosenNotice& notice);
  void handle(NodeId sender, const SyncReply& reply);

 private:
  struct WatchedLog {
    std::optional<AttemptId> last_attempt;
    ChosenTracker tracker;
    // Of one epoch, in index order.
    std::deque<LogEntry> early_entries;
  };

  // Returns false unless sender is a replica of the log.
  bool record_status(NodeId sender, const LogStatus& status);
  void offer_early_entries(Slot slot, LogPosition chosen);

  NodeContext& context_;
  LogApplier& applier_;
  std::array<WatchedLog, kSlotCount> logs_;
  std::uint64_t min_round_count_ = kDefaultMinRoundCount;
  std::uint64_t heartbeat_round_ = 0;
};

}  // namespace quorate
