#pragma once

#include "tests/simulation/sql/sql_programs.h"

namespace quorate::simulation {

Result<void> create_hot_rows(SqlClient& client);

// Increments one of two counters many times, in interactive transactions that it retries at once.
// Each stores the value that it has computed under a primary key, so a lost update gives 23505.
Result<void> increment_hot_rows(SqlClient& client, const SqlDataset& dataset);

}  // namespace quorate::simulation
