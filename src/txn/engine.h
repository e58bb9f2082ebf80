#pragma once

#include "txn/feed/feed_maintainer.h"
#include "txn/maintenance/membership_controller.h"
#include "txn/maintenance/shard_compactor.h"
#include "txn/maintenance/tree_maintainer.h"

namespace quorate {

struct EngineOptions {
  std::size_t cache_bytes = std::size_t{1024} << 20U;
  // A leaf that deletes have left underfull is merged after this long without a write.
  Duration merge_delay = std::chrono::seconds(10);
  // A transaction commits the pages that it has allocated whenever it has buffered this many more.
  std::size_t spill_page_count = 2048;
  // Older snapshots expire while a storage node has less free space than its reserve.
  Duration guaranteed_snapshot_age = kMaxSnapshotAge;
  BatchTimer::LoadConditions load_conditions;
  std::uint64_t early_stream_round_count = CommitWatcher::kDefaultMinRoundCount;
  TransactionLimits limits;
  MembershipOptions membership;
  FeedOptions feed;
  Monitor::Options monitor;
};

struct EngineStatus {
  bool is_available = false;
  Epoch epoch = 0;
  std::size_t cache_bytes = 0;
  Snapshot applied;
  // Why commits would fail now, if they would.
  std::optional<std::string> commit_obstacle;
  FeedStatus feed;
};

// A writer process below SQL: transactions over the page-level writer. Only the functions of
// TransactionManager may be called on other threads than that of loop.
class Engine final : public TransactionManager, private Writer::Observer {
 public:
  Engine(const Topology& topology, Slot slot, EngineOptions options, EventLoop& loop,
         Network& network);

  // The engine becomes available once it has opened an epoch of its slot.
  void start();

  [[nodiscard]] EngineStatus get_status() const;
  // See Writer::pin_applied_snapshot.
  Result<Snapshot> pin_applied_snapshot();
  [[nodiscard]] const Placement& get_placement() const {
    return writer_.get_context().get_placement();
  }
  [[nodiscard]] const HistoryGuard& get_history_guard() const {
    return writer_.get_context().get_history_guard();
  }
  [[nodiscard]] MembershipController& get_membership_controller() { return membership_controller_; }

  std::unique_ptr<TransactionRunner> create_runner() override;
  [[nodiscard]] bool is_available() const override;
  [[nodiscard]] bool can_commit() const override {
    return is_available() && writer_.get_health().can_commit();
  }
  [[nodiscard]] bool has_write_quorums(std::uint8_t slot, TreeId tree) const override;
  [[nodiscard]] WriterEpoch get_writer_epoch() const override {
    return {.slot = writer_.get_slot(), .epoch = writer_.get_epoch()};
  }
  [[nodiscard]] bool has_ended(WriterEpoch writer_epoch) const override;
  [[nodiscard]] std::vector<HotPage> get_hot_pages(std::size_t max_count) const override;
  [[nodiscard]] Duration get_cache_lag() const override;

 private:
  void handle_page_changes() override {
    services_.scheduler.handle_page_changes();
    services_.row_turns.handle_page_changes();
  }
  void handle(NodeId sender, const TurnNotice& notice) override {
    services_.scheduler.handle(sender, notice);
  }
  void handle(NodeId sender, const RowTurnNotice& notice) override {
    services_.row_turns.handle(sender, notice);
  }
  void handle(NodeId sender, const RowClaimRequest& request) override {
    services_.row_turns.handle(sender, request);
  }
  void handle(NodeId sender, RowQueueReply reply) override {
    services_.row_turns.handle(sender, std::move(reply));
  }
  void handle(NodeId sender, MemberStatus status) override {
    if (status.has_lagging_peer) services_.spills.record_replica_lag();
    if (status.free_space == FreeSpace::kBelowReserve) {
      writer_.expire_snapshots(guaranteed_snapshot_age_);
      feed_maintainer_.record_low_disk_space();
    }
    membership_controller_.handle(sender, std::move(status));
  }
  void handle(NodeId /*sender*/, const SnapshotHold& /*hold*/) override {
    services_.merges.record_remote_postponement();
  }
  void tick() override;
  [[nodiscard]] std::optional<std::string> find_commit_obstacle() const;

  Duration guaranteed_snapshot_age_;
  Writer writer_;
  TransactionServices services_;
  // Last, so that their fibers are unwound first.
  TreeMaintainer maintainer_;
  ShardCompactor shard_compactor_;
  FeedMaintainer feed_maintainer_{services_};
  MembershipController membership_controller_;
};

}  // namespace quorate
