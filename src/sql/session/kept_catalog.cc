#include "sql/session/kept_catalog.h"

#include <algorithm>

#include "sql/plan_cache/plan_properties.h"
#include "txn/conflict_error.h"

namespace quorate {
namespace {

// Returns whether the relation has the same definition in both catalogs, and no other has taken its
// name earlier in search_path.
bool is_same_relation(const Catalog& old_catalog, const Catalog& catalog, ObjectId id,
                      const SearchPath& search_path) {
  const CatalogObject* const object = old_catalog.find_any_object(id);
  if (object != catalog.find_any_object(id)) return false;
  if (object == nullptr) return true;
  const auto resolve_name = [&](const Catalog& source) -> ObjectId {
    const auto relation = source.find_relation("", get_object_name(*object), search_path);
    return relation ? get_relation_id(*relation) : 0;
  };
  return resolve_name(old_catalog) != id || resolve_name(catalog) == id;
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

}  // namespace

Result<void> check_kept_catalog(SessionContext& context, const Plan& plan) {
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
  // A plan does not list the routines, types and sequences that it can reach.
  if (has_same_objects<RoutineSchema>(old_catalog, *catalog) &&
      has_same_objects<TypeSchema>(old_catalog, *catalog) &&
      (!can_resolve_sequence_name(plan) || !has_replaced_sequence(old_catalog, *catalog)) &&
      std::ranges::all_of(plan.accesses, is_same, &RelationAccess::id) &&
      std::ranges::all_of(list_scanned_tables(plan), is_same, &TableSchema::id)) {
    return {};
  }
  return make_conflict_error("a concurrent schema change");
}

}  // namespace quorate
