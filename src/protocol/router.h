#pragma once

#include <map>

#include "protocol/messages.h"
#include "protocol/placement.h"

namespace quorate {

// Finds paths around failed links from the nodes' LinkReports, by distance vectors. A path uses
// only links that work in both directions. Performs no I/O.
class Router {
 public:
  // Enough for any node of a writer's quorum to reach every other writer that has a quorum: through
  // the first writer and a node that both quorums contain.
  static constexpr std::uint8_t kMaxHopCount = 3;

  explicit Router(NodeId self) : self_(self) {}

  void handle(NodeId sender, LinkReport report);

  // Forgets the nodes that have missed several reports, and returns this node's next report.
  LinkReport start_interval();

  // Returns the first node of the shortest path, or nothing if the link works or there is no path.
  [[nodiscard]] std::optional<NodeId> find_relay(NodeId destination) const {
    const Route route = routes_.get_value(destination);
    return route.hop_count > 1 ? std::optional(route.first_hop) : std::nullopt;
  }

  // Returns whether a recent report of peer shows a link to node that works in both directions.
  [[nodiscard]] bool is_link_reported(NodeId peer, NodeId node) const;

 private:
  struct Route {
    NodeId first_hop{};
    // Zero if there is no path.
    std::uint8_t hop_count = 0;
  };

  struct Peer {
    LinkReport report;
    std::uint32_t silent_interval_count = 0;
  };

  void add_routes(NodeId peer, const LinkReport& report);

  NodeId self_;
  std::map<NodeId, Peer> peers_;
  NodeArray<Route> routes_;
};

}  // namespace quorate
