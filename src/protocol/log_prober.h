#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <deque>

#include "protocol/node_context.h"
#include "protocol/reference_clocks.h"
#include "protocol/replica_ranking.h"

namespace quorate {

// The outcome of the first half of sync_logs (S2).
struct SyncTargets {
  std::uint64_t round = 0;
  MonotonicTime start_time;
  // Every entry that was chosen when the round started is at or below its log's position. Each
  // position will be reached or passed.
  LogPositions positions{};
};

// Asks the replicas of every log for their last positions. Rounds overlap, and a later round makes
// the earlier ones unnecessary, so nothing is retransmitted. A round whose targets lack an entry
// that the node had received before it halts the node (E2).
class LogProber {
 public:
  // Called with increasing round numbers.
  using TargetHandler = absl::AnyInvocable<void(const SyncTargets&)>;

  LogProber(NodeContext& context, ReplicaRanking& ranking, TargetHandler on_targets);

  void start_round();

  // Call when the membership has changed, which drops the replies to the outstanding rounds.
  void discard_rounds() {
    rounds_.clear();
    last_answered_round_ = next_round_ - 1;
  }

  // Rounds are numbered from 1.
  [[nodiscard]] std::uint64_t get_next_round() const { return next_round_; }
  [[nodiscard]] std::uint64_t get_outstanding_count() const {
    return next_round_ - 1 - last_answered_round_;
  }

  // See SyncReply.
  [[nodiscard]] std::int64_t get_previous_process_time() const { return previous_process_time_; }

  void handle(NodeId sender, const SyncReply& reply);

 private:
  struct Round {
    MonotonicTime start_time;
    LogPositions received;
    Snapshot page_origins;
    bool checks_history = false;
    NodeSet senders;
    std::array<absl::InlinedVector<LogPosition, kQuorum>, kSlotCount> last_positions;
  };

  void follow_clocks(NodeId sender, const SyncReply& reply, const Round& round);

  NodeContext& context_;
  ReplicaRanking& ranking_;
  TargetHandler on_targets_;
  // A round's nonce is its number plus this.
  Nonce nonce_offset_;
  // Atomic, so that any thread may call get_next_round.
  std::atomic<std::uint64_t> next_round_ = 1;
  std::uint64_t last_answered_round_ = 0;
  bool has_answered_round_ = false;
  // From this tick on, the node is taken to lack a quorum.
  std::uint64_t quorum_expiry_tick_ = 0;
  // From this time on, the rounds have the replicas check the received entries (E4).
  MonotonicTime next_check_time_ = MonotonicTime::min();
  ReferenceClocks reference_clocks_;
  std::int64_t previous_process_time_ = 0;
  // The most recent rounds, ending at next_round_ - 1.
  std::deque<Round> rounds_;
};

}  // namespace quorate
