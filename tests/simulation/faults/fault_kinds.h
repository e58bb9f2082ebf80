#pragma once

#include <span>
#include <string_view>

#include "tests/simulation/faults/fault_context.h"

namespace quorate::simulation {

struct FaultKind {
  std::string_view name;
  // Starts the fault, on target if it suits the fault, and schedules its repair. Does nothing if
  // the budget does not permit the fault.
  void (*inject)(FaultContext& context, NodeId target) = nullptr;
  // The relative frequency, before each seed scales it.
  double weight = 1;
  // Whether the fault only delays, by too little for any node to be taken for dead.
  bool is_slowness = false;
};

std::span<const FaultKind> get_process_faults();
std::span<const FaultKind> get_network_faults();
std::span<const FaultKind> get_device_faults();
std::span<const FaultKind> get_store_faults();
std::span<const FaultKind> get_membership_faults();

// Returns whether a node sends the message to fill a gap or to repair pages.
inline bool is_copy_request(const Envelope& envelope) {
  return envelope.get_if<CopyPagesRequest>() != nullptr ||
         envelope.get_if<BackfillRequest>() != nullptr;
}

// Returns whether the store still lacks values that it has dropped without an error.
bool has_omitted_values(DeviceImage& image);

// Crashes node and restarts it after downtime.
void restart_node(FaultContext& context, NodeId node, Duration downtime);

// Wipes, rolls back or corrupts the device of a node that is down, if the budget permits.
void damage_device(FaultContext& context, NodeId node);

}  // namespace quorate::simulation
