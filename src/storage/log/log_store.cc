#include "storage/log/log_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "base/overloaded.h"
#include "base/probe.h"
#include "storage/log/entry_digests.h"
#include "storage/repair/log_backfiller.h"

namespace quorate {

Result<Membership> LogStore::open(const Topology& topology) {
  // Otherwise the entries retained for one node that is down would block every append.
  CHECK(options_.max_log_bytes > options_.log_retention_bytes,
        "max_log_bytes {} must exceed log_retention_bytes {}", options_.max_log_bytes,
        options_.log_retention_bytes);
  cold_logs_.open();
  Membership membership;
  bool is_disk_empty = true;
  HistoryGuard& guard = context_.get_history_guard();
  const auto apply =
      Overloaded{[&](Membership& logged) { membership = std::move(logged); },
                 [&](ForcedRestartList& logged) { guard.set_forced_restarts(std::move(logged)); },
                 [&](RewrittenEntryRecord& record) {
                   replayed_logs_.at(record.original.slot).apply(std::move(record));
                 },
                 [&](auto& record) { replayed_logs_.at(record.slot).apply(std::move(record)); }};
  const auto apply_records = [&](std::string_view records) -> Result<void> {
    is_disk_empty = false;
    for (Decoder decoder(records); !decoder.is_at_end();) {
      WalRecord record;
      if (!decoder.read(record)) return make_error(ErrorCode::kDataCorrupted, "invalid WAL record");
      std::visit(apply, record);
    }
    return {};
  };
  TRY(wal_.replay(apply_records,
                  [&] { std::ranges::for_each(replayed_logs_, &ReplayedLog::record_gap); }));
  if (options_.creates_volume && is_disk_empty) return create_initial_membership(topology);
  // M5: damage took a membership record. The logs must not be served under an earlier version.
  if (std::ranges::any_of(replayed_logs_, [&](const ReplayedLog& log) {
        return log.get_latest_version() > membership.version;
      })) {
    PROBE("log.lost_membership_record");
    replayed_logs_ = {};
  }
  return membership;
}

void LogStore::handle_membership_change() {
  const Placement& placement = context_.get_placement();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    MembershipVersion version = placement.get_assignment_version(slot, context_.get_self());
    bool is_retired = false;
    bool is_successor = false;
    for (const auto& [replica_index, predecessor] : placement.get_group(slot).get_retirements()) {
      is_successor |= placement.find_log_replica(slot, context_.get_self()) == replica_index;
      if (predecessor.node != context_.get_self()) continue;
      is_retired = true;
      version = predecessor.version;
    }
    ReplayedLog log = std::exchange(replayed_logs_.at(slot), {});
    if (log.state.assignment_version != version) log = {.state = {.assignment_version = version}};
    if (logs_.contains(slot) && logs_.at(slot)->get_assignment_version() != version) {
      // M8: the node that is now retired may never have copied this log.
      if (is_successor) {
        log = reassign_log(slot, version);
      } else {
        drop_log(slot);
      }
    }
    if (is_retired) {
      retire_replica(slot, std::move(log));
    } else if (version != 0) {
      assign_replica(slot, std::move(log));
    }
  }
  write_state();
}

void LogStore::assign_replica(Slot slot, ReplayedLog&& replayed) {
  const auto [entry, is_new] = replicas_.try_emplace(slot, context_, slot, wal_,
                                                     std::move(replayed), options_.transfer_bytes);
  LogReplica& replica = entry->second;
  logs_[slot] = &replica.get_log();
  if (!is_new) {
    replica.handle_membership_change();
  } else if (are_replicas_started_) {
    replica.get_restart().start({}, /*is_new_volume=*/false);
  }
}

void LogStore::retire_replica(Slot slot, ReplayedLog replayed) {
  if (retired_logs_.contains(slot)) return;
  LogReplica* const replica = find_replica(slot);
  const bool was_active = replica != nullptr && replica->get_restart().is_active();
  DurableLog log = replica != nullptr ? std::move(replica->get_log())
                                      : DurableLog(slot, wal_, std::move(replayed));
  replicas_.erase(slot);
  retired_logs_.try_emplace(slot, context_, std::move(log), was_active, options_.transfer_bytes);
  logs_[slot] = &retired_logs_.at(slot).get_log();
}

void LogStore::start_replicas(const LogPositions& checkpointed) {
  are_replicas_started_ = true;
  for (auto& [slot, replica] : replicas_) {
    replica.get_restart().start(checkpointed.at(slot), options_.creates_volume);
  }
}

void LogStore::close_log(Slot slot) {
  logs_.erase(slot);
  retired_logs_.erase(slot);
  replicas_.erase(slot);
}

ReplayedLog LogStore::reassign_log(Slot slot, MembershipVersion version) {
  PROBE("log.resumed_earlier_assignment");
  ReplayedLog log = logs_.at(slot)->copy_records();
  log.state.assignment_version = version;
  close_log(slot);
  return log;
}

void LogStore::drop_log(Slot slot) {
  PROBE("log.dropped_replica");
  close_log(slot);
  for (FileBoundary& boundary : file_boundaries_) {
    boundary.last_indexes[slot] = 0;
  }
}

// Makes every earlier WAL record obsolete, except those of the retained entries.
void LogStore::write_state() {
  wal_.append(WalRecord(context_.get_placement().get_membership()));
  const ForcedRestartList& forced_restarts = context_.get_history_guard().get_forced_restarts();
  if (!forced_restarts.restarts.empty()) wal_.append(WalRecord(forced_restarts));
  for (const auto& [slot, log] : logs_) {
    log->write_state();
  }
}

LogReplica* LogStore::find_replica(Slot slot) {
  const auto replica = replicas_.find(slot);
  return replica == replicas_.end() ? nullptr : &replica->second;
}

RetiredLog* LogStore::find_retired_log(Slot slot) {
  const auto log = retired_logs_.find(slot);
  return log == retired_logs_.end() ? nullptr : &log->second;
}

std::size_t LogStore::get_bytes() const {
  std::size_t bytes = 0;
  for (const auto& [slot, log] : logs_) {
    bytes += log->get_entries().get_bytes();
  }
  return bytes;
}

// Only a limit that truncation can lift is safe. Truncating an unchosen entry may take the append
// of a marker, and truncating any takes checkpoints, for which restarting replicas must become
// active.
bool LogStore::has_log_capacity() const {
  return !wal_.is_backlogged() && (!is_full() || !is_active());
}

bool LogStore::is_full() const {
  std::size_t chosen_bytes = 0;
  for (const auto& [slot, replica] : replicas_) {
    chosen_bytes += replica.get_log().get_entries().get_chosen_bytes();
  }
  return chosen_bytes > options_.max_log_bytes;
}

bool LogStore::is_active() const {
  return std::ranges::all_of(
      replicas_, [](const auto& entry) { return entry.second.get_durable_position().has_value(); });
}

bool LogStore::has_lost_log() const {
  const Placement& placement = context_.get_placement();
  return std::ranges::any_of(replicas_, [&](const auto& entry) {
    const auto& [slot, replica] = entry;
    const std::optional<std::size_t> index = placement.find_log_replica(slot, context_.get_self());
    return replica.get_log().is_empty() && index &&
           placement.get_group(slot).find_retirement(*index) == nullptr;
  });
}

std::array<std::optional<LogPosition>, kSlotCount> LogStore::get_durable_positions() const {
  std::array<std::optional<LogPosition>, kSlotCount> positions;
  for (const auto& [slot, replica] : replicas_) {
    positions.at(slot) = replica.get_durable_position();
  }
  return positions;
}

std::vector<LogStatus> LogStore::list_open_statuses() const {
  std::vector<LogStatus> statuses;
  statuses.reserve(replicas_.size());
  for (const auto& [slot, replica] : replicas_) {
    const LogStatus* const status = replica.find_durable_status();
    if (status != nullptr && !replica.is_closed()) statuses.push_back(*status);
  }
  return statuses;
}

EpochRegistry LogStore::get_registry() const {
  EpochRegistry registry;
  for (const auto& [slot, log] : logs_) {
    if (slot == kRegistrySlot) registry.merge(log->get_registry());
    if (log->get_entries().get_last().index > 0) registry.register_epoch(slot, 0);
  }
  return registry;
}

RestartObstacles LogStore::get_restart_obstacles() const {
  RestartObstacles obstacles;
  const HistoryGuard& guard = context_.get_history_guard();
  // A halted node hears no peer.
  if (guard.get_halt()) return obstacles;
  for (const auto& [slot, replica] : replicas_) {
    replica.get_restart().add_obstacles(obstacles);
  }
  obstacles.foreign_nodes = obstacles.missing_nodes & guard.get_foreign_nodes();
  obstacles.conflicting_nodes = obstacles.missing_nodes & guard.get_conflicting_nodes();
  return obstacles;
}

LogPositions LogStore::get_last_positions() const {
  LogPositions positions;
  for (const auto& [slot, log] : logs_) {
    positions.at(slot) = log->get_entries().get_last();
  }
  return positions;
}

std::vector<LogSummary> LogStore::get_summaries(const LogPositions& available) const {
  std::vector<LogSummary> summaries;
  for (const auto& [slot, replica] : replicas_) {
    const DurableLog& log = replica.get_log();
    const CommitLog& entries = log.get_entries();
    summaries.push_back({.slot = slot,
                         .is_empty = log.is_empty(),
                         .promised_epoch = log.get_promised_epoch(),
                         .base = entries.get_base().position,
                         .last = entries.get_last(),
                         .last_closed_header = entries.find_last_closed_header(slot, available),
                         .history = entries.get_history()});
  }
  return summaries;
}

LogHistories LogStore::get_histories(std::size_t chosen_epoch_count) const {
  LogHistories histories(kSlotCount);
  for (const auto& [slot, log] : logs_) {
    LogHistory& history = histories.at(slot);
    history = log->get_entries().get_history().get_suffix(chosen_epoch_count);
    history.is_lost = log->is_empty();
    if (!history.lacks_epoch_id()) continue;
    history.entry_digests = create_entry_digests(log->get_entries());
    history.matching_nodes.assign(matching_nodes_.begin(), matching_nodes_.end());
  }
  return histories;
}

std::vector<Slot> LogStore::find_conflicts(const LogHistories& histories) const {
  std::vector<Slot> slots;
  for (const auto& [slot, log] : logs_) {
    if (slot >= histories.size()) break;
    if (log->get_entries().get_history().conflicts_with(histories[slot]) ||
        compare_entry_digests(log->get_entries(), histories[slot]) == DigestMatch::kConflict) {
      slots.push_back(slot);
    }
  }
  return slots;
}

void LogStore::record_matching_entries(NodeId sender, const LogHistories& histories) {
  for (const auto& [slot, log] : logs_) {
    if (compare_entry_digests(log->get_entries(), histories.at(slot)) == DigestMatch::kSame) {
      matching_nodes_.insert(sender);
    }
  }
}

bool LogStore::has_discarded_base(const ForcedRestart& restart) const {
  return std::ranges::any_of(logs_, [&](const auto& entry) {
    return restart.discards_entry(entry.first, entry.second->get_entries().get_base().position);
  });
}

void LogStore::handle_forced_restart() {
  for (const auto& [slot, log] : logs_) {
    log->erase_discarded_entries(
        context_.get_history_guard().get_forced_restarts().restarts.back());
  }
  for (auto& [slot, replica] : replicas_) {
    replica.handle_forced_restart();
  }
  write_state();
}

void LogStore::exclude_nodes(std::span<const NodeId> nodes) {
  for (auto& [slot, replica] : replicas_) {
    replica.get_restart().exclude_nodes(nodes);
  }
}

void LogStore::record_applied(NodeId witness, const LogPositions& applied) {
  for (auto& [slot, replica] : replicas_) {
    LogPosition position = applied.at(slot);
    // A dependency has no epoch, but it has at least that of an earlier chosen entry.
    const LogPosition chosen = replica.get_log().get_entries().get_chosen();
    if (position.epoch == 0 && position.index > chosen.index) position.epoch = chosen.epoch;
    replica.get_restart().record_applied(witness, position);
  }
}

void LogStore::handle(NodeId sender, const BackfillRequest& request) {
  const LogReplica* const replica = find_replica(request.slot);
  // E4: the log of a replica that is not active may be of another history.
  if (replica == nullptr || !replica->get_restart().is_active()) return;
  const CommitLog& log = replica->get_log().get_entries();
  if (request.after_index >= log.get_base().position.index) {
    const std::vector<LogEntry> entries =
        log.read_entries(request.after_index, options_.transfer_bytes, /*includes_unchosen=*/false);
    context_.send(sender, create_backfill_reply(request, entries));
    return;
  }
  read_cold_entries({request.slot, request.after_index}, options_.transfer_bytes,
                    [this, sender, request](const Result<std::vector<LogEntry>>& entries) {
                      if (entries) context_.send(sender, create_backfill_reply(request, *entries));
                    });
}

void LogStore::read_cold_entries(EntryId previous, std::size_t byte_limit,
                                 Completion<std::vector<LogEntry>> completion) {
  auto check_history = [this, slot = previous.slot, completion = std::move(completion)](
                           Result<std::vector<LogEntry>> entries) mutable {
    const CommitLog* const current = find_entries(slot);
    if (current == nullptr) {
      entries = make_error(ErrorCode::kUnavailable, "the node has no replica of log {}", slot);
    } else if (entries && !entries->empty()) {
      // E4: the files may have outlived the WAL that they came from.
      const EntryHeader& last = entries->back().header;
      const LogHistory stored = make_entry_history(last.position, last.low_water_mark);
      if (current->get_history().conflicts_with(stored)) entries->clear();
    }
    completion(std::move(entries));
  };
  cold_logs_.read_entries(previous.slot, previous.index, byte_limit, std::move(check_history));
}

void LogStore::handle_long_transfer(NodeId peer) {
  for (auto& [slot, replica] : replicas_) {
    replica.handle_long_transfer(peer);
  }
}

void LogStore::handle_disconnect(NodeId peer) {
  for (auto& [slot, replica] : replicas_) {
    replica.handle_disconnect(peer);
  }
}

void LogStore::tick(const Checkpoint& checkpoint) {
  for (auto& [slot, replica] : replicas_) {
    replica.tick();
  }
  for (auto& [slot, log] : retired_logs_) {
    log.tick();
  }
  if (wal_.is_suspended()) check_suspended_wal();
  if (context_.is_heartbeat_tick()) {
    report_obstacles();
    cold_logs_.remove_files(progress_.get_backfilled_entries(), get_base_indexes());
    // Entries that become cold stay in the WAL until the heartbeat after their flush.
    release_wal_files();
    if (!cold_logs_.is_flushing()) truncate_logs(checkpoint);
    release_wal_files();
    if (is_full()) request_checkpoints();
    start_rewrite_if_due();
  }
  continue_rewrite();
}

void LogStore::check_suspended_wal() {
  constexpr std::uint64_t kReplayRetryTicks = 500;
  const auto has_intact_peers = [](const auto& entry) {
    return entry.second.get_restart().has_intact_peers();
  };
  if (context_.get_placement().get_version() > 0 &&
      std::ranges::all_of(replicas_, has_intact_peers)) {
    wal_.resume_writes();
  } else if ((are_replicas_started_ || replicas_.empty()) &&
             ++suspended_ticks_ > kReplayRetryTicks) {
    context_.get_history_guard().halt(
        HaltCause::kStaleProcess,
        "a WAL file is unreadable, and too few peers have intact disks to replace it");
  }
}

void LogStore::report_obstacles() {
  const RestartObstacles obstacles = get_restart_obstacles();
  const std::string text = obstacles.format_description(context_.get_placement().get_membership());
  if (std::exchange(reported_obstacles_, text) == text || text.empty()) return;
  spdlog::log(obstacles.shows_loss() ? spdlog::level::err : spdlog::level::warn, "{}", text);
}

void LogStore::request_checkpoints() {
  PROBE("log.requested_checkpoints");
  CheckpointRequest request;
  for (const auto& [slot, replica] : replicas_) {
    request.entries[slot] = replica.get_log().get_entries().get_chosen().index;
  }
  context_.send(context_.get_placement().get_storage_nodes(), request);
}

void LogStore::truncate_logs(const Checkpoint& checkpoint) {
  // T1 permits dropping `permitted`. Of that, only what nobody needs is dropped without pressure.
  Snapshot permitted = progress_.get_droppable_entries();
  // A salvage from this disk needs a WAL that continues its page store. A page store that has
  // stalled must not fill the logs, though.
  if (get_bytes() <= std::midpoint(options_.log_retention_bytes, options_.max_log_bytes)) {
    permitted.intersect(get_indexes(checkpoint.logs));
    // A replica serves no reads during a page copy, so memory stands in for small cold logs.
    const std::uint64_t cold_bytes = cold_logs_.accepts_entries() ? cold_logs_.get_capacity() : 0;
    if (cold_bytes < options_.min_cold_log_bytes) {
      permitted.intersect(progress_.get_redundant_entries());
    }
  }
  // A salvage may have to discard the entries after the closed snapshot (R5).
  Snapshot closed = checkpoint.closed_snapshot;
  closed.intersect(progress_.get_oldest_snapshot().value_or(closed));
  Snapshot unneeded = progress_.get_consumed_entries();
  unneeded.intersect(closed);

  // Frames are padded, so small entries fill the disk long before the memory.
  const std::size_t max_file_count = get_max_file_count();
  Snapshot archived = progress_.get_archived_entries();
  if (file_boundaries_.size() > max_file_count) {
    unneeded.unite(file_boundaries_[file_boundaries_.size() - max_file_count].last_indexes);
    unneeded.intersect(archived);
  }
  unneeded.intersect(permitted);
  drop_entries(unneeded, /*retained_bytes=*/0);

  // A node that returns votes only once it has read the entries in memory, but it backfills the
  // cold ones later.
  constexpr std::size_t kSilentNodeDivisor = 64;
  if (cold_logs_.accepts_entries() && cold_logs_.get_capacity() > options_.log_retention_bytes) {
    Snapshot cold = progress_.get_entries_consumed_by_live_nodes();
    cold.intersect(closed);
    cold.intersect(permitted);
    drop_entries(cold, options_.log_retention_bytes / kSilentNodeDivisor);
  }
  archived.intersect(permitted);
  if (drop_entries(archived, options_.log_retention_bytes))
    PROBE("log.truncated_past_lagging_node");
  if (get_bytes() <= options_.log_retention_bytes || archived == permitted) return;

  // A lagging node can copy pages, but an archiver cannot, so its entries go last and count alone.
  std::size_t archived_bytes = 0;
  for (const auto& [slot, log] : logs_) {
    archived_bytes += log->get_entries().measure_prefix(progress_.get_archived_entries()[slot]);
  }
  // An abandoned archive must not cause a gap in a current one.
  for (Snapshot partly_archived : progress_.get_archive_holds().get_truncation_steps()) {
    partly_archived.intersect(permitted);
    drop_entries(partly_archived, options_.log_retention_bytes + archived_bytes);
  }
  drop_entries(permitted, options_.log_retention_bytes + archived_bytes);
}

bool LogStore::drop_entries(const Snapshot& droppable, std::size_t retained_bytes) {
  const std::size_t initial_bytes = get_bytes();
  const Snapshot backfilled = progress_.get_backfilled_entries();
  std::vector<std::pair<Slot, DurableLog*>> logs(logs_.begin(), logs_.end());
  std::ranges::sort(logs, std::ranges::greater(),
                    [](const auto& entry) { return entry.second->get_entries().get_bytes(); });
  for (const auto& [slot, log] : logs) {
    const CommitLog& entries = log->get_entries();
    const std::size_t other_bytes = get_bytes() - entries.get_bytes();
    const LogIndex limit = std::min(droppable[slot], entries.get_chosen().index);
    while (entries.get_base().position.index < limit &&
           other_bytes + entries.get_bytes() > retained_bytes) {
      LogEntry entry = log->take_first_entry();
      // Without an epoch id, a reader could not tell the entry from another history's (E5).
      if (entry.header.position.index > backfilled[slot] &&
          get_epoch_id(entry.header.low_water_mark) != 0) {
        cold_logs_.append(slot, std::move(entry));
      }
    }
  }
  return get_bytes() < initial_bytes;
}

Snapshot LogStore::get_base_indexes() const {
  Snapshot base_indexes;
  for (const auto& [slot, log] : logs_) {
    base_indexes[slot] = log->get_entries().get_base().position.index;
  }
  return base_indexes;
}

void LogStore::release_wal_files() {
  if (wal_.is_backlogged() || cold_logs_.is_flushing()) return;
  const Snapshot base_indexes = get_base_indexes();
  const Snapshot last_indexes = get_indexes(get_last_positions());
  if (std::exchange(last_seen_file_, wal_.get_current_file()) != wal_.get_current_file()) {
    file_boundaries_.push_back({.file = last_seen_file_, .last_indexes = last_indexes});
  }

  // A log that a later epoch has shortened might never reach its earlier last index again.
  for (FileBoundary& boundary : file_boundaries_) {
    boundary.last_indexes.intersect(last_indexes);
  }
  const auto first_needed = std::ranges::find_if(file_boundaries_, [&](const auto& boundary) {
    return !base_indexes.includes(boundary.last_indexes);
  });
  if (first_needed != file_boundaries_.begin()) release_files_before(std::prev(first_needed)->file);
}

void LogStore::release_files_before(WriteAheadLog::FileSequence file) {
  std::erase_if(file_boundaries_, [&](const auto& boundary) { return boundary.file <= file; });
  write_state();
  wal_.run_when_durable(this, [this, file] { wal_.release_files_before(file); });
}

// An archive's entries are limited by their own size, but small ones are mostly padding on disk.
// Before each rewrite, the WAL has grown by at least as much as it copies.
void LogStore::start_rewrite_if_due() {
  if (rewrite_ || is_rewrite_step_pending_ || file_boundaries_.empty() || !is_active() ||
      wal_.get_full_file_count() <= get_max_file_count() + get_bytes() / options_.wal_file_bytes ||
      progress_.get_archived_entries().includes(file_boundaries_.front().last_indexes)) {
    return;
  }
  rewrite_ = {.boundary = file_boundaries_.back()};
}

void LogStore::continue_rewrite() {
  if (!rewrite_ || is_rewrite_step_pending_ || wal_.is_backlogged()) return;
  // Commits wait for the step that shares their frame.
  constexpr std::size_t kStepBytes = std::size_t{1} << 20U;
  bool is_complete = true;
  for (const auto& [slot, log] : logs_) {
    const CommitLog& entries = log->get_entries();
    LogIndex& copied_index = rewrite_->copied_indexes[slot];
    copied_index = std::max(copied_index, entries.get_base().position.index);
    if (copied_index >= std::min(rewrite_->boundary.last_indexes[slot], entries.get_last().index)) {
      continue;
    }
    copied_index = log->rewrite_entries(copied_index, kStepBytes);
    is_complete = false;
    break;
  }
  if (is_complete) {
    release_files_before(rewrite_->boundary.file);
    rewrite_.reset();
  }
  is_rewrite_step_pending_ = true;
  wal_.run_when_durable(this, [this] { is_rewrite_step_pending_ = false; });
}

}  // namespace quorate
