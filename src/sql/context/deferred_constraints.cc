#include "sql/context/deferred_constraints.h"

#include <algorithm>

#include "sql/ddl/catalog_editor.h"

namespace quorate {

bool ConstraintModes::is_deferred(const ForeignKey& foreign_key) const {
  if (foreign_key.timing == ConstraintTiming::kNotDeferrable) return false;
  if (const auto entry = is_deferred_.find(foreign_key.id); entry != is_deferred_.end()) {
    return entry->second;
  }
  return are_all_deferred_.value_or(foreign_key.timing == ConstraintTiming::kInitiallyDeferred);
}

Result<void> ConstraintModes::set_modes(const Catalog& catalog,
                                        const ast::SetConstraints& statement) {
  if (statement.names.empty()) {
    are_all_deferred_ = statement.is_deferred;
    is_deferred_.clear();
  }
  for (const ast::QualifiedName& name : statement.names) {
    bool is_found = false;
    for (const TableSchema* table : catalog.list_objects<TableSchema>()) {
      const std::optional<ObjectId> id = find_constraint(*table, name.name);
      if (!id || (!name.schema.empty() && name.schema != kUserNamespace)) continue;
      const auto key = std::ranges::find(table->foreign_keys, *id, &ForeignKey::id);
      if (statement.is_deferred &&
          (key == table->foreign_keys.end() || key->timing == ConstraintTiming::kNotDeferrable)) {
        return make_error(ErrorCode::kWrongObjectType, R"(constraint "{}" is not deferrable)",
                          name.name);
      }
      is_deferred_[*id] = statement.is_deferred;
      is_found = true;
    }
    if (!is_found) {
      return make_error(ErrorCode::kUndefinedObject, R"(constraint "{}" does not exist)",
                        name.name);
    }
  }
  return {};
}

}  // namespace quorate
