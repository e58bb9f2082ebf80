#include "storage/repair/page_copier.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

// Each reply becomes one file of the page store, so it is larger than a reply with log entries.
constexpr std::size_t kTransferFactor = 16;
// A longer history is sent as its newest version, so that the reply fits in a message. The other
// replicas still serve the old versions (S7).
constexpr std::size_t kMaxHistoryBytes = std::size_t{16} << 20U;
// A sweep gives up after this many replies in a row whose senders have the same page damaged.
constexpr std::size_t kMaxDamagedReplyCount = 10 * kReplicaCount;

CopyPagesReply make_copy_reply(PageScan scan, const CopyPagesRequest& request,
                               const Snapshot& held) {
  std::erase_if(scan.pages, [&](const CopiedPage& page) {
    return !has_changed_since(page.history, request.since);
  });
  for (auto& [page, history] : scan.pages) {
    const std::string_view stored = history;
    if (stored.size() <= kMaxHistoryBytes) continue;
    history = compact_histories({&stored, 1}, {.horizon = make_unbounded_snapshot()});
  }
  return {.nonce = request.nonce,
          .held = held,
          .scanned_bytes = scan.byte_count,
          .pages = std::move(scan.pages),
          .last_page = scan.range.last,
          .damaged_ranges = std::move(scan.damaged_ranges)};
}

}  // namespace

void PageCopier::tick() {
  transfer_.tick();
  if (!transfer_.is_active()) start_sweep();
}

void PageCopier::start_sweep() {
  const SegmentInventory::Gaps& gaps = inventory_.get_gaps();
  for (const auto& [segment, gap] :
       std::ranges::subrange(gaps.lower_bound(next_segment_), gaps.end())) {
    if (backfiller_.can_fill(gap)) continue;
    sweep_ = {.segment = segment,
              .closed_snapshot = gaps.lower_bound(segment)->second.closed_snapshot,
              .next_page = get_first_page(segment)};
    next_segment_ = segment;
    request_pages();
    if (transfer_.is_active()) return;
  }
  next_segment_ = 0;
}

bool PageCopier::is_source(Snapshot held) const {
  held.intersect(sweep_.copied);
  const auto [begin, end] = inventory_.get_gaps().equal_range(sweep_.segment);
  for (const auto& [segment, gap] : std::ranges::subrange(begin, end)) {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (gap.missing[slot] > 0 && held[slot] >= gap.missing[slot]) return true;
    }
  }
  return false;
}

void PageCopier::request_pages() {
  transfer_.request_pages({sweep_.next_page, get_last_page(sweep_.segment)}, sweep_.closed_snapshot,
                          [this](const Snapshot& held) { return is_source(held); });
}

void PageCopier::advance_sweep(const CopyPagesReply& reply) {
  const SegmentId segment = sweep_.segment;
  // The sweep passes only the pages that their source has verified (D3).
  const PageId next_page = reply.damaged_ranges.empty() ? get_next_page(reply.last_page)
                                                        : reply.damaged_ranges.front().first;
  if (next_page > sweep_.next_page) {
    sweep_.copied.intersect(reply.held);
    sweep_.next_page = next_page;
    sweep_.damaged_reply_count = 0;
  } else if (++sweep_.damaged_reply_count < kMaxDamagedReplyCount) {
    PROBE("pages.copy_met_damaged_source");
    transfer_.change_source();
  } else {
    spdlog::error("cannot copy segment {}: no available replica has page {:x} intact", segment,
                  fmt::underlying(next_page));
    next_segment_ = segment + 1;
    return;
  }
  if (get_segment(next_page) == segment) {
    request_pages();
    return;
  }
  inventory_.record_copy(segment, sweep_.copied);
  if (!inventory_.is_complete(segment)) PROBE("pages.copied_from_several_peers");
  if (inventory_.get_gaps().empty()) {
    PROBE("pages.finished_copy");
    spdlog::info("finished copying pages from peers");
  }
  start_sweep();
}

void PageCopier::handle(NodeId sender, const CopyPagesRequest& request) {
  if (!inventory_.contains(get_segment(request.pages.first))) return;
  read_copied_pages(context_, database_, request, kTransferFactor * options_.transfer_bytes,
                    [this, sender](Result<CopyPagesReply> reply) {
                      if (reply) context_.send(sender, std::move(*reply));
                    });
}

void read_copied_pages(const NodeContext& context, PageDatabase& database,
                       const CopyPagesRequest& request, std::size_t byte_limit,
                       Completion<CopyPagesReply> completion) {
  const Snapshot held = database.get_checkpoint().get_held(get_segment(request.pages.first));
  const auto make_reply = [request, held](PageScan scan) {
    return make_copy_reply(std::move(scan), request, held);
  };
  database.scan_pages<CopyPagesReply>(request.pages, byte_limit, make_reply,
                                      require_same_membership(context, std::move(completion)));
}

}  // namespace quorate
