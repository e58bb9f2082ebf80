#include "node/fault_controller.h"

namespace quorate {

std::string describe_fault(const Fault& fault) {
  switch (fault.kind) {
    case FaultKind::kDropOutgoing:
      return fmt::format("drop messages to {} peers", fault.peers.size());
    case FaultKind::kDropIncoming:
      return fmt::format("drop messages from {} peers", fault.peers.size());
    case FaultKind::kDelay:
      return fmt::format("delay messages to {} peers by {} ms", fault.peers.size(), fault.delay_ms);
    case FaultKind::kStallDisk:
      return "stall the disk";
    case FaultKind::kFillDisk:
      return "fill the disk";
    case FaultKind::kHeal:
      return "heal";
  }
  return "unknown";
}

FaultController::FaultController(EventLoop& loop, Network& network, const ClusterConfig& config,
                                 const NodeConfig& node, const SimulatedDelays& delays)
    : network_(loop, network), disk_injector_(loop) {
  for (const NodeConfig& peer : config.nodes) {
    if (peer.id == node.id) continue;
    Duration& delay = base_delays_[peer.id] = delays.send_delay;
    if (peer.zone != node.zone) delay += delays.zone_round_trip / 2;
    if (node.role == NodeRole::kWriter && peer.role == NodeRole::kWriter) delay += delays.cache_lag;
  }
  heal();
}

void FaultController::apply_fault(const Fault& fault) {
  if (fault.kind == FaultKind::kHeal) heal();
  if (fault.kind == FaultKind::kStallDisk) disk_injector_.set_condition(DiskCondition::kStalled);
  if (fault.kind == FaultKind::kFillDisk) disk_injector_.set_condition(DiskCondition::kFull);
  for (const NodeId peer : fault.peers) {
    // A peer that was added after this node started must be healed too.
    base_delays_.try_emplace(peer);
    LinkFaults& link = network_.get_faults(peer);
    if (fault.kind == FaultKind::kDropOutgoing) link.drops_outgoing = true;
    if (fault.kind == FaultKind::kDropIncoming) link.drops_incoming = true;
    if (fault.kind == FaultKind::kDelay) {
      link.send_delay = base_delays_[peer] + std::chrono::milliseconds(fault.delay_ms);
    }
  }
}

void FaultController::heal() {
  for (const auto& [peer, delay] : base_delays_) {
    network_.get_faults(peer) = {.send_delay = delay};
  }
  disk_injector_.set_condition(DiskCondition::kHealthy);
}

}  // namespace quorate
