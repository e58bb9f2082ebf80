#pragma once

#include <memory>

#include "sql/catalog/catalog.h"

namespace quorate {

// Returns old_catalog with the roles and privileges of current_catalog.
[[nodiscard]] std::shared_ptr<const Catalog> apply_current_privileges(
    const std::shared_ptr<const Catalog>& old_catalog, const Catalog& current_catalog);

}  // namespace quorate
