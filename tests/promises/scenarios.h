#pragma once

#include <map>
#include <string>

#include "tests/promises/fault_injector.h"

namespace quorate::promises {

// Injects one round of faults into a healthy cluster. The caller restores the cluster afterwards.
// No scenario loses or rolls back more than three storage nodes.
using Scenario = Result<void> (*)(FaultInjector&);

const std::map<std::string, Scenario>& get_scenarios();

}  // namespace quorate::promises
