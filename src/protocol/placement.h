#pragma once

#include <bitset>
#include <limits>
#include <optional>
#include <vector>

#include "page/page_id.h"
#include "protocol/membership.h"
#include "protocol/node_set.h"

namespace quorate {

// A page id holds, from the top: the segment (16 bits), a flag that is clear for system trees, the
// allocating slot (4 bits) and that slot's page number (43 bits). A writer therefore allocates
// pages without a commit.
inline constexpr unsigned kSegmentShift = 48;

inline constexpr PageId kLastPage{std::numeric_limits<std::uint64_t>::max()};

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

PageId make_page_id(SegmentId segment, Slot slot, std::uint64_t page_number);

// Returns false for the root of a system tree.
bool is_allocated_page(PageId page);

// Returns the index of node in replicas, if it is one of them.
std::optional<std::size_t> find_replica_index(const ReplicaSet& replicas, NodeId node);

// One version of the membership, indexed for routing. At version 0, which has no groups, only the
// queries that take a NodeId or no argument may be used.
class Placement {
 public:
  explicit Placement(Membership membership);

  [[nodiscard]] const Membership& get_membership() const { return membership_; }
  [[nodiscard]] MembershipId get_id() const { return id_; }
  [[nodiscard]] MembershipVersion get_version() const { return id_.version; }
  [[nodiscard]] std::uint32_t get_segment_count() const { return membership_.segment_count; }
  [[nodiscard]] const std::vector<NodeId>& get_storage_nodes() const { return storage_nodes_; }
  [[nodiscard]] const std::vector<NodeId>& get_writer_nodes() const { return writer_nodes_; }

  [[nodiscard]] const ReplicaSet& get_log_replicas(Slot slot) const {
    return groups_.at(slot).replicas;
  }

  [[nodiscard]] std::optional<std::size_t> find_log_replica(Slot slot, NodeId node) const {
    if (groups_.empty()) return std::nullopt;
    return find_replica_index(get_log_replicas(slot), node);
  }

  // Returns the version that made node a replica of the log, or 0 if it is none.
  [[nodiscard]] MembershipVersion get_assignment_version(Slot slot, NodeId node) const;

  // Returns the latest version that made node a replica of a segment, or 0 if it is none.
  [[nodiscard]] MembershipVersion get_promotion_version(NodeId node) const;

  [[nodiscard]] const ReplicaSet& get_segment_replicas(SegmentId segment) const {
    return groups_.at(segment).replicas;
  }

  // Returns the nodes from which the segment can be copied: its replicas and any retired node.
  [[nodiscard]] std::vector<NodeId> get_segment_sources(SegmentId segment) const;

  // group_index is a segment or a slot.
  [[nodiscard]] const ReplicaGroup& get_group(std::size_t group_index) const {
    return membership_.groups.at(group_index);
  }

  [[nodiscard]] const ReplicaSet& get_page_replicas(PageId page) const {
    return get_segment_replicas(get_segment(page));
  }

  // Returns the nodes whose votes on page count.
  [[nodiscard]] const NodeSet& get_page_nodes(PageId page) const {
    return groups_.at(get_segment(page)).voters;
  }

  // Holds for the replicas, the learner and the retired node.
  [[nodiscard]] bool stores_page(NodeId node, PageId page) const {
    return groups_.at(get_segment(page)).holders.test(get_node_index(node));
  }

  // Returns, in ascending order, the segments whose pages node stores.
  [[nodiscard]] std::vector<SegmentId> get_stored_segments(NodeId node) const;

  // Partitions the nodes that hold any group into classes whose members store the same segments, so
  // that one encoded message serves a class.
  [[nodiscard]] const std::vector<std::vector<NodeId>>& get_node_classes() const {
    return node_classes_;
  }

  // Returns the indexes of the classes that store page.
  [[nodiscard]] const std::vector<std::size_t>& get_page_classes(PageId page) const {
    return groups_.at(get_segment(page)).class_indexes;
  }
  // Returns the indexes of the classes that include a replica of the log, or its non-voter.
  [[nodiscard]] const std::vector<std::size_t>& get_log_classes(Slot slot) const {
    return groups_.at(slot).class_indexes;
  }

 private:
  struct GroupNodes {
    ReplicaSet replicas{};
    NodeSet voters;
    NodeSet holders;
    std::vector<std::size_t> class_indexes;
  };

  Membership membership_;
  MembershipId id_;
  std::vector<NodeId> storage_nodes_;
  std::vector<NodeId> writer_nodes_;
  std::vector<GroupNodes> groups_;
  std::vector<std::vector<NodeId>> node_classes_;
};

}  // namespace quorate
