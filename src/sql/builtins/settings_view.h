#pragma once

#include "sql/catalog/system_objects.h"

namespace quorate {

// Adds pg_settings.
void add_settings_view(SystemObjects& objects);

}  // namespace quorate
