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
  // A node that has applied each log through its position, or a higher one, has every commit that
  // was chosen when the round started. Each position will be reached or passed.
  LogPositions positions{};
};

// Asks the log replicas for their last positions. Rounds overlap, and a later round makes
// the earlier ones unnecessary, so nothing is retransmitted. A round whose targets lack an entry
// that the node had received before it halts the node (E2).
class LogProber {
 public:
  // Called with increasing round numbers.
  using TargetHandler = absl::AnyInvocable<void(const SyncTargets&)>;

  LogProber(NodeContext& context, ReplicaRanking& ranking, TargetHandler on_targets);

  enum class Scope : std::uint8_t {
    // The round also measures every node, and follows the markers of the logs that it can skip.
    kAllNodes,
    kRequiredLogs,
  };
  void start_round(Scope scope = Scope::kAllNodes);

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

  // If reply is a fifth or sixth one to an answered round, returns that round's targets, which may
  // have become lower.
  std::optional<SyncTargets> handle(NodeId sender, const SyncReply& reply);

 private:
  struct Round {
    Scope scope = Scope::kAllNodes;
    MonotonicTime start_time;
    LogPositions received;
    Snapshot page_origins;
    bool checks_history = false;
    NodeSet senders;
    // Per log, in ascending order.
    std::array<absl::InlinedVector<LogPosition, kReplicaCount>, kSlotCount> last_positions;
  };

  [[nodiscard]] bool can_skip_log(Slot slot, const Round& round) const;
  [[nodiscard]] std::vector<NodeId> list_required_nodes(const Round& round) const;
  void record_positions(const SyncReply& reply, Round& round);
  [[nodiscard]] std::optional<LogPositions> find_targets(const Round& round) const;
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
  // From this tick on, the node is taken to lack the quorum of a log that it has entries of.
  std::uint64_t quorum_expiry_tick_ = 0;
  // From this time on, the rounds have the replicas check the received entries (E4).
  MonotonicTime next_check_time_ = MonotonicTime::min();
  // The union of all replies.
  EpochRegistry registry_;
  // Per log, the highest target that four of its replicas have yielded.
  std::array<std::optional<LogPosition>, kSlotCount> known_targets_;
  ReferenceClocks reference_clocks_;
  std::int64_t previous_process_time_ = 0;
  // The most recent rounds, ending at next_round_ - 1.
  std::deque<Round> rounds_;
};

}  // namespace quorate
