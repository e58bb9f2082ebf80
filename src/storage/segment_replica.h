#pragma once

#include <deque>

#include "protocol/log_fetcher.h"
#include "storage/pages/legacy_page_check.h"
#include "storage/pages/snapshot_retention.h"
#include "storage/repair/gap_reader.h"
#include "storage/repair/hot_page_copier.h"
#include "storage/repair/page_copier.h"
#include "storage/repair/page_repairer.h"
#include "storage/repair/page_scrubber.h"
#include "storage/repair/segment_reclaimer.h"
#include "storage/salvage/salvage_retention.h"
#include "storage/votes/row_claim_table.h"
#include "storage/votes/vote_table.h"
#include "storage/votes/voting_fence.h"

namespace quorate {

// A storage node's replicas of all its segments: votes on records, applies the committed ones, and
// serves pages. It follows each log separately; dependencies matter only to readers.
class SegmentReplica final : private LogConsumer {
 public:
  // Requires an open database and a membership.
  SegmentReplica(NodeContext& context, const StorageOptions& options, PageDatabase& database,
                 const ClusterProgress& progress);

  [[nodiscard]] bool is_voting() const { return fence_.is_passed() && !pages_.is_full(); }
  [[nodiscard]] bool is_serving_pages() const {
    return is_voting() && !is_missing_pages() && legacy_check_.is_passed();
  }
  [[nodiscard]] bool are_pages_trusted() const {
    return is_history_confirmed() && legacy_check_.is_passed();
  }
  [[nodiscard]] const LegacyPageCheck& get_legacy_check() const { return legacy_check_; }

  // Returns whether four replicas of every log have recently answered a sync_logs round.
  [[nodiscard]] bool has_quorum() const { return context_.get_tick_count() < quorum_expiry_tick_; }

  // Returns whether the node holds durably whatever its replicas held before it started or was
  // promoted.
  [[nodiscard]] bool has_recovered() const;

  // Returns the stored segments that are not complete both in memory and on disk, or are damaged.
  [[nodiscard]] std::vector<SegmentId> get_incomplete_segments() const;
  // See MemberStatus::readable_segments.
  [[nodiscard]] std::vector<SegmentId> list_readable_segments() const;
  [[nodiscard]] std::uint64_t get_copied_bytes() const {
    return copier_.get_copied_bytes() + hot_page_copier_.get_copied_bytes() +
           repairer_.get_copied_bytes() + backfiller_.get_copied_bytes();
  }
  [[nodiscard]] const PageScrubber& get_scrubber() const { return scrubber_; }
  [[nodiscard]] PageScrubber& get_scrubber() { return scrubber_; }
  // Returns the result of the last sync_logs round.
  [[nodiscard]] Snapshot get_sync_targets() const {
    return previous_targets_ ? get_indexes(previous_targets_->positions) : Snapshot();
  }

  [[nodiscard]] const PageStore& get_pages() const { return pages_; }
  [[nodiscard]] Snapshot get_applied() const { return get_indexes(applied_); }
  [[nodiscard]] std::size_t get_held_bytes() const { return votes_.get_held_bytes(); }

  void tick();
  void handle_disconnect(NodeId peer) { ranking_.record_disconnect(peer); }
  void handle_local_close(NodeId peer) { retention_.handle_local_close(peer); }
  void handle_membership_change();

  void handle(NodeId sender, const VoteRequest& request);
  void handle(NodeId sender, const AbortNotice& notice);
  void handle(NodeId sender, const CommitNotice& notice);
  void handle(NodeId sender, const Heartbeat& heartbeat);
  void handle(NodeId /*sender*/, const SnapshotHold& hold) { retention_.handle(hold); }
  void handle(NodeId sender, const CheckpointReport& /*report*/) {
    salvage_retention_.record_report(sender, get_applied());
  }
  void handle(NodeId sender, const FenceReply& reply);
  void handle(NodeId sender, const PageRequest& request);
  void handle(NodeId sender, const ClaimUpdate& update) {
    votes_.get_claims().handle(sender, update);
  }
  void handle(NodeId sender, const RowClaimUpdate& update) { row_claims_.handle(sender, update); }
  void handle(NodeId sender, const RowQueueRequest& request) {
    row_claims_.handle(sender, request);
  }
  void handle(NodeId sender, const SyncReply& reply) { prober_.handle(sender, reply); }
  void handle(NodeId /*sender*/, FetchReply reply) {
    // E4: later entries would hide that the checkpoint is of another history.
    if (!is_history_confirmed() && get_received(reply.slot).index > 0) return;
    fetcher_.handle(std::move(reply));
  }
  void handle(NodeId /*sender*/, const CheckpointRequest& request) {
    requested_checkpoint_.unite(request.entries);
  }
  void handle(NodeId sender, const BackfillReply& reply) { backfiller_.handle(sender, reply); }
  void handle(NodeId sender, const CopyPagesRequest& request) {
    if (is_history_confirmed()) copier_.handle(sender, request);
  }
  void handle(NodeId sender, CopyPagesReply reply) {
    legacy_check_.handle(sender, reply);
    copier_.handle(reply);
    hot_page_copier_.handle(reply);
    repairer_.handle(reply);
    gap_reader_.handle(reply);
  }
  void handle(NodeId sender, PageComparison comparison) {
    scrubber_.handle(sender, std::move(comparison));
  }

 private:
  struct WaitingRead {
    NodeId requester{};
    PageRequest request;
    std::uint64_t arrival_tick = 0;
  };

  [[nodiscard]] LogPosition get_received(Slot slot) const override {
    return applied_.at(slot).position;
  }
  [[nodiscard]] LowWaterMark get_low_water_mark(Slot slot) const override {
    return applied_.at(slot).low_water_mark;
  }
  [[nodiscard]] bool needs_history() const override { return true; }
  void receive_entry(Slot slot, LogEntry entry) override;
  void skip_through(Slot slot, const EntryHeader& header) override;

  // Returns whether a sync_logs round has shown that the page store has the logs' history (E4).
  [[nodiscard]] bool is_history_confirmed() const { return previous_targets_.has_value(); }
  void handle_targets(const SyncTargets& targets);
  void apply_attempt(Slot slot, LogPosition position, const AttemptRecords& attempt);
  void advance(Slot slot, const LogProgress& progress);
  void repair_damage();
  void serve_waiting_reads();
  void serve_read(NodeId requester, const PageRequest& request);
  void read_page(NodeId requester, const PageRequest& request, std::string copied);
  // Returns whether segment's quorums count this node, which may be only its learner.
  [[nodiscard]] bool is_replica(SegmentId segment) const;
  [[nodiscard]] bool is_missing_pages() const;
  [[nodiscard]] bool has_checkpointed_recovery() const;
  [[nodiscard]] bool is_gossip_tick() const;
  [[nodiscard]] bool is_obsolete(SegmentId segment) const;
  [[nodiscard]] Snapshot get_checkpointed() const {
    return get_indexes(database_.get_checkpoint().logs);
  }
  [[nodiscard]] Checkpoint make_checkpoint() const;
  [[nodiscard]] bool is_checkpoint_urgent() const;
  [[nodiscard]] CheckpointReport make_report() const;

  NodeContext& context_;
  PageDatabase& database_;
  const ClusterProgress& progress_;
  std::size_t max_held_bytes_;
  PageStore pages_;
  VotingFence fence_;
  VoteTable votes_;
  SegmentInventory inventory_;
  ReplicaRanking ranking_;
  // Those of gaps, which yield to commits, and those of busy or damaged pages, which do not.
  TransferContext bulk_transfers_;
  TransferContext urgent_transfers_;
  LogBackfiller backfiller_;
  PageCopier copier_;
  HotPageCopier hot_page_copier_;
  PageRepairer repairer_;
  GapReader gap_reader_;
  PageScrubber scrubber_;
  LegacyPageCheck legacy_check_;
  SegmentReclaimer reclaimer_;
  SnapshotRetention retention_;
  SalvageRetention salvage_retention_;
  LogProber prober_;
  LogFetcher fetcher_;
  DeferredCall serve_waiting_reads_;

  AppliedLogs applied_;
  RowClaimTable row_claims_{context_, fence_, applied_};

  Snapshot requested_checkpoint_;
  std::optional<SyncTargets> previous_targets_;
  std::uint64_t quorum_expiry_tick_ = 0;
  std::deque<WaitingRead> waiting_reads_;
  std::size_t running_read_count_ = 0;
};

}  // namespace quorate
