#include <array>

#include "tests/simulation/faults/fault_kinds.h"

namespace quorate::simulation {
namespace {

constexpr std::size_t kMaxAddedNodeCount = 3;

void add_storage_node(FaultContext& context, NodeId /*target*/) {
  SimulatedCluster& cluster = context.cluster;
  if (cluster.get_storage_nodes().size() <
      cluster.get_options().storage_node_count + kMaxAddedNodeCount) {
    cluster.add_storage_node();
  }
}

void toggle_drain(FaultContext& context, NodeId target) {
  const NodeId node = context.draw_storage_nodes(target, 1).front();
  const Member* const member = context.cluster.get_placement().get_membership().find_member(node);
  if (member == nullptr) return;
  context.cluster.set_draining(context.draw_writer(target), node, !member->is_draining);
}

// The node is replaced while it runs, and the writer may stay with it on the old membership.
void isolate_until_replaced(FaultContext& context, NodeId target) {
  std::vector<NodeId> nodes = context.draw_storage_nodes(target, 2);
  if (context.random.draw_bool()) nodes.push_back(context.draw_writer(target));
  const Duration duration = context.cluster.get_options().engine.membership.replacement_delay +
                            context.random.draw_duration(500ms, 4s);
  const auto filter = context.cluster.add_filter([nodes](const Envelope& envelope) {
    return std::ranges::count(nodes, envelope.sender) ==
           std::ranges::count(nodes, envelope.destination);
  });
  context.schedule_repair(duration, [&context, filter] { context.cluster.remove_filter(filter); });
}

}  // namespace

std::span<const FaultKind> get_membership_faults() {
  static constexpr std::array kFaults = {
      FaultKind{"add_storage_node", add_storage_node, 3},
      FaultKind{"toggle_drain", toggle_drain, 5},
      FaultKind{"isolate_until_replaced", isolate_until_replaced, 1},
  };
  return kFaults;
}

}  // namespace quorate::simulation
