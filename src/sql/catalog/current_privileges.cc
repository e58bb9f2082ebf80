#include "sql/catalog/current_privileges.h"

#include <utility>

namespace quorate {

std::shared_ptr<const Catalog> apply_current_privileges(
    const std::shared_ptr<const Catalog>& old_catalog, const Catalog& current_catalog) {
  const Catalog& shared_catalog = old_catalog->get_shared_part();
  if (&shared_catalog == &current_catalog.get_shared_part()) return old_catalog;
  Catalog::ObjectMap changes;
  for (const RoleSchema* role : shared_catalog.list_objects<RoleSchema>()) {
    changes[role->id] = nullptr;
  }
  for (const RoleSchema* role : current_catalog.list_objects<RoleSchema>()) {
    changes[role->id] = std::make_shared<const CatalogObject>(*role);
  }
  for (const RoutineSchema* routine : shared_catalog.list_objects<RoutineSchema>()) {
    const auto* current = current_catalog.find_object<RoutineSchema>(routine->id);
    const bool is_public = current != nullptr && current->is_public;
    if (is_public == routine->is_public) continue;
    RoutineSchema changed = *routine;
    changed.is_public = is_public;
    changes[routine->id] = std::make_shared<const CatalogObject>(std::move(changed));
  }
  return Catalog::derive_catalog(old_catalog, changes);
}

}  // namespace quorate
