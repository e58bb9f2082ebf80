#include "sql/context/deferred_constraints.h"

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/ddl/catalog_editor.h"

namespace quorate {
namespace {

// Returns the constraints called name, with their tables, in the first namespace that has any.
Result<std::vector<std::pair<const TableSchema*, ObjectId>>> resolve_constraints(
    const StatementContext& context, const ast::QualifiedName& name) {
  const Catalog& catalog = *context.catalog;
  std::vector<std::pair<const TableSchema*, ObjectId>> constraints;
  for (const ObjectId namespace_id :
       catalog.list_searched_namespaces(name.schema, context.get_search_path())) {
    for (const TableSchema* table : catalog.list_objects<TableSchema>()) {
      std::optional<ObjectId> id = find_constraint(*table, name.name);
      for (const TriggerSchema& trigger : table->triggers) {
        if (trigger.is_constraint && trigger.name == name.name) id = trigger.id;
      }
      if (id && catalog.get_namespace_id_of(table->id) == namespace_id)
        constraints.emplace_back(table, *id);
    }
    if (!constraints.empty()) return constraints;
  }
  return make_error(ErrorCode::kUndefinedObject, R"(constraint "{}" does not exist)", name.name);
}

// Returns id, a foreign key or trigger of table, and its counterparts in the partitions.
std::set<ObjectId> list_inheriting_ids(const Catalog& catalog, const TableSchema& table,
                                       ObjectId id) {
  std::set<ObjectId> ids = {id};
  const auto add_if_inheriting = [&](const auto& part) {
    if (ids.contains(part.inherited_id)) ids.insert(part.id);
  };
  for (const TableSchema* member : list_table_hierarchy(catalog, table)) {
    std::ranges::for_each(member->foreign_keys, add_if_inheriting);
    std::ranges::for_each(member->triggers, add_if_inheriting);
  }
  return ids;
}

}  // namespace

bool ConstraintModes::is_deferred(ObjectId id, ConstraintTiming timing) const {
  if (timing == ConstraintTiming::kNotDeferrable) return false;
  if (const auto entry = is_deferred_.find(id); entry != is_deferred_.end()) {
    return entry->second;
  }
  return are_all_deferred_.value_or(timing == ConstraintTiming::kInitiallyDeferred);
}

Result<void> ConstraintModes::set_modes(const StatementContext& context,
                                        const ast::SetConstraints& statement) {
  if (statement.names.empty()) {
    are_all_deferred_ = statement.is_deferred;
    is_deferred_.clear();
  }
  for (const ast::QualifiedName& name : statement.names) {
    for (const auto& [table, id] : TRY(resolve_constraints(context, name))) {
      const auto is_deferrable = [target_id = id](const auto& constraint) {
        return constraint.id == target_id && constraint.timing != ConstraintTiming::kNotDeferrable;
      };
      if (statement.is_deferred && std::ranges::none_of(table->foreign_keys, is_deferrable) &&
          std::ranges::none_of(table->triggers, is_deferrable)) {
        return make_error(ErrorCode::kWrongObjectType, R"(constraint "{}" is not deferrable)",
                          name.name);
      }
      for (const ObjectId member_id : list_inheriting_ids(*context.catalog, *table, id)) {
        is_deferred_[member_id] = statement.is_deferred;
      }
    }
  }
  return {};
}

}  // namespace quorate
