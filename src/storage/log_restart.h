#pragma once

#include "protocol/node_context.h"
#include "storage/durable_log.h"
#include "storage/log_copier.h"

namespace quorate {

// Brings a log replica from an old or empty disk to the point where it may take part in quorums
// (R1 to R4, M3), and answers the peers that are doing the same.
class LogRestart {
 public:
  LogRestart(NodeContext& context, Slot slot, std::size_t replica_index, DurableLog& log,
             LogCopier& copier, Task on_active);

  // A replica that learns of a higher incarnation of itself is no longer active.
  [[nodiscard]] bool is_active() const { return phase_ == Phase::kActive && !is_superseded(); }

  void tick();
  // Replies from a node that has left the group must not count.
  void handle_membership_change();
  void handle(std::size_t sender_index, const RestartRequest& request);
  void handle(std::size_t sender_index, const RestartReply& reply);

  // Call when the log has grown.
  void check_merge();

 private:
  enum class Phase : std::uint8_t {
    kQuerying,
    kTakingOver,
    kRegistering,
    kMerging,
    kSyncing,
    kActive
  };

  [[nodiscard]] bool is_superseded() const {
    return log_.get_incarnations().at(replica_index_) > incarnation_;
  }
  [[nodiscard]] bool has_taken_over() const;
  [[nodiscard]] bool has_quorum() const;
  void start_exchange(Phase phase);
  void send_requests();
  void check_quorum();
  void take_incarnation();

  NodeContext& context_;
  Slot slot_;
  std::size_t replica_index_;

  DurableLog& log_;
  LogCopier& copier_;
  Task on_active_;

  Phase phase_ = Phase::kQuerying;
  std::uint64_t phase_ticks_ = 0;
  Incarnation incarnation_;
  Nonce nonce_ = 0;
  ReplySet<RestartReply> active_replies_;
  std::array<std::optional<RestartReply>, kReplicaCount> restarting_replies_;
  // The highest last position in the registration replies.
  LogPosition merge_target_;
  // The last position at the previous check_merge.
  LogPosition merged_position_;
};

}  // namespace quorate
