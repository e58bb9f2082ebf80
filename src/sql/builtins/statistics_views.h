#pragma once

#include "sql/catalog/system_objects.h"

namespace quorate {

// Adds pg_stat_database and the other views that monitoring agents read.
void add_statistics_views(SystemObjects& objects);

}  // namespace quorate
