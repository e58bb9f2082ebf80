#pragma once

#include <deque>

#include "protocol/log_prober.h"
#include "writer/batch_timer.h"
#include "writer/log_applier.h"

namespace quorate {

// sync_logs (S2): rounds that complete once the writer has applied everything that was chosen
// before they started. One round serves every caller that asked before it.
class LogSync {
 public:
  static constexpr std::uint64_t kQuorumTimeoutTicks = 25;

  LogSync(NodeContext& context, BatchTimer& batch_timer, ReplicaRanking& ranking,
          LogApplier& applier, Task on_completion);

  // Returns the number of a round that starts after this call.
  std::uint64_t request_round();
  // Like request_round, but leaves it to other callers or the next heartbeat to start the round.
  // Thread-safe.
  [[nodiscard]] std::uint64_t get_next_round() const { return prober_.get_next_round(); }
  [[nodiscard]] std::int64_t get_previous_process_time() const {
    return prober_.get_previous_process_time();
  }
  [[nodiscard]] bool is_complete(std::uint64_t round) const { return completed_round_ >= round; }
  [[nodiscard]] std::uint64_t get_completed_round() const { return completed_round_; }

  // Returns when the last completed round started, which bounds the writer's staleness.
  [[nodiscard]] MonotonicTime get_completed_start_time() const { return completed_start_time_; }

  // Returns how long the last completed round took.
  [[nodiscard]] Duration get_lag() const { return lag_; }

  // Returns whether four replicas of every log in use have answered recently.
  [[nodiscard]] bool has_quorum() const;

  // Returns whether the last answered round started over max_age ago, or a replica has reported a
  // chosen entry that is not applied. Otherwise an incomplete round is waiting for storage.
  [[nodiscard]] bool is_behind_storage(Duration max_age) const;

  // Returns the storage nodes that have replied within max_silent_ticks.
  [[nodiscard]] NodeSet get_answering_nodes(std::uint64_t max_silent_ticks) const;

  // Call when entries have been applied.
  void complete_rounds();

  void handle_membership_change();
  void tick();
  void handle(NodeId sender, const SyncReply& reply);

 private:
  void start_requested_round();
  void handle_targets(const SyncTargets& targets);

  NodeContext& context_;
  LogApplier& applier_;
  Task on_completion_;
  LogProber prober_;
  BatchedCall start_requested_round_;

  std::uint64_t requested_round_ = 0;
  std::deque<SyncTargets> answered_rounds_;
  std::optional<std::uint64_t> last_answer_tick_;
  // Per node, when its last reply arrived.
  NodeArray<std::uint64_t> reply_ticks_;
  MonotonicTime answered_start_time_;
  LogPositions chosen_positions_{};
  std::uint64_t completed_round_ = 0;
  MonotonicTime completed_start_time_;
  Duration lag_{};
};

}  // namespace quorate
