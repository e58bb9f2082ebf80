#include "storage/repair/log_backfiller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::uint64_t kMinTimeoutTicks = 10;
constexpr std::uint64_t kMaxTimeoutTicks = 100;

struct BackfilledRecord {
  PageId page = PageId::kNone;
  PageRevision revision;
};

}  // namespace

BackfillReply create_backfill_reply(const BackfillRequest& request,
                                    std::span<const LogEntry> entries) {
  BackfillReply reply{
      .slot = request.slot, .nonce = request.nonce, .last_index = request.after_index};
  for (const LogEntry& entry : entries) {
    if (entry.header.position.index > request.last_index) break;
    reply.last_index = entry.header.position.index;
    for_each_attempt(entry.attempts, [&](const AttemptRecords& attempt) {
      for (const Record& record : attempt.records) {
        if (record.kind == RecordKind::kWrite &&
            std::ranges::binary_search(request.segments, get_segment(record.page))) {
          encode_to(reply.records,
                    BackfilledRecord{record.page,
                                     {.version = record.base_version + 1,
                                      .origin = {.slot = reply.slot, .index = reply.last_index},
                                      .redo = record.redo}});
        }
      }
    });
  }
  return reply;
}

LogBackfiller::LogBackfiller(TransferContext& shared, PageStore& pages, SegmentInventory& inventory)
    : context_(shared.node),
      pages_(pages),
      inventory_(inventory),
      progress_(shared.progress),
      pacer_(shared.pacer) {
  // Spreads the readers of each log over its replicas.
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    logs_.at(slot).source_index = (slot + get_node_index(context_.get_self())) % kReplicaCount;
  }
}

bool LogBackfiller::can_fill(const SegmentGap& gap) const {
  // The segment is new or wiped, and its pages are smaller than its whole history.
  if (gap.closed_snapshot == Snapshot() && gap.held == Snapshot()) return false;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (gap.missing[slot] > 0 && gap.held[slot] < logs_.at(slot).unavailable_index) return false;
  }
  return true;
}

Snapshot LogBackfiller::get_consumed_entries(const Checkpoint& checkpoint) const {
  Snapshot consumed = get_indexes(checkpoint.logs);
  for (const SegmentGap& gap : checkpoint.gaps) {
    if (!can_fill(gap)) continue;
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (gap.missing[slot] > 0) consumed[slot] = std::min(consumed[slot], gap.held[slot]);
    }
  }
  return consumed;
}

void LogBackfiller::tick() {
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    Log& log = logs_.at(slot);
    if (inventory_.get_gaps().empty()) {
      log.request.reset();
    } else if (!log.request) {
      start_request(slot);
    } else if (context_.get_tick_count() >= log.request->timeout_tick) {
      change_source(log, *log.request);
    }
  }
}

void LogBackfiller::start_request(Slot slot) {
  // The rest of the redo buffer is for new commits, because a full one stops the node from voting.
  if (pages_.is_checkpoint_size_reached()) return;
  BackfillRequest message{.slot = slot};
  for (const auto& [segment, gap] : inventory_.get_gaps()) {
    if (gap.missing[slot] == 0 || !can_fill(gap)) continue;
    if (message.segments.empty() || gap.held[slot] < message.after_index) {
      message = {.slot = slot, .after_index = gap.held[slot], .last_index = gap.missing[slot]};
    }
    if (gap.held[slot] > message.after_index) continue;
    message.last_index = std::min(message.last_index, gap.missing[slot]);
    message.segments.push_back(segment);
  }
  if (message.segments.empty()) return;
  message.nonce = context_.get_loop().generate_random();
  Log& log = logs_.at(slot);
  const auto send = [this, &log, nonce = message.nonce] {
    if (!log.request || log.request->message.nonce != nonce) return;
    log.request->start_tick = context_.get_tick_count();
    send_request(log, *log.request);
  };
  log.request = {.message = std::move(message)};
  const NodeId source = context_.get_placement().get_log_replicas(slot).at(log.source_index);
  context_.get_loop().schedule(pacer_.get_next_request_time(source) - context_.get_time(), send);
}

void LogBackfiller::send_request(const Log& log, Request& request) {
  // The timeout grows, because each repetition of a large reply delays the others.
  const std::uint64_t now = context_.get_tick_count();
  request.timeout_tick = now + std::clamp(std::max(now - request.start_tick, 2 * log.reply_ticks),
                                          kMinTimeoutTicks, kMaxTimeoutTicks);
  ++request.send_count;
  request.send_time = context_.get_time();
  const ReplicaSet& replicas = context_.get_placement().get_log_replicas(request.message.slot);
  context_.send(replicas.at(log.source_index), request.message);
}

bool LogBackfiller::has_page_source(const BackfillRequest& request) const {
  return std::ranges::any_of(request.segments, [&](SegmentId segment) {
    return std::ranges::any_of(
        context_.get_placement().get_segment_sources(segment), [&](NodeId node) {
          return progress_.get_held(node, segment)[request.slot] >= request.last_index;
        });
  });
}

void LogBackfiller::change_source(Log& log, Request& request) {
  // Timeouts alone may mean that this node is disconnected.
  const bool is_refused = request.refusals.all() || (request.send_count >= kReplicaCount &&
                                                     request.refusals.count() >= kQuorum);
  // Giving up lets the peers delete their cold logs, which may hold the only copy.
  if (is_refused && has_page_source(request.message)) {
    PROBE("backfill.found_no_source");
    log.unavailable_index = request.message.after_index + 1;
    spdlog::info("log {}: no available replica has entry {}, so the node copies pages",
                 request.message.slot, log.unavailable_index);
    log.request.reset();
    return;
  }
  if (request.refusals.all()) {
    // The timeout starts the next round.
    request.refusals.reset();
    return;
  }
  do {
    log.source_index = (log.source_index + 1) % kReplicaCount;
  } while (request.refusals.test(log.source_index));
  send_request(log, request);
}

void LogBackfiller::handle(NodeId sender, const BackfillReply& reply) {
  Log& log = logs_.at(reply.slot);
  const auto sender_index = context_.get_placement().find_log_replica(reply.slot, sender);
  if (!sender_index || !log.request || log.request->message.nonce != reply.nonce) return;
  Request& request = *log.request;
  if (reply.last_index == request.message.after_index) {
    request.refusals.set(*sender_index);
    if (sender_index == log.source_index) change_source(log, request);
    return;
  }
  apply_reply(request.message, reply);
  pacer_.record_reply(sender, request.send_time);
  log.reply_ticks = context_.get_tick_count() - request.start_tick;
  log.source_index = *sender_index;
  log.request.reset();
  start_request(reply.slot);
}

void LogBackfiller::apply_reply(const BackfillRequest& request, const BackfillReply& reply) {
  PROBE("backfill.received_records");
  copied_bytes_ += reply.records.size();
  BackfilledRecord record;
  for (Decoder decoder(reply.records); !decoder.is_at_end();) {
    CHECK(decoder.read(record));
    if (inventory_.contains(get_segment(record.page))) pages_.add(record.page, record.revision);
  }
  for (const SegmentId segment : request.segments) {
    inventory_.record_backfill(segment, request.after_index, {reply.slot, reply.last_index});
  }
}

}  // namespace quorate
