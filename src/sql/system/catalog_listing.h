#pragma once

// The objects of a Catalog as PostgreSQL's system catalogs classify them. Each list points into
// context.catalog.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/statement_context.h"

namespace quorate {

// The OID of the only database.
inline constexpr ObjectId kDatabaseId = 1;

// OIDs that are fixed in PostgreSQL.
inline constexpr ObjectId kPgTypeId = 1247;
inline constexpr ObjectId kPgProcId = 1255;
inline constexpr ObjectId kPgClassId = 1259;
inline constexpr ObjectId kPgAttrdefId = 2604;
inline constexpr ObjectId kPgConstraintId = 2606;
inline constexpr ObjectId kPgNamespaceId = 2615;
inline constexpr ObjectId kPgTriggerId = 2620;
inline constexpr ObjectId kPgPublicationId = 6104;
inline constexpr ObjectId kPgExtensionId = 3079;
inline constexpr ObjectId kHeapAccessMethodId = 2;
inline constexpr ObjectId kBtreeAccessMethodId = 403;
inline constexpr ObjectId kDefaultCollationId = 100;
inline constexpr ObjectId kCCollationId = 950;
inline constexpr std::int32_t kUtf8EncodingId = 6;

using NamespaceEntry = NamedObject;

// Each value is the pg_class.relkind code.
enum class RelationKind : char {
  kTable = 'r',
  kIndex = 'i',
  kSequence = 'S',
  kView = 'v',
  kCompositeType = 'c'
};

struct RelationEntry {
  ObjectId id = 0;
  std::string_view name;
  std::string_view namespace_name;
  RelationKind kind = RelationKind::kTable;
  // Empty for an index or a sequence.
  std::span<const ColumnSchema> columns;
  // Set for a stored table and its indexes.
  const TableSchema* table = nullptr;
  const IndexSchema* index = nullptr;
  // In PostgreSQL, both tables of a foreign key have some.
  bool has_triggers = false;
  std::string_view comment;
};

struct ColumnEntry {
  RelationEntry relation;
  const ColumnSchema* column = nullptr;
  std::int16_t attribute_number = 0;
};

struct DefaultEntry : ColumnEntry {
  // Stands in for an OID, which a default does not have.
  ObjectId number = 0;
};

// Each value is the pg_constraint.contype code.
enum class ConstraintKind : char {
  kCheck = 'c',
  kForeignKey = 'f',
  kPrimaryKey = 'p',
  kUnique = 'u',
};

using ColumnList = std::vector<const ColumnSchema*>;

struct ConstraintEntry {
  ObjectId id = 0;
  std::string_view name;
  ConstraintKind kind = ConstraintKind::kCheck;
  const TableSchema* table = nullptr;
  ColumnList columns;
  // The index that enforces a key, or that a foreign key refers to, and its table.
  IndexReference index;
  const CheckConstraint* check = nullptr;
  const ForeignKey* foreign_key = nullptr;
  // For a foreign key, the column that each of columns refers to.
  ColumnList referenced_columns;
  // Set instead of table for the CHECK constraint of a domain.
  const TypeSchema* domain = nullptr;

  [[nodiscard]] bool is_validated() const {
    if (check != nullptr) return check->is_validated;
    return foreign_key == nullptr || foreign_key->is_validated;
  }
  [[nodiscard]] bool is_deferrable() const {
    return foreign_key != nullptr && foreign_key->timing != ConstraintTiming::kNotDeferrable;
  }
  [[nodiscard]] bool is_initially_deferred() const {
    return foreign_key != nullptr && foreign_key->timing == ConstraintTiming::kInitiallyDeferred;
  }
};

struct CommentEntry {
  ObjectId object_id = 0;
  // 0 for the relation itself.
  std::int16_t attribute_number = 0;
  std::string_view text;
  // The catalog table that lists the object.
  ObjectId class_id = kPgClassId;
};

struct OwnedSequenceEntry {
  const SequenceSchema* sequence = nullptr;
  const ColumnSchema* column = nullptr;
};

std::vector<NamespaceEntry> list_namespaces(const StatementContext& context);
std::vector<NamedObject> list_collations(const StatementContext& context);
// Includes the virtual tables.
std::vector<RelationEntry> list_relations(const StatementContext& context);
std::vector<ColumnEntry> list_columns(const StatementContext& context);
std::vector<DefaultEntry> list_defaults(const StatementContext& context);
std::vector<IndexReference> list_indexes(const StatementContext& context);
// The first lists those of tables.
std::vector<ConstraintEntry> list_constraints(const StatementContext& context);
std::vector<ConstraintEntry> list_domain_constraints(const Catalog& catalog);
std::vector<CommentEntry> list_comments(const StatementContext& context);
std::vector<OwnedSequenceEntry> list_owned_sequences(const StatementContext& context);
// Includes the superuser of the cluster file, but not PUBLIC.
std::vector<RoleSchema> list_roles(const StatementContext& context);

// Unlike a listing, these two take time that does not depend on the size of catalog.
std::optional<RelationEntry> find_relation_entry(const Catalog& catalog, ObjectId id);
std::optional<ConstraintEntry> find_constraint_entry(const Catalog& catalog, ObjectId id);

template <typename Entry>
std::optional<Entry> find_entry(const std::vector<Entry>& entries, ObjectId id) {
  const auto entry = std::ranges::find(entries, id, &Entry::id);
  return entry == entries.end() ? std::nullopt : std::optional(*entry);
}

template <typename Schema>
std::vector<const Schema*> list_schemas(const StatementContext& context) {
  return context.catalog->list_objects<Schema>();
}

// A column source for items that are tables, views or sequences.
inline constexpr auto kNamespaceOfItem = [](const auto* schema, const StatementContext& context) {
  return context.catalog->get_namespace_of(schema->id);
};
// A column source for items that point to a table.
inline constexpr auto kNamespaceOfTable = [](const auto& item, const StatementContext& context) {
  return context.catalog->get_namespace_of(item.table->id);
};
inline constexpr auto kCacheSizeOfSequence = [](const SequenceSchema* sequence,
                                                const StatementContext& context) {
  return context.catalog->find_cache_size(*sequence).value_or(1);
};

[[nodiscard]] std::string_view get_namespace_comment(const Catalog& catalog, ObjectId namespace_id);
[[nodiscard]] ColumnList get_index_columns(IndexReference index);
[[nodiscard]] ColumnList get_included_columns(IndexReference index);
// Returns the results of both.
[[nodiscard]] ColumnList get_index_attributes(IndexReference index);

// Returns pg_type.typname.
[[nodiscard]] std::string get_type_name(const StatementContext& context, TypeId type);
[[nodiscard]] ObjectId get_type_namespace_id(const Catalog& catalog, TypeId type);

// Returns pg_type.typstorage.
[[nodiscard]] char get_storage_code(TypeId type);

// Returns 0 for a type that has no collation.
[[nodiscard]] ObjectId get_collation_id(TypeId type);

// The default of an identity column does not count, and the expression of a generated one does.
[[nodiscard]] bool has_default(const ColumnEntry& entry);

[[nodiscard]] inline std::int16_t get_attribute_number(const ColumnSchema& column) {
  return static_cast<std::int16_t>(column.id + 1);
}

}  // namespace quorate
