#pragma once

#include <optional>

#include "storage/catch_up_monitor.h"
#include "storage/log/log_lag_tracker.h"
#include "storage/log/log_store.h"
#include "storage/log/writer_clocks.h"
#include "storage/origin_scanner.h"
#include "storage/repair/replica_quarantine.h"
#include "storage/salvage/page_rollback.h"
#include "storage/segment_replica.h"

namespace quorate {

struct StorageStatus {
  // The node takes part in every quorum and holds durably what it held before it started. Until
  // then it counts against the limit of three failed replicas.
  bool is_ready = false;
  // A disk write has hung or failed, or every read has hung, for more than a few seconds.
  bool is_disk_stalled = false;
  // See CatchUpMonitor.
  bool is_lagging = false;
  // The size of the retained log entries, and of the undecided attempts.
  std::size_t log_bytes = 0;
  std::size_t held_attempt_bytes = 0;
  Snapshot applied;
  Snapshot checkpointed;
  // The stored segments whose pages are still being copied, and the size of those copied so far.
  std::vector<SegmentId> incomplete_segments;
  std::uint64_t copied_bytes = 0;
  // The ranges of pages that await repair.
  std::size_t damaged_range_count = 0;
  // See PageScrubber.
  std::uint64_t scrubbed_bytes = 0;
  std::uint64_t page_mismatch_count = 0;
  // Why the page store does not open, or empty.
  std::string page_store_error;
  // The page store has been used, but neither the WAL nor a peer has supplied a membership.
  bool is_wal_lost = false;
  // See PageRollback.
  bool is_rolling_back = false;
  // See OriginScanner.
  bool is_scanning_origins = false;
  // See LegacyPageCheck::get_conflicting_nodes.
  NodeSet nodes_with_other_pages;
  // Every log replica has completed its restart.
  bool are_logs_active = false;
  RestartObstacles restart_obstacles;
  std::optional<Halt> halt;
  // See SegmentReplica::has_quorum.
  bool has_quorum = false;
  // See ClusterProgress::find_unlinked_writer.
  std::optional<NodeId> unlinked_writer;
  bool is_voting = false;
  // No segment has a gap, though pages may be damaged.
  bool is_serving_pages = false;
  QuarantineStatus quarantine;
};

// One storage process: replicas of commit logs and of segments.
class StorageNode final : private MessageReceiver, private HistoryGuard::Storage {
 public:
  StorageNode(const Topology& topology, NodeId self, StorageOptions options, EventLoop& loop,
              Network& network, Disk& disk, Disk& cold_disk, KeyValueStore& store,
              DiskSnapshots& snapshots);

  // Fails if the WAL cannot be read. Recovery continues in the background.
  Result<void> start();

  void set_free_space(FreeSpace free_space) { free_space_ = free_space; }
  void set_cold_log_capacity(std::uint64_t byte_count) { logs_.set_cold_log_capacity(byte_count); }
  [[nodiscard]] ArchiveHolds& get_archive_holds() { return progress_.get_archive_holds(); }

  // Returns the time that the writers' clocks show, unless none has reported it recently.
  [[nodiscard]] std::optional<WallTime> find_writer_time() const;
  void restore_writer_time(WallTime time, Duration step_margin) {
    writer_clocks_.restore_time(time, step_margin);
  }
  [[nodiscard]] const LogStore& get_logs() const { return logs_; }
  [[nodiscard]] PageDatabase& get_database() { return database_; }

  // Returns false until the page store has started, and passed any LegacyPageCheck.
  [[nodiscard]] bool are_pages_verified() const {
    return segments_ && segments_->get_legacy_check().is_passed();
  }

  // Also requires a comparison of their history with the logs' (E4).
  [[nodiscard]] bool are_pages_trusted() const {
    return segments_ && segments_->are_pages_trusted();
  }

  // Returns the node's zone in the membership, if it is configured with another. The node then
  // takes no part, because the configured zone would have three replicas of its groups.
  [[nodiscard]] std::optional<std::uint8_t> find_conflicting_zone() const {
    return conflicting_zone_;
  }

  [[nodiscard]] StorageStatus get_status() const;
  [[nodiscard]] const Placement& get_placement() const { return context_.get_placement(); }
  [[nodiscard]] const HistoryGuard& get_history_guard() const {
    return context_.get_history_guard();
  }

  // Returns nothing until the page store is open. See LogSummary for available.
  [[nodiscard]] std::optional<DiskSummary> get_disk_summary(const LogPositions& available) const;
  void read_cold_entries(EntryId previous, std::size_t byte_limit,
                         Completion<std::vector<LogEntry>> completion) {
    logs_.read_cold_entries(previous, byte_limit, std::move(completion));
  }
  // Refuses appends until the next forced restart, or for 10 s. An entry that arrived after the
  // planning of that restart would make only some nodes refuse it.
  void suspend_appends();
  // R5: restarts the logs without the nodes that the last element of plan.list excludes. A node
  // that holds entries which that discards erases them, and then needs a new process and this call
  // again.
  Result<void> force_restart(const ForcedRestartPlan& plan);

 private:
  void handle_message(NodeId sender, std::string_view encoded) override;
  void handle_disconnect(NodeId peer) override;
  void handle_local_close(NodeId peer) override {
    if (segments_) segments_->handle_local_close(peer);
  }
  void handle_long_transfer(NodeId peer) override { logs_.handle_long_transfer(peer); }
  [[nodiscard]] std::optional<LogPositions> get_stored_positions() const override;
  [[nodiscard]] const PageBound& get_page_bound() const override {
    return database_.get_page_bound();
  }
  [[nodiscard]] LogHistories get_log_histories(std::size_t chosen_epoch_count) const override;
  [[nodiscard]] LogHistories get_checkpointed_histories() const override;
  [[nodiscard]] bool has_lost_log() const override { return logs_.has_lost_log(); }
  [[nodiscard]] const LogHistory* find_log_history(Slot slot) const override {
    const CommitLog* const log = logs_.find_entries(slot);
    return log == nullptr ? nullptr : &log->get_history();
  }
  void record_matching_entries(NodeId sender, const LogHistories& histories) override {
    logs_.record_matching_entries(sender, histories);
  }
  [[nodiscard]] bool has_conflict(const LogHistories& histories) const override {
    return !logs_.find_conflicts(histories).empty();
  }
  [[nodiscard]] bool has_active_log() const override;
  [[nodiscard]] std::uint32_t get_secret_fingerprint() const override {
    return options_.secret_fingerprint;
  }
  void handle_forced_restart() override;
  void adopt_when_safe(const Membership& next, Task adopt) override;
  // Returns whether this node took part in the latest forced restart, and has yet to erase the page
  // versions that it has discarded.
  [[nodiscard]] bool needs_page_rollback() const;
  void start_page_rollback();
  void create_volume_if_new();
  // Returns false if membership or an earlier one has set conflicting_zone_.
  bool check_zone(const Membership& membership);
  void handle_membership_change();
  void start_segments();
  // Returns a lower bound of the last entry of each log that the page store reflects.
  [[nodiscard]] LogPositions get_page_store_positions() const;
  void tick();
  void measure_lag();
  [[nodiscard]] bool is_wal_lost() const;
  [[nodiscard]] bool is_page_store_stalled() const;
  [[nodiscard]] bool is_stalled(std::optional<MonotonicTime> write_start_time) const;

  template <typename T>
  void dispatch(NodeId sender, T& message);
  void dispatch(NodeId sender, SyncRequest& request);
  void dispatch(NodeId sender, RegistrationRequest& request);
  [[nodiscard]] EpochRegistry get_registry() const;
  void dispatch(NodeId sender, DependencyReport& report);
  void dispatch(NodeId sender, HealthRequest& request);
  [[nodiscard]] DependencyReport create_dependency_report(bool requests_reply) const;
  // Records the times of request, and sets those of reply.
  void exchange_writer_time(NodeId writer, const SyncRequest& request, SyncReply& reply);
  [[nodiscard]] std::optional<WallTime> find_reference_time() const;

  Topology topology_;
  StorageOptions options_;
  Network& network_;
  NodeContext context_;
  WriterClocks writer_clocks_;
  ClusterProgress progress_;
  LogLagTracker log_lags_;
  CatchUpMonitor catch_up_monitor_;
  // The logs of which peers without a quorum have reported entries.
  EpochRegistry witnessed_logs_;
  LogStore logs_;
  PageDatabase database_;
  ReplicaQuarantine quarantine_;
  FreeSpace free_space_ = FreeSpace::kAmple;
  std::optional<std::uint8_t> conflicting_zone_;
  std::uint64_t append_resume_tick_ = 0;
  std::optional<PageRollback> rollback_;
  bool is_rolling_back_ = false;
  std::optional<OriginScanner> origin_scanner_;
  // Absent until database_ has opened, there is a membership, and any rollback and origin scan have
  // finished.
  std::optional<SegmentReplica> segments_;
};

}  // namespace quorate
