#pragma once

#include <array>
#include <functional>
#include <string>
#include <vector>

#include "protocol/placement.h"
#include "runtime/network.h"
#include "tests/simulation/runtime/simulated_event_loop.h"

namespace quorate::simulation {

// Every simulated NodeId is less than this.
inline constexpr std::size_t kNodeIdLimit = 32;

struct NetworkConditions {
  // The one-way latency of a frame is uniform in [latency, latency + jitter]. A link delivers its
  // frames in order.
  Duration latency = 200us;
  Duration jitter = 300us;
  // Probabilities per message.
  double loss_probability = 0;
  double duplication_probability = 0;
  double reordering_probability = 0;
  // A reordered message or a duplicate is delayed by up to this, even past a restart.
  Duration max_reordering_delay = 100ms;
};

class NetworkEndpoint;

// The directed links between all nodes.
class SimulatedNetwork {
 public:
  // Sees every message that leaves a process, before faults apply. Returns false to drop it.
  using Filter = std::function<bool(NodeId sender, NodeId destination, std::string_view message)>;
  // Sees every message just before the process of destination handles it.
  using DeliveryObserver = std::function<void(NodeId destination, std::string_view message)>;

  SimulatedNetwork(Scheduler& scheduler, Random random) : scheduler_(scheduler), random_(random) {}

  void set_filter(Filter filter) { filter_ = std::move(filter); }
  void set_delivery_observer(DeliveryObserver observer) {
    delivery_observer_ = std::move(observer);
  }
  NetworkConditions& get_conditions() { return conditions_; }

  // A link drops everything while it has more block_link than unblock_link calls.
  void block_link(NodeId sender, NodeId destination) {
    ++get_link(sender, destination).block_count;
  }
  void unblock_link(NodeId sender, NodeId destination);

  // Adds delay to every frame to and from node.
  void set_node_delay(NodeId node, Duration delay) {
    node_delays_.at(get_node_index(node)) = delay;
  }

  // Tells destination that its connection to peer was reset, if the link from peer is not blocked.
  void report_disconnect(NodeId peer, NodeId destination);

  // Drops everything to and from the current process of node, including the rest of the output
  // that it is writing. Callable from the filter.
  void detach(NodeId node) { endpoints_.at(get_node_index(node)) = nullptr; }

  // Delivers message after delay, bypassing the filter and all faults.
  void inject(NodeId sender, NodeId destination, std::string message, Duration delay = {});

 private:
  friend class NetworkEndpoint;
  using Frame = std::vector<std::string>;

  struct Link {
    int block_count = 0;
    Time last_arrival_time{};
  };

  Link& get_link(NodeId sender, NodeId destination) {
    return links_.at(get_node_index(sender)).at(get_node_index(destination));
  }
  [[nodiscard]] bool is_attached(const NetworkEndpoint& endpoint) const;
  void transmit(const NetworkEndpoint& endpoint, NodeId destination, Frame frame);
  // Returns true if message remains in its frame.
  bool apply_faults(NodeId sender, NodeId destination, const std::string& message);
  Duration draw_latency(NodeId sender, NodeId destination);
  void deliver(NodeId sender, NodeId destination, Frame frame, Duration delay);

  Scheduler& scheduler_;
  Random random_;
  NetworkConditions conditions_;
  Filter filter_;
  DeliveryObserver delivery_observer_;
  std::array<NetworkEndpoint*, kNodeIdLimit> endpoints_{};
  std::array<Duration, kNodeIdLimit> node_delays_{};
  std::vector<std::array<Link, kNodeIdLimit>> links_{kNodeIdLimit};
};

// The Network of one process. It receives the messages for its node until it is destroyed.
class NetworkEndpoint final : public Network {
 public:
  NetworkEndpoint(SimulatedNetwork& network, NodeId node, SimulatedEventLoop& loop);
  NetworkEndpoint(const NetworkEndpoint&) = delete;
  NetworkEndpoint& operator=(const NetworkEndpoint&) = delete;
  ~NetworkEndpoint() override { network_.detach(node_); }

  void set_receiver(MessageReceiver& receiver) override { receiver_ = &receiver; }
  void send(NodeId destination, std::string_view message) override;

 private:
  friend class SimulatedNetwork;

  struct Buffer {
    SimulatedNetwork::Frame frame;
    bool is_due = false;
  };

  void mark_due(NodeId destination);
  void write_output();

  SimulatedNetwork& network_;
  NodeId node_;
  SimulatedEventLoop& loop_;
  MessageReceiver* receiver_ = nullptr;
  std::array<Buffer, kNodeIdLimit> buffers_;
  std::vector<NodeId> due_destinations_;
};

}  // namespace quorate::simulation
