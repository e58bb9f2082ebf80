#pragma once

#include "protocol/node_context.h"
#include "storage/dependency_tracker.h"
#include "storage/log/durable_log.h"
#include "storage/log/log_handover.h"
#include "storage/log/restart_obstacles.h"

namespace quorate {

// Brings a log replica from an old or empty disk to the point where it may take part in quorums
// (R1 to R5, E1, M3), and answers the peers that are doing the same.
class LogRestart {
 public:
  LogRestart(NodeContext& context, Slot slot, std::size_t replica_index, DurableLog& log,
             LogCopier& copier, Task on_active);

  // A replica that learns of a higher incarnation of itself is no longer active.
  [[nodiscard]] bool is_active() const { return phase_ == Phase::kActive && !is_superseded(); }

  // Returns whether enough peers have compared their logs with this node's since it started (E4).
  [[nodiscard]] bool is_history_confirmed() const { return is_history_confirmed_; }

  // Returns whether enough peers have reported intact disks for the log to do without this one.
  [[nodiscard]] bool has_intact_peers() const;

  void add_obstacles(RestartObstacles& obstacles) const;

  // checkpointed is the last entry of the log in this node's page store. With is_new_volume, an
  // empty disk counts as intact unless a replica shows that the log has been used.
  void start(LogPosition checkpointed, bool is_new_volume);
  // E1: the replica does not become active with a log that ends before position.
  void record_applied(NodeId witness, LogPosition position);
  void record_dependencies(NodeId sender, const DependencyReport& report) {
    dependencies_.record_report(sender, report);
  }

  // Supersedes every earlier incarnation of the six replicas, and starts over.
  void handle_forced_restart();
  // R5: this one restart does not wait for nodes, and needs no intact disks.
  void exclude_nodes(std::span<const NodeId> nodes);

  void tick();
  // Replies from a node that has left the group must not count.
  void handle_membership_change();
  void handle(std::size_t sender_index, const RestartRequest& request);
  void handle(std::size_t sender_index, const RestartReply& reply);
  void handle(const HandoverReply& reply);

  // Call when the log has grown.
  void check_merge();

 private:
  enum class Phase : std::uint8_t {
    kQuerying,
    kTakingOver,
    kRegistering,
    kHandingOver,
    kMerging,
    kSyncing,
    kActive
  };

  using Processes = std::array<ProcessId, kReplicaCount>;

  [[nodiscard]] bool is_superseded() const {
    return log_.get_incarnations().at(replica_index_) > incarnation_;
  }
  [[nodiscard]] bool has_taken_over() const;
  [[nodiscard]] DiskState get_disk_state() const;
  [[nodiscard]] bool has_active_quorum() const;
  // Returns whether R4 needs a reply from the replica at index.
  [[nodiscard]] bool is_required_peer(std::size_t index) const;
  // Returns the processes that have replied, once every peer has.
  [[nodiscard]] std::optional<Processes> find_all_repliers() const;
  [[nodiscard]] bool has_enough_intact_disks() const;
  // Returns the nodes whose dependencies R4 still needs.
  [[nodiscard]] NodeSet get_unreported_nodes() const;
  // Returns an applied entry that no log of the exchange holds (E1).
  [[nodiscard]] std::optional<AppliedEntry> find_lost_entry() const;
  void start_exchange(Phase phase);
  void send_requests();
  void check_quorum();
  void send_reply(NodeId requester, Nonce nonce);
  void raise_own_incarnation(std::uint32_t start_count);
  void take_incarnation();
  void start_takeover();
  void continue_takeover();
  // continues_predecessor is whether this process has received an active replica's state.
  void finish_takeover(bool continues_predecessor);

  NodeContext& context_;
  Slot slot_;
  std::size_t replica_index_;

  DurableLog& log_;
  LogCopier& copier_;
  Task on_active_;
  LogHandover handover_;
  DependencyTracker dependencies_{slot_};

  Phase phase_ = Phase::kQuerying;
  std::uint64_t phase_ticks_ = 0;
  Incarnation incarnation_;
  Nonce nonce_ = 0;
  ReplySet<RestartReply> active_replies_;
  // The latest reply of each peer, active or not.
  std::array<std::optional<RestartReply>, kReplicaCount> replies_;
  // Set if this exchange repeats one that every peer answered.
  std::optional<Processes> previous_repliers_;
  // Only for add_obstacles.
  std::array<std::uint64_t, kReplicaCount> last_reply_ticks_{};
  bool is_new_volume_ = false;
  bool is_history_confirmed_ = false;
  std::bitset<kReplicaCount> intact_peers_;
  // Set from exclude_nodes until the replica is active.
  std::optional<std::vector<NodeId>> excluded_nodes_;
  // Restarting peers count this replica as active while it registers (M3).
  bool continues_predecessor_ = false;
  // Set by start.
  std::optional<LogPosition> checkpointed_;
  // The highest known now, and the highest known when the exchange started.
  AppliedEntry applied_entry_;
  AppliedEntry required_entry_;
  // That of dependencies_ when the exchange started.
  AppliedEntry required_dependency_;
  // The highest last position in the registration replies.
  LogPosition merge_target_;
  // The last position at the previous check_merge.
  LogPosition merged_position_;
};

}  // namespace quorate
