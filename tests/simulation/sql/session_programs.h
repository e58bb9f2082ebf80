#pragma once

#include "tests/simulation/sql/sql_programs.h"

namespace quorate::simulation {

// Programs that use notifications and table locks. They need create_session_tables.
std::span<const SqlProgram> get_session_programs();

Result<void> create_session_tables(SqlClient& client);
Result<void> verify_session_tables(SqlClient& client);

}  // namespace quorate::simulation
