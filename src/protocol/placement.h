#pragma once

#include <bitset>
#include <optional>
#include <vector>

#include "page/page_id.h"
#include "protocol/topology.h"

namespace quorate {

// Every NodeId is less than this.
inline constexpr std::size_t kMaxNodeCount = 256;

// Indexed by NodeId.
using NodeSet = std::bitset<kMaxNodeCount>;

constexpr std::size_t get_node_index(NodeId node) {
  return static_cast<std::size_t>(node);
}

// A page id holds, from the top: the segment (16 bits), a flag that is clear for system trees, the
// allocating slot (4 bits) and that slot's page number (43 bits). A writer therefore allocates
// pages without a commit.
inline constexpr unsigned kSegmentShift = 48;

constexpr SegmentId get_segment(PageId page) {
  return static_cast<SegmentId>(static_cast<std::uint64_t>(page) >> kSegmentShift);
}

constexpr PageId get_first_page(SegmentId segment) {
  return PageId{std::uint64_t{segment} << kSegmentShift};
}

constexpr PageId get_last_page(SegmentId segment) {
  return PageId{static_cast<std::uint64_t>(get_first_page(segment + 1)) - 1};
}

constexpr PageId get_next_page(PageId page) {
  return PageId{static_cast<std::uint64_t>(page) + 1};
}

// Returns the index of node in replicas, if it is one of them.
std::optional<std::size_t> find_replica_index(const ReplicaSet& replicas, NodeId node);

// Maps segments and logs to storage nodes, two in each zone. A pure function of the topology.
class Placement {
 public:
  explicit Placement(Topology topology);

  [[nodiscard]] const Topology& get_topology() const { return topology_; }
  [[nodiscard]] const std::vector<NodeId>& get_storage_nodes() const { return storage_nodes_; }
  // Indexed by slot.
  [[nodiscard]] const std::vector<NodeId>& get_writer_nodes() const { return writer_nodes_; }

  [[nodiscard]] const ReplicaSet& get_log_replicas(Slot slot) const {
    return get_group(slot).replicas;
  }

  [[nodiscard]] const ReplicaSet& get_segment_replicas(SegmentId segment) const {
    return get_group(segment).replicas;
  }

  [[nodiscard]] const ReplicaSet& get_page_replicas(PageId page) const {
    return get_segment_replicas(get_segment(page));
  }

  [[nodiscard]] const NodeSet& get_page_nodes(PageId page) const {
    return get_group(get_segment(page)).nodes;
  }

  [[nodiscard]] bool stores_page(NodeId node, PageId page) const {
    return get_page_nodes(page).test(get_node_index(node));
  }

  // Partitions the storage nodes into classes whose members store the same segments, so that one
  // encoded message serves a class.
  [[nodiscard]] const std::vector<std::vector<NodeId>>& get_node_classes() const {
    return node_classes_;
  }

  // Stripes consecutive page numbers over the segments.
  [[nodiscard]] PageId make_page_id(Slot slot, std::uint64_t page_number) const;

 private:
  struct ReplicaGroup {
    ReplicaSet replicas{};
    NodeSet nodes;
  };

  [[nodiscard]] const ReplicaGroup& get_group(std::size_t index) const { return groups_.at(index); }

  Topology topology_;
  std::vector<NodeId> storage_nodes_;
  std::vector<NodeId> writer_nodes_;
  // Segment i and log i share group i.
  std::vector<ReplicaGroup> groups_;
  std::vector<std::vector<NodeId>> node_classes_;
};

}  // namespace quorate
