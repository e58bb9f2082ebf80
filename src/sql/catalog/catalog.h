#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/result.h"
#include "sql/catalog/object_option.h"
#include "sql/catalog/role.h"
#include "sql/catalog/schema.h"
#include "sql/catalog/system_objects.h"

namespace quorate {

using CatalogObject =
    std::variant<TableSchema, ViewSchema, SequenceSchema, RoleSchema, EnumSchema, ObjectOption>;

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

// Returns the Schema that relation is, or nullptr.
template <typename Schema>
[[nodiscard]] const Schema* get_relation_as(const Relation& relation) {
  const auto* schema = std::get_if<const Schema*>(&relation);
  return schema == nullptr ? nullptr : *schema;
}

class Catalog;

// The new indexes and constraints of a transaction that is committing (sql/ddl/schema_proposal.h).
struct SchemaProposal {
  std::string id;
  // The affected tables with their new columns. Their constraints, NOT NULL included, are only the
  // new ones, and their new indexes are those that are not readable.
  std::shared_ptr<const Catalog> catalog;
};

// One immutable version of the schema. Pointers into it are valid for as long as it lives.
class Catalog {
 public:
  using ObjectMap = absl::btree_map<ObjectId, std::shared_ptr<const CatalogObject>>;

  // system_objects must outlive the catalog. The last two arguments are for a committed one.
  Catalog(const SystemObjects& system_objects, ObjectMap objects, std::uint64_t change_count = 0,
          std::vector<SchemaProposal> proposals = {});

  // An empty namespace_name searches pg_catalog, then public.
  [[nodiscard]] std::optional<Relation> find_relation(std::string_view namespace_name,
                                                      std::string_view name) const;

  // Like find_relation, but fails with kUndefinedTable or kFeatureNotSupported.
  [[nodiscard]] Result<Relation> resolve_relation(std::string_view namespace_name,
                                                  std::string_view name) const;

  // Returns nullptr if there is no such role.
  [[nodiscard]] const RoleSchema* find_role(std::string_view name) const;

  // Return nullptr if there is no such type.
  [[nodiscard]] const EnumSchema* find_enum(std::string_view name) const;
  [[nodiscard]] const EnumSchema* find_enum(TypeId type) const;

  // Like the functions of types/type.h, but including enumerated types.
  [[nodiscard]] Result<Type> resolve_type(std::string_view name,
                                          std::span<const std::int32_t> modifiers,
                                          bool is_array) const;
  [[nodiscard]] std::optional<TypeId> find_type_by_oid(std::uint32_t oid) const;

  // Returns nullptr if id is not an object of the kind Schema.
  template <typename Schema>
  [[nodiscard]] const Schema* find_object(ObjectId id) const {
    const auto entry = objects_.find(id);
    return entry == objects_.end() ? nullptr : std::get_if<Schema>(entry->second.get());
  }

  // Returns the objects of one kind in creation order.
  template <typename Schema>
  [[nodiscard]] std::vector<const Schema*> list_objects() const {
    std::vector<const Schema*> schemas;
    for (const auto& [id, object] : objects_) {
      if (const auto* schema = std::get_if<Schema>(object.get())) schemas.push_back(schema);
    }
    return schemas;
  }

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

  [[nodiscard]] const ObjectMap& get_objects() const { return objects_; }
  [[nodiscard]] const SystemObjects& get_system_objects() const { return *system_objects_; }

 private:
  void add_table(const TableSchema& table);

  const SystemObjects* system_objects_;
  ObjectMap objects_;
  std::uint64_t change_count_;
  std::vector<SchemaProposal> proposals_;
  absl::flat_hash_map<std::string, Relation> relations_by_name_;
  std::map<std::string_view, const RoleSchema*> roles_by_name_;
  std::map<std::string_view, const EnumSchema*> enums_by_name_;
  std::map<TypeId, const EnumSchema*> enums_by_type_;
  absl::flat_hash_map<ObjectId, std::vector<ForeignKeyReference>> referencing_keys_;
  std::map<OptionOwner, std::vector<const ObjectOption*>> options_by_owner_;
};

}  // namespace quorate
