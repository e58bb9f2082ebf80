#include "sql/catalog/catalog.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "types/enum_type.h"

namespace quorate {
namespace {

// Recognizes only the system views that applications commonly read.
bool is_postgres_system_view(std::string_view namespace_name, std::string_view name) {
  if (namespace_name == "information_schema") return true;
  return namespace_name != kUserNamespace &&
         (name.starts_with("pg_stat") || name.starts_with("pg_timezone_") || name == "pg_locks" ||
          name == "pg_proc" || name == "pg_sequences" || name == "pg_user");
}

}  // namespace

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

Catalog::Catalog(const SystemObjects& system_objects, ObjectMap objects, std::uint64_t change_count,
                 std::vector<SchemaProposal> proposals)
    : system_objects_(&system_objects),
      objects_(std::move(objects)),
      change_count_(change_count),
      proposals_(std::move(proposals)) {
  for (const auto& [id, object] : objects_) {
    std::visit(
        Overloaded{
            [&](const RoleSchema& role) { roles_by_name_.emplace(role.name, &role); },
            [&](const EnumSchema& schema) {
              enums_by_name_.emplace(schema.name, &schema);
              enums_by_type_.emplace(schema.type, &schema);
            },
            [&](const ObjectOption& option) { options_by_owner_[option.owner].push_back(&option); },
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
    std::vector<ForeignKeyReference>& keys = referencing_keys_[foreign_key.parent_table_id];
    const auto get_id = [](ForeignKeyReference key) { return key.foreign_key->id; };
    keys.insert(std::ranges::upper_bound(keys, foreign_key.id, {}, get_id),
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
  if (is_postgres_system_view(namespace_name, name)) {
    return make_error(ErrorCode::kFeatureNotSupported, R"(system view "{}" is not supported)",
                      name);
  }
  return make_error(ErrorCode::kUndefinedTable, R"(relation "{}{}{}" does not exist)",
                    namespace_name, namespace_name.empty() ? "" : ".", name);
}

const RoleSchema* Catalog::find_role(std::string_view name) const {
  const auto entry = roles_by_name_.find(name);
  return entry == roles_by_name_.end() ? nullptr : entry->second;
}

const EnumSchema* Catalog::find_enum(std::string_view name) const {
  const auto entry = enums_by_name_.find(name);
  return entry == enums_by_name_.end() ? nullptr : entry->second;
}

const EnumSchema* Catalog::find_enum(TypeId type) const {
  const auto entry = enums_by_type_.find(type);
  return entry == enums_by_type_.end() ? nullptr : entry->second;
}

Result<Type> Catalog::resolve_type(std::string_view name, std::span<const std::int32_t> modifiers,
                                   bool is_array) const {
  const EnumSchema* schema = find_enum(name);
  if (schema == nullptr && !is_built_in_type_name(name) && find_relation(kUserNamespace, name)) {
    return make_error(ErrorCode::kFeatureNotSupported, R"(the row type of "{}" is not supported)",
                      name);
  }
  if (schema == nullptr) return quorate::resolve_type(name, modifiers, is_array);
  if (!modifiers.empty()) {
    return make_error(ErrorCode::kSyntaxError, R"(type "{}" takes no modifier)", name);
  }
  return Type{is_array ? TRY(find_array_type(schema->type)) : schema->type};
}

std::optional<TypeId> Catalog::find_type_by_oid(std::uint32_t oid) const {
  const std::optional<TypeId> type = quorate::find_type_by_oid(oid);
  const bool is_undefined =
      type && is_enum_or_enum_array(*type) && find_enum(get_scalar_type(*type)) == nullptr;
  return is_undefined ? std::nullopt : type;
}

std::span<const ForeignKeyReference> Catalog::get_referencing_keys(ObjectId table_id) const {
  const auto entry = referencing_keys_.find(table_id);
  if (entry == referencing_keys_.end()) return {};
  return entry->second;
}

std::span<const ObjectOption* const> Catalog::list_options(OptionOwner owner) const {
  const auto entry = options_by_owner_.find(owner);
  if (entry == options_by_owner_.end()) return {};
  return entry->second;
}

const ObjectOption* Catalog::find_option(OptionOwner owner, std::string_view name) const {
  for (const ObjectOption* option : list_options(owner)) {
    if (option->name == name) return option;
  }
  return nullptr;
}

std::optional<std::int64_t> Catalog::find_cache_size(const SequenceSchema& sequence) const {
  const ObjectOption* option = find_option({sequence.id}, kCacheOptionName);
  std::int64_t size = 0;
  if (option == nullptr || !absl::SimpleAtoi(option->value, &size)) return std::nullopt;
  return size;
}

}  // namespace quorate
