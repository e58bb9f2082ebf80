#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/result.h"

namespace quorate::simulation {

struct RunSummary {
  // Equal for equal seeds, in any process.
  std::uint32_t trace_hash = 0;
  // Transactions by outcome, faults by kind, and the virtual time.
  std::map<std::string, std::uint64_t> counters;
};

class FaultInjector;
class Simulation;

RunSummary summarize_run(Simulation& simulation, const FaultInjector& injector);

// Draws a cluster, a workload and faults from seed, runs them, repairs the faults and checks the
// result. A violation is returned, or fails a CHECK.
Result<RunSummary> run_seed(std::uint64_t seed, bool prints_trace = false);

}  // namespace quorate::simulation
