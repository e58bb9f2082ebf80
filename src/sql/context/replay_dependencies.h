#pragma once

#include <vector>

#include "sql/catalog/catalog.h"

namespace quorate {

// Returns whether statements of role_id that name relation_ids have the same meaning and the same
// privileges under both catalogs. If in doubt, returns false.
[[nodiscard]] bool have_same_dependencies(const Catalog& old_catalog, const Catalog& new_catalog,
                                          ObjectId role_id, std::vector<ObjectId> relation_ids);

}  // namespace quorate
