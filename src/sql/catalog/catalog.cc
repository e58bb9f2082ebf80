#include "sql/catalog/catalog.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "runtime/time_slice.h"
#include "sql/catalog/postgres_catalog.h"
#include "types/enum_type.h"

namespace quorate {
namespace {

template <typename Key, typename Mapped>
void update_map(PersistentMap<Key, Mapped>& map, std::type_identity_t<Key> key,
                std::type_identity_t<Mapped> value, bool is_insertion) {
  is_insertion ? map.put_value(key, std::move(value)) : map.erase_key(key);
}

ObjectId get_element_id(ForeignKeyReference reference) {
  return reference.foreign_key->id;
}

ObjectId get_element_id(const auto* schema) {
  return schema->id;
}

// Keeps the list at key ordered by id.
template <typename Key, typename Element>
void update_list(PersistentMap<Key, std::vector<Element>>& map, Key key, Element element,
                 bool is_insertion) {
  std::vector<Element> list = map.get_value_or_default(key);
  const auto position = std::ranges::lower_bound(
      list, get_element_id(element), {}, [](Element other) { return get_element_id(other); });
  is_insertion ? list.insert(position, element) : list.erase(position);
  update_map(map, key, list, !list.empty());
}

template <typename Key, typename Element>
std::span<const Element> get_list(const PersistentMap<Key, std::vector<Element>>& map, Key key) {
  const std::vector<Element>* list = map.find_value(key);
  return list == nullptr ? std::span<const Element>() : *list;
}

// Calls visit_type for the type of each column, parameter and result of object.
void visit_value_types(auto& object, const auto& visit_type) {
  std::visit(
      [&](auto& schema) {
        if constexpr (requires { schema.columns; }) {
          for (auto& column : schema.columns) {
            visit_type(column.type);
          }
        } else if constexpr (requires { schema.result_type; }) {
          visit_type(schema.result_type);
          for (auto& parameter : schema.parameters) {
            visit_type(parameter.type);
          }
        }
      },
      object);
}

// Release 0.4.0 stored a column made from ARRAY(SELECT domain_value) with the domain of its
// elements as its own, and %TYPE copied that to routines. Returns a copy of object with the array
// of that domain, or null if it needs none.
std::shared_ptr<const CatalogObject> repair_array_domains(const Catalog& catalog,
                                                          const CatalogObject& object) {
  const auto has_element_domain = [&](Type type) {
    if (!type.is_domain() || !is_array_type(type.id) || is_array_type(type.domain)) return false;
    const auto* domain =
        std::get_if<TypeSchema>(catalog.find_any_object(get_type_object_id(type.domain)));
    return domain != nullptr && domain->base_type.id == get_scalar_type(type.id);
  };
  bool needs_repair = false;
  visit_value_types(object, [&](Type type) { needs_repair |= has_element_domain(type); });
  if (!needs_repair) return nullptr;
  const auto copy = std::make_shared<CatalogObject>(object);
  visit_value_types(*copy, [&](Type& type) {
    if (has_element_domain(type)) type.domain = *find_array_type(type.domain);
  });
  return copy;
}

}  // namespace

ObjectId get_object_id(const CatalogObject& object) {
  return std::visit([](const auto& schema) { return schema.id; }, object);
}

std::string_view get_object_name(const CatalogObject& object) {
  return std::visit([](const auto& schema) { return std::string_view(schema.name); }, object);
}

std::span<const ColumnSchema> get_object_columns(const CatalogObject& object) {
  return std::visit(
      [](const auto& schema) -> std::span<const ColumnSchema> {
        if constexpr (requires { schema.columns; }) return schema.columns;
        return {};
      },
      object);
}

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

std::string_view get_relation_name(const Relation& relation) {
  return std::visit(
      Overloaded{[](IndexReference reference) { return std::string_view(reference.index->name); },
                 [](const auto* schema) { return std::string_view(schema->name); }},
      relation);
}

Catalog::Catalog(const SystemObjects& system_objects, const ObjectMap& objects)
    : system_objects_(&system_objects) {
  apply_changes(objects);
}

void Catalog::apply_changes(const ObjectMap& changes) {
  mark_committed(0, {});
  // All old objects go first, because a name can pass from one object to another. An object is
  // entered and removed while the option with its namespace is present.
  for (const bool is_option : {false, true}) {
    for (const auto& [id, object] : changes) {
      const CatalogObject* old_object = find_any_object(id);
      if (old_object != nullptr && std::holds_alternative<ObjectOption>(*old_object) == is_option) {
        update_lookup_maps(*old_object, /*is_insertion=*/false);
      }
    }
  }
  for (const auto& [id, object] : changes) {
    yield_if_slice_expired();
    update_map(objects_, id, object, object != nullptr);
    if (is_temporary_id(id)) update_map(temporary_objects_, id, object, object != nullptr);
  }
  for (const bool is_option : {true, false}) {
    for (const auto& [id, object] : changes) {
      yield_if_slice_expired();
      if (object && std::holds_alternative<ObjectOption>(*object) == is_option) {
        const std::shared_ptr<const CatalogObject> repaired = repair_array_domains(*this, *object);
        if (repaired) objects_.put_value(id, repaired);
        update_lookup_maps(repaired ? *repaired : *object, /*is_insertion=*/true);
      }
    }
  }
  has_only_public_namespace_ = namespace_ids_by_name_.is_same_version({}) &&
                               temporary_objects_.is_same_version({}) &&
                               find_namespace(kPublicNamespace);
}

std::shared_ptr<const Catalog> Catalog::derive_catalog(
    const std::shared_ptr<const Catalog>& catalog, const ObjectMap& changes) {
  if (changes.empty()) return catalog;
  auto result = std::make_shared<Catalog>(*catalog);
  result->apply_changes(changes);
  if (!is_temporary_id(changes.begin()->first)) {
    if (catalog->shared_part_)
      result->shared_part_ = derive_catalog(catalog->shared_part_, changes);
    return result;
  }
  if (result->temporary_objects_.is_same_version({})) return get_shared_part(catalog);
  result->shared_part_ = get_shared_part(catalog);
  result->mark_committed(catalog->change_count_, catalog->proposals_);
  return result;
}

Catalog::ObjectMap Catalog::list_temporary_objects() const {
  ObjectMap objects;
  temporary_objects_.visit_values(
      [&](const auto& object) { objects.emplace(get_object_id(*object), object); });
  return objects;
}

void Catalog::mark_committed(std::uint64_t change_count, std::vector<SchemaProposal> proposals) {
  change_count_ = change_count;
  proposals_ = std::move(proposals);
}

void Catalog::update_lookup_maps(const CatalogObject& object, bool is_insertion) {
  update_map(objects_by_kind_[object.index()], get_object_id(object), &object, is_insertion);
  std::visit(
      Overloaded{[&](const RoleSchema& role) {
                   update_map(roles_by_name_, role.name, &role, is_insertion);
                 },
                 [&](const TypeSchema& schema) {
                   update_map(types_by_name_, {get_namespace_id_of(schema.id), schema.name},
                              &schema, is_insertion);
                   update_map(types_by_id_, schema.type, &schema, is_insertion);
                 },
                 [&](const NamespaceSchema& schema) {
                   update_map(namespace_ids_by_name_, schema.name, schema.id, is_insertion);
                 },
                 [&](const RoutineSchema& routine) { update_routine_list(routine, is_insertion); },
                 [](const ExtensionSchema& /*extension*/) {},
                 [](const PublicationSchema& /*publication*/) {},
                 [&](const ObjectOption& option) {
                   update_list(options_by_owner_, option.owner, &option, is_insertion);
                 },
                 [&](const auto& schema) {
                   update_map(relations_by_name_, {get_namespace_id_of(schema.id), schema.name},
                              &schema, is_insertion);
                 }},
      object);
  if (const auto* table = std::get_if<TableSchema>(&object))
    update_table_parts(*table, is_insertion);
  const auto* sequence = std::get_if<SequenceSchema>(&object);
  if (sequence != nullptr && sequence->owner_table_id != 0) {
    update_list(sequences_by_table_id_, sequence->owner_table_id, sequence, is_insertion);
  }
}

void Catalog::update_routine_list(const RoutineSchema& routine, bool is_insertion) {
  const ScopedName name{get_namespace_id_of(routine.id), routine.name};
  update_list(routines_by_name_, name, &routine, is_insertion);
  // The key must point into a routine that is still in the list.
  const std::vector<const RoutineSchema*> overloads = routines_by_name_.get_value_or_default(name);
  if (overloads.empty()) return;
  routines_by_name_.erase_key(name);
  routines_by_name_.put_value({name.first, overloads.front()->name}, overloads);
}

void Catalog::update_table_parts(const TableSchema& table, bool is_insertion) {
  for (const IndexSchema& index : table.indexes) {
    if (index.kind == IndexKind::kRowId) continue;
    update_map(relations_by_name_, {get_namespace_id_of(table.id), index.name},
               IndexReference{&table, &index}, is_insertion);
    update_map(tables_by_part_id_, index.id, &table, is_insertion);
  }
  for (const CheckConstraint& check : table.checks) {
    update_map(tables_by_part_id_, check.id, &table, is_insertion);
  }
  for (const TriggerSchema& trigger : table.triggers) {
    update_map(tables_by_part_id_, trigger.id, &table, is_insertion);
  }
  for (const ForeignKey& foreign_key : table.foreign_keys) {
    update_map(tables_by_part_id_, foreign_key.id, &table, is_insertion);
    update_list(referencing_keys_, foreign_key.parent_table_id,
                ForeignKeyReference{&table, &foreign_key}, is_insertion);
  }
}

Catalog Catalog::trace_lookups(CatalogDependencies& dependencies) const {
  Catalog traced = *this;
  traced.dependencies_ = &dependencies;
  return traced;
}

bool Catalog::shares_dependencies(const Catalog& other,
                                  const CatalogDependencies& dependencies) const {
  if (dependencies.includes_all_objects) return objects_.is_same_version(other.objects_);
  const auto shares_options = [&](ObjectId id) {
    return std::ranges::equal(list_options({id}), other.list_options({id}));
  };
  const auto shares_name = [&](ScopedName name) {
    return types_by_name_.get_value_or_default(name) ==
               other.types_by_name_.get_value_or_default(name) &&
           std::ranges::equal(get_list(routines_by_name_, name),
                              get_list(other.routines_by_name_, name));
  };
  return (!dependencies.includes_roles || roles_by_name_.is_same_version(other.roles_by_name_)) &&
         std::ranges::all_of(dependencies.names, shares_name) && shares_options(0) &&
         std::ranges::all_of(dependencies.object_ids, [&](ObjectId id) {
           return find_any_object(id) == other.find_any_object(id) && shares_options(id);
         });
}

void Catalog::record_name(ScopedName name) const {
  if (dependencies_ != nullptr) dependencies_->names.emplace(name.first, name.second);
}

const TypeSchema* Catalog::find_named_type(ScopedName name) const {
  record_name(name);
  return types_by_name_.get_value_or_default(name);
}

const CatalogObject* Catalog::find_any_object(ObjectId id) const {
  if (dependencies_ != nullptr) dependencies_->object_ids.insert(id);
  const auto* object = objects_.find_value(id);
  return object == nullptr ? nullptr : object->get();
}

std::vector<const CatalogObject*> Catalog::list_all_objects() const {
  record_listing();
  std::vector<const CatalogObject*> objects;
  objects_.visit_values([&](const auto& object) { objects.push_back(object.get()); });
  return objects;
}

const TableSchema* Catalog::find_owning_table(ObjectId part_id) const {
  record_listing();
  return tables_by_part_id_.get_value_or_default(part_id);
}

std::span<const SequenceSchema* const> Catalog::list_owned_sequences(ObjectId table_id) const {
  record_listing();
  return get_list(sequences_by_table_id_, table_id);
}

std::optional<ObjectId> Catalog::find_namespace(std::string_view name) const {
  if (const ObjectId* id = namespace_ids_by_name_.find_value(name)) return *id;
  const auto* entry = std::ranges::find(kBuiltInNamespaces, name, &NamedObject::name);
  if (entry == kBuiltInNamespaces.end() ||
      (entry->id == kPublicNamespaceId && find_option({}, kDroppedPublicOptionName) != nullptr)) {
    return std::nullopt;
  }
  return entry->id;
}

Result<ObjectId> Catalog::resolve_namespace(std::string_view name) const {
  if (const std::optional<ObjectId> id = find_namespace(name)) return *id;
  return make_error(ErrorCode::kInvalidSchemaName, R"(schema "{}" does not exist)", name);
}

std::string_view Catalog::get_namespace_name(ObjectId namespace_id) const {
  const auto* entry = std::ranges::find(kBuiltInNamespaces, namespace_id, &NamedObject::id);
  if (entry != kBuiltInNamespaces.end()) return entry->name;
  const auto* schema = find_object<NamespaceSchema>(namespace_id);
  return schema == nullptr ? std::string_view() : schema->name;
}

ObjectId Catalog::get_namespace_id_of(ObjectId object_id) const {
  const ObjectOption* option = find_option({object_id}, kNamespaceOptionName);
  ObjectId id = 0;
  return option != nullptr && absl::SimpleAtoi(option->value, &id) ? id : kPublicNamespaceId;
}

std::string_view Catalog::get_namespace_of(const Relation& relation) const {
  if (const auto* table = get_relation_as<VirtualTable>(relation)) return table->namespace_name;
  const auto* index = std::get_if<IndexReference>(&relation);
  return get_namespace_of(index != nullptr ? index->table->id : get_relation_id(relation));
}

SearchPath Catalog::list_searched_namespaces(std::string_view namespace_name,
                                             std::span<const ObjectId> search_path) const {
  if (namespace_name.empty()) return {search_path.begin(), search_path.end()};
  const std::optional<ObjectId> id = find_namespace(namespace_name);
  return id ? SearchPath{*id} : SearchPath();
}

std::optional<Relation> Catalog::find_relation(std::string_view namespace_name,
                                               std::string_view name,
                                               std::span<const ObjectId> search_path) const {
  SearchPath namespace_ids = list_searched_namespaces(namespace_name, search_path);
  if (namespace_name.empty()) {
    // In the definitions that earlier releases have stored, pg_cursors names a user's relation.
    namespace_ids.insert(name == "pg_cursors" ? namespace_ids.end() : namespace_ids.begin(),
                         kSystemNamespaceId);
  }
  for (const ObjectId namespace_id : namespace_ids) {
    if (is_system_namespace(namespace_id)) {
      if (const auto* table = system_objects_->find_table(get_namespace_name(namespace_id), name)) {
        return table;
      }
      continue;
    }
    const Relation* relation = relations_by_name_.find_value({namespace_id, name});
    if (relation == nullptr || std::holds_alternative<IndexReference>(*relation)) record_listing();
    if (relation == nullptr) continue;
    if (dependencies_ != nullptr) dependencies_->object_ids.insert(get_relation_id(*relation));
    return *relation;
  }
  return std::nullopt;
}

Result<Relation> Catalog::resolve_relation(std::string_view namespace_name, std::string_view name,
                                           std::span<const ObjectId> search_path) const {
  if (const std::optional<Relation> relation = find_relation(namespace_name, name, search_path)) {
    return *relation;
  }
  if (is_missing_system_table(namespace_name, name)) {
    return make_error(ErrorCode::kFeatureNotSupported, R"(system view "{}" is not supported)",
                      name);
  }
  return make_error(ErrorCode::kUndefinedTable, R"(relation "{}{}{}" does not exist)",
                    namespace_name, namespace_name.empty() ? "" : ".", name);
}

std::vector<const RoutineSchema*> Catalog::list_routines(
    std::string_view namespace_name, std::string_view name,
    std::span<const ObjectId> search_path) const {
  std::vector<const RoutineSchema*> routines;
  for (const ObjectId namespace_id : list_searched_namespaces(namespace_name, search_path)) {
    if (namespace_id == kTemporaryNamespaceId && namespace_name.empty()) continue;
    record_name({namespace_id, name});
    for (const RoutineSchema* routine :
         get_list(routines_by_name_, ScopedName{namespace_id, name})) {
      if (std::ranges::count(routines, routine->list_input_types(),
                             &RoutineSchema::list_input_types) == 0) {
        routines.push_back(routine);
      }
    }
  }
  return routines;
}

const RoleSchema* Catalog::find_role(std::string_view name) const {
  if (dependencies_ != nullptr) dependencies_->includes_roles = true;
  return roles_by_name_.get_value_or_default(name);
}

const TypeSchema* Catalog::find_type_schema(std::string_view namespace_name, std::string_view name,
                                            std::span<const ObjectId> search_path) const {
  for (const ObjectId namespace_id : list_searched_namespaces(namespace_name, search_path)) {
    if (const TypeSchema* schema = find_named_type({namespace_id, name})) return schema;
  }
  return nullptr;
}

const TypeSchema* Catalog::find_type_schema(TypeId type) const {
  const TypeSchema* const schema = types_by_id_.get_value_or_default(type);
  if (schema != nullptr && dependencies_ != nullptr) dependencies_->object_ids.insert(schema->id);
  return schema;
}

std::optional<TypeId> Catalog::find_user_type(std::string_view namespace_name,
                                              std::string_view name,
                                              std::span<const ObjectId> search_path) const {
  for (const ObjectId namespace_id : list_searched_namespaces(namespace_name, search_path)) {
    if (const TypeSchema* schema = find_named_type({namespace_id, name})) return schema->type;
    if (const std::optional<Relation> relation =
            find_relation(get_namespace_name(namespace_id), name)) {
      const TypeId type = make_user_type(UserTypeKind::kComposite, get_relation_id(*relation));
      if (find_type_object(type) != nullptr) return type;
    }
  }
  return std::nullopt;
}

const CatalogObject* Catalog::find_type_object(TypeId type) const {
  if (!is_user_type(type)) return nullptr;
  if (const TypeSchema* schema = find_type_schema(get_scalar_type(type)))
    return find_any_object(schema->id);
  if (get_user_type_kind(type) != UserTypeKind::kComposite) return nullptr;
  const CatalogObject* object = find_any_object(get_type_object_id(type));
  return std::get_if<TableSchema>(object) != nullptr || std::get_if<ViewSchema>(object) != nullptr
             ? object
             : nullptr;
}

Type Catalog::get_declared_type(TypeId type) const {
  if (get_user_type_kind(type) != UserTypeKind::kDomain) return {type};
  const Type base_type = find_type_schema(get_scalar_type(type))->base_type;
  return {is_array_type(type) ? get_type_info(base_type.id).array_type.value_or(base_type.id)
                              : base_type.id,
          base_type.typmod, type};
}

std::string_view Catalog::get_default_sql(const ColumnSchema& column) const {
  const TypeSchema* domain =
      column.type.is_domain() && column.default_sql.empty() && !column.is_generated()
          ? find_type_schema(column.type.domain)
          : nullptr;
  if (domain == nullptr) return column.default_sql;
  // The constraints of a domain apply to NULL too.
  return domain->default_sql.empty() ? std::string_view("NULL") : domain->default_sql;
}

std::optional<TypeId> Catalog::find_type_by_oid(std::uint32_t oid) const {
  const auto type = static_cast<TypeId>(oid);
  if (!is_user_type(type)) return quorate::find_type_by_oid(oid);
  return find_type_object(type) != nullptr ? std::optional(type) : std::nullopt;
}

std::span<const ForeignKeyReference> Catalog::get_referencing_keys(ObjectId table_id) const {
  record_listing();
  return get_list(referencing_keys_, table_id);
}

std::span<const ObjectOption* const> Catalog::list_options(OptionOwner owner) const {
  if (owner.scope != OptionOwner::Scope::kDefinition) record_listing();
  if (dependencies_ != nullptr) dependencies_->object_ids.insert(owner.object_id);
  return get_list(options_by_owner_, owner);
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
