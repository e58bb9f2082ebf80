#pragma once

#include "tests/simulation/sql/sql_programs.h"

namespace quorate::simulation {

// Transactions under quorate.on_conflict = wait that rely on PostgreSQL's row locks. With
// has_optimistic_clients, others run the same programs without waiting.
SqlWorkload get_wait_workload(bool has_optimistic_clients);

}  // namespace quorate::simulation
