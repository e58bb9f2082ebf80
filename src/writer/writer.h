#pragma once

#include "protocol/epoch_election.h"
#include "runtime/monitored_runtime.h"
#include "writer/batch_timer.h"
#include "writer/commit_pipeline.h"
#include "writer/commit_watcher.h"
#include "writer/log_sync.h"
#include "writer/optimistic_writes.h"
#include "writer/page_reader.h"
#include "writer/sync_points.h"
#include "writer/writer_health.h"

namespace quorate {

// The page-level half of a writer process: it owns a slot's epoch, commits attempts, and keeps a
// cache of committed pages up to date with every log.
//
// Its tasks run on one event loop. Any thread may use it while it holds the writer's lock.
class Writer final : private MessageReceiver,
                     private LogApplier::Observer,
                     private CommitPipeline::Host,
                     private PageReader::Host {
 public:
  // The layer above.
  class Observer {
   public:
    virtual ~Observer() = default;
    // Entries were applied or attempts aborted.
    virtual void handle_page_changes() = 0;

    virtual void handle(NodeId sender, const TurnNotice& notice) = 0;
    virtual void handle(NodeId sender, const RowTurnNotice& notice) = 0;
    virtual void handle(NodeId sender, const RowClaimRequest& request) = 0;
    virtual void handle(NodeId sender, RowQueueReply reply) = 0;
    virtual void handle(NodeId sender, MemberStatus status) = 0;
    // From another writer, without snapshots: it has a long transaction that may write.
    virtual void handle(NodeId sender, const SnapshotHold& hold) = 0;
    virtual void tick() = 0;
  };

  Writer(const Topology& topology, Slot slot, std::size_t cache_bytes, EventLoop& loop,
         Network& network, Observer& observer, Monitor::Options monitor_options);

  void start();

  // Holds the writer's lock until the result is destroyed, except while the fiber is suspended.
  [[nodiscard]] MonitorScope acquire_lock() const { return MonitorScope(&monitor_); }
  // Like acquire_lock if the writer has one thread. Otherwise it only releases the lock if the
  // caller takes it meanwhile.
  [[nodiscard]] MonitorScope acquire_unshared_lock() const {
    return MonitorScope(monitor_.is_shared() ? Monitor::find_held() : &monitor_);
  }
  [[nodiscard]] Monitor& get_monitor() const { return monitor_; }

  [[nodiscard]] NodeContext& get_context() { return context_; }
  BatchTimer& get_batch_timer() { return batch_timer_; }
  CommitWatcher& get_watcher() { return watcher_; }
  [[nodiscard]] const NodeContext& get_context() const { return context_; }
  [[nodiscard]] Slot get_slot() const { return slot_; }

  // Returns an empty string for an absent or unconfigured slot.
  [[nodiscard]] std::string get_writer_name(std::optional<Slot> slot) const;

  // --- Availability ---

  // Returns whether snapshots may be taken (S4) and attempts submitted.
  [[nodiscard]] bool is_available() const;
  // Returns when is_available was last seen to hold, or the start time.
  [[nodiscard]] MonotonicTime get_last_available_time() const { return last_available_time_; }

  // Only WriterHealth::can_commit may be called without the lock.
  [[nodiscard]] const WriterHealth& get_health() const { return health_; }

  // The epoch that the writer holds or last held. Needs no lock.
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }

  // Notified at each tick, completed sync_logs round and applied schema acknowledgement.
  [[nodiscard]] WaitList& get_progress_waiters() { return require_lock(&progress_waiters_); }

  // --- Reading ---

  [[nodiscard]] LogSync& get_sync() { return require_lock(&sync_); }
  [[nodiscard]] const LogSync& get_sync() const { return require_lock(&sync_); }
  [[nodiscard]] LogApplier& get_applier() { return require_lock(&applier_); }
  [[nodiscard]] const LogApplier& get_applier() const { return require_lock(&applier_); }

  // Returns the applied snapshot, which then stays readable for as long as any earlier one is in
  // use.
  Result<Snapshot> pin_applied_snapshot();
  // See SnapshotRegistry.
  void expire_snapshots(Duration max_age) { snapshots_.expire_snapshots(max_age); }

  // These need no lock.
  [[nodiscard]] PageReader& get_reader() const { return reader_; }
  [[nodiscard]] SyncPoints& get_sync_points() { return sync_points_; }
  [[nodiscard]] std::uint64_t get_next_sync_round() const { return sync_.get_next_round(); }

  // Returns whether every log is closed or has an applied entry that depends on entry, and
  // no writer can take a snapshot without it (C2). entry was chosen before chosen_time.
  [[nodiscard]] bool is_acknowledged_by_all(EntryId entry, MonotonicTime chosen_time) const;

  [[nodiscard]] OptimisticWrites& get_optimistic_writes() { return optimistic_writes_; }

  // --- Committing ---

  [[nodiscard]] CommitPipeline& get_pipeline() { return require_lock(&pipeline_); }
  [[nodiscard]] const CommitPipeline& get_pipeline() const { return require_lock(&pipeline_); }

 private:
  enum class Phase : std::uint8_t {
    kElecting,
    // The open marker is chosen, but what preceded it may not be applied.
    kSyncing,
    kOpen,
  };

  template <typename Member>
  Member& require_lock(Member* member) const {
    monitor_.check_held();
    return *member;
  }

  void handle_message(NodeId sender, std::string_view encoded) override;
  void handle_disconnect(NodeId peer) override { ranking_.record_disconnect(peer); }
  void handle_membership_change();
  void handle_status(NodeId sender, const LogStatusReport& report);
  void tick();
  void maintain_epoch();
  void send_heartbeat();
  void send_snapshot_hold();

  void handle_election(const EntryHeader& marker);
  void handle_sync_completion();
  void lose_epoch();
  // Call for each entry that is applied, and for the last of those skipped.
  void record_ended_epoch(Slot slot, const EntryHeader& header);

  void apply_entry(Slot slot, LogEntry& entry) override;
  void skip_entries(Slot slot, const EntryHeader& header) override;
  void handle_progress() override;

  [[nodiscard]] const Snapshot& get_applied_snapshot() const override {
    return applier_.get_snapshot();
  }
  [[nodiscard]] bool is_consistent() const override { return applier_.is_consistent(); }
  void fetch_entries_through(EntryId entry) override {
    applier_.get_fetcher().fetch_entries_through(entry);
  }
  void handle_attempt_changes() override { observer_.handle_page_changes(); }

  [[nodiscard]] ReadState get_read_state() const override;
  // Returns until when the applied snapshot is recent enough (S4).
  [[nodiscard]] MonotonicTime get_staleness_deadline() const;
  // Returns until when is_available holds, unless another sync_logs round completes.
  [[nodiscard]] MonotonicTime get_availability_deadline() const;
  Monitor::Options add_publisher(Monitor::Options options);

  mutable Monitor monitor_;
  MonitoredLoop loop_;
  Slot slot_;
  std::atomic<Epoch> epoch_ = 0;
  MonitoredNetwork network_;
  Observer& observer_;
  NodeContext context_;
  BatchTimer batch_timer_{context_.get_loop()};
  ReplicaRanking ranking_;
  SnapshotRegistry snapshots_;
  PageCache cache_;
  LogApplier applier_;
  CommitWatcher watcher_;
  LogSync sync_;
  WriterHealth health_{context_, slot_, sync_};
  CommitPipeline pipeline_;
  PageFetcher page_fetcher_;
  mutable PageReader reader_;
  SyncPoints sync_points_{sync_, reader_};
  EpochElection election_;
  WaitList progress_waiters_;
  OptimisticWrites optimistic_writes_;

  Phase phase_ = Phase::kElecting;
  EntryHeader marker_;
  std::uint64_t opening_round_ = 0;
  std::uint64_t applied_count_ = 0;
  MonotonicTime last_available_time_;
  // The oldest snapshot of the last SnapshotHold, and when the next is due.
  Snapshot held_snapshot_;
  std::uint64_t next_hold_tick_ = 0;
  // Per log, the epoch of the last applied entry, or zero if that is a close marker. Empty if the
  // epochs before the next entry are unknown.
  std::array<std::optional<Epoch>, kSlotCount> open_epochs_;
  // Until this time, the writer of an ended epoch may still take snapshots (C2).
  MonotonicTime ended_epoch_expiry_ = MonotonicTime::min();
};

}  // namespace quorate
