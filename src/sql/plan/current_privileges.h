#pragma once

#include <memory>

#include "sql/catalog/catalog.h"

namespace quorate {

// Returns old_catalog with the roles of current_catalog, and only those privileges that both
// catalogs give. A later grant must not apply to rows and definitions that have been removed.
[[nodiscard]] std::shared_ptr<const Catalog> apply_current_privileges(
    const std::shared_ptr<const Catalog>& old_catalog, const Catalog& current_catalog);

}  // namespace quorate
