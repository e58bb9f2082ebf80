#pragma once

#include <map>
#include <string>

#include "tests/promises/fault_injector.h"

namespace quorate::promises {

struct Scenario {
  // Injects one round of faults into a healthy cluster. The caller restores the cluster afterwards.
  // At its end, at most three replicas of a segment are lost or rolled back.
  Result<void> (*inject_round)(FaultInjector&) = nullptr;
  // The cluster has three storage nodes in each zone, and replaces a failed one within seconds.
  bool has_spare_nodes = false;
  // Lines that are added to the cluster file.
  const char* settings = nullptr;
};

const std::map<std::string, Scenario>& get_scenarios();

}  // namespace quorate::promises
