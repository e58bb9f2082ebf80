#include "sql/catalog/catalog.h"

#include <utility>

#include "base/overloaded.h"

namespace quorate {

ObjectId get_relation_id(const Relation& relation) {
  return std::visit(
      []<typename Alternative>(const Alternative& alternative) {
        if constexpr (std::is_same_v<Alternative, IndexReference>) {
          return alternative.index->id;
        } else {
          return alternative->id;
        }
      },
      relation);
}

Catalog::Catalog(const SystemObjects& system_objects, ObjectMap objects)
    : system_objects_(&system_objects), objects_(std::move(objects)) {
  for (const auto& [id, object] : objects_) {
    std::visit(
        Overloaded{[&](const RoleSchema& role) { roles_by_name_.emplace(role.name, &role); },
                   [&](const auto& schema) { relations_by_name_.emplace(schema.name, &schema); }},
        *object);
    if (const auto* table = std::get_if<TableSchema>(object.get())) add_table(*table);
  }
}

void Catalog::add_table(const TableSchema& table) {
  for (const IndexSchema& index : table.indexes) {
    if (index.kind == IndexKind::kRowId) continue;
    relations_by_name_.emplace(index.name, IndexReference{.table = &table, .index = &index});
  }
  for (const ForeignKey& foreign_key : table.foreign_keys) {
    referencing_keys_[foreign_key.parent_table_id].push_back(
        {.table = &table, .foreign_key = &foreign_key});
  }
}

std::optional<Relation> Catalog::find_relation(std::string_view namespace_name,
                                               std::string_view name) const {
  if (const VirtualTable* table = system_objects_->find_table(
          namespace_name.empty() ? kSystemNamespace : namespace_name, name)) {
    return table;
  }
  if (!namespace_name.empty() && namespace_name != kUserNamespace) return std::nullopt;
  const auto entry = relations_by_name_.find(std::string(name));
  if (entry == relations_by_name_.end()) return std::nullopt;
  return entry->second;
}

Result<Relation> Catalog::resolve_relation(std::string_view namespace_name,
                                           std::string_view name) const {
  if (const std::optional<Relation> relation = find_relation(namespace_name, name)) {
    return *relation;
  }
  return make_error(ErrorCode::kUndefinedTable, R"(relation "{}{}{}" does not exist)",
                    namespace_name, namespace_name.empty() ? "" : ".", name);
}

const RoleSchema* Catalog::find_role(std::string_view name) const {
  const auto entry = roles_by_name_.find(name);
  return entry == roles_by_name_.end() ? nullptr : entry->second;
}

std::span<const ForeignKeyReference> Catalog::get_referencing_keys(ObjectId table_id) const {
  const auto entry = referencing_keys_.find(table_id);
  if (entry == referencing_keys_.end()) return {};
  return entry->second;
}

}  // namespace quorate
