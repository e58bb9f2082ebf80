#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/node_context.h"

namespace quorate {

// Tells from the storage nodes' reports whether this writer can commit.
class StorageMonitor {
 public:
  StorageMonitor(const NodeContext& context, Slot slot) : context_(context), slot_(slot) {}

  void record_status(NodeId sender, const MemberStatus& status);

  // Returns why some commits cannot succeed, or nothing if all can.
  [[nodiscard]] std::optional<std::string> find_commit_obstacle() const;

  // Return the nodes that have reported that capability within max_age_ticks.
  [[nodiscard]] NodeSet get_voting_nodes(std::uint64_t max_age_ticks) const {
    return select_nodes(&NodeState::voting_expiry, max_age_ticks);
  }
  [[nodiscard]] NodeSet get_appending_nodes(std::uint64_t max_age_ticks) const {
    return select_nodes(&NodeState::appending_expiry, max_age_ticks);
  }

 private:
  // Each capability counts until the given tick, so that brief back pressure does not show.
  struct NodeState {
    std::uint64_t reporting_expiry = 0;
    std::uint64_t voting_expiry = 0;
    std::uint64_t appending_expiry = 0;
    std::vector<SegmentId> incomplete_segments;
  };

  [[nodiscard]] NodeSet select_nodes(std::uint64_t NodeState::* expiry,
                                     std::uint64_t max_age_ticks) const;
  template <typename Predicate>
  [[nodiscard]] std::size_t count_nodes(const ReplicaSet& nodes, Predicate is_counted) const;

  const NodeContext& context_;
  Slot slot_;
  std::map<NodeId, NodeState> nodes_;
};

}  // namespace quorate
