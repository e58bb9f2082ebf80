#include "storage/page_copier.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::uint64_t kRequestTimeoutTicks = 25;
// Each reply becomes one file of the page store, so it is larger than a reply with log entries.
constexpr std::size_t kTransferFactor = 4;

}  // namespace

void PageCopier::add_gaps(const Snapshot& missing) {
  gaps_.unite(missing);
  if (!is_complete()) start_segment(0);
}

PageCopier::SlotSet PageCopier::get_filled_slots(const Snapshot& checkpoint) const {
  SlotSet slots;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    slots[slot] = has_gap(slot) && checkpoint[slot] >= gaps_[slot];
  }
  return slots;
}

void PageCopier::start_segment(std::uint32_t segment) {
  const Placement& placement = context_.get_placement();
  for (segment_ = segment; segment_ < placement.get_topology().segment_count; ++segment_) {
    if (placement.stores_page(context_.get_self(), get_first_page(segment_))) {
      remaining_slots_ = get_filled_slots(gaps_);
      start_sweep();
      return;
    }
  }
  PROBE("pages.finished_copy");
  spdlog::info("finished copying pages from peers");
  gaps_ = {};
}

void PageCopier::start_sweep() {
  sweep_slots_ = remaining_slots_;
  next_page_ = get_first_page(segment_);
  request_pages();
}

void PageCopier::tick() {
  if (!is_complete() && !is_importing_ && context_.get_tick_count() >= timeout_tick_) {
    ++source_index_;
    request_pages();
  }
}

void PageCopier::request_pages() {
  nonce_ = context_.get_loop().generate_random();
  timeout_tick_ = context_.get_tick_count() + kTicksPerHeartbeat;
  absl::InlinedVector<NodeId, kReplicaCount> sources;
  for (const NodeId node : context_.get_placement().get_segment_replicas(segment_)) {
    if (node != context_.get_self() &&
        (get_filled_slots(progress_.get_checkpoint(node)) & sweep_slots_).any()) {
      sources.push_back(node);
    }
  }
  // A new gap restarts the copy during an import. On a hung disk, the imports would accumulate.
  if (sources.empty() || !database_.is_open() || is_importing_) {
    sweep_slots_ = remaining_slots_;
    next_page_ = get_first_page(segment_);
    return;
  }
  timeout_tick_ = context_.get_tick_count() + kRequestTimeoutTicks;
  context_.send(sources[source_index_ % sources.size()],
                CopyPagesRequest{.nonce = nonce_,
                                 .first_page = next_page_,
                                 .since = database_.get_checkpoint().closed_snapshot});
}

void PageCopier::handle(NodeId sender, const CopyPagesRequest& request) {
  const Snapshot checkpointed = get_indexes(database_.get_checkpoint().logs);
  database_.scan_pages(request.first_page, get_last_page(get_segment(request.first_page)),
                       kTransferFactor * transfer_bytes_,
                       [=, this](Result<std::vector<CopiedPage>> pages) {
                         if (!pages) return;
                         CopyPagesReply reply{.nonce = request.nonce, .checkpointed = checkpointed};
                         if (!pages->empty()) reply.next_page = get_next_page(pages->back().page);
                         for (CopiedPage& page : *pages) {
                           if (has_changed_since(page.history, request.since)) {
                             reply.pages.push_back(std::move(page));
                           }
                         }
                         context_.send(sender, std::move(reply));
                       });
}

void PageCopier::handle(CopyPagesReply reply) {
  if (is_complete() || is_importing_ || reply.nonce != nonce_) return;
  sweep_slots_ &= get_filled_slots(reply.checkpointed);
  if (reply.pages.empty()) {
    advance(reply.next_page);
    return;
  }
  is_importing_ = true;
  database_.import_pages(
      std::move(reply.pages),
      [this, nonce = nonce_, next_page = reply.next_page](const Result<void>& result) {
        is_importing_ = false;
        if (result && nonce == nonce_) advance(next_page);
      });
}

void PageCopier::advance(std::optional<PageId> next_page) {
  if (next_page) {
    next_page_ = *next_page;
    request_pages();
    return;
  }
  remaining_slots_ &= ~sweep_slots_;
  if (remaining_slots_.any()) {
    PROBE("pages.copied_from_several_peers");
    start_sweep();
  } else {
    start_segment(segment_ + 1);
  }
}

}  // namespace quorate
