#include "writer/writer.h"

#include <spdlog/spdlog.h>

#include "base/overloaded.h"
#include "base/probe.h"
#include "protocol/commit_time.h"

namespace quorate {
namespace {

constexpr Duration kMaxStaleness = std::chrono::seconds(1);
// A snapshot of this age is worth keeping through a long silence of its writer.
constexpr Duration kLongSnapshotAge = std::chrono::seconds(1);
// An attempt does not expect a vote from a node that has been silent for longer.
constexpr std::uint64_t kSilentReplicaTicks = 150;
// A longer list of snapshots is sent less often, but at least every kMaxHoldHeartbeatCount
// heartbeats.
constexpr std::size_t kListedSnapshotsPerHeartbeat = 256;
constexpr std::size_t kMaxHoldHeartbeatCount = 20;

NodeId find_writer(const Topology& topology, Slot slot) {
  const auto node = std::ranges::find(topology.nodes, slot, &NodeInfo::slot);
  CHECK(node != topology.nodes.end());
  return node->id;
}

}  // namespace

Writer::Writer(const Topology& topology, Slot slot, std::size_t cache_bytes, EventLoop& loop,
               Network& network, Observer& observer, Monitor::Options monitor_options)
    : monitor_(add_publisher(std::move(monitor_options))),
      loop_(monitor_, loop),
      slot_(slot),
      network_(monitor_, loop_, network),
      observer_(observer),
      context_(topology, find_writer(topology, slot), loop_, network_,
               [this] { handle_membership_change(); }),
      ranking_(context_),
      snapshots_(loop),
      cache_(loop_, cache_bytes, snapshots_),
      applier_(context_, ranking_, *this),
      watcher_(context_, applier_),
      sync_(context_, batch_timer_, ranking_, applier_, [this] { handle_sync_completion(); }),
      pipeline_(context_, batch_timer_, slot, cache_, *this),
      page_fetcher_(context_, ranking_, cache_, pipeline_.get_recent_writes()),
      reader_(loop, monitor_, slot, snapshots_, cache_, pipeline_, page_fetcher_, *this),
      election_(context_, slot, EntryKind::kOpenMarker,
                [this](const EntryHeader& marker) { handle_election(marker); }),
      last_available_time_(loop.get_time()) {}

Monitor::Options Writer::add_publisher(Monitor::Options options) {
  options.publish_state = [this] { reader_.publish_state(); };
  return options;
}

void Writer::start() {
  network_.set_receiver(*this);
  context_.start_ticking([this] { tick(); });
}

std::string Writer::get_writer_name(std::optional<Slot> slot) const {
  for (const Member& member : context_.get_placement().get_membership().members) {
    if (slot && member.info.slot == slot) return member.info.name;
  }
  return {};
}

bool Writer::is_available() const {
  monitor_.check_held();
  return context_.get_time() <= get_availability_deadline();
}

MonotonicTime Writer::get_staleness_deadline() const {
  if (!applier_.is_consistent()) return MonotonicTime::min();
  return sync_.get_completed_start_time() + kMaxStaleness;
}

MonotonicTime Writer::get_availability_deadline() const {
  return phase_ == Phase::kOpen ? get_staleness_deadline() : MonotonicTime::min();
}

ReadState Writer::get_read_state() const {
  return {.snapshot = applier_.get_snapshot(),
          .start = pipeline_.get_execution_start(),
          .applied_count = applied_count_,
          .removal_count = pipeline_.get_undecided().get_removal_count(),
          .cache_generation = cache_.get_generation(),
          .has_speculations = pipeline_.has_speculations(),
          .availability_deadline = get_availability_deadline()};
}

void Writer::handle_message(NodeId sender, std::string_view encoded) {
  std::optional<Message> message = context_.receive(sender, encoded);
  if (!message) return;
  std::visit(
      Overloaded{
          [&](VoteReply& reply) { pipeline_.handle(sender, reply); },
          [&](LogStatusReport& report) { handle_status(sender, report); },
          [&](ChosenEntry& chosen) { applier_.offer_entry(chosen.slot, std::move(chosen.entry)); },
          [&](FetchReply& reply) { applier_.get_fetcher().handle(std::move(reply)); },
          [&](EarlyStreamRequest& /*request*/) { pipeline_.start_early_stream(sender); },
          [&](EarlyEntry& early) { watcher_.handle(std::move(early)); },
          [&](ChosenNotice& notice) { watcher_.handle(notice); },
          [&](SyncReply& reply) {
            watcher_.handle(sender, reply);
            sync_.handle(sender, reply);
          },
          [&](PageReply& reply) { page_fetcher_.handle(sender, reply); },
          [&](TurnNotice& notice) {
            if (notice.attempt) {
              watcher_.watch_attempt(notice.author, *notice.attempt);
            }
            observer_.handle(sender, notice);
          },
          [&](RowTurnNotice& notice) { observer_.handle(sender, notice); },
          [&](RowClaimRequest& request) { observer_.handle(sender, request); },
          [&](RowQueueReply& reply) { observer_.handle(sender, std::move(reply)); },
          [&](WatchReply& reply) { watcher_.handle(sender, std::move(reply)); },
          [&](ForeignAbortNotice& notice) { pipeline_.handle(notice); },
          [&](MemberStatus& status) {
            health_.record_status(sender, status);
            observer_.handle(sender, std::move(status));
          },
          [&](SnapshotHold& hold) { observer_.handle(sender, hold); },
          [&](EpochReply& reply) { election_.handle(sender, reply); },
          [&](RegistrationReply& reply) { election_.handle(sender, reply); },
          [&](FenceRequest& request) {
            if (phase_ != Phase::kOpen) return;
            context_.send(sender, FenceReply{request.replica, slot_, get_epoch(),
                                             pipeline_.create_fence(sender)});
          },
          [](auto& /*message_for_storage*/) {}},
      *message);
}

void Writer::handle_membership_change() {
  sync_.handle_membership_change();
  pipeline_.handle_membership_change();
}

void Writer::handle_status(NodeId sender, const LogStatusReport& report) {
  for (LogEntry& entry : pipeline_.handle(sender, report)) {
    applier_.offer_entry(slot_, std::move(entry));
  }
  if (report.status.promised_epoch > get_epoch()) lose_epoch();
  election_.handle(sender, report);
}

void Writer::tick() {
  reader_.tick();
  if (context_.is_heartbeat_tick() && !context_.is_member()) {
    context_.send_status({.info = context_.get_info()});
  }
  sync_points_.tick();
  sync_.tick();
  health_.tick(/*is_current=*/context_.get_time() <= get_staleness_deadline(),
               pipeline_.has_overdue_entry());
  maintain_epoch();
  if (context_.is_heartbeat_tick()) {
    send_snapshot_hold();
    watcher_.handle_heartbeat(sync_.get_next_round());
  }
  election_.tick();
  pipeline_.tick(sync_.has_quorum() && !health_.must_give_up_epoch(),
                 sync_.get_answering_nodes(kSilentReplicaTicks));
  if (is_available()) last_available_time_ = context_.get_time();
  progress_waiters_.notify_all();
  observer_.tick();
}

// A writer that cannot serve lets its epoch be closed, which releases its votes, claims and locks.
void Writer::maintain_epoch() {
  if (health_.must_give_up_epoch() ||
      (phase_ == Phase::kElecting && health_.lacks_registry_links())) {
    PROBE("writer.gave_up_epoch");
    election_.cancel();
    return;
  }
  if (!sync_.has_quorum()) return;
  if (phase_ == Phase::kElecting) {
    election_.start();
  } else if (context_.is_heartbeat_tick()) {
    send_heartbeat();
  }
}

void Writer::send_heartbeat() {
  const Snapshot* const oldest = snapshots_.find_oldest(snapshots_.get_expiry_cutoff());
  context_.send(
      context_.get_placement().get_storage_nodes(),
      Heartbeat{.slot = slot_,
                .owner = context_.get_process(),
                .epoch = get_epoch(),
                .oldest_snapshot = oldest != nullptr ? *oldest : applier_.get_snapshot()});
}

void Writer::send_snapshot_hold() {
  const MonotonicTime now = context_.get_time();
  const Snapshot* const oldest = snapshots_.find_oldest(snapshots_.get_expiry_cutoff());
  if (oldest == snapshots_.find_oldest(now - kLongSnapshotAge)) return;
  // Storage drops a hold whose snapshot has ended, so its replacement is not delayed.
  if (std::exchange(held_snapshot_, *oldest) == *oldest &&
      context_.get_tick_count() < next_hold_tick_) {
    return;
  }
  SnapshotHold hold{
      .slot = slot_,
      .snapshot = *oldest,
      .later_snapshots = snapshots_.list_snapshots(
          snapshots_.get_expiry_cutoff(), now - kLongSnapshotAge, applier_.get_snapshot())};
  const std::size_t heartbeat_count = std::min(
      1 + hold.later_snapshots.size() / kListedSnapshotsPerHeartbeat, kMaxHoldHeartbeatCount);
  next_hold_tick_ = context_.get_tick_count() + heartbeat_count * kTicksPerHeartbeat;
  context_.send(context_.get_placement().get_storage_nodes(), std::move(hold));
}

Result<Snapshot> Writer::pin_applied_snapshot() {
  if (!is_available()) return make_error(ErrorCode::kUnavailable, "the writer has no quorum");
  snapshots_.pin_state(get_read_state());
  return applier_.get_snapshot();
}

// --- Epochs ---

void Writer::handle_election(const EntryHeader& marker) {
  phase_ = Phase::kSyncing;
  marker_ = marker;
  epoch_ = marker.position.epoch;
  opening_round_ = sync_.request_round();
  send_heartbeat();
}

void Writer::handle_sync_completion() {
  if (phase_ == Phase::kSyncing && sync_.is_complete(opening_round_)) {
    if (applier_.get_applied(slot_).position.epoch > get_epoch()) {
      lose_epoch();
      return;
    }
    spdlog::info("slot {}: opened epoch {}", slot_, get_epoch());
    phase_ = Phase::kOpen;
    applier_.require_history();
    pipeline_.start_epoch(marker_, sync_.get_previous_process_time());
  }
  sync_points_.handle_sync_completion();
  progress_waiters_.notify_all();
}

void Writer::lose_epoch() {
  if (std::exchange(phase_, Phase::kElecting) == Phase::kElecting) return;
  PROBE("writer.lost_epoch");
  spdlog::warn("slot {}: lost epoch {}", slot_, get_epoch());
  pipeline_.end_epoch();
}

// --- Applying ---

void Writer::apply_entry(Slot slot, LogEntry& entry) {
  optimistic_writes_.record_entry(entry, ++applied_count_);
  // B8
  context_.get_loop().advance_wall_time(WallTime(Duration(get_commit_time(entry))));
  record_ended_epoch(slot, entry.header);
  if (slot == slot_ && entry.header.position.epoch > get_epoch()) lose_epoch();
  const EntryId id{.slot = slot, .index = entry.header.position.index};
  if (!pipeline_.apply_entry(slot, entry)) lose_epoch();
  cache_.adopt_new_siblings(entry.attempts, id);
  if (entry.attempts.empty() || find_clock_step(entry)) progress_waiters_.notify_all();
}

void Writer::skip_entries(Slot slot, const EntryHeader& header) {
  optimistic_writes_.record_skipped_entries(++applied_count_);
  // Whole epochs may have been skipped.
  if (open_epochs_.at(slot) == 0) open_epochs_.at(slot).reset();
  record_ended_epoch(slot, header);
  cache_.clear();
  page_fetcher_.detach_loads();
  if (!pipeline_.skip_entries(slot, header) ||
      (slot == slot_ && header.position.epoch > get_epoch())) {
    lose_epoch();
  }
}

void Writer::handle_progress() {
  sync_.complete_rounds();
  pipeline_.handle_progress();
}

// A writer that is cut off takes snapshots until kMaxStaleness after its last sync_logs round,
// which started before the marker that ended its epoch was chosen.
void Writer::record_ended_epoch(Slot slot, const EntryHeader& header) {
  const bool is_closed = header.kind == EntryKind::kCloseMarker;
  const std::optional<Epoch> open_epoch =
      std::exchange(open_epochs_.at(slot), is_closed ? 0 : header.position.epoch);
  // The epoch in which this process first reads a log may have replaced another one just now.
  const bool may_have_predecessor =
      is_closed ? !get_writer_name(slot).empty() : header.position.epoch > 1;
  const bool has_ended =
      open_epoch ? *open_epoch != 0 && *open_epoch < header.position.epoch : may_have_predecessor;
  // An epoch of this writer's own slot can be that of another process.
  if (has_ended) ended_epoch_expiry_ = context_.get_time() + kMaxStaleness;
}

bool Writer::is_acknowledged_by_all(EntryId entry, MonotonicTime chosen_time) const {
  // By S4, every later snapshot includes entry, however many epochs end meanwhile.
  const MonotonicTime visible_time = chosen_time + kMaxStaleness;
  if (context_.get_time() <= std::min(ended_epoch_expiry_, visible_time)) return false;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const EntryHeader& header = applier_.get_applied(slot);
    if (header.kind != EntryKind::kCloseMarker && !header.dependencies.includes(entry)) {
      return false;
    }
  }
  return applier_.is_consistent();
}

}  // namespace quorate
