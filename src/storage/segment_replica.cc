#include "storage/segment_replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxHeldBytes = std::size_t{256} << 20U;
constexpr std::size_t kMaxReadCount = 4096;
constexpr std::uint64_t kReadTimeoutTicks = 25;

LogProgress get_progress(const EntryHeader& header) {
  return {.position = header.position,
          .low_water_mark = header.low_water_mark,
          .is_closed = header.kind == EntryKind::kCloseMarker};
}

}  // namespace

SegmentReplica::SegmentReplica(NodeContext& context, const StorageOptions& options,
                               PageDatabase& database, const ClusterProgress& progress)
    : context_(context),
      database_(database),
      progress_(progress),
      pages_(context, options, database),
      votes_(context, pages_),
      copier_(context, database, progress, options.transfer_bytes),
      fence_(database.get_checkpoint().logs),
      ranking_(context),
      prober_(context, ranking_, [this](const SyncTargets& targets) { handle_targets(targets); }),
      fetcher_(context, ranking_, *this),
      serve_waiting_reads_(context.get_loop(), [this] { serve_waiting_reads(); }),
      applied_(database.get_checkpoint().logs) {}

bool SegmentReplica::has_recovered() const {
  return is_fence_passed_ && get_checkpointed().includes(missed_entries_) &&
         fence_.covers_start(database_.get_checkpoint().logs);
}

void SegmentReplica::tick() {
  is_fence_passed_ = is_fence_passed_ || fence_.is_passed(applied_);
  votes_.get_claims().tick();
  copier_.tick();
  const Checkpoint checkpoint = make_checkpoint();
  pages_.checkpoint_if_due(get_applied(), checkpoint, is_checkpoint_urgent(checkpoint));

  std::erase_if(waiting_reads_, [&](const WaitingRead& read) {
    return context_.get_tick_count() - read.arrival_tick > kReadTimeoutTicks;
  });
  for (const WaitingRead& read : waiting_reads_) {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      fetcher_.require({.slot = slot, .index = read.request.snapshot[slot]});
    }
  }

  if (!context_.is_heartbeat_tick()) return;
  prober_.start_round();
  context_.send(context_.get_placement().get_storage_nodes(), make_report());
  if (const std::optional<Snapshot> oldest = progress_.get_oldest_snapshot()) {
    database_.set_horizon(*oldest);
  }
}

Checkpoint SegmentReplica::make_checkpoint() const {
  Checkpoint checkpoint = database_.get_checkpoint();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (!copier_.has_gap(slot)) checkpoint.logs.at(slot) = applied_.at(slot);
  }
  const std::optional<Snapshot> oldest = progress_.get_oldest_snapshot();
  if (oldest && get_indexes(checkpoint.logs).includes(*oldest)) {
    checkpoint.closed_snapshot.unite(*oldest);
  }
  return checkpoint;
}

bool SegmentReplica::is_checkpoint_urgent(const Checkpoint& checkpoint) const {
  const bool completes_recovery = is_fence_passed_ && copier_.is_complete() && !has_recovered();
  const bool satisfies_request = !get_checkpointed().includes(requested_checkpoint_) &&
                                 get_indexes(checkpoint.logs).includes(requested_checkpoint_);
  return completes_recovery || satisfies_request;
}

CheckpointReport SegmentReplica::make_report() const {
  CheckpointReport report{.checkpointed = get_checkpointed(), .consumed = get_checkpointed()};
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (copier_.has_gap(slot)) report.consumed[slot] = applied_.at(slot).position.index;
  }
  return report;
}

void SegmentReplica::add_gaps(const Snapshot& missing) {
  missed_entries_.unite(missing);
  copier_.add_gaps(missing);
}

void SegmentReplica::handle_targets(const SyncTargets& targets) {
  fence_.record_targets(targets);
  if (!previous_targets_ && fence_.are_logs_rolled_back()) {
    spdlog::error(
        "the commit logs lack entries that this node has checkpointed, so more than three replicas "
        "were rolled back; restore their disks or a backup");
  }
  // Commit notices have had a whole round to deliver the previous targets.
  const SyncTargets overdue = std::exchange(previous_targets_, targets).value_or(targets);
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    fetcher_.require(slot, overdue.positions.at(slot));
  }
}

void SegmentReplica::handle(NodeId sender, const Heartbeat& heartbeat) {
  if (!is_fence_passed_ && fence_.needs_fence(heartbeat.slot, heartbeat.epoch)) {
    context_.send(sender, FenceRequest{.replica = context_.get_process()});
  }
}

void SegmentReplica::handle(NodeId /*sender*/, const FenceReply& reply) {
  if (reply.replica == context_.get_process()) fence_.record_fence(reply);
}

void SegmentReplica::handle(NodeId sender, const VoteRequest& request) {
  if (pages_.is_full() || votes_.get_held_bytes() > kMaxHeldBytes) return;
  VoteReply reply = votes_.receive(request, applied_.at(request.slot), is_fence_passed_);
  if (is_fence_passed_) context_.send(sender, std::move(reply));
}

void SegmentReplica::handle(NodeId /*sender*/, const AbortNotice& notice) {
  votes_.handle(notice);
}

void SegmentReplica::handle(NodeId /*sender*/, const CommitNotice& notice) {
  const LogIndex applied_index = applied_.at(notice.slot).position.index;
  if (notice.position.index <= applied_index || pages_.is_full()) return;
  absl::InlinedVector<const AttemptRecords*, 64> attempts;
  for (const AttemptSequence sequence : notice.sequences) {
    if (const auto* attempt = votes_.find_attempt(notice.slot, notice.position.epoch, sequence)) {
      attempts.push_back(attempt);
    }
  }
  if (notice.previous_index > applied_index || attempts.size() < notice.sequences.size()) {
    PROBE("segments.found_gap_in_notices");
    fetcher_.require(notice.slot, notice.position);
    return;
  }
  for (const AttemptRecords* const attempt : attempts) {
    votes_.prefetch(*attempt);
  }
  for (const AttemptRecords* const attempt : attempts) {
    apply_attempt(notice.slot, notice.position, *attempt);
  }
  advance(
      notice.slot,
      {.position = notice.position, .low_water_mark = notice.low_water_mark, .is_closed = false});
}

void SegmentReplica::receive_entry(Slot slot, LogEntry entry) {
  if (pages_.is_full()) return;
  for_each_attempt(entry.attempts, [&](const AttemptRecords& attempt) {
    apply_attempt(slot, entry.header.position, attempt);
  });
  advance(slot, get_progress(entry.header));
}

void SegmentReplica::skip_through(Slot slot, const EntryHeader& header) {
  PROBE("segments.skipped_truncated_entries");
  pages_.raise_floor({.slot = slot, .index = header.position.index});
  Snapshot missing;
  missing[slot] = header.position.index;
  add_gaps(missing);
  advance(slot, get_progress(header));
}

void SegmentReplica::apply_attempt(Slot slot, LogPosition position, const AttemptRecords& attempt) {
  for (const Record& record : attempt.records) {
    if (record.kind == RecordKind::kWrite &&
        context_.get_placement().stores_page(context_.get_self(), record.page)) {
      pages_.add(record.page, {.version = record.base_version + 1,
                               .origin = {.slot = slot, .index = position.index},
                               .redo = record.redo});
    }
  }
  votes_.release(slot, position.epoch, attempt.sequence);
}

void SegmentReplica::advance(Slot slot, const LogProgress& progress) {
  applied_.at(slot) = progress;
  votes_.release_decided(slot, progress);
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
  if (!copier_.is_complete() || running_read_count_ == kMaxReadCount ||
      fence_.are_logs_rolled_back()) {
    context_.send(requester, PageReply{.nonce = request.nonce});
    return;
  }
  ++running_read_count_;
  pages_.read_page(request.page, request.snapshot,
                   [this, requester, nonce = request.nonce](const Result<MaterializedPage>& page) {
                     --running_read_count_;
                     PageReply reply{.nonce = nonce};
                     if (page) {
                       reply = {nonce, PageReplyStatus::kFound, page->version, page->origin,
                                page->image};
                     } else if (page.error()->code == ErrorCode::kSnapshotTooOld) {
                       reply.status = PageReplyStatus::kSnapshotTooOld;
                     }
                     context_.send(requester, reply);
                   });
}

}  // namespace quorate
