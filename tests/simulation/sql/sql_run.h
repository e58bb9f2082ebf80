#pragma once

#include "tests/simulation/random_run.h"
#include "tests/simulation/sql/sql_programs.h"

namespace quorate::simulation {

// Like run_seed, but the clients send SQL to sessions on the writers.
Result<RunSummary> run_sql_seed(std::uint64_t seed, bool prints_trace, const SqlWorkload& workload);

}  // namespace quorate::simulation
