#include "writer/log_appender.h"

#include <absl/container/btree_map.h>

#include <algorithm>

#include "base/probe.h"
#include "writer/routing.h"
#include "writer/streamed_entry.h"

namespace quorate {
namespace {

constexpr std::uint64_t kResendTicks = 3;
constexpr std::uint64_t kTimeoutTicks = 250;
constexpr std::size_t kMaxUnloggedStepCount = 64;
// How long a commit notice may wait for the next votes or entry. It delays reads of the entry's own
// pages from storage, and writers that get the entry from a log replica instead of the stream.
constexpr Duration kMaxNoticeDelay = std::chrono::milliseconds(5);
// An EarlyStreamRequest is repeated at every heartbeat.
constexpr std::uint64_t kEarlyStreamTicks = 3 * kTicksPerHeartbeat;
// How long a ChosenNotice may wait for the next entry. Its receiver usually learns the same from a
// sync_logs round.
constexpr Duration kMaxChosenNoticeDelay = std::chrono::milliseconds(1);

// Until their commit notice arrives, read votes make the replicas reject other writers' writes.
bool has_read_votes(const MutableAttemptRef& attempt) {
  return std::ranges::count(attempt->pages, RecordKind::kRead, &PageAccess::kind) > 0;
}

}  // namespace

LogAppender::LogAppender(NodeContext& context, BatchTimer& batch_timer, Slot slot)
    : context_(context),
      batch_timer_(batch_timer),
      slot_(slot),
      send_queued_notices_(batch_timer, [this] { send_queued_notices(); }) {}

void LogAppender::handle_membership_change() {
  other_writers_ = context_.get_placement().get_writer_nodes();
  std::erase(other_writers_, context_.get_self());
  queued_notices_.clear();
  reset_back_links(last_notice_.position.index);
  // The replicas have dropped what was in flight.
  for (PendingEntry& pending : pending_) {
    if (is_sending_ && !pending.is_chosen) send_entry(pending);
  }
}

void LogAppender::reset_back_links(LogIndex index) {
  notified_indexes_.assign(context_.get_placement().get_node_classes().size(), index);
}

void LogAppender::start_epoch(const EntryHeader& marker, std::int64_t previous_process_time) {
  CHECK(pending_.empty());
  is_sending_ = true;
  last_header_ = marker;
  last_notice_ = {.slot = slot_, .position = marker.position};
  reset_back_links(marker.position.index);
  const bool is_first_epoch = step_detector_.get_wall_time() == 0;
  detect_clock_step();
  // The step below stands for these. After this epoch's later dependencies, a restore would take
  // their outdated times for a step back.
  std::erase_if(unlogged_steps_,
                [](const ClockStep& step) { return step.previous_time <= step.new_time; });
  const std::int64_t time = step_detector_.get_wall_time();
  unlogged_steps_.push_back({is_first_epoch ? previous_process_time : time, time});
}

bool LogAppender::detect_clock_step() {
  if (const std::optional<ClockStep> step = step_detector_.sample_clock(context_.get_loop())) {
    if (unlogged_steps_.size() < kMaxUnloggedStepCount) {
      unlogged_steps_.push_back(*step);
    } else {
      // A step back over all their times stands for the further steps.
      ClockStep& last = unlogged_steps_.back();
      const auto [min_time, max_time] =
          std::minmax({last.previous_time, last.new_time, step->previous_time, step->new_time});
      last = {max_time, min_time};
    }
  }
  return !unlogged_steps_.empty();
}

bool LogAppender::has_timed_out() const {
  return !pending_.empty() && context_.get_tick_count() >= pending_.front().timeout_tick;
}

void LogAppender::append(EntryHeader header, std::vector<MutableAttemptRef> attempts) {
  const LogPosition previous = last_header_.position;
  header.position = {.epoch = previous.epoch, .index = previous.index + 1};
  header.low_water_mark.high = last_header_.low_water_mark.high;
  header.membership_version = context_.get_placement().get_version();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const auto [epoch, index] = applied_.at(slot);
    if (index == header.dependencies[slot]) header.dependency_epochs.at(slot) = epoch;
  }
  std::string encoded;
  std::optional<ClockStep> clock_step;
  if (attempts.empty() && !unlogged_steps_.empty()) {
    encoded = encode_clock_step(clock_step.emplace(unlogged_steps_.front()));
    unlogged_steps_.pop_front();
  }
  for (const MutableAttemptRef& attempt : attempts) {
    CHECK(attempt->get_log_index() == header.position.index);
    std::ranges::copy(attempt->altered_trees, std::back_inserter(header.altered_trees));
    AttemptRecords logged{.sequence = attempt->get_sequence(),
                          .is_hidden = attempt->has_row_turns || attempt->is_no_op};
    if (encoded.empty()) {
      logged.priority = context_.get_loop().get_wall_time().time_since_epoch().count();
    }
    for (const PageAccess& access : attempt->pages) {
      if (access.kind == RecordKind::kWrite) logged.records.push_back(access.to_record());
    }
    encode_to(encoded, logged);
  }
  last_header_ = header;
  const std::uint64_t now = context_.get_tick_count();
  // An entry is transferred, and chosen, only after those before it.
  const std::uint64_t timeout_tick =
      std::max(now + kTimeoutTicks, pending_.empty() ? 0 : pending_.back().timeout_tick) +
      encoded.size() / kBytesPerTick;
  const bool is_deferrable =
      batch_timer_.is_loaded() && std::ranges::none_of(attempts, &Attempt::is_urgent);
  pending_.push_back(
      {.request = {slot_, previous, {std::move(header), std::move(encoded)}, is_deferrable},
       .position = last_header_.position,
       .attempts = std::move(attempts),
       .clock_step = clock_step,
       .append_tick = now,
       .timeout_tick = timeout_tick});
  send_queued_notices();
  step_delay_.sample_clock(context_.get_loop());
  send_entry(pending_.back());
  stream_early_entry(pending_.back());
}

void LogAppender::start_early_stream(NodeId writer) {
  early_stream_end_ticks_[writer] = context_.get_tick_count() + kEarlyStreamTicks;
}

void LogAppender::stream_early_entry(PendingEntry& pending) {
  const LogEntry& entry = pending.request.entry;
  if (entry.get_bytes() > kMaxEarlyEntryBytes || step_delay_.is_active()) return;
  std::ranges::copy_if(
      other_writers_, std::back_inserter(pending.early_receivers), [&](NodeId writer) {
        return context_.get_tick_count() < early_stream_end_ticks_.get_value(writer);
      });
  if (pending.early_receivers.empty()) return;
  context_.send(pending.early_receivers,
                EarlyEntry{slot_, make_streamed_entry(entry, pending.attempts)});
}

void LogAppender::stream_chosen_entry(const LogEntry& entry, const PendingEntry& pending) {
  const bool is_urgent = std::ranges::any_of(pending.attempts, &Attempt::is_urgent);
  context_.send(pending.early_receivers, ChosenNotice{slot_, pending.position},
                is_urgent ? Duration::zero() : kMaxChosenNoticeDelay);
  NodeList receivers;
  std::ranges::copy_if(other_writers_, std::back_inserter(receivers), [&](NodeId writer) {
    return std::ranges::count(pending.early_receivers, writer) == 0;
  });
  if (receivers.empty()) return;
  context_.send(receivers, ChosenEntry{slot_, make_streamed_entry(entry, pending.attempts)});
}

void LogAppender::send_entry(PendingEntry& pending) {
  // A later tick sends it.
  if (step_delay_.is_active()) return;
  const std::uint64_t now = context_.get_tick_count();
  pending.resend_tick = now + kResendTicks + pending.request.entry.get_bytes() / kBytesPerTick +
                        std::min(now - pending.append_tick, 2 * kTicksPerHeartbeat);
  context_.send(context_.get_placement().get_log_replicas(slot_), pending.request);
}

void LogAppender::tick() {
  step_delay_.sample_clock(context_.get_loop());
  const std::uint64_t now = context_.get_tick_count();
  for (PendingEntry& pending : pending_) {
    if (is_sending_ && !pending.is_chosen && now >= pending.resend_tick) send_entry(pending);
    if (now != pending.timeout_tick) continue;
    for (const MutableAttemptRef& attempt : pending.attempts) {
      PROBE("commit.outcome_overdue");
      attempt->set_timed_out();
    }
  }
  // Nodes that recent entries did not concern learn here that they are up to date.
  for (std::size_t index = 0; index < notified_indexes_.size(); ++index) {
    if (notified_indexes_[index] < last_notice_.position.index) queue_commit_notice(index, {});
  }
  if (!queued_notices_.empty()) send_queued_notices_.request(/*is_urgent=*/false);
}

std::vector<LogEntry> LogAppender::handle(NodeId sender, const LogStatusReport& report) {
  const auto replica_index = context_.get_placement().find_log_replica(slot_, sender);
  if (!replica_index) return {};
  tracker_.record(*replica_index, report.status);
  std::vector<LogEntry> entries;
  for (PendingEntry& pending : pending_) {
    if (!tracker_.is_chosen(pending.position)) break;
    if (!std::exchange(pending.is_chosen, true)) {
      entries.push_back(std::move(pending.request.entry));
    }
  }
  return entries;
}

std::optional<std::vector<MutableAttemptRef>> LogAppender::complete_entry(LogEntry& chosen) {
  if (pending_.empty() || chosen.header.position < pending_.front().position) return std::nullopt;
  if (chosen.header.position != pending_.front().position) {
    for (const PendingEntry& pending : std::exchange(pending_, {})) {
      if (pending.clock_step) unlogged_steps_.push_back(*pending.clock_step);
      for (const MutableAttemptRef& attempt : pending.attempts) {
        PROBE("commit.entry_lost_with_epoch");
        attempt->set_aborted({.cause = AbortCause::kWriterRecovered});
      }
    }
    return std::nullopt;
  }
  stream_chosen_entry(chosen, pending_.front());
  std::vector<MutableAttemptRef> attempts = std::move(pending_.front().attempts);
  pending_.pop_front();
  const bool has_batched_notices = !queued_notices_.empty();
  queue_commit_notices(chosen.header, attempts);
  if (std::ranges::any_of(attempts, &Attempt::is_urgent)) {
    send_queued_notices();
  } else if (has_batched_notices || std::ranges::any_of(attempts, has_read_votes)) {
    send_queued_notices_.request(/*is_urgent=*/false);
  } else {
    send_queued_notices(kMaxNoticeDelay);
  }
  return attempts;
}

std::vector<MutableAttemptRef> LogAppender::complete_skipped_entries(const EntryHeader& header) {
  std::vector<MutableAttemptRef> attempts;
  for (; !pending_.empty() && pending_.front().position <= header.position; pending_.pop_front()) {
    const bool is_committed = pending_.front().position.epoch == header.position.epoch;
    if (const auto& step = pending_.front().clock_step; step && !is_committed)
      unlogged_steps_.push_back(*step);
    for (MutableAttemptRef& attempt : pending_.front().attempts) {
      PROBE("commit.own_entry_skipped");
      if (is_committed) {
        attempt->set_committed();
      } else {
        attempt->set_unknown();
      }
      attempts.push_back(std::move(attempt));
    }
    reset_back_links(header.position.index);
  }
  return attempts;
}

void LogAppender::queue_commit_notices(const EntryHeader& header,
                                       const std::vector<MutableAttemptRef>& attempts) {
  last_notice_.position = header.position;
  last_notice_.low_water_mark = header.low_water_mark;
  const Placement& placement = context_.get_placement();
  // M2: a node holds only the records that an earlier membership routed to it.
  if (header.membership_version != placement.get_version()) reset_back_links(header.position.index);
  absl::btree_map<std::size_t, std::vector<AttemptSequence>> sequences_by_class;
  for (const std::size_t index : placement.get_log_classes(slot_)) {
    sequences_by_class.try_emplace(index);
  }
  for (const MutableAttemptRef& attempt : attempts) {
    for (const std::size_t index : find_node_classes(placement, *attempt)) {
      sequences_by_class[index].push_back(attempt->get_sequence());
    }
  }
  for (auto& [index, sequences] : sequences_by_class) {
    queue_commit_notice(index, std::move(sequences));
  }
}

void LogAppender::queue_commit_notice(std::size_t class_index,
                                      std::vector<AttemptSequence> sequences) {
  CommitNotice notice = last_notice_;
  notice.previous_index = std::exchange(notified_indexes_[class_index], notice.position.index);
  notice.sequences = std::move(sequences);
  queued_notices_.emplace_back(class_index, std::move(notice));
}

void LogAppender::send_queued_notices(Duration max_delay) {
  for (auto& [class_index, notice] : queued_notices_) {
    context_.send(context_.get_placement().get_node_classes()[class_index], std::move(notice),
                  max_delay);
  }
  queued_notices_.clear();
}

}  // namespace quorate
