#pragma once

#include "tests/simulation/sql/sql_programs.h"

namespace quorate::simulation {

// The programs of get_sql_workload, and others that combine them with errors inside savepoints,
// SKIP LOCKED and migrations of several statements. Each seed draws its TransactionLimits.
SqlWorkload get_mixed_workload();

}  // namespace quorate::simulation
