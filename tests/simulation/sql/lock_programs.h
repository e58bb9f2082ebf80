#pragma once

#include "tests/simulation/sql/sql_programs.h"

namespace quorate::simulation {

// Advisory locks and SKIP LOCKED.
SqlWorkload get_lock_workload();

}  // namespace quorate::simulation
