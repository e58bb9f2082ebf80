#pragma once

#include "sql/catalog/system_objects.h"

namespace quorate {

// pg_replication_slots, pg_stat_replication, and the SQL functions on slots.
void add_replication_objects(SystemObjects& objects);

}  // namespace quorate
