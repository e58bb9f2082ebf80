#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <array>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/persistent_map.h"
#include "base/result.h"
#include "runtime/event_loop.h"
#include "sql/catalog/catalog_dependencies.h"
#include "sql/catalog/namespace.h"
#include "sql/catalog/object_option.h"
#include "sql/catalog/role.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/schema.h"
#include "sql/catalog/system_objects.h"

namespace quorate {

using CatalogObject =
    std::variant<TableSchema, ViewSchema, SequenceSchema, RoleSchema, TypeSchema, ObjectOption,
                 NamespaceSchema, ExtensionSchema, RoutineSchema, PublicationSchema>;

[[nodiscard]] ObjectId get_object_id(const CatalogObject& object);
[[nodiscard]] std::string_view get_object_name(const CatalogObject& object);
// Returns nothing unless object is a table, a view or a composite type.
[[nodiscard]] std::span<const ColumnSchema> get_object_columns(const CatalogObject& object);

struct IndexReference {
  const TableSchema* table = nullptr;
  const IndexSchema* index = nullptr;
};

struct ForeignKeyReference {
  const TableSchema* table = nullptr;
  const ForeignKey* foreign_key = nullptr;
};

// The objects that share PostgreSQL's relation namespace.
using Relation = std::variant<const TableSchema*, const ViewSchema*, const SequenceSchema*,
                              IndexReference, const VirtualTable*>;

[[nodiscard]] ObjectId get_relation_id(const Relation& relation);
[[nodiscard]] std::string_view get_relation_name(const Relation& relation);

// Returns the Schema that relation is, or nullptr.
template <typename Schema>
[[nodiscard]] const Schema* get_relation_as(const Relation& relation) {
  const auto* schema = std::get_if<const Schema*>(&relation);
  return schema == nullptr ? nullptr : *schema;
}

class Catalog;

// The schema changes of a transaction that is committing (sql/ddl/schema_proposal.h).
struct SchemaProposal {
  std::string id;
  // The affected tables with their new columns. Their constraints, NOT NULL included, are only the
  // new ones, and their new indexes are those that are not readable. A table without
  // additions has its old columns.
  std::shared_ptr<const Catalog> catalog;

  // The sessions of one thread share these two (see sql/context/table_freezer.h).
  // Set by the first write to a frozen table.
  mutable std::optional<MonotonicTime> wait_deadline;
  // A later catalog lacks the proposal.
  mutable bool has_ended = false;
};

// One version of the schema, which is immutable once it is shared. Pointers into it are valid for
// as long as it lives. A copy takes constant time, and shares all unchanged objects with the
// original.
class Catalog {
 public:
  using ObjectMap = absl::btree_map<ObjectId, std::shared_ptr<const CatalogObject>>;

  // system_objects must outlive the catalog.
  Catalog(const SystemObjects& system_objects, const ObjectMap& objects);

  // Inserts or replaces each object of changes, and erases those that are null.
  void apply_changes(const ObjectMap& changes);

  // Like apply_changes on a copy of catalog, but maintains its shared part. Either all or none of
  // the ids in changes are temporary.
  [[nodiscard]] static std::shared_ptr<const Catalog> derive_catalog(
      const std::shared_ptr<const Catalog>& catalog, const ObjectMap& changes);
  // Returns catalog without its temporary objects. Changes of those leave the result identical.
  [[nodiscard]] static std::shared_ptr<const Catalog> get_shared_part(
      const std::shared_ptr<const Catalog>& catalog) {
    return catalog->shared_part_ ? catalog->shared_part_ : catalog;
  }
  [[nodiscard]] const Catalog& get_shared_part() const {
    return shared_part_ ? *shared_part_ : *this;
  }
  [[nodiscard]] bool has_temporary_objects() const { return shared_part_ != nullptr; }
  // Includes their options.
  [[nodiscard]] ObjectMap list_temporary_objects() const;
  // Declares that this is a committed catalog, until the next apply_changes.
  void mark_committed(std::uint64_t change_count, std::vector<SchemaProposal> proposals);

  // Returns a copy whose lookups are recorded in dependencies, which must outlive it.
  [[nodiscard]] Catalog trace_lookups(CatalogDependencies& dependencies) const;

  // Returns whether the recorded lookups return the very same objects in this catalog as in other.
  [[nodiscard]] bool shares_dependencies(const Catalog& other,
                                         const CatalogDependencies& dependencies) const;

  // Returns whether public is the only namespace for user objects.
  [[nodiscard]] bool has_only_public_namespace() const { return has_only_public_namespace_; }

  [[nodiscard]] std::optional<ObjectId> find_namespace(std::string_view name) const;
  // Like find_namespace, but fails with kInvalidSchemaName.
  [[nodiscard]] Result<ObjectId> resolve_namespace(std::string_view name) const;
  // Returns the empty string if there is no such namespace.
  [[nodiscard]] std::string_view get_namespace_name(ObjectId namespace_id) const;

  // Both take a table, view, sequence or type.
  [[nodiscard]] ObjectId get_namespace_id_of(ObjectId object_id) const;
  [[nodiscard]] std::string_view get_namespace_of(ObjectId object_id) const {
    return get_namespace_name(get_namespace_id_of(object_id));
  }
  [[nodiscard]] std::string_view get_namespace_of(const Relation& relation) const;

  // Returns the ids of the objects of the given kinds in a namespace.
  template <typename... Schemas>
  [[nodiscard]] std::vector<ObjectId> list_member_ids(ObjectId namespace_id) const {
    std::vector<ObjectId> ids;
    const auto add_member = [&](const auto* schema) {
      if (get_namespace_id_of(schema->id) == namespace_id) ids.push_back(schema->id);
    };
    (std::ranges::for_each(list_objects<Schemas>(), add_member), ...);
    return ids;
  }

  // Returns the namespaces in which a name with this qualifier is searched.
  [[nodiscard]] SearchPath list_searched_namespaces(std::string_view namespace_name,
                                                    std::span<const ObjectId> search_path) const;

  // Here and below, an empty namespace_name searches pg_catalog, then search_path.
  [[nodiscard]] std::optional<Relation> find_relation(
      std::string_view namespace_name, std::string_view name,
      std::span<const ObjectId> search_path = kStoredSearchPath) const;

  // Like find_relation, but fails with kUndefinedTable or kFeatureNotSupported.
  [[nodiscard]] Result<Relation> resolve_relation(std::string_view namespace_name,
                                                  std::string_view name,
                                                  std::span<const ObjectId> search_path) const;

  // Returns the routines called name, in the order of their namespaces. Omits one whose input types
  // are those of a routine in an earlier namespace. A temporary one needs its namespace_name.
  [[nodiscard]] std::vector<const RoutineSchema*> list_routines(
      std::string_view namespace_name, std::string_view name,
      std::span<const ObjectId> search_path = kStoredSearchPath) const;

  // Returns nullptr if there is no such role.
  [[nodiscard]] const RoleSchema* find_role(std::string_view name) const;

  // Return nullptr if there is no such type.
  [[nodiscard]] const TypeSchema* find_type_schema(
      std::string_view namespace_name, std::string_view name,
      std::span<const ObjectId> search_path = kStoredSearchPath) const;
  [[nodiscard]] const TypeSchema* find_type_schema(TypeId type) const;

  // Like find_type_schema, but also finds the row type of a table or view.
  [[nodiscard]] std::optional<TypeId> find_user_type(std::string_view namespace_name,
                                                     std::string_view name,
                                                     std::span<const ObjectId> search_path) const;
  // Returns the TypeSchema, table or view that defines type or its element type, or nullptr.
  [[nodiscard]] const CatalogObject* find_type_object(TypeId type) const;
  // Returns the Type whose declared id is type, which must exist.
  [[nodiscard]] Type get_declared_type(TypeId type) const;
  // Returns the default of column, or else that of its domain.
  [[nodiscard]] std::string_view get_default_sql(const ColumnSchema& column) const;
  // Returns a built-in type, or a user type that exists.
  [[nodiscard]] std::optional<TypeId> find_type_by_oid(std::uint32_t oid) const;

  // Returns nullptr if there is no such object.
  [[nodiscard]] const CatalogObject* find_any_object(ObjectId id) const;
  // Returns all objects in creation order.
  [[nodiscard]] std::vector<const CatalogObject*> list_all_objects() const;

  // Returns nullptr if id is not an object of the kind Schema.
  template <typename Schema>
  [[nodiscard]] const Schema* find_object(ObjectId id) const {
    return std::get_if<Schema>(find_any_object(id));
  }

  // Returns the objects of one kind in creation order.
  template <typename Schema>
  [[nodiscard]] std::vector<const Schema*> list_objects() const {
    std::vector<const Schema*> schemas;
    record_listing();
    objects_by_kind_[CatalogObject(Schema()).index()].visit_values(
        [&](const CatalogObject* object) { schemas.push_back(std::get_if<Schema>(object)); });
    return schemas;
  }

  // Returns the table that has the index, constraint or trigger part_id, or nullptr.
  [[nodiscard]] const TableSchema* find_owning_table(ObjectId part_id) const;

  // Returns the sequences that columns of table_id own, in creation order.
  [[nodiscard]] std::span<const SequenceSchema* const> list_owned_sequences(
      ObjectId table_id) const;

  // Returns the foreign keys whose parent is table_id, in creation order.
  [[nodiscard]] std::span<const ForeignKeyReference> get_referencing_keys(ObjectId table_id) const;

  // Returns the options of owner in creation order.
  [[nodiscard]] std::span<const ObjectOption* const> list_options(OptionOwner owner) const;
  // Returns nullptr if owner has no option called name.
  [[nodiscard]] const ObjectOption* find_option(OptionOwner owner, std::string_view name) const;

  // Returns nullopt if sequence has no explicit CACHE.
  [[nodiscard]] std::optional<std::int64_t> find_cache_size(const SequenceSchema& sequence) const;

  // Returns the CatalogHeader::change_count of a committed catalog.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }
  [[nodiscard]] std::span<const SchemaProposal> get_proposals() const { return proposals_; }

  [[nodiscard]] const SystemObjects& get_system_objects() const { return *system_objects_; }

 private:
  // A namespace id and a name.
  using ScopedName = std::pair<ObjectId, std::string_view>;

  // These update every map but objects_.
  void update_lookup_maps(const CatalogObject& object, bool is_insertion);
  void update_table_parts(const TableSchema& table, bool is_insertion);
  void update_routine_list(const RoutineSchema& routine, bool is_insertion);

  void record_listing() const {
    if (dependencies_ != nullptr) dependencies_->includes_all_objects = true;
  }

  void record_name(ScopedName name) const;
  [[nodiscard]] const TypeSchema* find_named_type(ScopedName name) const;

  const SystemObjects* system_objects_;
  CatalogDependencies* dependencies_ = nullptr;
  std::uint64_t change_count_ = 0;
  bool has_only_public_namespace_ = true;
  std::vector<SchemaProposal> proposals_;
  // Null unless temporary_objects_ has an entry.
  std::shared_ptr<const Catalog> shared_part_;
  // Each is in objects_ too.
  PersistentMap<ObjectId, std::shared_ptr<const CatalogObject>> temporary_objects_;
  PersistentMap<ObjectId, std::shared_ptr<const CatalogObject>> objects_;
  std::array<PersistentMap<ObjectId, const CatalogObject*>, std::variant_size_v<CatalogObject>>
      objects_by_kind_;
  PersistentMap<ScopedName, Relation> relations_by_name_;
  PersistentMap<std::string_view, const RoleSchema*> roles_by_name_;
  PersistentMap<std::string_view, ObjectId> namespace_ids_by_name_;
  PersistentMap<ScopedName, const TypeSchema*> types_by_name_;
  PersistentMap<ScopedName, std::vector<const RoutineSchema*>> routines_by_name_;
  PersistentMap<TypeId, const TypeSchema*> types_by_id_;
  PersistentMap<ObjectId, const TableSchema*> tables_by_part_id_;
  PersistentMap<ObjectId, std::vector<const SequenceSchema*>> sequences_by_table_id_;
  PersistentMap<ObjectId, std::vector<ForeignKeyReference>> referencing_keys_;
  PersistentMap<OptionOwner, std::vector<const ObjectOption*>> options_by_owner_;
};

}  // namespace quorate
