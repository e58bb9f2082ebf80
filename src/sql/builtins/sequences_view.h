#pragma once

#include "sql/catalog/system_objects.h"

namespace quorate {

// Adds pg_sequence and pg_sequences.
void add_sequences_view(SystemObjects& objects);

}  // namespace quorate
