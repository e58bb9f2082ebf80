#include "protocol/log_fetcher.h"

#include "base/probe.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

// A required entry is usually already on its way by the faster path. A request would bring a
// duplicate, so it waits for as long as it would take, within these bounds.
constexpr Duration kMinGracePeriod = 1ms;
constexpr Duration kMaxGracePeriod = 10ms;
constexpr Duration kInitialTimeout = 10ms;
constexpr std::uint32_t kMaxTimeoutDoublings = 4;
// After this long, the ranking reflects whatever caused a timeout.
constexpr Duration kRankResetDelay = 500ms;

}  // namespace

void LogFetcher::fetch_entries_through(Slot slot, LogPosition position) {
  LogState& log = logs_.at(slot);
  log.required_position = std::max(log.required_position, position);
  start_timer(slot);
}

void LogFetcher::fetch_entries_through(EntryId entry) {
  LogState& log = logs_.at(entry.slot);
  log.required_index = std::max(log.required_index, entry.index);
  start_timer(entry.slot);
}

void LogFetcher::poll(Slot slot) {
  if (!logs_.at(slot).is_request_open && !is_waiting(slot)) send_request(slot);
}

bool LogFetcher::is_behind(Slot slot) const {
  const LogPosition received = consumer_.get_received(slot);
  return received < logs_.at(slot).required_position ||
         received.index < logs_.at(slot).required_index;
}

bool LogFetcher::is_waiting(Slot slot) const {
  return logs_.at(slot).pacer.is_waiting(consumer_.get_received(slot).index, context_.get_time());
}

void LogFetcher::start_timer(Slot slot) {
  const LogState& log = logs_.at(slot);
  if (log.is_timer_set || !is_behind(slot)) return;
  const Duration round_trip = ranking_.get_round_trip(
      ranking_.choose_replica(context_.get_placement().get_log_replicas(slot), /*rank=*/0));
  const Duration grace_period = std::clamp(round_trip, kMinGracePeriod, kMaxGracePeriod);
  schedule_check(slot, grace_period + log.pacer.get_grace_period(context_.get_time()),
                 std::nullopt);
}

// The check counts as a timeout if the consumer is then still at stalled_index.
void LogFetcher::schedule_check(Slot slot, Duration delay, std::optional<LogIndex> stalled_index) {
  logs_.at(slot).is_timer_set = true;
  context_.get_loop().schedule(delay, [this, slot, stalled_index] {
    LogState& log = logs_.at(slot);
    log.is_timer_set = false;
    const LogIndex received_index = consumer_.get_received(slot).index;
    if (is_behind(slot) && is_waiting(slot)) {
      schedule_check(slot, kInitialTimeout,
                     log.is_request_open ? std::optional(received_index) : std::nullopt);
      return;
    }
    const bool has_timed_out = is_behind(slot) && received_index == stalled_index;
    log.timeout_count = has_timed_out ? log.timeout_count + 1 : 0;
    if (!is_behind(slot)) return;
    if (has_timed_out) {
      PROBE("fetcher.changed_replica");
      ++log.rank;
      log.last_timeout = context_.get_time();
    }
    // A request that outlived a whole check without a reply may have been lost.
    if (stalled_index || !log.is_request_open) send_request(slot);
    schedule_check(slot,
                   kInitialTimeout * (1U << std::min(log.timeout_count, kMaxTimeoutDoublings)),
                   received_index);
  });
}

void LogFetcher::send_request(Slot slot) {
  LogState& log = logs_.at(slot);
  if (context_.get_time() - log.last_timeout > kRankResetDelay) log.rank = 0;
  log.is_request_open = true;
  const LogIndex received_index = consumer_.get_received(slot).index;
  context_.send(
      ranking_.choose_replica(context_.get_placement().get_log_replicas(slot), log.rank),
      FetchRequest{.slot = slot,
                   .after_index = received_index,
                   .skips_history = !consumer_.needs_history() && received_index == 0,
                   .limits = log.pacer.start_request(received_index, context_.get_time())});
}

void LogFetcher::deliver_entry(Slot slot, LogEntry entry) {
  const LogPosition received = consumer_.get_received(slot);
  const LogPosition position = entry.header.position;
  if (position.index != received.index + 1) return;
  // E2: a marker starts each epoch. Any other successor belongs to a log that has lost `received`.
  const bool is_successor =
      entry.header.kind == EntryKind::kCommit
          ? consumer_.is_in_epoch(slot, position.epoch, entry.header.low_water_mark)
          : position.epoch > received.epoch;
  if (is_successor) {
    consumer_.receive_entry(slot, std::move(entry));
  } else {
    context_.get_history_guard().report_lost_entry(slot, received);
  }
}

void LogFetcher::handle(FetchReply reply) {
  const Slot slot = reply.slot;
  LogState& log = logs_.at(slot);
  log.is_request_open = false;
  log.pacer.record_reply(reply.entries, context_.get_time());
  if (reply.announcement &&
      log.pacer.record_announcement(*reply.announcement, context_.get_time())) {
    PROBE("fetcher.postponed_large_fetch");
  }
  const LogIndex initial_index = consumer_.get_received(slot).index;
  const LogIndex delivered_index = consumer_.get_delivered_index(slot);
  const LogIndex last_index =
      reply.entries.empty() ? 0 : reply.entries.back().header.position.index;
  if (reply.skipped_through && reply.skipped_through->position.index > initial_index) {
    const LogPosition received = consumer_.get_received(slot);
    const bool has_other_epoch = reply.history.contradicts(consumer_.get_received_history(slot));
    if (has_other_epoch || !reply.skipped_through->position.can_extend(received)) {
      context_.get_history_guard().report_lost_entry(slot, received);
      return;
    }
    consumer_.skip_through(slot, *reply.skipped_through);
  }
  for (LogEntry& entry : reply.entries) {
    deliver_entry(slot, std::move(entry));
  }
  const LogIndex received_index = consumer_.get_received(slot).index;
  if (received_index > initial_index) {
    log.pacer.record_progress(received_index - initial_index,
                              std::max(reply.chosen_index, delivered_index), context_.get_time());
  }
  if (received_index > initial_index ||
      (last_index > delivered_index && last_index <= received_index)) {
    PROBE("fetcher.received_entries");
    send_request(slot);
  }
}

}  // namespace quorate
