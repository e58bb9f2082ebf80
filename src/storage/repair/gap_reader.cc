#include "storage/repair/gap_reader.h"

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxRequestCount = 4096;
constexpr std::uint64_t kTimeoutTicks = 50;

}  // namespace

bool GapReader::covers_gaps(SegmentId segment, const Snapshot& held) const {
  const auto [begin, end] = inventory_.get_gaps().equal_range(segment);
  return inventory_.contains(segment) && std::all_of(begin, end, [&](const auto& entry) {
           return held.includes(entry.second.missing);
         });
}

std::vector<NodeId> GapReader::find_sources(SegmentId segment) const {
  std::vector<NodeId> sources;
  for (const NodeId node : context_.get_placement().get_segment_replicas(segment)) {
    if (node == context_.get_self() || !progress_.has_recent_report(node)) continue;
    if (covers_gaps(segment, progress_.get_held(node, segment))) sources.push_back(node);
  }
  return sources;
}

bool GapReader::request_history(PageId page, HistoryHandler on_history) {
  const SegmentId segment = get_segment(page);
  const std::vector<NodeId> sources = find_sources(segment);
  if (sources.empty() || requests_.size() == kMaxRequestCount) return false;
  const Nonce nonce = context_.get_loop().generate_random();
  requests_[nonce] = {segment, context_.get_tick_count() + kTimeoutTicks, std::move(on_history)};
  // The writer has come here because the complete replicas do not answer it. Their disks may hang,
  // or only their links to the writer may have failed, so one source of each kind is asked.
  std::array<std::vector<NodeId>, 2> sources_by_kind;
  for (const NodeId node : sources) {
    sources_by_kind.at(progress_.is_complete(node, segment) ? 1 : 0).push_back(node);
  }
  for (const std::vector<NodeId>& nodes : sources_by_kind) {
    if (nodes.empty()) continue;
    context_.send(nodes[nonce % nodes.size()],
                  CopyPagesRequest{.nonce = nonce, .pages = {page, page}});
  }
  return true;
}

void GapReader::tick() {
  std::erase_if(requests_, [&](const auto& entry) {
    return context_.get_tick_count() >= entry.second.timeout_tick;
  });
}

void GapReader::handle(CopyPagesReply& reply) {
  if (!reply.damaged_ranges.empty()) return;
  auto request = requests_.extract(reply.nonce);
  if (!request || !covers_gaps(request.mapped().segment, reply.held)) return;
  PROBE("pages.read_across_gap");
  request.mapped().on_history(reply.pages.empty() ? "" : std::move(reply.pages.front().history));
}

}  // namespace quorate
