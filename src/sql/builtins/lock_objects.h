#pragma once

#include "sql/catalog/system_objects.h"

namespace quorate {

// Adds the advisory lock functions and pg_locks. They require that the StatementContext is a
// SessionContext.
void add_lock_objects(SystemObjects& objects);

}  // namespace quorate
