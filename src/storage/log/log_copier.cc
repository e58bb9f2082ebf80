#include "storage/log/log_copier.h"

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::uint64_t kRequestTimeoutTicks = 3;

}  // namespace

void LogCopier::tick() {
  const LogPosition last = log_.get_entries().get_last();
  if (received_index_ > 0 && last >= held_reply_.last) forget_partial_copy();
  if (std::exchange(position_at_last_tick_, last) == last) request_copy();
}

bool LogCopier::has_open_request() const {
  return context_.get_tick_count() < next_request_tick_ ||
         pacer_.is_waiting(get_request_index(), context_.get_time());
}

void LogCopier::request_copy_from(NodeId source) {
  if (!has_open_request()) send_request(source);
}

void LogCopier::request_copy() {
  if (has_open_request()) return;
  absl::InlinedVector<std::size_t, kReplicaCount> source_indexes;
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    if (peer_positions_.at(index) > log_.get_entries().get_last()) source_indexes.push_back(index);
  }
  if (source_indexes.empty()) return;
  const std::size_t index =
      source_indexes[context_.get_loop().generate_random() % source_indexes.size()];
  peer_positions_.at(index) = {};
  send_request(context_.get_placement().get_log_replicas(slot_).at(index));
}

void LogCopier::send_request(NodeId source) {
  next_request_tick_ = context_.get_tick_count() + kRequestTimeoutTicks;
  const LogIndex after_index = get_request_index();
  context_.send(source,
                CopyLogRequest{.slot = slot_,
                               .after_index = after_index,
                               .limits = pacer_.start_request(after_index, context_.get_time())});
}

void LogCopier::handle(NodeId sender, const CopyLogRequest& request) {
  const CommitLog& entries = log_.get_entries();
  const LogIndex previous_index =
      std::clamp(request.after_index, entries.get_base().position.index, entries.get_last().index);
  CopyLogReply reply{.slot = slot_,
                     .previous = entries.get_header(previous_index),
                     .is_truncated = previous_index > request.after_index,
                     .last = entries.get_last(),
                     .history = entries.get_history()};
  const std::size_t byte_limit = request.limits.window_factor * transfer_bytes_;
  const std::size_t bytes = entries.measure_entries(previous_index, byte_limit, true);
  if (TransferPacer::is_oversized(bytes, transfer_bytes_, request.limits)) {
    reply.announcement = {request.after_index, bytes};
  } else {
    reply.entries = entries.read_entries(previous_index, byte_limit, true);
  }
  context_.send(sender, std::move(reply));
}

void LogCopier::handle(NodeId sender, CopyLogReply reply) {
  if (reply.history.conflicts_with(log_.get_entries().get_history().get_suffix(1))) return;
  pacer_.record_reply(reply.entries, context_.get_time());
  if (reply.announcement && pacer_.record_announcement(*reply.announcement, context_.get_time())) {
    PROBE("log.postponed_large_copy");
    if (const auto index = context_.get_placement().find_log_replica(slot_, sender)) {
      record_peer_position(*index, reply.last);
    }
  }
  const CommitLog& entries = log_.get_entries();
  const LogIndex initial_index = get_request_index();
  const LogPosition end =
      reply.entries.empty() ? reply.previous.position : reply.entries.back().header.position;
  prepend_held_entries(reply);
  store_entries(reply);
  if (reply.announcement) return;

  const LogIndex source_index = reply.last.index;
  const bool is_complete = reply.last <= entries.get_last();
  if (is_complete || !entries.contains(reply.previous.position)) {
    forget_partial_copy();
  } else if (end.index > received_index_) {
    received_index_ = end.index;
    held_reply_ = std::move(reply);
  }
  if (get_request_index() <= initial_index) return;
  pacer_.record_progress(get_request_index() - initial_index, source_index, context_.get_time());
  next_request_tick_ = 0;
  if (!is_complete) send_request(sender);
}

void LogCopier::prepend_held_entries(CopyLogReply& reply) {
  std::vector<LogEntry>& held = held_reply_.entries;
  if (held.empty() || reply.entries.empty() || reply.is_truncated ||
      held.back().header.position != reply.previous.position) {
    return;
  }
  PROBE("log.continued_held_copy");
  std::ranges::move(reply.entries, std::back_inserter(held));
  reply.entries = std::exchange(held, {});
  reply.previous = held_reply_.previous;
}

void LogCopier::store_entries(CopyLogReply& reply) {
  const CommitLog& entries = log_.get_entries();
  LogPosition previous = reply.previous.position;
  if (reply.is_truncated && previous.index > entries.get_chosen().index &&
      !entries.contains(previous)) {
    PROBE("log.skipped_truncated_entries");
    log_.skip_through(reply.previous, reply.history);
  }
  if (previous.index <= reply.history.chosen_index) log_.mark_chosen(previous);

  const bool is_ahead =
      !reply.entries.empty() && reply.entries.back().header.position > entries.get_last();
  LogIndex stored_index = previous.index;
  for (LogEntry& entry : reply.entries) {
    const LogPosition position = entry.header.position;
    const bool is_chosen = position.index <= reply.history.chosen_index;
    if ((is_chosen || is_ahead) && position.index > entries.get_chosen().index &&
        entries.contains(previous) && !entries.contains(position)) {
      PROBE("log.copied_entry");
      log_.append(std::move(entry));
    }
    if (is_chosen) log_.mark_chosen(position);
    if (entries.contains(position)) stored_index = position.index;
    previous = position;
  }
  const auto stored_count =
      static_cast<std::ptrdiff_t>(stored_index - reply.previous.position.index);
  if (stored_count == 0) return;
  reply.previous = entries.get_header(stored_index);
  reply.entries.erase(reply.entries.begin(), reply.entries.begin() + stored_count);
}

}  // namespace quorate
