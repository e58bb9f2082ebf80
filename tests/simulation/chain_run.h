#pragma once

#include "tests/simulation/random_run.h"

namespace quorate::simulation {

// Like run_seed, but each writer runs bursts of transactions that share leaves and rarely keys. So
// most lost votes are in the middle of a chain of undecided versions (W16).
Result<RunSummary> run_chain_seed(std::uint64_t seed, bool prints_trace);

}  // namespace quorate::simulation
