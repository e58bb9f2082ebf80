#pragma once

// The definitions of database objects. These structs are also the stored catalog format:
// catalog_codec.h says how they may change.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "page/page_id.h"
#include "types/size_limits.h"
#include "types/user_type.h"

namespace quorate {

// Identifies a table, index, view, sequence or constraint, and is its PostgreSQL OID. Never reused.
using ObjectId = std::uint32_t;

inline constexpr ObjectId kFirstUserObjectId = 16384;
// The ids from here on are never stored. Each session has its own, for its objects in pg_temp.
inline constexpr ObjectId kFirstTemporaryObjectId = 15U << 24U;

constexpr bool is_temporary_id(ObjectId id) {
  return id >= kFirstTemporaryObjectId;
}

inline constexpr std::string_view kPublicNamespace = "public";
inline constexpr std::string_view kSystemNamespace = "pg_catalog";

enum class IdentityKind : std::uint8_t { kNone, kByDefault, kAlways };

struct ColumnSchema {
  std::string name;
  Type type;
  // The column's field in stored rows, and its PostgreSQL attnum minus one. Never reused within a
  // table, so adding or dropping a column rewrites no row.
  std::uint16_t id = 0;
  bool is_not_null = false;
  // An SQL expression, or empty for NULL. Serial and identity columns call nextval here.
  std::string default_sql;
  IdentityKind identity = IdentityKind::kNone;
  // For a generated column, an immutable SQL expression over the columns that are not generated.
  std::string generation_sql;
  // The stored encoding of the value in rows that are older than the column. Absent for NULL.
  std::optional<std::string> initial_value;
  // Here and below, the text of COMMENT ON.
  std::string comment;

  [[nodiscard]] bool is_generated() const { return !generation_sql.empty(); }
};

// An immutable expression over the columns of a table, whose value an index stores.
struct KeyExpression {
  // Only name and type are set.
  ColumnSchema result;
  std::string sql;
};

struct IndexColumn {
  static constexpr std::uint16_t kExpression = 0xFFFF;

  // An index into TableSchema::columns, or kExpression.
  std::uint16_t column_index = 0;
  bool is_descending = false;
  bool are_nulls_first = false;
  // Set for kExpression.
  std::optional<KeyExpression> expression;
};

enum class IndexKind : std::uint8_t {
  // The clustered index of a table without a primary key. It has no columns and no name.
  kRowId,
  kPrimaryKey,
  kUniqueConstraint,
  kUnique,
  kNonUnique,
};

struct IndexSchema {
  ObjectId id = 0;
  std::string name;
  IndexKind kind = IndexKind::kRowId;
  TreeId tree = TreeId::kNone;
  std::vector<IndexColumn> columns;
  // An online build starts with both false, and sets them in this order (sql/ddl/index_build.h).
  bool is_maintained = true;
  bool is_readable = true;
  // Each writer inserts into a key range of its own (see sql/table/index_shards.h). Never unique.
  bool is_sharded = false;
  // An immutable boolean expression that selects the rows of a partial index, or empty.
  std::string predicate_sql;
  // The columns that predicate_sql and the key expressions read.
  std::vector<std::uint16_t> expression_inputs;
  std::string comment;
  // NULLS NOT DISTINCT: a key with a NULL is unique too, and is stored like any other.
  bool are_nulls_equal = false;
  // The columns of INCLUDE. Entries do not hold them, so a scan reads them from the row.
  std::vector<std::uint16_t> included_columns;
  // Here and below, the part of the partitioned table from which a partition inherits this, or 0.
  ObjectId inherited_id = 0;

  [[nodiscard]] bool is_clustered() const { return kind <= IndexKind::kPrimaryKey; }
  [[nodiscard]] bool is_unique() const { return kind != IndexKind::kNonUnique && !columns.empty(); }
  [[nodiscard]] bool is_constraint() const {
    return kind == IndexKind::kPrimaryKey || kind == IndexKind::kUniqueConstraint;
  }
  // Returns whether the index has a predicate or a key expression. A constraint has neither.
  [[nodiscard]] bool has_expressions() const;
  // Returns the columns that determine a row's entry: the key columns, then expression_inputs.
  [[nodiscard]] std::vector<std::uint16_t> get_column_indexes() const;
};

struct CheckConstraint {
  ObjectId id = 0;
  std::string name;
  // A boolean SQL expression over the columns of the table.
  std::string sql;
  // False while rows that are older than the constraint are unchecked.
  bool is_validated = true;
  ObjectId inherited_id = 0;
};

enum class ReferentialAction : std::uint8_t {
  kNoAction,
  kRestrict,
  kCascade,
  kSetNull,
  kSetDefault
};

constexpr bool changes_rows(ReferentialAction action) {
  return action != ReferentialAction::kNoAction && action != ReferentialAction::kRestrict;
}

// When a constraint is checked, unless SET CONSTRAINTS says otherwise.
enum class ConstraintTiming : std::uint8_t {
  kNotDeferrable,
  kInitiallyImmediate,
  kInitiallyDeferred
};

struct ForeignKey {
  ObjectId id = 0;
  std::string name;
  // Indexes into the referencing table's columns, one for each column of the parent index.
  std::vector<std::uint16_t> column_indexes;
  ObjectId parent_table_id = 0;
  ObjectId parent_index_id = 0;
  ReferentialAction on_delete = ReferentialAction::kNoAction;
  ReferentialAction on_update = ReferentialAction::kNoAction;
  // False while rows that are older than the constraint are unchecked.
  bool is_validated = true;
  // False until every writer is known to enforce the constraint when it changes a parent row.
  bool is_propagated = false;
  ConstraintTiming timing = ConstraintTiming::kNotDeferrable;
  ObjectId inherited_id = 0;

  // Returns whether a child row can lack its parent when a statement starts.
  [[nodiscard]] bool admits_orphans() const {
    return !is_validated || timing != ConstraintTiming::kNotDeferrable;
  }
};

enum class TriggerEvent : std::uint8_t { kInsert, kDelete, kUpdate, kTruncate };

// Returns the keyword, such as "INSERT".
[[nodiscard]] std::string_view get_event_name(TriggerEvent event);

struct TriggerSchema {
  ObjectId id = 0;
  std::string name;
  ObjectId routine_id = 0;
  bool is_before = false;
  bool is_for_each_row = false;
  // Sorted.
  std::vector<TriggerEvent> events;
  // The ColumnSchema::id of each column of UPDATE OF.
  std::vector<std::uint16_t> column_ids;
  // The WHEN clause, over the tables "old" and "new", or empty.
  std::string condition_sql;
  std::vector<std::string> arguments;
  bool is_constraint = false;
  ConstraintTiming timing = ConstraintTiming::kNotDeferrable;
  bool is_enabled = true;
  std::string comment;
  ObjectId inherited_id = 0;
  // The names that REFERENCING gives to the transition tables, or empty.
  std::string old_table_name;
  std::string new_table_name;

  [[nodiscard]] bool has_transition_table() const {
    return !old_table_name.empty() || !new_table_name.empty();
  }
  [[nodiscard]] bool has_event(TriggerEvent event) const;
};

// The columns by which the change feed identifies the old row of an update or a deletion.
enum class ReplicaIdentity : std::uint8_t { kPrimaryKey, kNothing, kFull, kIndex };
// The letter of each in pg_class.relreplident.
inline constexpr std::string_view kReplicaIdentityCodes = "dnfi";

inline constexpr std::array kPublishableEvents = {TriggerEvent::kInsert, TriggerEvent::kUpdate,
                                                  TriggerEvent::kDelete, TriggerEvent::kTruncate};

// The kinds of changes that a publication includes.
struct PublishedEvents {
  // One bit for each TriggerEvent.
  std::uint8_t bits = 0;

  void add_event(TriggerEvent event) { bits |= 1U << static_cast<unsigned>(event); }
  [[nodiscard]] bool has_event(TriggerEvent event) const {
    return ((bits >> static_cast<unsigned>(event)) & 1U) != 0;
  }
};

// The partition keys from lower_key up to, but excluding, upper_key. See partitions.h.
struct PartitionInterval {
  std::string lower_key;
  std::string upper_key;
  ObjectId table_id = 0;
};

// How a partitioned table divides its rows. The trees of that table stay empty.
struct Partitioning {
  enum class Strategy : std::uint8_t { kRange, kList };

  Strategy strategy = Strategy::kRange;
  // Indexes into TableSchema::columns.
  std::vector<std::uint16_t> column_indexes;
  // Sorted and disjoint. A list partition has one for each of its values.
  std::vector<PartitionInterval> intervals;
  // The partition for the keys outside intervals, or 0.
  ObjectId default_table_id = 0;
};

// One value in FOR VALUES.
struct BoundValue {
  enum class Kind : std::uint8_t { kValue, kNull, kMinimum, kMaximum };

  Kind kind = Kind::kValue;
  // The stored encoding of a kValue.
  std::string encoding;
};

struct TableSchema {
  ObjectId id = 0;
  std::string name;
  // Without dropped columns. A row is one Value for each.
  std::vector<ColumnSchema> columns;
  // The clustered index, which holds the rows, then the secondary indexes.
  std::vector<IndexSchema> indexes;
  // Sorted by name, which is the order of evaluation.
  std::vector<CheckConstraint> checks;
  std::vector<ForeignKey> foreign_keys;
  // Holds values that do not fit in a row.
  TreeId overflow_tree = TreeId::kNone;
  std::uint16_t next_column_id = 0;
  std::string comment;
  // Sorted by name, which is the order of firing.
  std::vector<TriggerSchema> triggers;
  ReplicaIdentity replica_identity = ReplicaIdentity::kPrimaryKey;
  // For ReplicaIdentity::kIndex. The index may have been dropped.
  ObjectId identity_index_id = 0;
  // CatalogEditor derives these three from the publications. The id is that of a PublishedTable, or
  // 0.
  PublishedEvents published_events;
  ObjectId published_table_id = 0;
  // Set for a partitioned table.
  std::optional<Partitioning> partitioning;
  // For a partition, its partitioned table, which has the same columns in the same order.
  ObjectId partitioned_table_id = 0;
  // The values of a list, or those of FROM and then those of TO. Empty for a default partition.
  std::vector<BoundValue> partition_bound;
  // The updates and deletions that fail, because a consumer could not identify or filter their
  // rows.
  PublishedEvents refused_events;

  [[nodiscard]] const IndexSchema& get_clustered_index() const { return indexes.front(); }
  [[nodiscard]] const ColumnSchema& get_key_column(const IndexColumn& column) const {
    return column.expression ? column.expression->result : columns[column.column_index];
  }
  [[nodiscard]] std::optional<std::uint16_t> find_column(std::string_view column_name) const;
  [[nodiscard]] const IndexSchema* find_index(ObjectId index_id) const;
  // Returns whether an enabled BEFORE trigger has event.
  [[nodiscard]] bool has_before_trigger(TriggerEvent event) const;
  // The value of index.is_sharded if its definition has no shard_by_writer option.
  [[nodiscard]] bool is_sharded_by_default(const IndexSchema& index) const;
};

struct ViewSchema {
  ObjectId id = 0;
  std::string name;
  // A SELECT statement.
  std::string sql;
  // One for each result column of sql. Only name, type, id and comment are set.
  std::vector<ColumnSchema> columns;
  // The tables and views that sql reads, and the other objects that it names.
  std::vector<ObjectId> dependencies;
  // For each dependency, the first ColumnSchema::id that it did not have when the view was
  // created. sql is bound without the newer columns.
  std::vector<std::uint16_t> column_id_limits;
  std::string comment;
  // The rules by which sql is bound. Releases up to 0.4.0 had version 1, in which a few forms mean
  // something else than in PostgreSQL: see StatementState::uses_first_syntax_version.
  std::uint8_t syntax_version = 1;
};

inline constexpr std::uint8_t kCurrentSyntaxVersion = 2;

// An enumerated type, a composite type or a domain.
struct TypeSchema {
  ObjectId id = 0;
  std::string name;
  // The type's PostgreSQL OID, which id is not.
  TypeId type = TypeId::kUnknown;
  // Of an enumerated type: in their order, and in the form of types/enum_type.h.
  std::vector<std::string> values;
  std::string comment;
  // Of a composite type. Only name, type and id are set.
  std::vector<ColumnSchema> columns;
  // The remaining fields are of a domain. Its base type can be another domain.
  Type base_type;
  bool is_not_null = false;
  std::string default_sql;
  // Conditions on a column called "value", sorted by name.
  std::vector<CheckConstraint> checks;

  [[nodiscard]] UserTypeKind get_kind() const { return get_user_type_kind(type); }
  // Returns the table over which the checks are bound.
  [[nodiscard]] TableSchema make_value_table() const {
    return {.columns = {{.name = "value", .type = base_type}}};
  }
};

struct SequenceSchema {
  ObjectId id = 0;
  std::string name;
  Type type;
  std::int64_t start = 1;
  std::int64_t increment = 1;
  std::int64_t minimum = 1;
  std::int64_t maximum = 1;
  bool is_cyclic = false;
  // Names the stored counter. A restart switches to a new one, which discards cached ranges.
  std::string counter_key;
  // The first value of that counter.
  std::int64_t initial_value = 1;
  // The table and ColumnSchema::id with which the sequence is dropped. The table is 0 if none.
  ObjectId owner_table_id = 0;
  std::uint16_t owner_column_id = 0;
  std::string comment;
};

// An installed extension, whose functions are built in (see extensions.h).
struct ExtensionSchema {
  ObjectId id = 0;
  std::string name;
};

struct PublicationMember {
  ObjectId id = 0;
  // A table or a namespace. A dropped one means nothing, because ids are never reused.
  ObjectId object_id = 0;
  // Of a table: the ColumnSchema::id of each column that is sent, or none for all.
  std::vector<std::uint16_t> column_ids;
  // Of a table: an immutable condition that names no other object, or empty.
  std::string filter_sql;
};

struct PublicationSchema {
  ObjectId id = 0;
  std::string name;
  bool has_all_tables = false;
  PublishedEvents events;
  std::vector<PublicationMember> members;
  std::string comment;
  // A change of a partition is published as one of the partitioned table.
  bool uses_partition_root = false;
};

}  // namespace quorate
