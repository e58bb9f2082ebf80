#pragma once

#include "sql/catalog/system_objects.h"

namespace quorate {

// Adds pg_catalog.quorate_restore_script, which only a superuser can read: the steps that rebuild
// the database of the reader's snapshot in an empty one, in order.
//
//   stage       Consecutive steps with the same value form a stage.
//   table_name  Quoted, or empty. Steps of one stage with different values can run concurrently.
//   statement   SQL, or NULL where the rows of table_name are to be loaded.
void add_restore_script_table(SystemObjects& objects);

}  // namespace quorate
