#include "storage/repair/page_transfer.h"

#include <algorithm>

#include "storage/pages/page_history.h"

namespace quorate {
namespace {

constexpr std::uint64_t kMinTimeoutTicks = 25;
constexpr std::uint64_t kMaxTimeoutTicks = 100;
// After a membership change, no replica is a source until it has reported again (M6).
constexpr std::uint64_t kMaxSourcelessTickCount = 150;
// Keeps replicas that all lack a page from asking each other in a tight loop.
constexpr Duration kSourceChangeDelay = std::chrono::milliseconds(100);
// A batch below this fraction of the full size is not worth a file of its own in the last level.
constexpr std::size_t kMaxLoadDivisor = 32;

}  // namespace

void PageTransfer::request_pages(PageRange pages, const Snapshot& since, SourceFilter is_source) {
  const Nonce nonce = context_.get_loop().generate_random();
  const MonotonicTime now = context_.get_time();
  request_ = {.message = {.nonce = nonce, .pages = pages, .since = since},
              .is_source = std::move(is_source),
              .start_time = now};
  const std::optional<NodeId> source = choose_source();
  if (!source) return;
  request_->start_time = std::max(shared_.pacer.get_next_request_time(*source), next_request_time_);
  context_.get_loop().schedule(request_->start_time - now, [this, nonce] {
    if (is_current(nonce)) send_request();
  });
}

void PageTransfer::cancel_request() {
  request_.reset();
  clear_batch();
}

void PageTransfer::clear_batch() {
  if (!batch_->empty()) batch_ = std::make_shared<std::vector<CopiedPage>>();
  batched_bytes_ = 0;
}

void PageTransfer::change_source() {
  ++source_rank_;
  next_request_time_ = std::max(next_request_time_, context_.get_time() + kSourceChangeDelay);
}

std::optional<NodeId> PageTransfer::choose_source() {
  const SegmentId segment = get_segment(request_->message.pages.first);
  absl::InlinedVector<NodeId, kReplicaCount> sources;
  for (const NodeId node : context_.get_placement().get_segment_sources(segment)) {
    if (node != context_.get_self() &&
        request_->is_source(shared_.progress.get_held(node, segment))) {
      sources.push_back(node);
    }
  }
  if (!sources.empty()) {
    request_->sourceless_tick_count = 0;
    return sources[source_rank_ % sources.size()];
  }
  if (has_unstored_pages() && ++request_->sourceless_tick_count < kMaxSourcelessTickCount) {
    request_->timeout_tick = context_.get_tick_count() + 1;
  } else {
    cancel_request();
  }
  return std::nullopt;
}

void PageTransfer::send_request() {
  const std::optional<NodeId> source = choose_source();
  if (!source) return;
  request_->source = *source;
  request_->send_time = context_.get_time();
  request_->timeout_tick =
      context_.get_tick_count() + std::clamp<std::uint64_t>(2 * reply_delay_ / kTickInterval,
                                                            kMinTimeoutTicks, kMaxTimeoutTicks);
  // The reply would be dropped while the pages of a canceled request are being written.
  if (!is_importing_) context_.send(*source, request_->message);
}

void PageTransfer::tick() {
  if (!request_ || !request_->timeout_tick || is_importing_ || !shared_.database.is_open() ||
      context_.get_tick_count() < *request_->timeout_tick) {
    return;
  }
  ++source_rank_;
  send_request();
}

void PageTransfer::handle(CopyPagesReply& reply) {
  if (!is_current(reply.nonce) || is_importing_) return;
  reply_delay_ = context_.get_time() - request_->start_time;
  shared_.pacer.record_reply(request_->source, request_->send_time);
  shared_.pacer.record_bytes(reply.scanned_bytes, request_->start_time);
  const PageRange requested = request_->message.pages;
  // After a failed write, the batch ends in an earlier reply to the same request.
  for (; !batch_->empty() && batch_->back().page >= requested.first; batch_->pop_back()) {
    batched_bytes_ -= batch_->back().history.size();
  }
  // D7: the source may be ahead of this node's logs.
  PageBound bound{.epoch = context_.get_history_guard().get_boundary_epoch()};
  for (CopiedPage& page : std::exchange(reply.pages, {})) {
    for_each_revision(page.history, [&](const PageRevision& revision) {
      LogIndex& index = bound.entries[revision.origin.slot];
      index = std::max(index, revision.origin.index);
    });
    copied_bytes_ += page.history.size();
    batched_bytes_ += page.history.size();
    batch_->push_back(std::move(page));
  }
  shared_.database.raise_page_bound(bound);
  const bool is_batch_complete = batched_bytes_ >= batch_bytes_ ||
                                 reply.last_page >= requested.last || !reply.damaged_ranges.empty();
  is_batch_complete && !batch_->empty() ? store_batch(reply) : finish_request(reply);
}

void PageTransfer::store_batch(const CopyPagesReply& reply) {
  auto finish = [this, reply, start_time = context_.get_time()](const Result<void>& result) {
    is_importing_ = false;
    if (!result || !is_current(reply.nonce)) return;
    shared_.pacer.record_work(context_.get_time() - start_time);
    clear_batch();
    finish_request(reply);
  };
  is_importing_ = true;
  if (batch_bytes_ > 0 && batched_bytes_ >= batch_bytes_ / kMaxLoadDivisor) {
    shared_.database.load_pages(batch_, /*is_redo=*/false, std::move(finish));
  } else {
    shared_.database.import_pages(*batch_, std::move(finish));
  }
}

void PageTransfer::finish_request(const CopyPagesReply& reply) {
  request_.reset();
  on_reply_(reply);
}

}  // namespace quorate
