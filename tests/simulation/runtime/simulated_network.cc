#include "tests/simulation/runtime/simulated_network.h"

#include <algorithm>
#include <utility>

namespace quorate::simulation {
namespace {}  // namespace

void SimulatedNetwork::unblock_link(NodeId sender, NodeId destination) {
  CHECK(get_link(sender, destination).block_count-- > 0);
}

void SimulatedNetwork::report_disconnect(NodeId peer, NodeId destination) {
  if (get_link(peer, destination).block_count > 0) return;
  scheduler_.schedule(draw_latency(peer, destination), [this, peer, destination] {
    NetworkEndpoint* const endpoint = endpoints_.at(get_node_index(destination));
    if (endpoint == nullptr || endpoint->receiver_ == nullptr) return;
    endpoint->loop_.post([endpoint, peer] { endpoint->receiver_->handle_disconnect(peer); });
  });
}

void SimulatedNetwork::inject(NodeId sender, NodeId destination, std::string message,
                              Duration delay) {
  deliver(sender, destination, {std::move(message)}, delay);
}

bool SimulatedNetwork::is_attached(const NetworkEndpoint& endpoint) const {
  return endpoints_.at(get_node_index(endpoint.node_)) == &endpoint;
}

void SimulatedNetwork::transmit(const NetworkEndpoint& endpoint, NodeId destination, Frame frame) {
  const NodeId sender = endpoint.node_;
  std::erase_if(frame, [&](const std::string& message) {
    if (!is_attached(endpoint)) return true;
    scheduler_.add_to_trace_hash(message);
    if (filter_ && !filter_(sender, destination, message)) return true;
    return sender != destination && !apply_faults(sender, destination, message);
  });
  if (frame.empty()) return;
  Time& arrival_time = get_link(sender, destination).last_arrival_time;
  arrival_time = std::max(arrival_time, scheduler_.get_time() + draw_latency(sender, destination));
  deliver(sender, destination, std::move(frame), arrival_time - scheduler_.get_time());
}

bool SimulatedNetwork::apply_faults(NodeId sender, NodeId destination, const std::string& message) {
  if (get_link(sender, destination).block_count > 0) return false;
  if (random_.draw_bool(conditions_.loss_probability)) return false;
  const bool is_reordered = random_.draw_bool(conditions_.reordering_probability);
  if (is_reordered || random_.draw_bool(conditions_.duplication_probability)) {
    inject(sender, destination, message,
           random_.draw_duration(100us, conditions_.max_reordering_delay));
  }
  return !is_reordered;
}

Duration SimulatedNetwork::draw_latency(NodeId sender, NodeId destination) {
  if (sender == destination) return {};
  return conditions_.latency + random_.draw_jitter(conditions_.jitter) +
         node_delays_.at(get_node_index(sender)) + node_delays_.at(get_node_index(destination));
}

void SimulatedNetwork::deliver(NodeId sender, NodeId destination, Frame frame, Duration delay) {
  scheduler_.schedule(delay, [this, sender, destination, frame = std::move(frame)]() mutable {
    NetworkEndpoint* const endpoint = endpoints_.at(get_node_index(destination));
    if (endpoint == nullptr || endpoint->receiver_ == nullptr) return;
    endpoint->loop_.post([this, endpoint, sender, frame = std::move(frame)] {
      for (const std::string& message : frame) {
        if (delivery_observer_) delivery_observer_(endpoint->node_, message);
        endpoint->receiver_->handle_message(sender, message);
      }
    });
  });
}

NetworkEndpoint::NetworkEndpoint(SimulatedNetwork& network, NodeId node, SimulatedEventLoop& loop)
    : network_(network), node_(node), loop_(loop) {
  CHECK(std::exchange(network_.endpoints_.at(get_node_index(node)), this) == nullptr,
        "node {} already has a process", get_node_index(node));
  loop_.set_output_task([this] { write_output(); });
}

void NetworkEndpoint::send(NodeId destination, std::string_view message) {
  CHECK(message.size() <= kMaxMessageBytes);
  buffers_.at(get_node_index(destination)).frame.emplace_back(message);
  mark_due(destination);
}

void NetworkEndpoint::mark_due(NodeId destination) {
  if (std::exchange(buffers_.at(get_node_index(destination)).is_due, true)) return;
  // Causes an iteration if the caller is outside one.
  if (due_destinations_.empty()) loop_.defer([] {});
  due_destinations_.push_back(destination);
}

void NetworkEndpoint::write_output() {
  // A crash during the output leaves an arbitrary subset of the frames sent.
  network_.random_.shuffle(due_destinations_);
  for (const NodeId destination : due_destinations_) {
    network_.transmit(*this, destination,
                      std::exchange(buffers_.at(get_node_index(destination)), {}).frame);
  }
  due_destinations_.clear();
}

}  // namespace quorate::simulation
