#pragma once

#include <map>

#include "node/control.h"
#include "runtime/faulty_disk.h"
#include "runtime/faulty_network.h"

namespace quorate {

// Delays that last as long as the process and survive FaultKind::kHeal.
struct SimulatedDelays {
  // The round trip to a node in another zone. Each side delays its messages by half.
  Duration zone_round_trip{};
  // Added to the messages of a writer to other writers.
  Duration cache_lag{};
  // Added to every message that this node sends.
  Duration send_delay{};
};

[[nodiscard]] std::string describe_fault(const Fault& fault);

// The fault injection of one node of a local test cluster.
class FaultController {
 public:
  FaultController(EventLoop& loop, Network& network, const ClusterConfig& config,
                  const NodeConfig& node, const SimulatedDelays& delays);

  [[nodiscard]] Network& get_network() { return network_; }
  [[nodiscard]] DiskFaultInjector& get_disk_injector() { return disk_injector_; }

  void apply_fault(const Fault& fault);

 private:
  void heal();

  FaultyNetwork network_;
  DiskFaultInjector disk_injector_;
  std::map<NodeId, Duration> base_delays_;
};

}  // namespace quorate
