#include "sql/context/deferred_constraints.h"

#include <algorithm>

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
      const std::optional<ObjectId> id = find_constraint(*table, name.name);
      if (id && catalog.get_namespace_id_of(table->id) == namespace_id)
        constraints.emplace_back(table, *id);
    }
    if (!constraints.empty()) return constraints;
  }
  return make_error(ErrorCode::kUndefinedObject, R"(constraint "{}" does not exist)", name.name);
}

}  // namespace

bool ConstraintModes::is_deferred(const ForeignKey& foreign_key) const {
  if (foreign_key.timing == ConstraintTiming::kNotDeferrable) return false;
  if (const auto entry = is_deferred_.find(foreign_key.id); entry != is_deferred_.end()) {
    return entry->second;
  }
  return are_all_deferred_.value_or(foreign_key.timing == ConstraintTiming::kInitiallyDeferred);
}

Result<void> ConstraintModes::set_modes(const StatementContext& context,
                                        const ast::SetConstraints& statement) {
  if (statement.names.empty()) {
    are_all_deferred_ = statement.is_deferred;
    is_deferred_.clear();
  }
  for (const ast::QualifiedName& name : statement.names) {
    for (const auto& [table, id] : TRY(resolve_constraints(context, name))) {
      const auto key = std::ranges::find(table->foreign_keys, id, &ForeignKey::id);
      if (statement.is_deferred &&
          (key == table->foreign_keys.end() || key->timing == ConstraintTiming::kNotDeferrable)) {
        return make_error(ErrorCode::kWrongObjectType, R"(constraint "{}" is not deferrable)",
                          name.name);
      }
      is_deferred_[id] = statement.is_deferred;
    }
  }
  return {};
}

}  // namespace quorate
