#include "protocol/placement.h"

#include <algorithm>
#include <map>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"

namespace quorate {
namespace {

constexpr unsigned kSlotShift = 43;
constexpr std::uint64_t kAllocatedFlag = std::uint64_t{1} << 47U;
static_assert(kSlotCount << kSlotShift <= kAllocatedFlag,
              "a page id must have room for every slot");

}  // namespace

PageId make_page_id(SegmentId segment, Slot slot, std::uint64_t page_number) {
  CHECK(page_number >> kSlotShift == 0);
  return PageId{std::uint64_t{segment} << kSegmentShift | kAllocatedFlag |
                std::uint64_t{slot} << kSlotShift | page_number};
}

bool is_allocated_page(PageId page) {
  return (static_cast<std::uint64_t>(page) & kAllocatedFlag) != 0;
}

std::optional<std::size_t> find_replica_index(const ReplicaSet& replicas, NodeId node) {
  const auto* const replica = std::ranges::find(replicas, node);
  if (replica == replicas.end()) return std::nullopt;
  return replica - replicas.begin();
}

Placement::Placement(Membership membership)
    : membership_(std::move(membership)),
      id_{.version = membership_.version, .checksum = compute_checksum(encode(membership_))} {
  for (const Member& member : membership_.members) {
    (member.info.slot ? writer_nodes_ : storage_nodes_).push_back(member.info.id);
  }

  NodeSet holders;
  for (const ReplicaGroup& group : membership_.groups) {
    GroupNodes& nodes = groups_.emplace_back();
    std::ranges::transform(group.replicas, nodes.replicas.begin(), &Assignment::node);
    for (const NodeId node : nodes.replicas) {
      nodes.voters.set(get_node_index(node));
    }
    nodes.holders = nodes.voters;
    for (const NodeId node : group.get_non_voters()) {
      nodes.holders.set(get_node_index(node));
    }
    holders |= nodes.holders;
  }

  std::map<std::vector<SegmentId>, std::vector<NodeId>> nodes_by_segments;
  for (const NodeId node : storage_nodes_) {
    if (holders.test(get_node_index(node))) {
      nodes_by_segments[get_stored_segments(node)].push_back(node);
    }
  }
  for (auto& [segments, nodes] : nodes_by_segments) {
    for (GroupNodes& group : groups_) {
      const auto is_holder = [&](NodeId node) { return group.holders.test(get_node_index(node)); };
      if (std::ranges::any_of(nodes, is_holder)) {
        group.class_indexes.push_back(node_classes_.size());
      }
    }
    node_classes_.push_back(std::move(nodes));
  }
}

MembershipVersion Placement::get_assignment_version(Slot slot, NodeId node) const {
  const std::optional<std::size_t> replica_index = find_log_replica(slot, node);
  return replica_index ? membership_.groups.at(slot).replicas.at(*replica_index).version : 0;
}

MembershipVersion Placement::get_promotion_version(NodeId node) const {
  MembershipVersion version = 0;
  for (const SegmentId segment : get_stored_segments(node)) {
    for (const Assignment& assignment : membership_.groups.at(segment).replicas) {
      if (assignment.node == node) version = std::max(version, assignment.version);
    }
  }
  return version;
}

std::vector<NodeId> Placement::get_segment_sources(SegmentId segment) const {
  const ReplicaSet& replicas = get_segment_replicas(segment);
  std::vector<NodeId> sources(replicas.begin(), replicas.end());
  for (const Retirement& retirement : get_group(segment).get_retirements()) {
    sources.push_back(retirement.predecessor.node);
  }
  return sources;
}

std::vector<SegmentId> Placement::get_stored_segments(NodeId node) const {
  std::vector<SegmentId> segments;
  for (std::size_t index = 0; index < groups_.size() && index < get_segment_count(); ++index) {
    if (groups_[index].holders.test(get_node_index(node))) segments.push_back(index);
  }
  return segments;
}

}  // namespace quorate
