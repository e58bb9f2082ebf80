#pragma once

#include "sql/catalog/system_objects.h"

namespace quorate {

// Adds pg_cursors.
void add_cursor_table(SystemObjects& objects);

}  // namespace quorate
