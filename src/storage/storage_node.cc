#include "storage/storage_node.h"

#include <spdlog/spdlog.h>

#include "storage/repair/replica_lag.h"

namespace quorate {
namespace {

constexpr Duration kDiskStallThreshold = std::chrono::seconds(3);
constexpr Duration kMaxAppendSuspension = std::chrono::seconds(10);

template <typename Receiver, typename T>
concept Handles =
    requires(Receiver& receiver, T message) { receiver.handle(NodeId{}, std::move(message)); };

template <typename T, typename... Types>
concept OneOf = (std::same_as<T, Types> || ...);

template <typename T>
Slot get_slot(const T& message) {
  if constexpr (requires { message.slot; }) {
    return message.slot;
  } else {
    return message.status.slot;
  }
}

}  // namespace

StorageNode::StorageNode(const Topology& topology, NodeId self, StorageOptions options,
                         EventLoop& loop, Network& network, Disk& disk, Disk& cold_disk,
                         KeyValueStore& store, DiskSnapshots& snapshots)
    : topology_(topology),
      options_(options),
      network_(network),
      context_(topology, self, loop, network, [this] { handle_membership_change(); }),
      progress_(context_),
      logs_(context_, options_, disk, cold_disk, progress_),
      database_(
          loop, store, [this] { start_segments(); },
          [this] { return segments_ ? segments_->get_applied() : Snapshot(); }),
      quarantine_(context_, snapshots, logs_.get_wal(), database_) {}

Result<void> StorageNode::start() {
  network_.set_receiver(*this);
  context_.get_history_guard().attach_storage(*this);
  TRY(quarantine_.load_snapshots());
  Membership membership = TRY(logs_.open(topology_));
  if (!check_zone(membership)) return {};
  // Without a WAL, it is the cluster file's, which is left to create_volume_if_new.
  if (logs_.get_wal().get_full_file_count() > 0) context_.adopt_membership(std::move(membership));
  database_.open();
  context_.start_ticking([this] { tick(); });
  return {};
}

// M9: a marked disk may replace a lost one of an existing volume, whose initial membership can
// differ from the current cluster file's. At most three replicas of its first log then lack a
// membership.
void StorageNode::create_volume_if_new() {
  Membership membership = create_initial_membership(topology_);
  const std::size_t empty_count = std::ranges::count_if(
      membership.groups.front().replicas,
      [&](const Assignment& replica) { return context_.lacks_membership(replica.node); });
  if (empty_count >= kQuorum) context_.adopt_membership(std::move(membership));
}

bool StorageNode::check_zone(const Membership& membership) {
  const Member* const member = membership.find_member(context_.get_self());
  if (member != nullptr && member->info.zone != context_.get_info().zone) {
    conflicting_zone_ = member->info.zone;
  }
  return !conflicting_zone_;
}

void StorageNode::adopt_when_safe(const Membership& next, Task adopt) {
  if (check_zone(next)) quarantine_.adopt_when_safe(next, std::move(adopt));
}

void StorageNode::handle_membership_change() {
  quarantine_.handle_membership_change();
  progress_.handle_membership_change();
  logs_.handle_membership_change();
  if (segments_) segments_->handle_membership_change();
  start_segments();
}

void StorageNode::start_segments() {
  if (segments_ || is_rolling_back_ || !database_.is_open()) return;
  if (get_placement().get_version() == 0) {
    if (is_wal_lost()) spdlog::error("the WAL is lost: only the page store has data");
    return;
  }
  if (needs_page_rollback()) {
    start_page_rollback();
    return;
  }
  HistoryGuard& guard = context_.get_history_guard();
  if (database_.has_lost_checkpoint() && !origin_scanner_) {
    origin_scanner_.emplace(context_.get_loop(), database_, guard, [this] { start_segments(); });
  }
  if (origin_scanner_ && !origin_scanner_->is_finished()) return;
  guard.check_page_store(get_positions(database_.get_checkpoint().logs));
  guard.record_page_origins(get_page_bound().entries);
  logs_.start_replicas(get_page_store_positions());
  segments_.emplace(context_, options_, database_, progress_);
}

LogPositions StorageNode::get_page_store_positions() const {
  LogPositions positions = get_positions(database_.get_checkpoint().logs);
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const LogIndex origin = context_.get_history_guard().get_page_origins()[slot];
    const CommitLog* const log = logs_.find_entries(slot);
    // An origin has no epoch, but it has at least that of an earlier chosen entry.
    if (log == nullptr || log->get_chosen().index >= origin) continue;
    positions.at(slot) = std::max(positions.at(slot), {log->get_chosen().epoch, origin});
  }
  return positions;
}

LogHistories StorageNode::get_log_histories(std::size_t chosen_epoch_count) const {
  LogHistories histories = logs_.get_histories(chosen_epoch_count);
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    // E5: in format version 1, the WAL itself does not show that it was truncated.
    const CommitLog* const log = logs_.find_entries(slot);
    histories[slot].is_lost |=
        log != nullptr && log->get_last() < database_.get_checkpoint().logs.at(slot).position;
  }
  return histories;
}

LogHistories StorageNode::get_checkpointed_histories() const {
  LogHistories histories;
  for (const LogProgress& applied : database_.get_checkpoint().logs) {
    histories.push_back(make_entry_history(applied.position, applied.low_water_mark));
  }
  return histories;
}

// E1: if the registry was lost beyond the fault limit, a log with evidence is still not skipped.
EpochRegistry StorageNode::get_registry() const {
  EpochRegistry registry = logs_.get_registry();
  registry.merge(witnessed_logs_);
  registry.mark_used_logs(get_indexes(database_.get_checkpoint().logs));
  registry.mark_used_logs(context_.get_history_guard().get_page_origins());
  return registry;
}

// E1: a writer has applied the dependencies of each entry, even of an unchosen one.
DependencyReport StorageNode::create_dependency_report(bool requests_reply) const {
  const HistoryGuard& guard = context_.get_history_guard();
  DependencyReport report{.requests_reply = requests_reply,
                          .histories = guard.get_latest_histories(),
                          .registry = get_registry()};
  const auto durable_positions = logs_.get_durable_positions();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    report.is_active.at(slot) = durable_positions.at(slot).has_value();
    const CommitLog* const log = logs_.find_entries(slot);
    // A forced restart may have discarded the dependencies of an earlier entry.
    if (log == nullptr || log->get_last().epoch < guard.get_boundary_epoch()) continue;
    for (Slot other_slot = 0; other_slot < kSlotCount; ++other_slot) {
      LogPosition& dependency = report.dependencies.at(other_slot);
      dependency =
          select_later_dependency(dependency, log->get_last_header().get_dependency(other_slot));
    }
  }
  return report;
}

void StorageNode::tick() {
  quarantine_.tick(segments_ && segments_->has_quorum());
  if (quarantine_.get_status().is_creating_snapshot) return;
  if (options_.creates_volume && get_placement().get_version() == 0) create_volume_if_new();
  if (context_.is_heartbeat_tick() && !logs_.is_active()) {
    context_.send(get_placement().get_storage_nodes(),
                  create_dependency_report(/*requests_reply=*/true));
  }
  logs_.tick(database_.get_checkpoint());
  if (segments_) segments_->tick();
  if (!context_.is_heartbeat_tick()) return;
  measure_lag();
  StorageStatus status = get_status();
  context_.send_status(
      {.info = context_.get_info(),
       .is_ready = status.is_ready,
       .is_disk_stalled = status.is_disk_stalled || !status.page_store_error.empty(),
       .free_space = free_space_,
       .incomplete_segments = std::move(status.incomplete_segments),
       .is_voting = status.is_voting,
       .is_serving_pages = status.is_serving_pages,
       .accepts_appends =
           logs_.has_log_capacity() && !is_stalled(logs_.get_wal().get_write_start_time()),
       .readable_segments =
           segments_ ? segments_->list_readable_segments() : std::vector<SegmentId>(),
       .has_lagging_peer = has_lagging_peer(logs_, progress_, options_)});
}

void StorageNode::measure_lag() {
  if (!segments_) return;
  Snapshot held = segments_->get_applied();
  const auto durable_positions = logs_.get_durable_positions();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (const std::optional<LogPosition> position = durable_positions.at(slot)) {
      held[slot] = std::min(held[slot], position->index);
    }
  }
  catch_up_monitor_.record_sample(segments_->get_sync_targets(), held);
}

bool StorageNode::is_page_store_stalled() const {
  return is_stalled(database_.get_read_progress_time()) ||
         (segments_ && is_stalled(segments_->get_pages().get_write_start_time()));
}

bool StorageNode::is_wal_lost() const {
  return get_placement().get_version() == 0 &&
         (database_.has_lost_checkpoint() ||
          get_indexes(database_.get_checkpoint().logs) != Snapshot());
}

bool StorageNode::is_stalled(std::optional<MonotonicTime> write_start_time) const {
  return write_start_time && context_.get_time() - *write_start_time > kDiskStallThreshold;
}

StorageStatus StorageNode::get_status() const {
  StorageStatus status{.is_disk_stalled = is_stalled(logs_.get_wal().get_write_start_time()),
                       .log_bytes = logs_.get_bytes(),
                       .checkpointed = get_indexes(database_.get_checkpoint().logs),
                       .damaged_range_count = database_.get_damage().get_range_count(),
                       .page_store_error = database_.get_open_error(),
                       .is_wal_lost = is_wal_lost(),
                       .is_rolling_back = is_rolling_back_,
                       .is_scanning_origins = origin_scanner_ && !origin_scanner_->is_finished(),
                       .halt = context_.get_history_guard().get_halt(),
                       .quarantine = quarantine_.get_status()};
  if (segments_) {
    status.are_logs_active = logs_.is_active();
    status.is_ready = status.are_logs_active && segments_->has_recovered() && !status.halt;
    status.has_quorum = segments_->has_quorum();
    status.unlinked_writer = progress_.find_unlinked_writer();
    status.is_voting = segments_->is_voting();
    status.is_serving_pages = segments_->is_serving_pages();
    status.is_disk_stalled |= is_page_store_stalled();
    status.is_lagging = catch_up_monitor_.is_lagging();
    status.restart_obstacles = logs_.get_restart_obstacles();
    status.nodes_with_other_pages = segments_->get_legacy_check().get_conflicting_nodes();
    status.held_attempt_bytes = segments_->get_held_bytes();
    status.applied = segments_->get_applied();
    status.incomplete_segments = segments_->get_incomplete_segments();
    status.copied_bytes = segments_->get_copied_bytes();
    status.scrubbed_bytes = segments_->get_scrubber().get_scrubbed_bytes();
    status.page_mismatch_count = segments_->get_scrubber().get_mismatch_count();
  }
  return status;
}

std::optional<LogPositions> StorageNode::get_stored_positions() const {
  if (!database_.is_open()) return std::nullopt;
  LogPositions stored = get_positions(database_.get_checkpoint().logs);
  std::ranges::transform(stored, logs_.get_last_positions(), stored.begin(), std::ranges::max);
  return stored;
}

bool StorageNode::has_active_log() const {
  return std::ranges::any_of(logs_.get_durable_positions(),
                             [](const auto& position) { return position.has_value(); });
}

std::optional<DiskSummary> StorageNode::get_disk_summary(const LogPositions& available) const {
  const std::optional<LogPositions> held = context_.get_history_guard().get_held_positions();
  if (!held) return std::nullopt;
  return DiskSummary{.logs = logs_.get_summaries(available),
                     .held_positions = *held,
                     .page_bound = get_page_bound(),
                     .checkpoint = database_.get_checkpoint(),
                     .forced_restarts = context_.get_history_guard().get_forced_restarts()};
}

void StorageNode::suspend_appends() {
  append_resume_tick_ = context_.get_tick_count() + kMaxAppendSuspension / kTickInterval;
}

Result<void> StorageNode::force_restart(const ForcedRestartPlan& plan) {
  HistoryGuard& guard = context_.get_history_guard();
  const std::vector<ForcedRestart>& restarts = plan.list.restarts;
  const auto adopt_plan = [&] {
    // An entry that has arrived since the planning may be acknowledged, so it must not be erased.
    const std::optional<LogPositions> held = guard.get_held_positions();
    return segments_ && held &&
           std::ranges::equal(get_page_bound().raise_positions(*held, restarts.back()),
                              plan.held_positions, std::ranges::less_equal()) &&
           !logs_.has_discarded_base(restarts.back()) &&
           guard.adopt_forced_restarts(plan.list, /*erases_entries=*/true);
  };
  if (restarts.empty() || (restarts != guard.get_forced_restarts().restarts && !adopt_plan())) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      "the node's state has changed since the restart was planned");
  }
  logs_.exclude_nodes(restarts.back().excluded_nodes);
  return {};
}

void StorageNode::handle_forced_restart() {
  append_resume_tick_ = 0;
  HistoryGuard& guard = context_.get_history_guard();
  const ForcedRestart& restart = guard.get_forced_restarts().restarts.back();
  const bool has_discarded_entries = restart.discards_any_entry(get_page_bound().raise_positions(
      guard.get_held_positions().value_or(LogPositions()), restart));
  logs_.handle_forced_restart();
  if (!has_discarded_entries) return;
  guard.halt(HaltCause::kFenced, "erasing the entries that the forced restart has discarded");
  logs_.run_when_durable([&guard] {
    guard.halt(HaltCause::kStaleProcess,
               "the process holds entries that a forced restart has discarded");
  });
}

bool StorageNode::needs_page_rollback() const {
  const auto& restarts = context_.get_history_guard().get_forced_restarts().restarts;
  const LogPositions checkpointed = get_positions(database_.get_checkpoint().logs);
  const auto restart = std::ranges::find_if(restarts, [&](const ForcedRestart& candidate) {
    return candidate.discards_any_entry(get_page_bound().raise_positions(checkpointed, candidate));
  });
  return restarts.end() - restart == 1 &&
         std::ranges::count(restart->excluded_nodes, context_.get_self()) == 0 &&
         std::ranges::max(logs_.get_last_positions()).epoch < restart->boundary_epoch;
}

void StorageNode::start_page_rollback() {
  HistoryGuard& guard = context_.get_history_guard();
  const auto finish = [this, &guard](const Result<void>& result) {
    if (result) {
      is_rolling_back_ = false;
      start_segments();
      return;
    }
    guard.halt(HaltCause::kFenced,
               "fenced: a page version that a forced restart has kept is already collected");
  };
  is_rolling_back_ = true;
  rollback_.emplace(context_.get_loop(), database_, guard.get_forced_restarts().restarts.back(),
                    finish);
}

void StorageNode::handle_disconnect(NodeId peer) {
  logs_.handle_disconnect(peer);
  if (segments_) segments_->handle_disconnect(peer);
}

void StorageNode::handle_message(NodeId sender, std::string_view encoded) {
  if (quarantine_.get_status().is_creating_snapshot) return;
  if (std::optional<Message> message = context_.receive(sender, encoded)) {
    std::visit([&](auto& alternative) { dispatch(sender, alternative); }, *message);
  }
}

// Passes message to every component that has a handler for it.
template <typename T>
void StorageNode::dispatch(NodeId sender, T& message) {
  if constexpr (Handles<ClusterProgress, T>) progress_.handle(sender, message);
  if constexpr (Handles<LogStore, T>) logs_.handle(sender, message);
  if constexpr (Handles<ReplicaQuarantine, T>) quarantine_.handle(sender, message);
  if (std::same_as<T, AppendRequest> && context_.get_tick_count() < append_resume_tick_) return;
  if constexpr (Handles<LogReplica, T>) {
    if constexpr (OneOf<T, AppendRequest, CopyLogReply>) {
      if (!logs_.has_log_capacity()) return;
    } else if constexpr (OneOf<T, EpochRequest, RestartRequest, RestartReply>) {
      if (logs_.get_wal().is_backlogged()) return;
    }
    if (LogReplica* const replica = logs_.find_replica(get_slot(message))) {
      if constexpr (Handles<SegmentReplica, T>) {
        replica->handle(sender, message);
      } else {
        replica->handle(sender, std::move(message));
        return;
      }
    }
  }
  if constexpr (Handles<RetiredLog, T>) {
    RetiredLog* const log = logs_.find_retired_log(message.slot);
    if (log != nullptr && !logs_.get_wal().is_backlogged()) log->handle(sender, std::move(message));
  }
  if constexpr (std::same_as<T, PageRequest>) {
    // The writer then tries the next replica at once.
    if (is_stalled(database_.get_read_progress_time())) {
      context_.send(sender, PageReply{.nonce = message.nonce});
      return;
    }
  } else if constexpr (std::same_as<T, SyncReply>) {
    if (segments_)
      log_lags_.record_reply(sender, message, get_placement(), segments_->get_applied());
  } else if constexpr (std::same_as<T, CheckpointReport>) {
    // A salvage uses only the sender's disk, so SalvageRetention must count it as silent.
    if (!log_lags_.is_current(sender)) return;
  }
  if constexpr (Handles<SegmentReplica, T>) {
    if (segments_) segments_->handle(sender, std::move(message));
  }
}

void StorageNode::dispatch(NodeId sender, DependencyReport& report) {
  if (has_conflict(report.histories)) return;
  witnessed_logs_.merge(report.registry);
  witnessed_logs_.mark_used_logs(get_indexes(report.dependencies));
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (LogReplica* const replica = logs_.find_replica(slot)) {
      replica->get_restart().record_dependencies(sender, report);
    }
  }
  if (report.requests_reply) {
    context_.send(sender, create_dependency_report(/*requests_reply=*/false));
  }
}

void StorageNode::dispatch(NodeId sender, RegistrationRequest& request) {
  LogReplica* const replica = logs_.find_replica(kRegistrySlot);
  if (replica == nullptr || !replica->get_restart().is_active() || logs_.get_wal().is_backlogged())
    return;
  DurableLog& log = replica->get_log();
  EpochRegistry registry;
  registry.register_epoch(request.slot, request.epoch);
  log.merge_registry(registry);
  log.run_when_durable([this, sender, reply = RegistrationReply{request, log.get_incarnations()}] {
    context_.send(sender, reply);
  });
}

void StorageNode::dispatch(NodeId sender, HealthRequest& request) {
  const StorageStatus status = get_status();
  if (!status.is_ready || !status.has_quorum || status.is_disk_stalled) return;
  HealthReply reply{.nonce = request.nonce};
  if (segments_ && request.snapshot_age_microseconds) {
    reply.verified_segments = segments_->get_scrubber().request_verification(
        context_.get_time() - Duration(*request.snapshot_age_microseconds));
  }
  context_.send(sender, reply);
}

std::optional<WallTime> StorageNode::find_reference_time() const {
  const WallTime time = context_.get_loop().get_system_time();
  if (writer_clocks_.confirms_time(time, context_.get_time())) return time;
  return std::nullopt;
}

std::optional<WallTime> StorageNode::find_writer_time() const {
  return writer_clocks_.find_fastest_time(find_reference_time(), context_.get_time());
}

void StorageNode::exchange_writer_time(NodeId writer, const SyncRequest& request,
                                       SyncReply& reply) {
  if (request.wall_time == 0) return;
  const MonotonicTime now = context_.get_time();
  writer_clocks_.record_report(writer, {.time = WallTime(Duration(request.wall_time)),
                                        .system_time = WallTime(Duration(request.system_time)),
                                        .receive_time = now,
                                        .process = request.sender});
  reply.previous_process_time =
      writer_clocks_.get_previous_process_time(writer).time_since_epoch().count();
  const std::optional<WallTime> reference = find_reference_time();
  reply.reference_time = reference.value_or(WallTime()).time_since_epoch().count();
  reply.wall_time = writer_clocks_.find_fastest_time(reference, now)
                        .value_or(WallTime())
                        .time_since_epoch()
                        .count();
}

void StorageNode::dispatch(NodeId sender, SyncRequest& request) {
  if (request.applied) logs_.record_applied(sender, *request.applied);
  for (Slot slot = 0; request.applied && slot < kSlotCount; ++slot) {
    if (request.applied->at(slot).index > 0) witnessed_logs_.register_epoch(slot, 0);
  }
  const auto last_positions = logs_.get_durable_positions();
  for (const Slot slot : logs_.find_conflicts(request.received)) {
    // A replica that is not active may itself be the one with another history.
    if (!last_positions.at(slot)) continue;
    if (!find_log_history(slot)->contradicts(request.received[slot])) {
      // E4: entries that are too old to compare prove no loss. Without a reply, their disk serves
      // no page. A writer, which reports its time, has no disk and drops its cache when it skips
      // them.
      if (request.wall_time == 0) return;
      continue;
    }
    const EpochRange& lost = request.received[slot].epochs.back();
    context_.get_history_guard().report_lost_entry({sender, slot, {lost.epoch, lost.last_index}});
  }
  const bool is_serving_pages =
      segments_ && segments_->is_serving_pages() && !is_page_store_stalled();
  SyncReply reply{.nonce = request.nonce,
                  .is_serving_pages = is_serving_pages,
                  .last_positions = last_positions,
                  .registry = get_registry()};
  if (request.wall_time != 0) reply.statuses = logs_.list_open_statuses();
  exchange_writer_time(sender, request, reply);
  context_.send(sender, reply);
}

}  // namespace quorate
