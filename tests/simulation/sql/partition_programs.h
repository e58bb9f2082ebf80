#pragma once

#include "tests/simulation/sql/sql_programs.h"

namespace quorate::simulation {

// Returns get_plpgsql_workload() with further programs on a partitioned table.
SqlWorkload get_partition_workload();

}  // namespace quorate::simulation
