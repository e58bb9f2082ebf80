#pragma once

#include <deque>
#include <map>
#include <set>

#include "storage/cluster_progress.h"
#include "storage/log/cold_log_store.h"
#include "storage/log/log_replica.h"
#include "storage/log/retired_log.h"
#include "storage/salvage/forced_restart.h"
#include "storage/storage_options.h"

namespace quorate {

// The log replicas of one storage node, their shared WAL, its truncation, and the cold logs.
class LogStore {
 public:
  LogStore(NodeContext& context, const StorageOptions& options, Disk& disk, Disk& cold_disk,
           const ClusterProgress& progress)
      : context_(context),
        options_(options),
        progress_(progress),
        wal_(context.get_loop(), disk, options.wal_file_bytes),
        cold_logs_(context.get_loop(), options, cold_disk) {}

  // Replays the WAL, and returns the membership that it holds. That is the initial one for a new
  // volume, and version 0 for an empty disk.
  Result<Membership> open(const Topology& topology);

  // Logs the membership, retires or drops the replicas that it takes away, and starts those that it
  // assigns.
  void handle_membership_change();

  // No replica restarts before this call, because the checkpoint of the page store may prove that
  // the logs were rolled back (E1).
  void start_replicas(const LogPositions& checkpointed);

  // These return nullptr if this node does not hold the log in that role.
  [[nodiscard]] LogReplica* find_replica(Slot slot);
  [[nodiscard]] RetiredLog* find_retired_log(Slot slot);
  // See LogRestart::is_history_confirmed. Returns nothing if this node is no replica of the log.
  [[nodiscard]] std::optional<bool> is_history_confirmed(Slot slot) const {
    const auto replica = replicas_.find(slot);
    if (replica == replicas_.end()) return std::nullopt;
    return replica->second.get_restart().is_history_confirmed();
  }
  // Returns nullptr if this node holds the log in neither role.
  [[nodiscard]] const CommitLog* find_entries(Slot slot) const {
    return logs_.contains(slot) ? &logs_.at(slot)->get_entries() : nullptr;
  }

  // Returns whether messages that add to the logs may be handled.
  [[nodiscard]] bool has_log_capacity() const;

  [[nodiscard]] const WriteAheadLog& get_wal() const { return wal_; }
  [[nodiscard]] const ColdLogStore& get_cold_logs() const { return cold_logs_; }
  void set_cold_log_capacity(std::uint64_t byte_count) { cold_logs_.set_capacity(byte_count); }
  // Returns the size of the entries in memory.
  [[nodiscard]] std::size_t get_bytes() const;
  [[nodiscard]] bool is_active() const;
  // See HistoryGuard::Storage::has_lost_log.
  [[nodiscard]] bool has_lost_log() const;
  [[nodiscard]] std::array<std::optional<LogPosition>, kSlotCount> get_durable_positions() const;
  // Returns the durable statuses of the active replicas whose logs are not closed.
  [[nodiscard]] std::vector<LogStatus> list_open_statuses() const;
  // Includes the retired logs, and entries that are not durable yet.
  [[nodiscard]] LogPositions get_last_positions() const;
  [[nodiscard]] RestartObstacles get_restart_obstacles() const;
  // Also marks this node's logs that have entries.
  [[nodiscard]] EpochRegistry get_registry() const;
  // available determines LogSummary::last_closed_header.
  [[nodiscard]] std::vector<LogSummary> get_summaries(const LogPositions& available) const;
  [[nodiscard]] LogHistories get_histories(std::size_t chosen_epoch_count) const;
  // Returns the logs that conflict with histories (E4, E5).
  [[nodiscard]] std::vector<Slot> find_conflicts(const LogHistories& histories) const;
  // Maintains LogHistory::matching_nodes.
  void record_matching_entries(NodeId sender, const LogHistories& histories);
  // See LogReplica::may_be_foreign.
  [[nodiscard]] bool may_be_foreign(Slot slot) const {
    return replicas_.contains(slot) && replicas_.at(slot).may_be_foreign();
  }
  // Returns whether a log has dropped an entry that restart discards.
  [[nodiscard]] bool has_discarded_base(const ForcedRestart& restart) const;

  void run_when_durable(Task task) { wal_.run_when_durable(this, std::move(task)); }

  // Logs the forced restarts that the node has adopted, erases the entries that the last one
  // discards, and restarts every replica.
  void handle_forced_restart();
  // See LogRestart::exclude_nodes.
  void exclude_nodes(std::span<const NodeId> nodes);
  // See LogRestart::record_applied.
  void record_applied(NodeId witness, const LogPositions& applied);

  // checkpoint is that of this node's page store.
  void tick(const Checkpoint& checkpoint);
  void handle(NodeId sender, const BackfillRequest& request);
  // See ColdLogStore::read_entries. Returns no entries of another history.
  void read_cold_entries(EntryId previous, std::size_t byte_limit,
                         Completion<std::vector<LogEntry>> completion);
  void handle_disconnect(NodeId peer);
  void handle_long_transfer(NodeId peer);

 private:
  // The files before `file` hold no entry after last_indexes.
  struct FileBoundary {
    WriteAheadLog::FileSequence file = 0;
    Snapshot last_indexes;
  };

  // Copies the retained entries of the files before boundary to the end of the WAL.
  struct Rewrite {
    FileBoundary boundary;
    Snapshot copied_indexes;
  };

  [[nodiscard]] bool is_full() const;
  [[nodiscard]] std::size_t get_max_file_count() const {
    return options_.log_retention_bytes / options_.wal_file_bytes + 2;
  }
  // These use replayed unless the log is in memory.
  void assign_replica(Slot slot, ReplayedLog&& replayed);
  void retire_replica(Slot slot, ReplayedLog replayed);
  // Closes the log, and returns its records as those of the assignment that version made.
  ReplayedLog reassign_log(Slot slot, MembershipVersion version);
  // Both remove the log from memory, and drop_log also lets the WAL release its entries.
  void close_log(Slot slot);
  void drop_log(Slot slot);
  void write_state();
  // Resumes a suspended WAL once every log has intact peers, or else restarts the process.
  void check_suspended_wal();
  void report_obstacles();
  void truncate_logs(const Checkpoint& checkpoint);
  // Drops chosen entries of droppable, from the largest log first, while the logs exceed
  // retained_bytes. Returns whether it has dropped any.
  bool drop_entries(const Snapshot& droppable, std::size_t retained_bytes);
  void request_checkpoints();
  [[nodiscard]] Snapshot get_base_indexes() const;
  void release_wal_files();
  void release_files_before(WriteAheadLog::FileSequence file);
  void start_rewrite_if_due();
  void continue_rewrite();

  NodeContext& context_;
  const StorageOptions& options_;
  const ClusterProgress& progress_;
  WriteAheadLog wal_;
  ColdLogStore cold_logs_;
  // Consumed by the first membership.
  std::array<ReplayedLog, kSlotCount> replayed_logs_;
  std::map<Slot, LogReplica> replicas_;
  std::map<Slot, RetiredLog> retired_logs_;
  // The logs of replicas_ and retired_logs_, whose slots are disjoint.
  std::map<Slot, DurableLog*> logs_;
  bool are_replicas_started_ = false;
  std::set<NodeId> matching_nodes_;
  // How long a suspended WAL has waited for the peers.
  std::uint64_t suspended_ticks_ = 0;
  std::string reported_obstacles_;
  std::deque<FileBoundary> file_boundaries_;
  WriteAheadLog::FileSequence last_seen_file_ = 0;
  std::optional<Rewrite> rewrite_;
  bool is_rewrite_step_pending_ = false;
};

}  // namespace quorate
