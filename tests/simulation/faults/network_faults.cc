#include <array>

#include "tests/simulation/faults/fault_kinds.h"

namespace quorate::simulation {
namespace {

using Link = std::pair<NodeId, NodeId>;

void block_links(FaultContext& context, std::vector<Link> links, Duration duration) {
  SimulatedNetwork& network = context.cluster.get_network();
  for (const auto& [sender, destination] : links) {
    context.cluster.get_scheduler().print_trace("link {} -> {} is blocked for {:.3f} s",
                                                get_node_index(sender), get_node_index(destination),
                                                convert_to_seconds(duration));
    network.block_link(sender, destination);
  }
  context.schedule_repair(duration, [&network, links = std::move(links)] {
    for (const auto& [sender, destination] : links) {
      network.unblock_link(sender, destination);
    }
  });
}

// Separates side from the other nodes, in one direction or in both.
void isolate_nodes(FaultContext& context, const std::vector<NodeId>& side) {
  const Duration duration = context.draw_duration();
  if (!context.reserve_outage(side, duration)) return;
  const bool blocks_output = context.random.draw_bool(0.7);
  const bool blocks_input = !blocks_output || context.random.draw_bool(0.6);
  std::vector<Link> links;
  for (const NodeId outside : context.cluster.get_all_nodes()) {
    if (std::ranges::count(side, outside) > 0) continue;
    for (const NodeId inside : side) {
      if (blocks_output) links.emplace_back(inside, outside);
      if (blocks_input) links.emplace_back(outside, inside);
    }
  }
  block_links(context, std::move(links), duration);
}

void isolate_target(FaultContext& context, NodeId target) {
  isolate_nodes(context, {target});
}

void partition_cluster(FaultContext& context, NodeId target) {
  std::vector<NodeId> side = context.draw_storage_nodes(target, 3);
  if (context.random.draw_bool(0.7)) side.push_back(context.draw_writer(target));
  isolate_nodes(context, side);
}

// The storage nodes keep their links to each other and to the other writers.
void separate_writer_from_replicas(FaultContext& context, NodeId target) {
  const NodeId writer = context.draw_writer(target);
  std::vector<Link> links;
  for (const NodeId node : context.draw_storage_nodes(target, kReplicaCount - 1)) {
    links.push_back(context.random.draw_bool(0.7) ? Link(writer, node) : Link(node, writer));
  }
  block_links(context, std::move(links), context.draw_duration());
}

void block_random_links(FaultContext& context, NodeId /*target*/) {
  const std::vector<NodeId>& nodes = context.cluster.get_all_nodes();
  const Duration duration = context.draw_duration();
  if (!context.reserve_outage(nodes, duration)) return;
  std::vector<Link> links(context.random.draw_size(1, nodes.size() * nodes.size() / 2));
  for (Link& link : links) {
    link = {context.random.draw_element(nodes), context.random.draw_element(nodes)};
  }
  block_links(context, std::move(links), duration);
}

void block_writer_links(FaultContext& context, NodeId /*target*/) {
  std::vector<Link> links;
  for (const NodeId sender : context.cluster.get_writers()) {
    for (const NodeId destination : context.cluster.get_writers()) {
      links.emplace_back(sender, destination);
    }
  }
  block_links(context, std::move(links), 4 * context.draw_duration());
}

template <double NetworkConditions::* kProbability>
void raise_probability(FaultContext& context, NodeId /*target*/) {
  NetworkConditions& conditions = context.cluster.get_network().get_conditions();
  conditions.*kProbability = context.random.draw_log_uniform(0.005, 0.3);
  conditions.max_reordering_delay = context.random.draw_duration(1ms, 3s);
  context.schedule_repair(2 * context.draw_duration(),
                          [&conditions] { conditions.*kProbability = 0; });
}

void delay_node(FaultContext& context, NodeId target) {
  SimulatedNetwork& network = context.cluster.get_network();
  network.set_node_delay(target, context.random.draw_duration(1ms, 50ms));
  context.schedule_repair(context.draw_duration(),
                          [&network, target] { network.set_node_delay(target, {}); });
}

// Drops one type of message to or from some nodes, or holds it back until the fault ends.
void block_message_type(FaultContext& context, NodeId target) {
  const std::size_t type_index = context.random.draw_index(std::variant_size_v<Message>);
  const Duration duration = context.draw_duration();
  const bool hides_peers = type_index == Message(RestartRequest()).index() ||
                           type_index == Message(RestartReply()).index();
  if (hides_peers && !context.reserve_outage(context.cluster.get_storage_nodes(), duration)) return;
  std::vector<NodeId> nodes = context.draw_storage_nodes(target, kReplicaCount);
  if (context.random.draw_bool(0.3)) nodes = {context.draw_writer(target)};
  const bool holds_back = context.random.draw_bool();

  SimulatedCluster& cluster = context.cluster;
  const Time end_time = cluster.get_scheduler().get_time() + duration;
  cluster.get_scheduler().print_trace("{} is blocked for {:.3f} s",
                                      get_message_type_name(type_index),
                                      convert_to_seconds(duration));
  const auto filter = cluster.add_filter([=, &cluster](const Envelope& envelope) {
    if (envelope.message.index() != type_index ||
        std::ranges::count(nodes, envelope.sender) +
                std::ranges::count(nodes, envelope.destination) ==
            0) {
      return true;
    }
    if (holds_back) {
      cluster.get_network().inject(envelope.sender, envelope.destination,
                                   std::string(envelope.encoded),
                                   end_time - cluster.get_scheduler().get_time());
    }
    return false;
  });
  context.schedule_repair(duration, [&cluster, filter] { cluster.remove_filter(filter); });
}

// The hint is false: target is alive.
void reset_connections(FaultContext& context, NodeId target) {
  const double probability = context.random.draw_one_of({0.3, 1.0});
  for (const NodeId peer : context.cluster.get_all_nodes()) {
    if (peer == target || !context.random.draw_bool(probability)) continue;
    context.cluster.get_network().report_disconnect(target, peer);
    context.cluster.get_network().report_disconnect(peer, target);
  }
}

}  // namespace

std::span<const FaultKind> get_network_faults() {
  static constexpr std::array kFaults = {
      FaultKind{"isolate_target", isolate_target, 1},
      FaultKind{"partition_cluster", partition_cluster, 1},
      FaultKind{"separate_writer_from_replicas", separate_writer_from_replicas, 1.5},
      FaultKind{"block_random_links", block_random_links, 0.7},
      FaultKind{"block_message_type", block_message_type, 4},
      FaultKind{"lose_messages", raise_probability<&NetworkConditions::loss_probability>, 1},
      FaultKind{"duplicate_messages",
                raise_probability<&NetworkConditions::duplication_probability>, 1},
      FaultKind{"reorder_messages", raise_probability<&NetworkConditions::reordering_probability>,
                1},
      FaultKind{"reset_connections", reset_connections, 1},
      FaultKind{"block_writer_links", block_writer_links, 0.5, true},
      FaultKind{"delay_node", delay_node, 1, true},
  };
  return kFaults;
}

}  // namespace quorate::simulation
