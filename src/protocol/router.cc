#include "protocol/router.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::uint32_t kMaxSilentIntervalCount = 2;

}  // namespace

void Router::handle(NodeId sender, LinkReport report) {
  if (sender == self_ || report.hop_counts.size() > kNodeIdLimit) return;
  add_routes(sender, report);
  peers_[sender] = {.report = std::move(report)};
}

void Router::add_routes(NodeId peer, const LinkReport& report) {
  if (!std::ranges::binary_search(report.heard_nodes, self_)) return;
  routes_[peer] = {.first_hop = peer, .hop_count = 1};
  for (std::size_t index = 0; index < report.hop_counts.size(); ++index) {
    const std::uint8_t remaining_count = report.hop_counts[index];
    if (remaining_count == 0 || remaining_count >= kMaxHopCount) continue;
    Route& route = routes_[static_cast<NodeId>(index)];
    if (route.hop_count == 0 || remaining_count + 1 < route.hop_count) {
      route = {.first_hop = peer, .hop_count = static_cast<std::uint8_t>(remaining_count + 1)};
    }
  }
  routes_[self_] = {};
}

bool Router::is_link_reported(NodeId peer, NodeId node) const {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end()) return false;
  const std::vector<std::uint8_t>& hop_counts = entry->second.report.hop_counts;
  return get_node_index(node) < hop_counts.size() && hop_counts[get_node_index(node)] == 1;
}

LinkReport Router::start_interval() {
  std::erase_if(peers_, [](const auto& entry) {
    return entry.second.silent_interval_count == kMaxSilentIntervalCount;
  });
  LinkReport report;
  routes_ = {};
  for (auto& [node, peer] : peers_) {
    ++peer.silent_interval_count;
    report.heard_nodes.push_back(node);
    add_routes(node, peer.report);
  }
  std::ranges::transform(routes_.get_values(), std::back_inserter(report.hop_counts),
                         &Route::hop_count);
  while (!report.hop_counts.empty() && report.hop_counts.back() == 0) {
    report.hop_counts.pop_back();
  }
  return report;
}

}  // namespace quorate
