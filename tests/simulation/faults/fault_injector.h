#pragma once

#include <vector>

#include "tests/simulation/faults/fault_kinds.h"

namespace quorate::simulation {

enum class FaultProfile : std::uint8_t { kNone, kSlowness, kAll };

// Injects a random subset of the fault kinds until stopped, at random times or right after a random
// type of message, which puts them between the steps of commits, elections and restarts.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, Random random, FaultProfile profile);

  // Repairs every fault in effect and restarts every node.
  void stop();

  // Returns the storage nodes that have not recovered from damage to their devices.
  NodeSet get_lost_nodes() { return context_.budget.get_lost_nodes(); }

  [[nodiscard]] const std::map<std::string_view, std::uint64_t>& get_fault_counts() const {
    return fault_counts_;
  }

 private:
  struct Trigger {
    std::size_t type_index = 0;
    // The number of messages of the type that pass first.
    std::size_t skip_count = 0;
  };

  void schedule_step();
  void run_step();
  void save_old_images();
  void check_triggers(const Envelope& envelope);
  void inject_fault(NodeId target);

  Duration mean_interval_;
  FaultContext context_;
  std::vector<FaultKind> kinds_;
  std::vector<double> weights_;

  double trigger_probability_;
  // The probability that a trigger crashes the sender in the middle of its output.
  double interruption_probability_ = 0;
  std::vector<Trigger> triggers_;
  std::map<std::string_view, std::uint64_t> fault_counts_;
  bool is_stopped_ = false;
};

}  // namespace quorate::simulation
