#include "storage/page_copier.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::uint64_t kMinTimeoutTicks = 25;
constexpr std::uint64_t kMaxTimeoutTicks = 100;
// Each reply becomes one file of the page store, so it is larger than a reply with log entries.
constexpr std::size_t kTransferFactor = 16;

// Returns the logs whose part of gap a replica that holds `held` can fill.
SlotSet get_filled_slots(const SegmentGap& gap, const Snapshot& held) {
  SlotSet slots;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    slots[slot] = gap.missing[slot] > 0 && held[slot] >= gap.missing[slot];
  }
  return slots;
}

}  // namespace

void PageCopier::tick() {
  if (is_busy_ || !database_.is_open()) return;
  if (sweep_ && context_.get_tick_count() >= timeout_tick_) {
    ++source_rank_;
    send_request(choose_source(*sweep_));
  }
  if (!sweep_) start_sweep();
}

void PageCopier::start_sweep() {
  for (const auto& [segment, gap] : inventory_.get_gaps()) {
    sweep_ = {.gap = gap,
              .slots = get_filled_slots(gap, gap.missing),
              .next_page = get_first_page(segment)};
    request_pages(choose_source(*sweep_));
    if (sweep_) return;
  }
}

std::optional<NodeId> PageCopier::choose_source(const Sweep& sweep) const {
  const SegmentId segment = sweep.gap.segment;
  absl::InlinedVector<NodeId, kReplicaCount> sources;
  for (const NodeId node : context_.get_placement().get_segment_sources(segment)) {
    const SlotSet slots = get_filled_slots(sweep.gap, progress_.get_held(node, segment));
    if (node != context_.get_self() && (slots & sweep.slots).any()) sources.push_back(node);
  }
  if (sources.empty()) return std::nullopt;
  return sources[source_rank_ % sources.size()];
}

void PageCopier::request_pages(std::optional<NodeId> source) {
  nonce_ = context_.get_loop().generate_random();
  request_time_ = context_.get_time();
  send_request(source);
}

void PageCopier::send_request(std::optional<NodeId> source) {
  if (!source || sweep_->slots.none()) {
    abandon_sweep();
    return;
  }
  sweep_->source = *source;
  timeout_tick_ =
      context_.get_tick_count() + std::clamp<std::uint64_t>(2 * reply_delay_ / kTickInterval,
                                                            kMinTimeoutTicks, kMaxTimeoutTicks);
  context_.send(*source, CopyPagesRequest{.nonce = nonce_,
                                          .first_page = sweep_->next_page,
                                          .since = sweep_->gap.closed_snapshot});
}

void PageCopier::handle(NodeId sender, const CopyPagesRequest& request) {
  const SegmentId segment = get_segment(request.first_page);
  if (!inventory_.contains(segment)) return;
  auto send_reply =
      [=, this, held = database_.get_checkpoint().get_held(segment),
       version = context_.get_placement().get_version()](Result<std::vector<CopiedPage>> pages) {
        // Under a later membership, the segment may have been erased during the scan.
        if (!pages || version != context_.get_placement().get_version()) return;
        CopyPagesReply reply{.nonce = request.nonce, .held = held};
        if (!pages->empty()) reply.next_page = get_next_page(pages->back().page);
        for (CopiedPage& page : *pages) {
          reply.scanned_bytes += page.history.size();
          if (has_changed_since(page.history, request.since)) {
            reply.pages.push_back(std::move(page));
          }
        }
        context_.send(sender, std::move(reply));
      };
  database_.scan_pages(request.first_page, get_last_page(segment),
                       kTransferFactor * options_.transfer_bytes, send_reply);
}

void PageCopier::handle(CopyPagesReply reply) {
  if (!sweep_ || is_busy_ || reply.nonce != nonce_) return;
  reply_delay_ = context_.get_time() - request_time_;
  sweep_->slots &= get_filled_slots(sweep_->gap, reply.held);
  for (const CopiedPage& page : reply.pages) {
    copied_bytes_ += page.history.size();
  }
  const MonotonicTime next_request_time = request_time_ + Duration(std::chrono::seconds(1)) *
                                                              reply.scanned_bytes /
                                                              options_.copy_bytes_per_second;
  auto finish = [this, next_request_time, next_page = reply.next_page](const Result<void>& result) {
    const Duration delay = std::max(Duration(), next_request_time - context_.get_time());
    context_.get_loop().schedule(delay, [this, next_page, is_written = result.has_value()] {
      is_busy_ = false;
      if (is_written && sweep_) advance(next_page);
    });
  };
  is_busy_ = true;
  if (reply.pages.empty()) {
    finish({});
  } else {
    database_.import_pages(std::move(reply.pages), finish);
  }
}

void PageCopier::advance(std::optional<PageId> next_page) {
  if (next_page) {
    sweep_->next_page = *next_page;
    request_pages(sweep_->source);
    return;
  }
  const SegmentId segment = sweep_->gap.segment;
  inventory_.fill_gap(segment, sweep_->slots);
  sweep_.reset();
  if (!inventory_.is_complete(segment)) PROBE("pages.copied_from_several_peers");
  if (inventory_.get_gaps().empty()) {
    PROBE("pages.finished_copy");
    spdlog::info("finished copying pages from peers");
  }
  start_sweep();
}

}  // namespace quorate
