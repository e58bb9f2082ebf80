#pragma once

// Every index column has the default B-tree operator class of its type.

#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/catalog/system_objects.h"

namespace quorate {

// Returns pg_index.indclass.
[[nodiscard]] std::vector<ObjectId> list_operator_class_ids(IndexReference index);

// Lists only the classes that an index uses.
void add_pg_opclass(SystemObjects& objects);

}  // namespace quorate
