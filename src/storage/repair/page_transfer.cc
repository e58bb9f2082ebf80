#include "storage/repair/page_transfer.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::uint64_t kMinTimeoutTicks = 25;
constexpr std::uint64_t kMaxTimeoutTicks = 100;
// Keeps replicas that all lack a page from asking each other in a tight loop.
constexpr Duration kSourceChangeDelay = std::chrono::milliseconds(100);

}  // namespace

void PageTransfer::request_pages(PageRange pages, const Snapshot& since, SourceFilter is_source) {
  const Nonce nonce = context_.get_loop().generate_random();
  const MonotonicTime now = context_.get_time();
  request_ = {.message = {.nonce = nonce, .pages = pages, .since = since},
              .is_source = std::move(is_source),
              .start_time = std::max(now, next_request_time_)};
  if (!choose_source()) return;
  context_.get_loop().schedule(request_->start_time - now, [this, nonce] {
    if (is_current(nonce)) send_request();
  });
}

void PageTransfer::change_source() {
  ++source_rank_;
  next_request_time_ = std::max(next_request_time_, context_.get_time() + kSourceChangeDelay);
}

std::optional<NodeId> PageTransfer::choose_source() {
  const SegmentId segment = get_segment(request_->message.pages.first);
  absl::InlinedVector<NodeId, kReplicaCount> sources;
  for (const NodeId node : context_.get_placement().get_segment_sources(segment)) {
    if (node != context_.get_self() && request_->is_source(progress_.get_held(node, segment))) {
      sources.push_back(node);
    }
  }
  if (!sources.empty()) return sources[source_rank_ % sources.size()];
  cancel_request();
  return std::nullopt;
}

void PageTransfer::send_request() {
  const std::optional<NodeId> source = choose_source();
  if (!source) return;
  request_->timeout_tick =
      context_.get_tick_count() + std::clamp<std::uint64_t>(2 * reply_delay_ / kTickInterval,
                                                            kMinTimeoutTicks, kMaxTimeoutTicks);
  // The reply would be dropped while the pages of a canceled request are being written.
  if (!is_importing_) context_.send(*source, request_->message);
}

void PageTransfer::tick() {
  if (!request_ || !request_->timeout_tick || is_importing_ || !database_.is_open() ||
      context_.get_tick_count() < *request_->timeout_tick) {
    return;
  }
  ++source_rank_;
  send_request();
}

void PageTransfer::handle(CopyPagesReply& reply) {
  if (!is_current(reply.nonce) || is_importing_) return;
  reply_delay_ = context_.get_time() - request_->start_time;
  next_request_time_ = request_->start_time + Duration(std::chrono::seconds(1)) *
                                                  reply.scanned_bytes /
                                                  options_.copy_bytes_per_second;
  std::vector<CopiedPage> pages = std::exchange(reply.pages, {});
  for (const CopiedPage& page : pages) {
    copied_bytes_ += page.history.size();
  }
  auto finish = [this, reply](const Result<void>& result) {
    is_importing_ = false;
    if (!result || !is_current(reply.nonce)) return;
    request_.reset();
    on_reply_(reply);
  };
  is_importing_ = true;
  if (pages.empty()) {
    finish({});
  } else {
    database_.import_pages(std::move(pages), std::move(finish));
  }
}

}  // namespace quorate
