#include "storage/repair/page_copier.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

// Multiples of StorageOptions::transfer_bytes. Commits wait while a node's loop handles a reply,
// and each batch becomes one file of the page store.
constexpr std::size_t kTransferFactor = 4;
constexpr std::size_t kBatchFactor = 128;
// A longer history is sent as its newest version, so that the reply fits in a message. The other
// replicas still serve the old versions (S7).
constexpr std::size_t kMaxHistoryBytes = std::size_t{16} << 20U;
// A sweep gives up after this many replies in a row whose senders have the same page damaged.
constexpr std::size_t kMaxDamagedReplyCount = 10 * kReplicaCount;

CopyPagesReply make_copy_reply(PageScan scan, const CopyPagesRequest& request,
                               const Snapshot& held) {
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

PageCopier::Stream::Stream(PageCopier& copier, TransferContext& shared, std::size_t source_rank)
    : transfer(
          shared, kBatchFactor * copier.options_.transfer_bytes, source_rank,
          [this, &copier](const CopyPagesReply& reply) { copier.advance_sweep(*this, reply); }) {}

PageCopier::PageCopier(TransferContext& shared, const StorageOptions& options,
                       SegmentInventory& inventory, const LogBackfiller& backfiller)
    : context_(shared.node),
      options_(options),
      database_(shared.database),
      progress_(shared.progress),
      inventory_(inventory),
      backfiller_(backfiller),
      copies_(database_.get_initial_copies()),
      reopen_count_(database_.get_reopen_count()) {
  const std::size_t first_rank = context_.get_loop().generate_random() % kReplicaCount;
  for (std::size_t index = 0; index < kReplicaCount - 1; ++index) {
    streams_.emplace_back(*this, shared, first_rank + index);
  }
}

void PageCopier::handle_membership_change() {
  for (auto& [transfer, sweep] : streams_) {
    if (!inventory_.contains(sweep.segment)) transfer.cancel_request();
  }
  forget_invalid_copies();
}

void PageCopier::forget_copy(SegmentId segment) {
  std::erase_if(copies_,
                [&](const CopyProgress& copy) { return get_segment(copy.next_page) == segment; });
}

void PageCopier::forget_invalid_copies() {
  if (std::exchange(reopen_count_, database_.get_reopen_count()) != database_.get_reopen_count()) {
    copies_.clear();
  }
  std::erase_if(copies_, [&](const CopyProgress& copy) {
    return copy.history_id != context_.get_history_guard().get_history_id() ||
           !inventory_.get_gaps().contains(get_segment(copy.next_page));
  });
}

std::uint64_t PageCopier::get_copied_bytes() const {
  std::uint64_t byte_count = 0;
  for (const Stream& stream : streams_) {
    byte_count += stream.transfer.get_copied_bytes();
  }
  return byte_count;
}

void PageCopier::tick() {
  forget_invalid_copies();
  // The first peer to report would otherwise be the source of every stream.
  bool may_start =
      context_.get_tick_count() > start_tick_ + kTicksPerHeartbeat ||
      std::ranges::all_of(context_.get_placement().get_storage_nodes(), [&](NodeId node) {
        return node == context_.get_self() || progress_.has_recent_report(node);
      });
  for (Stream& stream : streams_) {
    stream.transfer.tick();
    if (stream.transfer.is_active() || !may_start) continue;
    start_sweep(stream);
    may_start = stream.transfer.is_active();
  }
}

void PageCopier::handle(CopyPagesReply& reply) {
  for (Stream& stream : streams_) {
    stream.transfer.handle(reply);
  }
}

void PageCopier::start_sweep(Stream& stream) {
  const SegmentInventory::Gaps& gaps = inventory_.get_gaps();
  for (const auto& [segment, gap] :
       std::ranges::subrange(gaps.lower_bound(next_segment_), gaps.end())) {
    const auto is_sweeping = [&](const Stream& other) {
      return other.transfer.is_active() && other.sweep.segment == segment;
    };
    if (backfiller_.can_fill(gap) || std::ranges::any_of(streams_, is_sweeping)) continue;
    const Sweep new_sweep{.segment = segment,
                          .closed_snapshot = gaps.lower_bound(segment)->second.closed_snapshot,
                          .next_page = get_first_page(segment),
                          .reopen_count = database_.get_reopen_count(),
                          .history_id = context_.get_history_guard().get_history_id()};
    next_segment_ = segment;
    const auto copy = std::ranges::find(copies_, segment, [](const CopyProgress& progress) {
      return get_segment(progress.next_page);
    });
    if (copy != copies_.end()) {
      stream.sweep = new_sweep;
      stream.sweep.next_page = copy->next_page;
      stream.sweep.copied = copy->copied;
      request_pages(stream);
      if (stream.transfer.is_active()) {
        PROBE("pages.continued_copy");
        return;
      }
    }
    stream.sweep = new_sweep;
    request_pages(stream);
    if (stream.transfer.is_active()) return;
  }
  next_segment_ = 0;
}

bool PageCopier::is_source(const Sweep& sweep, Snapshot held) const {
  held.intersect(sweep.copied);
  const auto [begin, end] = inventory_.get_gaps().equal_range(sweep.segment);
  for (const auto& [segment, gap] : std::ranges::subrange(begin, end)) {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (gap.missing[slot] > 0 && held[slot] >= gap.missing[slot]) return true;
    }
  }
  return false;
}

void PageCopier::request_pages(Stream& stream) {
  const Sweep& sweep = stream.sweep;
  stream.transfer.request_pages(
      {sweep.next_page, get_last_page(sweep.segment)}, sweep.closed_snapshot,
      [this, &sweep](const Snapshot& held) { return is_source(sweep, held); });
}

void PageCopier::advance_sweep(Stream& stream, const CopyPagesReply& reply) {
  auto& [transfer, sweep] = stream;
  const SegmentId segment = sweep.segment;
  // The sweep passes only the pages that their source has verified (D3).
  const PageId next_page = reply.damaged_ranges.empty() ? get_next_page(reply.last_page)
                                                        : reply.damaged_ranges.front().first;
  if (next_page > sweep.next_page) {
    sweep.copied.intersect(reply.held);
    sweep.next_page = next_page;
    sweep.damaged_reply_count = 0;
  } else if (++sweep.damaged_reply_count < kMaxDamagedReplyCount) {
    PROBE("pages.copy_met_damaged_source");
    transfer.change_source();
  } else {
    spdlog::error("cannot copy segment {}: no available replica has page {:x} intact", segment,
                  fmt::underlying(next_page));
    next_segment_ = segment + 1;
    return;
  }
  // D6: the directory may have lost copied versions that are above its floor.
  if (sweep.reopen_count != database_.get_reopen_count() ||
      sweep.history_id != context_.get_history_guard().get_history_id()) {
    transfer.cancel_request();
    return;
  }
  forget_invalid_copies();
  if (get_segment(next_page) == segment) {
    if (!transfer.has_unstored_pages() && sweep.next_page > get_first_page(segment)) {
      forget_copy(segment);
      copies_.push_back({sweep.next_page, sweep.copied, sweep.history_id});
    }
    request_pages(stream);
    return;
  }
  forget_copy(segment);
  inventory_.record_copy(segment, sweep.copied);
  if (!inventory_.is_complete(segment)) PROBE("pages.copied_from_several_peers");
  if (inventory_.get_gaps().empty()) {
    PROBE("pages.finished_copy");
    spdlog::info("finished copying pages from peers");
  }
  start_sweep(stream);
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
                                      require_same_membership(context, std::move(completion)),
                                      request.since);
}

}  // namespace quorate
