#include "sql/plan/current_privileges.h"

#include <set>
#include <utility>

#include "sql/plan/privileges.h"

namespace quorate {
namespace {

// role is that of current_catalog. One of the catalogs can give a privilege through PUBLIC.
RoleSchema intersect_grants(RoleSchema role, const Catalog& old_catalog,
                            const Catalog& current_catalog) {
  std::set<Grant> grants(role.grants.begin(), role.grants.end());
  if (const auto* old_role = old_catalog.find_object<RoleSchema>(role.id))
    grants.insert(old_role->grants.begin(), old_role->grants.end());
  std::erase_if(grants, [&](Grant grant) {
    return !has_privilege(old_catalog, role.id, grant) ||
           !has_privilege(current_catalog, role.id, grant);
  });
  role.grants.assign(grants.begin(), grants.end());
  return role;
}

}  // namespace

std::shared_ptr<const Catalog> apply_current_privileges(
    const std::shared_ptr<const Catalog>& old_catalog, const Catalog& current_catalog) {
  const Catalog& shared_catalog = old_catalog->get_shared_part();
  if (&shared_catalog == &current_catalog.get_shared_part()) return old_catalog;
  Catalog::ObjectMap changes;
  for (const RoleSchema* role : shared_catalog.list_objects<RoleSchema>()) {
    changes[role->id] = nullptr;
  }
  for (const RoleSchema* role : current_catalog.list_objects<RoleSchema>()) {
    changes[role->id] = std::make_shared<const CatalogObject>(
        intersect_grants(*role, shared_catalog, current_catalog));
  }
  for (const RoutineSchema* routine : shared_catalog.list_objects<RoutineSchema>()) {
    const auto* current = current_catalog.find_object<RoutineSchema>(routine->id);
    if (!routine->is_public || (current != nullptr && current->is_public)) continue;
    RoutineSchema changed = *routine;
    changed.is_public = false;
    changes[routine->id] = std::make_shared<const CatalogObject>(std::move(changed));
  }
  return Catalog::derive_catalog(old_catalog, changes);
}

}  // namespace quorate
