#include "writer/page_fetcher.h"

#include "base/probe.h"
#include "page/redo.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

constexpr Duration kMinHedgeDelay = 3ms;
constexpr Duration kMaxHedgeDelay = 200ms;
constexpr Duration kFetchTimeout = 5000ms;
constexpr std::size_t kNearestReplicaCount = kReplicaCount / kZoneCount;

}  // namespace

std::shared_ptr<PageFetch> PageFetcher::fetch(PageId page, const Snapshot& snapshot) {
  PROBE("pages.fetched");
  const Nonce nonce = context_.get_loop().generate_random();
  const PageRequest message{nonce, page, recent_writes_.reduce_snapshot(page, snapshot)};
  auto fetch = std::make_shared<PageFetch>();
  send_request(requests_
                   .emplace(nonce, Request{.message = message,
                                           .fetch = fetch,
                                           .start_time = context_.get_time(),
                                           .first_rank = nonce % kNearestReplicaCount})
                   .first);
  return fetch;
}

std::shared_ptr<PageFetch> PageFetcher::load(PageId page, const Snapshot& applied) {
  std::shared_ptr<PageFetch>& load = loads_[page];
  if (!load) {
    cache_.begin_load(page);
    load = fetch(page, applied);
  }
  return load;
}

// The ranking changes between tries, so ranks alone could miss the only available replica each
// time.
NodeId PageFetcher::choose_next_replica(Request& request) const {
  const Placement& placement = context_.get_placement();
  const PageId page = request.message.page;
  if ((placement.get_page_nodes(page) - request.tried_replicas).none()) {
    request.tried_replicas = {};
  }
  for (std::size_t rank = request.first_rank;; ++rank) {
    const NodeId node = ranking_.choose_replica(placement.get_page_replicas(page), rank);
    if (request.tried_replicas.test(get_node_index(node))) continue;
    request.tried_replicas.set(get_node_index(node));
    return node;
  }
}

void PageFetcher::send_request(Requests::iterator request) {
  Request& state = request->second;
  const NodeId replica = choose_next_replica(state);
  if (state.try_count < kReplicaCount) state.send_times.emplace_back(replica, context_.get_time());
  context_.send(replica, state.message);
  const std::size_t try_count = ++state.try_count;
  const Duration delay = std::max(kMinHedgeDelay, 4 * mean_latency_) * static_cast<int>(try_count);
  context_.get_loop().schedule(std::min(delay, kMaxHedgeDelay), [this, nonce = request->first,
                                                                 try_count] {
    const auto overdue = requests_.find(nonce);
    if (overdue == requests_.end() || overdue->second.try_count != try_count) return;
    if (context_.get_time() - overdue->second.start_time < kFetchTimeout ||
        try_count < kReplicaCount) {
      PROBE("pages.hedged_fetch");
      send_request(overdue);
    } else if (overdue->second.has_damaged_replica) {
      finish(overdue,
             make_error(ErrorCode::kDataCorrupted, "no available replica has page {:x} intact",
                        static_cast<std::uint64_t>(overdue->second.message.page)));
    } else {
      finish(overdue, make_error(ErrorCode::kUnavailable, "no replica of segment {} is available",
                                 get_segment(overdue->second.message.page)));
    }
  });
}

void PageFetcher::handle(NodeId sender, const PageReply& reply) {
  const auto request = requests_.find(reply.nonce);
  if (request == requests_.end()) return;
  Request& state = request->second;
  PageRef image = create_empty_page();
  const bool is_valid_image = apply_redo(make_exclusive(image), reply.image).has_value();
  const bool is_damaged = reply.status == PageReplyStatus::kDamaged || !is_valid_image;
  if (reply.status == PageReplyStatus::kDamaged && reply.version > 0 && is_valid_image) {
    state.fetch->partial_page = CommittedPage{image, reply.version, reply.origin};
  }
  state.has_damaged_replica |= is_damaged;
  bool is_found = reply.status == PageReplyStatus::kFound && !is_damaged;
  // An allocated page is seldom read before it is written, so a replica may have lost it (D5).
  if (is_found && reply.version == 0 && is_allocated_page(state.message.page)) {
    PROBE("pages.allocated_page_was_absent");
    is_found = state.absent_replicas.set(get_node_index(sender)).count() >= kQuorum;
  }
  if (is_found) {
    // A sample that included the hedge delay would raise that delay for as long as one replica
    // hangs.
    const auto sent = std::ranges::find(state.send_times, sender, &SendTime::first);
    if (sent != state.send_times.end()) {
      mean_latency_ = (15 * mean_latency_ + (context_.get_time() - sent->second)) / 16;
    }
    finish(request, CommittedPage{std::move(image), reply.version, reply.origin});
  } else if (reply.status == PageReplyStatus::kSnapshotTooOld &&
             ++state.too_old_count == kReplicaCount) {
    PROBE("pages.snapshot_too_old");
    finish(request, make_error(ErrorCode::kSnapshotTooOld, "snapshot too old"));
  } else if (state.try_count < kReplicaCount) {
    send_request(request);
  }
}

void PageFetcher::finish(Requests::iterator request, Result<CommittedPage> result) {
  const PageId page = request->second.message.page;
  const std::shared_ptr<PageFetch> fetch = std::move(request->second.fetch);
  requests_.erase(request);
  if (const auto load = loads_.find(page); load != loads_.end() && load->second == fetch) {
    loads_.erase(load);
    if (!result && fetch->partial_page) {
      cache_.finish_partial_load(page, *fetch->partial_page);
    } else {
      cache_.finish_load(page, result ? std::optional(*result) : std::nullopt);
    }
  }
  fetch->result = std::move(result);
  fetch->on_result.notify_all();
}

}  // namespace quorate
