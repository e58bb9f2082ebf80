#include "sql/session/kept_catalog.h"

#include <algorithm>

#include "sql/plan_cache/plan_properties.h"
#include "txn/conflict_error.h"

namespace quorate {
namespace {

// Returns whether another relation has taken the name of object earlier in search_path.
bool is_shadowed(const Catalog& old_catalog, const Catalog& catalog, const CatalogObject& object,
                 const SearchPath& search_path) {
  const ObjectId id = get_object_id(object);
  const auto resolve_name = [&](const Catalog& source) -> ObjectId {
    const auto relation = source.find_relation("", get_object_name(object), search_path);
    return relation ? get_relation_id(*relation) : 0;
  };
  const ObjectId new_id = resolve_name(catalog);
  return resolve_name(old_catalog) == id && new_id != 0 && new_id != id;
}

bool is_same_relation(const Catalog& old_catalog, const Catalog& catalog, ObjectId id,
                      const SearchPath& search_path) {
  const CatalogObject* const object = old_catalog.find_any_object(id);
  return object == catalog.find_any_object(id) &&
         (object == nullptr || !is_shadowed(old_catalog, catalog, *object, search_path));
}

template <typename Schema>
bool has_same_objects(const Catalog& old_catalog, const Catalog& catalog) {
  return std::ranges::equal(old_catalog.list_objects<Schema>(), catalog.list_objects<Schema>());
}

// Returns whether the name of a sequence now belongs to another relation.
bool has_replaced_sequence(const Catalog& old_catalog, const Catalog& catalog) {
  return std::ranges::any_of(
      old_catalog.list_objects<SequenceSchema>(), [&](const SequenceSchema* sequence) {
        const auto relation =
            catalog.find_relation(old_catalog.get_namespace_of(sequence->id), sequence->name);
        return relation && get_relation_id(*relation) != sequence->id;
      });
}

template <typename Schema>
bool has_shadowed_object(const Catalog& old_catalog, const Catalog& catalog,
                         const SearchPath& search_path) {
  return std::ranges::any_of(old_catalog.list_objects<Schema>(), [&](const Schema* object) {
    const Schema* const successor = catalog.find_object<Schema>(object->id);
    return successor != nullptr && successor->name == object->name &&
           is_shadowed(old_catalog, catalog, *old_catalog.find_any_object(object->id), search_path);
  });
}

}  // namespace

Result<void> check_kept_catalog(SessionContext& context, const Plan* plan) {
  const ExecutionState& execution = context.transaction_state.execution;
  const std::unique_ptr<Transaction> newest = TRY(context.independent_runner->begin({}));
  if (newest->get_schema_version() == execution.snapshot_schema_version) return {};
  const std::shared_ptr<const Catalog> catalog = TRY(context.shared.catalogs.get_catalog(*newest));
  const Catalog& old_catalog = execution.snapshot_catalog->get_shared_part();
  if (catalog->get_change_count() == old_catalog.get_change_count()) return {};
  const SearchPath search_path = context.get_search_path();
  const auto is_same = [&](ObjectId id) {
    return is_same_relation(old_catalog, *catalog, id, search_path);
  };
  // A plan does not list the routines, types and sequences that it can reach, nor the relations of
  // a stable routine. A change of those relations themselves fails their reads and writes.
  const bool may_resolve_relation = plan == nullptr || plan->calls_stable_routine;
  const bool may_resolve_sequence = plan != nullptr && can_resolve_sequence_name(*plan);
  const bool has_other_relation =
      may_resolve_relation &&
      (has_shadowed_object<TableSchema>(old_catalog, *catalog, search_path) ||
       has_shadowed_object<ViewSchema>(old_catalog, *catalog, search_path));
  const bool has_other_sequence =
      may_resolve_sequence &&
      (has_replaced_sequence(old_catalog, *catalog) ||
       has_shadowed_object<SequenceSchema>(old_catalog, *catalog, search_path));
  if (!has_other_relation && !has_other_sequence &&
      has_same_objects<RoutineSchema>(old_catalog, *catalog) &&
      has_same_objects<TypeSchema>(old_catalog, *catalog) &&
      (plan == nullptr ||
       (std::ranges::all_of(plan->accesses, is_same, &RelationAccess::id) &&
        std::ranges::all_of(list_scanned_tables(*plan), is_same, &TableSchema::id)))) {
    return {};
  }
  return make_conflict_error("a concurrent schema change");
}

}  // namespace quorate
