#pragma once

#include "sql/catalog/system_objects.h"

namespace quorate {

// Adds pg_stat_activity, pg_stat_statements and their functions. They require that the
// StatementContext is a SessionContext.
void add_activity_objects(SystemObjects& objects);

}  // namespace quorate
