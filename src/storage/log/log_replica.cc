#include "storage/log/log_replica.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "protocol/omitted_redo.h"
#include "storage/record_filter.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxBufferedAppendBytes = std::size_t{8} << 20U;
// All six replicas answer a watch, so larger entries are left to the stream.
constexpr std::size_t kMaxWatchedBytes = std::size_t{32} << 10U;
// Replicas start closing an epoch one after another, so that their elections rarely collide.
constexpr std::uint64_t kClosingStaggerTicks = 2;

// A storage node needs only the records of its segments. By M1, it has the same placement.
void remove_unstored_records(const Placement& placement, NodeId requester,
                             std::vector<LogEntry>& entries) {
  if (std::ranges::count(placement.get_storage_nodes(), requester) == 0 ||
      placement.get_storage_nodes().size() == kReplicaCount) {
    return;
  }
  for (LogEntry& entry : entries) {
    entry.attempts = filter_records(
        entry.attempts, [&](PageId page) { return placement.stores_page(requester, page); });
  }
}

// A writer that has fallen behind a load could otherwise never catch up.
void omit_redo_for_writer(std::vector<LogEntry>& entries) {
  for (LogEntry& entry : entries) {
    if (!may_have_loaded_pages(entry.attempts)) continue;
    std::string attempts;
    for_each_attempt(entry.attempts, [&](AttemptRecords& attempt) {
      omit_loaded_pages(attempt);
      encode_to(attempts, attempt);
    });
    entry.attempts = std::move(attempts);
  }
}

}  // namespace

LogReplica::LogReplica(NodeContext& context, Slot slot, WriteAheadLog& wal, ReplayedLog replayed,
                       std::size_t transfer_bytes)
    : context_(context),
      slot_(slot),
      replica_index_(context.get_placement()
                         .find_log_replica(slot, context.get_self())
                         .value_or(kReplicaCount)),
      transfer_bytes_(transfer_bytes),
      wal_(wal),
      log_(slot, wal, std::move(replayed)),
      copier_(context, slot, log_, transfer_bytes),
      restart_(context, slot, replica_index_, log_, copier_,
               [this] {
                 durable_status_.reset();
                 publish_status(std::nullopt);
               }),
      closer_(context, slot, EntryKind::kCloseMarker,
              [this](const EntryHeader& marker) {
                PROBE("log.closed_epoch");
                spdlog::info("log {}: closed at epoch {}", slot_, marker.position.epoch);
                mark_chosen(marker.position);
              }),
      buffered_appends_(kMaxBufferedAppendBytes) {
  CHECK(replica_index_ < kReplicaCount);
}

const LogStatus* LogReplica::find_durable_status() const {
  return restart_.is_active() && durable_status_ ? &*durable_status_ : nullptr;
}

std::optional<LogPosition> LogReplica::get_durable_position() const {
  const LogStatus* const status = find_durable_status();
  return status != nullptr ? std::optional(status->last) : std::nullopt;
}

bool LogReplica::is_closed() const {
  const CommitLog& entries = log_.get_entries();
  // R5: a marker after each forced restart passes every position that the restart has discarded.
  return entries.get_last_header().kind == EntryKind::kCloseMarker &&
         entries.get_last().epoch >= context_.get_history_guard().get_boundary_epoch() &&
         entries.get_chosen() == entries.get_last();
}

ProcessId LogReplica::get_owner() const {
  return lease_.get_owner(log_.get_entries().get_last().epoch + (is_closed() ? 1 : 0));
}

void LogReplica::handle_forced_restart() {
  log_.raise_promise(context_.get_history_guard().get_boundary_epoch());
  tracker_ = {};
  restart_.handle_forced_restart();
}

void LogReplica::tick() {
  lease_.tick();
  restart_.tick();
  if (!wal_.is_backlogged()) copier_.tick();
  gossip();
  close_if_abandoned();
}

void LogReplica::gossip() {
  if (!restart_.is_active() || !durable_status_) return;
  durable_status_->chosen = log_.get_entries().get_chosen();
  // A quiet log is mentioned rarely, because most slots are unused.
  const std::uint64_t interval_ticks = is_closed() ? 5 * kTicksPerHeartbeat : kTicksPerHeartbeat;
  // A working writer announces its entries as chosen within a tick. Otherwise the replicas must
  // evaluate L3 themselves.
  const bool is_notice_overdue =
      durable_status_->chosen <
      std::exchange(last_position_at_previous_tick_, durable_status_->last);
  if (is_notice_overdue || context_.get_tick_count() % interval_ticks == 0) {
    context_.send(context_.get_placement().get_log_replicas(slot_),
                  LogStatusReport{*durable_status_});
  }
}

void LogReplica::close_if_abandoned() {
  // A replica that lacks chosen entries cannot tell whether the last one is a close marker.
  const bool is_current = log_.get_entries().get_last() >= tracker_.get_chosen();
  const bool is_abandoned =
      restart_.is_active() && is_current && !is_closed() && get_owner() == ProcessId::kNone;
  abandoned_ticks_ = is_abandoned ? abandoned_ticks_ + 1 : 0;
  if (abandoned_ticks_ > replica_index_ * kClosingStaggerTicks) {
    closer_.start();
  } else if (!closer_.is_past_poll()) {
    closer_.cancel();
  }
  closer_.tick();
}

void LogReplica::handle(NodeId sender, const Heartbeat& heartbeat) {
  lease_.renew(sender, heartbeat.owner, heartbeat.epoch, OwnerLease::kWriterTicks);
  // An idle writer would not otherwise learn of a candidate that died after its grants, and would
  // keep a log in which nothing can be chosen.
  if (restart_.is_active() && durable_status_ &&
      durable_status_->promised_epoch > heartbeat.epoch) {
    context_.send(sender, LogStatusReport{*durable_status_});
  }
}

void LogReplica::handle(NodeId sender, const EpochRequest& request) {
  if (!restart_.is_active()) return;
  bool is_granted = false;
  if (request.epoch == 0) {
    is_granted = get_owner() == ProcessId::kNone || get_owner() == request.candidate;
  } else {
    if (request.epoch > log_.get_promised_epoch()) {
      log_.raise_promise(request.epoch);
      grant_ = {.epoch = request.epoch, .grantee = request.candidate};
      publish_status(std::nullopt);
    }
    is_granted = request.epoch == log_.get_promised_epoch() && request.epoch == grant_.epoch &&
                 request.candidate == grant_.grantee;
    if (is_granted) {
      lease_.renew(sender, request.candidate, request.epoch, OwnerLease::kCandidateTicks);
    }
  }
  log_.run_when_durable([this, sender,
                         reply = EpochReply{.candidate = request.candidate,
                                            .requested_epoch = request.epoch,
                                            .is_granted = is_granted,
                                            .status = log_.get_status(),
                                            .last_header = log_.get_entries().get_last_header()}] {
    context_.send(sender, reply);
  });
}

void LogReplica::handle(NodeId sender, AppendRequest request) {
  const LogPosition position = request.entry.header.position;
  const bool is_deferrable = request.is_deferrable;
  buffered_appends_.insert(std::move(request));
  if (!restart_.is_active()) return;
  log_.raise_promise(position.epoch);
  if (is_deferrable) {
    wal_.run_with_deferred_write([this] { append_buffered_entries(); });
  } else {
    append_buffered_entries();
  }
  if (!buffered_appends_.is_empty()) copier_.request_copy();
  publish_status(sender);
}

void LogReplica::append_buffered_entries() {
  const CommitLog& entries = log_.get_entries();
  while (!buffered_appends_.is_empty()) {
    const AppendRequest& first = buffered_appends_.get_first();
    const LogPosition position = first.entry.header.position;
    const bool is_obsolete = position.epoch < log_.get_promised_epoch() ||
                             position <= entries.get_last() ||
                             position.index <= entries.get_chosen().index;
    if (!is_obsolete && !entries.contains(first.previous)) break;
    LogEntry entry = buffered_appends_.pop_first().entry;
    if (!is_obsolete) log_.append(std::move(entry));
  }
  answer_fetches();
}

void LogReplica::publish_status(std::optional<NodeId> destination) {
  log_.run_when_durable([this, destination, status = log_.get_status()] {
    durable_status_ = status;
    if (destination) context_.send(*destination, LogStatusReport{status});
    answer_watches();
  });
}

void LogReplica::handle(NodeId sender, const LogStatusReport& report) {
  const auto sender_index = context_.get_placement().find_log_replica(slot_, sender);
  if (!sender_index) return;
  log_.learn_incarnations(report.status.incarnations);
  copier_.record_peer_position(*sender_index, report.status.last);
  tracker_.record(*sender_index, report.status);
  mark_chosen(tracker_.get_chosen());
  closer_.handle(sender, report);
  // The sender may have missed a commit notice, and replicas that received it gossip rarely.
  if (restart_.is_active() && durable_status_ && report.status.chosen < report.status.last &&
      report.status.last <= durable_status_->chosen) {
    context_.send(sender, LogStatusReport{*durable_status_});
  }
}

void LogReplica::handle(NodeId sender, CopyLogReply reply) {
  copier_.handle(sender, std::move(reply));
  restart_.check_merge();
  if (restart_.is_active()) {
    append_buffered_entries();
    publish_status(std::nullopt);
  }
  answer_fetches();
}

void LogReplica::handle(NodeId sender, const RestartRequest& request) {
  if (const auto sender_index = context_.get_placement().find_log_replica(slot_, sender)) {
    restart_.handle(*sender_index, request);
  }
}

void LogReplica::handle(NodeId sender, const RestartReply& reply) {
  if (const auto sender_index = context_.get_placement().find_log_replica(slot_, sender)) {
    restart_.handle(*sender_index, reply);
  }
}

void LogReplica::handle(NodeId /*sender*/, const CommitNotice& notice) {
  mark_chosen(notice.position);
}

void LogReplica::mark_chosen(LogPosition position) {
  log_.mark_chosen(position);
  answer_fetches();
}

void LogReplica::handle(NodeId sender, const FetchRequest& request) {
  open_fetches_[sender] = request;
  answer_fetches();
}

void LogReplica::answer_fetches() {
  if (!restart_.is_history_confirmed()) return;
  if (may_be_foreign()) return;
  const CommitLog& entries = log_.get_entries();
  std::erase_if(open_fetches_, [&](const auto& open_fetch) {
    const auto& [requester, request] = open_fetch;
    const LogIndex chosen_index = entries.get_chosen().index;
    if (request.after_index >= chosen_index) return false;
    const LogIndex previous_index =
        request.skips_history ? chosen_index
                              : std::max(request.after_index, entries.get_base().position.index);
    FetchReply reply{.slot = slot_, .chosen_index = chosen_index};
    const std::size_t byte_limit = request.limits.window_factor * transfer_bytes_;
    const std::size_t bytes = entries.measure_entries(previous_index, byte_limit, false);
    if (TransferPacer::is_oversized(bytes, transfer_bytes_, request.limits)) {
      reply.announcement = {request.after_index, bytes};
    } else {
      reply.entries = entries.read_entries(previous_index, byte_limit, false);
      remove_unstored_records(context_.get_placement(), requester, reply.entries);
      if (std::ranges::count(context_.get_placement().get_writer_nodes(), requester) > 0) {
        omit_redo_for_writer(reply.entries);
      }
    }
    if (previous_index > request.after_index) {
      reply.skipped_through = entries.get_header(previous_index);
      reply.history = entries.get_history();
    }
    context_.send(requester, std::move(reply));
    return true;
  });
}

void LogReplica::handle(NodeId sender, const WatchRequest& request) {
  open_watches_[sender] = request;
  answer_watches();
}

void LogReplica::answer_watches() {
  const CommitLog& entries = log_.get_entries();
  const std::optional<LogPosition> durable_position = get_durable_position();
  if (open_watches_.empty() || !durable_position || !entries.contains(*durable_position)) return;
  const AttemptId first_undecided{durable_position->epoch,
                                  entries.get_header(durable_position->index).low_water_mark};
  std::erase_if(open_watches_, [&](const auto& open_watch) {
    const auto& [requester, request] = open_watch;
    if (request.attempt >= first_undecided) return false;
    if (request.after_index >= entries.get_base().position.index &&
        entries.measure_entries(request.after_index, kMaxWatchedBytes, true) < kMaxWatchedBytes) {
      context_.send(requester,
                    WatchReply{*durable_status_,
                               entries.read_entries(request.after_index, kMaxWatchedBytes, true)});
    }
    return true;
  });
}

}  // namespace quorate
