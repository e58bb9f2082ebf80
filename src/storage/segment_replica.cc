#include "storage/segment_replica.h"

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::uint64_t kQuorumTimeoutTicks = 100;
constexpr std::size_t kGossipPeersPerHeartbeat = 16;
constexpr std::size_t kMaxReadCount = 4096;
constexpr std::uint64_t kReadTimeoutTicks = 25;

LogProgress get_progress(const EntryHeader& header) {
  return {.position = header.position,
          .low_water_mark = header.low_water_mark,
          .membership_version = header.membership_version,
          .is_closed = header.kind == EntryKind::kCloseMarker};
}

}  // namespace

SegmentReplica::SegmentReplica(NodeContext& context, const StorageOptions& options,
                               PageDatabase& database, const ClusterProgress& progress)
    : context_(context),
      database_(database),
      progress_(progress),
      max_held_bytes_(options.max_held_bytes),
      pages_(context, options, database),
      votes_(context, pages_, fence_),
      inventory_(database.get_checkpoint(), options.max_gap_count),
      ranking_(context),
      bulk_transfers_{
          context, database, progress, {context, ranking_, options.copy_bytes_per_second}},
      urgent_transfers_(bulk_transfers_),
      backfiller_(bulk_transfers_, pages_, inventory_),
      copier_(bulk_transfers_, options, inventory_, backfiller_),
      hot_page_copier_(urgent_transfers_, options, inventory_),
      repairer_(urgent_transfers_, inventory_),
      gap_reader_(context, inventory_, progress),
      scrubber_(context, database, options.scrub_bytes),
      legacy_check_(context, database, progress, options),
      reclaimer_(database, [this](SegmentId segment) { return is_obsolete(segment); }),
      retention_(context, options.silent_writer_timeout, options.checkpoint_interval),
      salvage_retention_(context, options.log_retention_bytes),
      prober_(context, ranking_, [this](const SyncTargets& targets) { handle_targets(targets); }),
      fetcher_(context, ranking_, *this),
      serve_waiting_reads_(context.get_loop(), [this] { serve_waiting_reads(); }),
      applied_(database.get_checkpoint().logs) {
  handle_membership_change();
}

void SegmentReplica::handle_membership_change() {
  const Placement& placement = context_.get_placement();
  const Snapshot applied = get_applied();
  if (inventory_.assign_segments(placement.get_stored_segments(context_.get_self()), applied)) {
    // The node does not know the versions that were committed to the new segments so far.
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      pages_.raise_floor({.slot = slot, .index = applied[slot]});
    }
  }
  copier_.handle_membership_change();
  hot_page_copier_.forget_copies();
  fence_.record_promotion(placement.get_promotion_version(context_.get_self()));
  row_claims_.handle_membership_change();
  prober_.discard_rounds();
}

bool SegmentReplica::is_replica(SegmentId segment) const {
  return find_replica_index(context_.get_placement().get_segment_replicas(segment),
                            context_.get_self())
      .has_value();
}

bool SegmentReplica::is_missing_pages() const {
  return std::ranges::any_of(inventory_.get_gaps(),
                             [&](const auto& entry) { return is_replica(entry.first); });
}

// An unfinished checkpoint may list the segment too.
bool SegmentReplica::is_obsolete(SegmentId segment) const {
  return !inventory_.contains(segment) && !database_.get_checkpoint().lists_segment(segment) &&
         !pages_.get_write_start_time();
}

std::vector<SegmentId> SegmentReplica::get_incomplete_segments() const {
  std::vector<SegmentId> segments = inventory_.get_segments();
  if (!legacy_check_.is_passed()) return segments;
  std::erase_if(segments, [&](SegmentId segment) {
    return inventory_.is_complete(segment) && database_.get_checkpoint().is_complete(segment) &&
           !database_.get_damage().find_first({get_first_page(segment), get_last_page(segment)});
  });
  return segments;
}

std::vector<SegmentId> SegmentReplica::list_readable_segments() const {
  if (!is_voting() || !are_pages_trusted()) return {};
  std::vector<SegmentId> segments = inventory_.get_segments();
  std::erase_if(segments, [&](SegmentId segment) {
    return inventory_.is_complete(segment) || gap_reader_.find_sources(segment).empty();
  });
  return segments;
}

bool SegmentReplica::has_checkpointed_recovery() const {
  const auto is_stored = [&](SegmentId segment) {
    return database_.get_checkpoint().is_complete(segment) || !is_replica(segment);
  };
  return fence_.is_covered_by(get_checkpointed()) && !is_missing_pages() &&
         std::ranges::all_of(inventory_.get_segments(), is_stored);
}

bool SegmentReplica::has_recovered() const {
  return has_checkpointed_recovery() && database_.is_open() && !database_.has_lost_keys() &&
         database_.get_damage().get_range_count() == 0 && legacy_check_.is_passed();
}

void SegmentReplica::repair_damage() {
  repairer_.tick();
  if (pages_.get_write_start_time()) return;
  if (database_.get_checkpoint().segments == inventory_.get_segments()) {
    repairer_.forget_other_segments();
  }
  // The record of the lost keys is what makes the next process scan the origins again.
  if (!get_checkpointed().includes(context_.get_history_guard().get_page_origins())) return;
  if (has_checkpointed_recovery()) database_.clear_quarantine();
}

// Gossip goes to every storage node, so it slows down in a large cluster, except during recovery.
bool SegmentReplica::is_gossip_tick() const {
  const std::size_t node_count = context_.get_placement().get_storage_nodes().size();
  const std::uint64_t heartbeat_count =
      fence_.is_passed() ? 1 + node_count / kGossipPeersPerHeartbeat : 1;
  return context_.get_tick_count() % (heartbeat_count * kTicksPerHeartbeat) == 0;
}

void SegmentReplica::tick() {
  if (fence_.request_targets(applied_, prober_.get_next_round()) || is_gossip_tick()) {
    prober_.start_round();
  }
  fence_.try_pass(applied_);
  retention_.tick();
  votes_.get_claims().tick();
  row_claims_.tick();
  legacy_check_.tick();
  if (is_history_confirmed()) backfiller_.tick();
  copier_.tick();
  hot_page_copier_.tick();
  gap_reader_.tick();
  repair_damage();
  pages_.checkpoint_if_due(
      get_applied(), [&] { return make_checkpoint(); }, copier_.get_copies(),
      is_checkpoint_urgent());

  std::erase_if(waiting_reads_, [&](const WaitingRead& read) {
    return context_.get_tick_count() - read.arrival_tick > kReadTimeoutTicks;
  });
  for (const WaitingRead& read : waiting_reads_) {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      fetcher_.fetch_entries_through({.slot = slot, .index = read.request.snapshot[slot]});
    }
  }

  if (is_gossip_tick()) context_.send(context_.get_placement().get_storage_nodes(), make_report());
  if (!context_.is_heartbeat_tick()) return;
  reclaimer_.start_step();
  if (are_pages_trusted()) scrubber_.start_step();
  salvage_retention_.update_ranges(get_applied());
  if (std::optional<RetainedSnapshots> retained = retention_.take_due_snapshots(get_applied())) {
    database_.set_retained_snapshots(salvage_retention_.add_ranges(std::move(*retained)));
  }
}

Checkpoint SegmentReplica::make_checkpoint() const {
  Checkpoint checkpoint{.logs = applied_,
                        .closed_snapshot = database_.get_checkpoint().closed_snapshot};
  const std::optional<Snapshot> oldest = progress_.get_oldest_snapshot();
  if (oldest && get_applied().includes(*oldest)) checkpoint.closed_snapshot.unite(*oldest);
  inventory_.describe(checkpoint);
  return checkpoint;
}

bool SegmentReplica::is_checkpoint_urgent() const {
  const bool completes_recovery =
      fence_.is_passed() && !is_missing_pages() && !has_checkpointed_recovery();
  const bool satisfies_request = !get_checkpointed().includes(requested_checkpoint_) &&
                                 get_applied().includes(requested_checkpoint_);
  return completes_recovery || satisfies_request;
}

CheckpointReport SegmentReplica::make_report() const {
  CheckpointReport report{
      .checkpointed = get_checkpointed(),
      .backfilled = backfiller_.get_consumed_entries(database_.get_checkpoint()),
      .applied = get_applied(),
      .are_pages_verified = legacy_check_.is_passed(),
      .archive_holds = progress_.get_archive_holds().create_reports(context_.get_time())};
  for (const SegmentId segment : get_incomplete_segments()) {
    report.incomplete_segments.push_back({segment, database_.get_checkpoint().get_held(segment)});
    // No peer copies from a replica that holds nothing.
    if (!legacy_check_.is_passed()) report.incomplete_segments.back().held = {};
  }
  return report;
}

void SegmentReplica::handle_targets(const SyncTargets& targets) {
  quorum_expiry_tick_ = context_.get_tick_count() + kQuorumTimeoutTicks;
  fence_.record_targets(targets);
  retention_.record_targets(targets);
  legacy_check_.record_targets(get_indexes(targets.positions));
  // Commit notices have had a whole round to deliver the previous targets.
  const SyncTargets overdue = std::exchange(previous_targets_, targets).value_or(targets);
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    fetcher_.fetch_entries_through(slot, overdue.positions.at(slot));
  }
}

void SegmentReplica::handle(NodeId sender, const Heartbeat& heartbeat) {
  retention_.handle(heartbeat);
  if (fence_.needs_fence(heartbeat.slot, heartbeat.epoch)) {
    context_.send(sender, FenceRequest{.replica = context_.get_process()});
  }
}

void SegmentReplica::handle(NodeId /*sender*/, const FenceReply& reply) {
  if (reply.replica == context_.get_process()) fence_.record_fence(reply);
}

void SegmentReplica::handle(NodeId sender, const VoteRequest& request) {
  // Without the share, each replica could hold other large attempts, and none would get four votes.
  if (pages_.is_full() || (votes_.get_held_bytes() > max_held_bytes_ &&
                           votes_.get_held_bytes(request.slot) > max_held_bytes_ / kSlotCount)) {
    return;
  }
  VoteReply reply = votes_.receive(request, applied_.at(request.slot), fence_.is_passed());
  if (fence_.is_passed()) context_.send(sender, std::move(reply));
}

void SegmentReplica::handle(NodeId /*sender*/, const AbortNotice& notice) {
  votes_.handle(notice);
}

void SegmentReplica::handle(NodeId /*sender*/, const CommitNotice& notice) {
  const LogIndex applied_index = applied_.at(notice.slot).position.index;
  if (notice.position.index <= applied_index || pages_.is_full()) return;
  // E4: the fetcher checks that the entries of another epoch continue the applied ones.
  if (!is_in_epoch(notice.slot, notice.position.epoch, notice.low_water_mark)) {
    fetcher_.fetch_entries_through(notice.slot, notice.position);
    return;
  }
  absl::InlinedVector<const AttemptRecords*, 64> attempts;
  for (const AttemptSequence sequence : notice.sequences) {
    if (const auto* attempt = votes_.find_attempt(notice.slot, notice.position.epoch, sequence)) {
      attempts.push_back(attempt);
    }
  }
  if (notice.previous_index > applied_index || attempts.size() < notice.sequences.size()) {
    PROBE("segments.found_gap_in_notices");
    fetcher_.fetch_entries_through(notice.slot, notice.position);
    return;
  }
  for (const AttemptRecords* const attempt : attempts) {
    votes_.prefetch(*attempt);
  }
  for (const AttemptRecords* const attempt : attempts) {
    apply_attempt(notice.slot, notice.position, *attempt);
  }
  advance(notice.slot, {.position = notice.position,
                        .low_water_mark = notice.low_water_mark,
                        .membership_version = context_.get_placement().get_version(),
                        .is_closed = false});
}

void SegmentReplica::receive_entry(Slot slot, LogEntry entry) {
  if (pages_.is_full()) return;
  for_each_attempt(entry.attempts, [&](const AttemptRecords& attempt) {
    apply_attempt(slot, entry.header.position, attempt);
  });
  advance(slot, get_progress(entry.header));
}

void SegmentReplica::skip_through(Slot slot, const EntryHeader& header) {
  const EntryId last_skipped{.slot = slot, .index = header.position.index};
  if (!inventory_.record_skip(applied_.at(slot).position.index, last_skipped,
                              database_.get_checkpoint())) {
    return;
  }
  PROBE("segments.skipped_truncated_entries");
  pages_.raise_floor(last_skipped);
  hot_page_copier_.forget_copies();
  advance(slot, get_progress(header));
}

void SegmentReplica::apply_attempt(Slot slot, LogPosition position, const AttemptRecords& attempt) {
  for (const Record& record : attempt.records) {
    if (record.kind == RecordKind::kWrite &&
        context_.get_placement().stores_page(context_.get_self(), record.page)) {
      salvage_retention_.record_redo(record.redo.size());
      hot_page_copier_.record_version(record.page, record.base_version + 1);
      pages_.add(record.page, {.version = record.base_version + 1,
                               .origin = {.slot = slot, .index = position.index},
                               .redo = record.redo});
    }
  }
  bulk_transfers_.pacer.record_commit();
  votes_.release(slot, position.epoch, attempt.sequence);
}

void SegmentReplica::advance(Slot slot, const LogProgress& progress) {
  applied_.at(slot) = progress;
  votes_.release_decided(slot, progress);
  row_claims_.release_ended_epoch(slot);
  if (!waiting_reads_.empty()) serve_waiting_reads_.request();
}

void SegmentReplica::handle(NodeId sender, const PageRequest& request) {
  if (get_applied().includes(request.snapshot)) {
    serve_read(sender, request);
  } else if (waiting_reads_.size() < kMaxReadCount) {
    waiting_reads_.push_back({sender, request, context_.get_tick_count()});
  }
}

void SegmentReplica::serve_waiting_reads() {
  const Snapshot applied = get_applied();
  std::erase_if(waiting_reads_, [&](const WaitingRead& read) {
    if (!applied.includes(read.request.snapshot)) return false;
    serve_read(read.requester, read.request);
    return true;
  });
}

void SegmentReplica::serve_read(NodeId requester, const PageRequest& request) {
  const auto read = [=, this](std::string copied) {
    read_page(requester, request, std::move(copied));
  };
  if (inventory_.is_complete(get_segment(request.page))) {
    read({});
  } else if (!gap_reader_.request_history(request.page, read)) {
    context_.send(requester, PageReply{.nonce = request.nonce});
  }
}

void SegmentReplica::read_page(NodeId requester, const PageRequest& request, std::string copied) {
  if (!are_pages_trusted() || running_read_count_ == kMaxReadCount) {
    context_.send(requester, PageReply{.nonce = request.nonce});
    return;
  }
  ++running_read_count_;
  auto send_reply = [this, requester, nonce = request.nonce](const Result<MaterializedPage>& page) {
    --running_read_count_;
    PageReply reply{.nonce = nonce};
    if (page) {
      // A writer needs the version and the links of a partial page to free it.
      const auto status = page->is_partial ? PageReplyStatus::kDamaged : PageReplyStatus::kFound;
      reply = {nonce, status, page->version, page->origin, page->image};
    } else if (page.error()->code == ErrorCode::kSnapshotTooOld) {
      reply.status = PageReplyStatus::kSnapshotTooOld;
    } else if (page.error()->code == ErrorCode::kDataCorrupted) {
      reply.status = PageReplyStatus::kDamaged;
    }
    context_.send(requester, reply);
  };
  pages_.read_page(request.page, request.snapshot, std::move(copied),
                   require_same_membership<MaterializedPage>(context_, send_reply));
}

}  // namespace quorate
