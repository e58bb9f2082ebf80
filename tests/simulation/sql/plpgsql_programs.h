#pragma once

#include "tests/simulation/sql/sql_programs.h"

namespace quorate::simulation {

// Returns get_sql_workload() with further programs in PL/pgSQL.
SqlWorkload get_plpgsql_workload();

}  // namespace quorate::simulation
