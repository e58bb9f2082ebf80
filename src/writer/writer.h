#pragma once

#include "protocol/epoch_election.h"
#include "writer/batch_timer.h"
#include "writer/commit_pipeline.h"
#include "writer/commit_watcher.h"
#include "writer/log_sync.h"
#include "writer/page_fetcher.h"

namespace quorate {

// The page-level half of a writer process: it owns a slot's epoch, commits attempts, and keeps a
// cache of committed pages up to date with every log.
class Writer final : private MessageReceiver,
                     private LogApplier::Observer,
                     private CommitPipeline::Host {
 public:
  // The layer above.
  class Observer {
   public:
    virtual ~Observer() = default;
    // Entries were applied or attempts aborted.
    virtual void handle_page_changes() = 0;
    // A sync_logs round has completed.
    virtual void handle_sync_completion() = 0;
    virtual void handle(NodeId sender, const TurnNotice& notice) = 0;
    virtual void handle(NodeId sender, MemberStatus status) = 0;
    virtual void tick() = 0;
  };

  Writer(const Topology& topology, Slot slot, std::size_t cache_bytes, EventLoop& loop,
         Network& network, Observer& observer);

  void start();

  [[nodiscard]] NodeContext& get_context() { return context_; }
  BatchTimer& get_batch_timer() { return batch_timer_; }
  [[nodiscard]] const NodeContext& get_context() const { return context_; }
  [[nodiscard]] Slot get_slot() const { return slot_; }

  // Returns an empty string for an absent or unconfigured slot.
  [[nodiscard]] std::string get_writer_name(std::optional<Slot> slot) const;

  // --- Availability ---

  // Returns whether snapshots may be taken (S4) and attempts submitted.
  [[nodiscard]] bool is_available() const;
  // Returns when is_available was last seen to hold, or the start time.
  [[nodiscard]] MonotonicTime get_last_available_time() const { return last_available_time_; }

  // The epoch that the writer holds or last held.
  [[nodiscard]] Epoch get_epoch() const { return marker_.position.epoch; }

  // Notified at each tick, completed sync_logs round and applied schema acknowledgement.
  [[nodiscard]] WaitList& get_progress_waiters() { return progress_waiters_; }

  // --- Reading ---

  [[nodiscard]] LogSync& get_sync() { return sync_; }
  [[nodiscard]] const LogSync& get_sync() const { return sync_; }
  [[nodiscard]] LogApplier& get_applier() { return applier_; }
  [[nodiscard]] const LogApplier& get_applier() const { return applier_; }
  [[nodiscard]] SnapshotRegistry& get_snapshots() { return snapshots_; }
  [[nodiscard]] PageCache& get_cache() { return cache_; }
  [[nodiscard]] const PageCache& get_cache() const { return cache_; }
  [[nodiscard]] PageFetcher& get_page_fetcher() { return page_fetcher_; }

  // Returns the newest version of page, committed or undecided, if it is known.
  [[nodiscard]] std::optional<PageVersion> find_newest_version(PageId page) const {
    if (const auto* const write = pipeline_.get_undecided().find_newest_write(page)) {
      return write->page->base_version + 1;
    }
    const CommittedPage* const committed = cache_.find_version(page);
    return committed == nullptr ? std::nullopt : std::optional(committed->version);
  }

  // Returns the slot that wrote that version, if it is known.
  [[nodiscard]] std::optional<Slot> find_last_writer(PageId page) const {
    if (pipeline_.get_undecided().find_newest_write(page) != nullptr) return slot_;
    const CommittedPage* const committed = cache_.find_version(page);
    return committed == nullptr ? std::nullopt : std::optional(committed->origin.slot);
  }

  // Changes whenever the newest version of any page, committed or undecided, may have changed.
  [[nodiscard]] std::uint64_t get_change_count() const {
    return applied_count_ + pipeline_.get_undecided().get_change_count();
  }

  // Returns whether every log is closed or has an applied entry that depends on entry (C2).
  [[nodiscard]] bool is_acknowledged_by_all(EntryId entry) const;

  // --- Committing ---

  [[nodiscard]] CommitPipeline& get_pipeline() { return pipeline_; }
  [[nodiscard]] const CommitPipeline& get_pipeline() const { return pipeline_; }

 private:
  enum class Phase : std::uint8_t {
    kElecting,
    // The open marker is chosen, but what preceded it may not be applied.
    kSyncing,
    kOpen,
  };

  void handle_message(NodeId sender, std::string_view encoded) override;
  void handle_disconnect(NodeId peer) override { ranking_.record_disconnect(peer); }
  void handle_membership_change();
  void handle_status(NodeId sender, const LogStatusReport& report);
  void tick();
  void send_heartbeat();
  void send_snapshot_hold();

  void handle_election(const EntryHeader& marker);
  void handle_sync_completion();
  void lose_epoch();

  void apply_entry(Slot slot, LogEntry& entry) override;
  void skip_entries(Slot slot, const EntryHeader& header) override;
  void handle_progress() override;

  [[nodiscard]] const Snapshot& get_applied_snapshot() const override {
    return applier_.get_snapshot();
  }
  [[nodiscard]] bool is_consistent() const override { return applier_.is_consistent(); }
  void fetch_entries_through(EntryId entry) override { applier_.get_fetcher().require(entry); }
  void handle_attempt_changes() override { observer_.handle_page_changes(); }

  Slot slot_;
  Network& network_;
  Observer& observer_;
  NodeContext context_;
  BatchTimer batch_timer_{context_.get_loop()};
  ReplicaRanking ranking_;
  SnapshotRegistry snapshots_;
  PageCache cache_;
  PageFetcher page_fetcher_;
  LogApplier applier_;
  CommitWatcher watcher_;
  LogSync sync_;
  CommitPipeline pipeline_;
  EpochElection election_;
  WaitList progress_waiters_;

  Phase phase_ = Phase::kElecting;
  EntryHeader marker_;
  std::uint64_t opening_round_ = 0;
  std::uint64_t applied_count_ = 0;
  MonotonicTime last_available_time_;
};

}  // namespace quorate
