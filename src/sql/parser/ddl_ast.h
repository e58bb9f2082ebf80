#pragma once

// Syntax trees of the statements that change the catalog.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/catalog/schema.h"
#include "sql/parser/ast.h"
#include "sql/parser/role_ast.h"
#include "sql/parser/routine_ast.h"

namespace quorate::ast {

enum class ObjectKind : std::uint8_t { kTable, kIndex, kView, kSequence };

// An option that was not given is absent. The inner value is absent for NO MINVALUE, NO MAXVALUE
// and RESTART without a value.
struct SequenceOptions {
  // SEQUENCE NAME, which only an identity column accepts. Empty for a generated name.
  QualifiedName name;
  std::optional<TypeName> type;
  std::optional<std::int64_t> increment;
  std::optional<std::int64_t> start;
  std::optional<std::optional<std::int64_t>> minimum;
  std::optional<std::optional<std::int64_t>> maximum;
  std::optional<std::optional<std::int64_t>> restart;
  std::optional<bool> is_cyclic;
  std::optional<std::int64_t> cache_size;
  // An empty column stands for OWNED BY NONE.
  struct Owner {
    QualifiedName table;
    std::string column;
  };
  std::optional<Owner> owner;
};

struct ColumnDefinition {
  std::string name;
  TypeName type;
  bool is_not_null = false;
  std::optional<Expression> default_value;
  bool has_c_collation = false;
  // GENERATED ALWAYS AS (...) STORED.
  std::optional<Expression> generation;
  // Set for serial and identity columns.
  std::optional<SequenceOptions> sequence;
  IdentityKind identity = IdentityKind::kNone;
};

struct KeyColumn {
  // Empty for an expression.
  std::string name;
  SortDirection direction;
  std::optional<Expression> expression;
};

// In the three kinds of constraint, an empty name asks for a generated one.

struct IndexDefinition {
  std::string name;
  IndexKind kind = IndexKind::kNonUnique;
  std::vector<KeyColumn> columns;
  // The storage parameter shard_by_writer.
  std::optional<bool> is_sharded;
  std::optional<Expression> predicate;
  bool are_nulls_equal = false;
  std::vector<std::string> included_columns;
};

struct CheckDefinition {
  std::string name;
  Expression condition;
  bool skips_validation = false;
};

struct ForeignKeyDefinition {
  std::string name;
  std::vector<std::string> columns;
  QualifiedName parent_table;
  // Empty for the primary key.
  std::vector<std::string> parent_columns;
  ReferentialAction on_delete = ReferentialAction::kNoAction;
  ReferentialAction on_update = ReferentialAction::kNoAction;
  ConstraintTiming timing = ConstraintTiming::kNotDeferrable;
  bool skips_validation = false;
};

using ConstraintDefinition = std::variant<IndexDefinition, CheckDefinition, ForeignKeyDefinition>;

// Column constraints are listed in their table form.
struct TableElements {
  std::vector<ColumnDefinition> columns;
  std::vector<ConstraintDefinition> constraints;
};

struct LikeClause {
  QualifiedName source;
  // The number of column definitions that precede the clause.
  std::size_t position = 0;
  bool copies_comments = false;
  bool copies_checks = false;
  bool copies_defaults = false;
  bool copies_generation = false;
  bool copies_identity = false;
  bool copies_indexes = false;
};

// PARTITION BY.
struct PartitionKey {
  Partitioning::Strategy strategy = Partitioning::Strategy::kRange;
  std::vector<std::string> columns;
};

// FOR VALUES, in which MINVALUE and MAXVALUE are column references. All are empty for DEFAULT.
struct PartitionBound {
  std::vector<Expression> list_values;
  std::vector<Expression> lower_values;
  std::vector<Expression> upper_values;
};

struct PartitionOf {
  QualifiedName table;
  PartitionBound bound;
};

enum class CommitAction : std::uint8_t { kNone, kPreserveRows, kDeleteRows, kDrop };

struct CreateTable {
  QualifiedName name;
  bool if_not_exists = false;
  TableElements elements;
  std::vector<LikeClause> like_clauses;
  std::optional<PartitionKey> partition_key;
  // If set, the columns of elements have no types, and add options to the inherited ones.
  std::optional<PartitionOf> partition_of;
  CommitAction commit_action = CommitAction::kNone;
};

struct CreateTableAs {
  QualifiedName name;
  bool if_not_exists = false;
  std::vector<std::string> column_names;
  QueryPointer query;
  bool skips_data = false;
  CommitAction commit_action = CommitAction::kNone;
};

struct CreateIndex {
  QualifiedName table;
  bool if_not_exists = false;
  bool is_concurrent = false;
  IndexDefinition index;
};

struct Reindex {
  ObjectKind kind = ObjectKind::kTable;
  QualifiedName name;
  bool is_concurrent = false;
};

struct CreateView {
  QualifiedName name;
  bool replaces = false;
  std::vector<std::string> column_names;
  QueryPointer query;
  std::string query_sql;
  // The options visible_columns.<relation>: query sees only that many of the relation's columns.
  // Outside public, the value is '<schema>.<count>'.
  std::vector<std::pair<QualifiedName, std::uint16_t>> visible_column_counts;
  // See ViewSchema.
  std::optional<std::uint8_t> syntax_version;
};

struct CreateSequence {
  QualifiedName name;
  bool if_not_exists = false;
  SequenceOptions options;
};

struct AlterSequence {
  QualifiedName name;
  bool if_exists = false;
  SequenceOptions options;
};

struct DropObjects {
  ObjectKind kind = ObjectKind::kTable;
  std::vector<QualifiedName> names;
  bool if_exists = false;
  bool cascades = false;
};

struct Truncate {
  std::vector<QualifiedName> tables;
  bool restarts_sequences = false;
  bool cascades = false;
};

struct AddColumn {
  // Has one column.
  TableElements elements;
  bool if_not_exists = false;
};

struct DropColumn {
  std::string name;
  bool if_exists = false;
  bool cascades = false;
};

struct DropConstraint {
  std::string name;
  bool if_exists = false;
  bool cascades = false;
};

// ADD CONSTRAINT ... USING INDEX. An empty name keeps that of the index.
struct AddIndexConstraint {
  std::string name;
  IndexKind kind = IndexKind::kUniqueConstraint;
  std::string index_name;
};

struct ValidateConstraint {
  std::string name;
};

struct SetColumnDefault {
  std::string column;
  // Absent for DROP DEFAULT.
  std::optional<Expression> value;
};

struct SetColumnNotNull {
  std::string column;
  bool is_not_null = true;
};

struct SetColumnType {
  std::string column;
  TypeName type;
  // The USING clause.
  std::optional<Expression> conversion;
  bool has_c_collation = false;
};

// ADD GENERATED AS IDENTITY, or SET GENERATED and the options of an existing identity.
struct SetColumnIdentity {
  std::string column;
  bool is_new = false;
  std::optional<IdentityKind> kind;
  SequenceOptions options;
};

struct DropColumnIdentity {
  std::string column;
  bool if_exists = false;
};

struct RenameColumn {
  std::string old_name;
  std::string new_name;
};

struct RenameConstraint {
  std::string old_name;
  std::string new_name;
};

// An option for PostgreSQL's statistics or storage, which has no effect here.
struct SetColumnHint {
  std::string column;
  // SET STORAGE or SET COMPRESSION.
  bool is_storage_option = false;
};

struct SetReplicaIdentity {
  ReplicaIdentity identity = ReplicaIdentity::kPrimaryKey;
  std::string index_name;
};

using TableAction =
    std::variant<AddColumn, DropColumn, ConstraintDefinition, AddIndexConstraint, DropConstraint,
                 ValidateConstraint, SetColumnDefault, SetColumnNotNull, SetColumnType,
                 SetColumnIdentity, DropColumnIdentity, RenameColumn, RenameConstraint,
                 SetColumnHint, EnableTriggers, SetReplicaIdentity>;

struct AlterTable {
  QualifiedName table;
  bool if_exists = false;
  std::vector<TableAction> actions;
};

// ALTER TABLE or ALTER INDEX ... ATTACH PARTITION.
struct AttachPartition {
  QualifiedName relation;
  bool if_exists = false;
  QualifiedName partition;
  // Absent for an index.
  std::optional<PartitionBound> bound;
};

struct DetachPartition {
  QualifiedName table;
  bool if_exists = false;
  QualifiedName partition;
  bool is_concurrent = false;
};

struct RenameObject {
  ObjectKind kind = ObjectKind::kTable;
  QualifiedName name;
  bool if_exists = false;
  std::string new_name;
};

struct SetComment {
  // Absent for a column, which can be of a table or a view.
  std::optional<ObjectKind> kind;
  QualifiedName relation;
  std::string column;
  // Empty removes the comment.
  std::string text;
};

struct CreateEnum {
  QualifiedName name;
  std::vector<std::string> labels;
};

struct AddEnumValue {
  QualifiedName type_name;
  std::string label;
  // The label of BEFORE or AFTER.
  std::optional<std::string> neighbor;
  bool is_after = false;
  bool if_not_exists = false;
};

struct CreateComposite {
  QualifiedName name;
  // Only name and type are set.
  std::vector<ColumnDefinition> columns;
};

struct CreateDomain {
  QualifiedName name;
  // The base type and the constraints, as those of one column. Only CHECK constraints are listed.
  TableElements elements;
};

struct AlterDomain {
  QualifiedName name;
  // The names of columns are unused.
  std::variant<SetColumnDefault, SetColumnNotNull, CheckDefinition, DropConstraint,
               ValidateConstraint, RenameConstraint>
      action;
};

struct RenameType {
  QualifiedName name;
  std::string new_name;
  // Here and below, the statement says DOMAIN instead of TYPE.
  bool requires_domain = false;
};

struct SetTypeComment {
  QualifiedName name;
  std::string text;
  bool requires_domain = false;
};

struct DropTypes {
  std::vector<QualifiedName> names;
  bool if_exists = false;
  bool cascades = false;
  bool requires_domain = false;
};

struct CreateNamespace {
  // Empty for the name of the owner.
  std::string name;
  // Empty for the current role.
  std::string owner_name;
  bool if_not_exists = false;
};

struct DropNamespaces {
  std::vector<std::string> names;
  bool if_exists = false;
  bool cascades = false;
};

struct SetNamespaceComment {
  std::string name;
  std::string text;
};

struct CreateExtension {
  QualifiedName name;
  bool if_not_exists = false;
};

struct DropExtensions {
  std::vector<std::string> names;
  bool if_exists = false;
  bool cascades = false;
};

struct PublishedTableName {
  QualifiedName name;
  std::vector<std::string> column_names;
  std::optional<Expression> filter;
};

// CREATE, ALTER and COMMENT ON PUBLICATION.
struct DefinePublication {
  enum class MemberChange : std::uint8_t { kAdd, kSet, kDrop };

  std::string name;
  bool is_new = false;
  bool has_all_tables = false;
  MemberChange member_change = MemberChange::kAdd;
  std::vector<PublishedTableName> tables;
  // An empty one is CURRENT_SCHEMA.
  std::vector<std::string> namespace_names;
  std::optional<PublishedEvents> events;
  std::optional<bool> uses_partition_root;
  std::optional<std::string> new_name;
  std::optional<std::string> comment;
  // Empty for CURRENT_USER.
  std::optional<std::string> owner_name;
};

struct DropPublications {
  std::vector<std::string> names;
  bool if_exists = false;
};

struct DdlStatement {
  std::variant<CreateTable, CreateTableAs, CreateIndex, Reindex, CreateView, CreateSequence,
               AlterSequence, DropObjects, Truncate, AlterTable, AttachPartition, DetachPartition,
               RenameObject, SetComment, CreateEnum, AddEnumValue, RenameType, DropTypes,
               DefineRole, DropRoles, ChangePrivileges, ChangeOwner, CreateNamespace,
               DropNamespaces, SetNamespaceComment, CreateComposite, CreateDomain, AlterDomain,
               SetTypeComment, CreateExtension, DropExtensions, CreateRoutine, AlterRoutine,
               DropRoutines, CreateTrigger, ChangeTrigger, DefinePublication, DropPublications>
      body;
  // The command tag, such as "DROP INDEX".
  std::string tag;
};

}  // namespace quorate::ast
