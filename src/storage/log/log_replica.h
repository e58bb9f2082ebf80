#pragma once

#include <map>

#include "protocol/chosen_tracker.h"
#include "protocol/epoch_election.h"
#include "storage/log/append_buffer.h"
#include "storage/log/log_restart.h"
#include "storage/log/owner_lease.h"

namespace quorate {

// One of the six replicas of one commit log: grants epochs, accepts appends, gossips, serves chosen
// entries, and ends the epoch of a writer that has gone silent.
class LogReplica {
 public:
  LogReplica(NodeContext& context, Slot slot, WriteAheadLog& wal, ReplayedLog replayed,
             std::size_t transfer_bytes);

  [[nodiscard]] DurableLog& get_log() { return log_; }
  [[nodiscard]] const DurableLog& get_log() const { return log_; }
  [[nodiscard]] LogRestart& get_restart() { return restart_; }
  [[nodiscard]] const LogRestart& get_restart() const { return restart_; }

  // These return nothing until the replica is active.
  [[nodiscard]] const LogStatus* find_durable_status() const;
  [[nodiscard]] std::optional<LogPosition> get_durable_position() const;
  [[nodiscard]] bool is_closed() const;

  // E5: entries of an earlier release that the peers have dropped cannot be compared with theirs.
  // The restart skips them.
  [[nodiscard]] bool may_be_foreign() const {
    return !restart_.is_active() && log_.get_entries().get_history().lacks_epoch_id();
  }

  void tick();
  // Requires that this replica's own assignment is unchanged.
  void handle_membership_change() { restart_.handle_membership_change(); }
  void handle_forced_restart();
  void handle_disconnect(NodeId peer) { lease_.handle_disconnect(peer); }
  void handle_long_transfer(NodeId peer) { lease_.handle_long_transfer(peer); }

  // These can append to the WAL.
  void handle(NodeId sender, AppendRequest request);
  void handle(NodeId sender, const EpochRequest& request);
  void handle(NodeId sender, const LogStatusReport& report);
  void handle(NodeId sender, CopyLogReply reply);
  void handle(NodeId sender, const RestartRequest& request);
  void handle(NodeId sender, const RestartReply& reply);
  void handle(NodeId /*sender*/, const HandoverReply& reply) { restart_.handle(reply); }

  void handle(NodeId sender, const EpochReply& reply) { closer_.handle(sender, reply); }
  void handle(NodeId sender, const CopyLogRequest& request) { copier_.handle(sender, request); }
  void handle(NodeId sender, const Heartbeat& heartbeat);
  void handle(NodeId sender, const CommitNotice& notice);
  void handle(NodeId sender, const FetchRequest& request);
  void handle(NodeId sender, const WatchRequest& request);

 private:
  struct Grant {
    Epoch epoch = 0;
    ProcessId grantee = ProcessId::kNone;
  };

  [[nodiscard]] ProcessId get_owner() const;

  void append_buffered_entries();
  // Once the current state is durable, makes it the reported status and sends it to destination.
  void publish_status(std::optional<NodeId> destination);
  void mark_chosen(LogPosition position);
  void answer_fetches();
  void answer_watches();
  void gossip();
  void close_if_abandoned();

  NodeContext& context_;
  Slot slot_;
  std::size_t replica_index_;
  std::size_t transfer_bytes_;
  WriteAheadLog& wal_;
  DurableLog log_;
  LogCopier copier_;
  LogRestart restart_;
  OwnerLease lease_;
  EpochElection closer_;
  ChosenTracker tracker_;

  // L1: deliberately not durable.
  Grant grant_;
  std::optional<LogStatus> durable_status_;
  AppendBuffer buffered_appends_;
  std::map<NodeId, FetchRequest> open_fetches_;
  std::map<NodeId, WatchRequest> open_watches_;
  LogPosition last_position_at_previous_tick_;
  std::uint64_t abandoned_ticks_ = 0;
};

}  // namespace quorate
