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

// For duration, drops the selected messages, or holds them back until it has elapsed.
void block_messages(FaultContext& context, Duration duration,
                    SimulatedCluster::Filter is_selected) {
  SimulatedCluster& cluster = context.cluster;
  const Time end_time = cluster.get_scheduler().get_time() + duration;
  const auto filter =
      cluster.add_filter([&cluster, end_time, holds_back = context.random.draw_bool(),
                          is_selected = std::move(is_selected)](const Envelope& envelope) {
        if (!is_selected(envelope)) return true;
        if (holds_back) {
          cluster.get_network().inject(envelope.sender, envelope.destination,
                                       std::string(envelope.encoded),
                                       end_time - cluster.get_scheduler().get_time());
        }
        return false;
      });
  context.schedule_repair(duration, [&cluster, filter] { cluster.remove_filter(filter); });
}

// Blocks one type of message to and from some nodes.
void block_message_type(FaultContext& context, NodeId target) {
  const std::size_t type_index = context.random.draw_index(std::variant_size_v<Message>);
  const Duration duration = context.draw_duration();
  std::vector<NodeId> nodes = context.draw_storage_nodes(target, kReplicaCount);
  if (context.random.draw_bool(0.3)) nodes = {context.draw_writer(target)};
  context.cluster.get_scheduler().print_trace("{} is blocked for {:.3f} s",
                                              get_message_type_name(type_index),
                                              convert_to_seconds(duration));
  block_messages(context, duration,
                 [type_index, nodes = std::move(nodes)](const Envelope& envelope) {
                   return envelope.message.index() == type_index &&
                          (std::ranges::count(nodes, envelope.sender) > 0 ||
                           std::ranges::count(nodes, envelope.destination) > 0);
                 });
}

// Blocks a random share of the combinations of message type and link, so that each step of the
// protocol reaches a different set of nodes.
void block_types_per_link(FaultContext& context, NodeId /*target*/) {
  using Channel = std::tuple<std::size_t, NodeId, NodeId>;
  block_messages(context, 4 * context.draw_duration(),
                 [random = context.random.fork(), share = context.random.draw_log_uniform(0.1, 0.5),
                  is_blocked = std::map<Channel, bool>()](const Envelope& envelope) mutable {
                   const Channel channel = {envelope.message.index(), envelope.sender,
                                            envelope.destination};
                   return is_blocked.try_emplace(channel, random.draw_bool(share)).first->second;
                 });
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

// Makes a live writer compete with the replicas for its log, while messages reach only some of
// them.
void provoke_elections(FaultContext& context, NodeId target) {
  const NodeId writer = context.draw_writer(target);
  block_types_per_link(context, writer);
  const Duration duration = context.random.draw_duration(50ms, 2s);
  block_messages(context, duration, [writer](const Envelope& envelope) {
    return envelope.sender == writer && envelope.get_if<Heartbeat>() != nullptr;
  });
  reset_connections(context, writer);
}

}  // namespace

std::span<const FaultKind> get_network_faults() {
  static constexpr std::array kFaults = {
      FaultKind{"isolate_target", isolate_target, 1},
      FaultKind{"partition_cluster", partition_cluster, 1},
      FaultKind{"separate_writer_from_replicas", separate_writer_from_replicas, 1.5},
      FaultKind{"block_random_links", block_random_links, 0.7},
      FaultKind{"block_message_type", block_message_type, 4},
      FaultKind{"block_types_per_link", block_types_per_link, 2},
      FaultKind{"provoke_elections", provoke_elections, 2},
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
