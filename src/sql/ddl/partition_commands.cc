#include "sql/ddl/partition_commands.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/catalog/column_collation.h"
#include "sql/catalog/object_names.h"
#include "sql/catalog/partition_bounds.h"
#include "sql/catalog/partitions.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/like_clause.h"
#include "sql/ddl/partition_inheritance.h"
#include "sql/ddl/partition_keys.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_scan.h"
#include "sql/ddl/tables.h"
#include "sql/parser/parser.h"
#include "sql/table/partition_constraint.h"

namespace quorate {
namespace {

Result<void> check_partitioned(const TableSchema& table, ErrorCode code) {
  if (table.partitioning) return {};
  return make_error(code, R"(table "{}" is not partitioned)", table.name);
}

Result<void> check_column(const Catalog& catalog, const TableSchema& table,
                          const TableSchema& partition, const ColumnSchema& source) {
  const auto refuse_column = [&](ErrorCode code, std::string_view problem) {
    return make_error(code, R"(column "{}" of table "{}" {})", source.name, partition.name,
                      problem);
  };
  const std::optional<std::uint16_t> column_index = partition.find_column(source.name);
  if (!column_index) return refuse_column(ErrorCode::kDatatypeMismatch, "is missing");
  const ColumnSchema& column = partition.columns[*column_index];
  if (column.identity != IdentityKind::kNone)
    return refuse_column(ErrorCode::kObjectNotInPrerequisiteState, "is an identity column");
  if (column.type != source.type)
    return refuse_column(ErrorCode::kDatatypeMismatch, "has another type");
  if (has_c_collation(catalog, partition.id, column) != has_c_collation(catalog, table.id, source))
    return refuse_column(ErrorCode{pack_sqlstate("42P21")}, "has another collation");
  if (source.is_not_null && !column.is_not_null)
    return refuse_column(ErrorCode::kDatatypeMismatch, "must be NOT NULL");
  if (source.is_generated() != column.is_generated())
    return refuse_column(ErrorCode::kDatatypeMismatch, "is generated in only one of the tables");
  if (source.generation_sql != column.generation_sql) {
    return refuse_column(ErrorCode::kFeatureNotSupported,
                         "has another generation expression, which is not supported");
  }
  return {};
}

Result<void> check_definition(const Catalog& catalog, const TableSchema& table,
                              const TableSchema& partition) {
  for (const ColumnSchema& source : table.columns) {
    TRY(check_column(catalog, table, partition, source));
  }
  if (partition.columns.size() != table.columns.size()) {
    return make_error(ErrorCode::kDatatypeMismatch, R"(table "{}" has a column that "{}" lacks)",
                      partition.name, table.name);
  }
  if (!std::ranges::equal(table.columns, partition.columns, {}, &ColumnSchema::name,
                          &ColumnSchema::name)) {
    return make_error(
        ErrorCode::kFeatureNotSupported,
        R"(a partition whose column order differs from that of "{}" is not supported)", table.name);
  }
  for (const CheckConstraint& source : table.checks) {
    const auto check = std::ranges::find(partition.checks, source.name, &CheckConstraint::name);
    if (check != partition.checks.end() && check->sql == source.sql) continue;
    return make_error(ErrorCode::kDatatypeMismatch, R"(table "{}" lacks check constraint "{}")",
                      partition.name, source.name);
  }
  return {};
}

Result<void> check_hierarchy(const Catalog& catalog, const TableSchema& table,
                             const TableSchema& partition) {
  const std::size_t depth = list_partition_ancestors(catalog, table).size() + 1;
  for (const TableSchema* member : list_table_hierarchy(catalog, partition)) {
    if (member->id == table.id) {
      return make_error(ErrorCode::kDuplicateTable, R"(table "{}" would be its own partition)",
                        table.name);
    }
    if (depth + list_partition_ancestors(catalog, *member).size() > kMaxPartitionDepth) {
      return make_error(ErrorCode::kProgramLimitExceeded,
                        "a table can have at most {} levels of partitions", kMaxPartitionDepth);
    }
  }
  return {};
}

// Fails if a row below table is outside its bounds, which the statement has narrowed. The commit
// then proposes those bounds, which covers concurrent writes (schema_proposal.h).
Result<void> validate_bounds(CatalogEditor& editor, ObjectId table_id) {
  for (const TableSchema* member :
       list_table_hierarchy(editor.get_catalog(), editor.get_table(table_id))) {
    TRY(editor.put_object(*member));
    if (member->partitioning) continue;
    PartitionConstraint constraint(editor.get_catalog(), *member);
    const auto check_row = [&](std::string_view, std::vector<Value>& row) -> Result<void> {
      if (constraint.admits_row(row)) return {};
      return Failure(Error(
          {.code = ErrorCode::kCheckViolation,
           .message = fmt::format(
               R"(partition constraint of relation "{}" is violated by some row)", member->name),
           .table_name = format_qualified_name(editor.get_catalog(), member)}));
    };
    TRY(scan_table(editor.get_context(), *member, constraint.list_column_indexes(),
                   prepare_scan(editor, *member, ExistingRows::kUnlocked), check_row));
  }
  return {};
}

Result<void> link_partition(CatalogEditor& editor, TableSchema table, TableSchema partition,
                            const ast::PartitionBound& bound, ExistingRows existing_rows) {
  const ObjectId partition_id = partition.id;
  const ObjectId default_id = table.partitioning->default_table_id;
  TRY(add_partition(editor, table, partition, bound));
  // Conflicts with each validated scan that lacks the partition.
  TRY(editor.get_transaction().contains(table.get_clustered_index().tree, "",
                                        ReadMode::kExclusive));
  TRY(editor.put_object(std::move(partition)));
  TRY(editor.put_object(std::move(table)));
  if (default_id != 0) TRY(validate_bounds(editor, default_id));
  if (existing_rows != ExistingRows::kNone) TRY(validate_bounds(editor, partition_id));
  return inherit_definitions(editor, partition_id, existing_rows);
}

Result<IndexReference> resolve_index(CatalogEditor& editor, const ast::QualifiedName& name) {
  const Relation relation = *TRY(editor.resolve_relation(name, /*if_exists=*/false));
  TRY(check_kind(relation, name.name, ast::ObjectKind::kIndex));
  return std::get<IndexReference>(relation);
}

Result<void> attach_index(CatalogEditor& editor, const ast::AttachPartition& statement) {
  const auto [table, source] = TRY(resolve_index(editor, statement.relation));
  TRY(check_partitioned(*table, ErrorCode::kWrongObjectType));
  const auto [old_partition, index] = TRY(resolve_index(editor, statement.partition));
  if (index->inherited_id == source->id) return {};
  const auto refuse_index = [&](ErrorCode code, std::string_view problem) {
    return make_error(code, R"(cannot attach index "{}" to index "{}": {})",
                      statement.partition.name, statement.relation.name, problem);
  };
  constexpr ErrorCode kWrongState = ErrorCode::kObjectNotInPrerequisiteState;
  if (old_partition->partitioned_table_id != table->id)
    return refuse_index(kWrongState, "its table is not a partition of the other");
  if (index->inherited_id != 0 || find_inheriting_index(*old_partition, source->id) != nullptr)
    return refuse_index(kWrongState, "one of them is already attached for this partition");
  if (!can_inherit_index(*index, *source))
    return refuse_index(ErrorCode::kInvalidObjectDefinition, "their definitions differ");
  TableSchema partition = *old_partition;
  std::ranges::find(partition.indexes, index->id, &IndexSchema::id)->inherited_id = source->id;
  return editor.put_object(std::move(partition));
}

Result<void> apply_column_options(TableSchema& table,
                                  std::span<const ast::ColumnDefinition> definitions) {
  for (const ast::ColumnDefinition& definition : definitions) {
    ColumnSchema& column = table.columns[TRY(resolve_column(table, definition.name))];
    if (definition.sequence || definition.generation ||
        (definition.default_value && column.is_generated())) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        R"(changing how column "{}" is generated in a partition is not supported)",
                        column.name);
    }
    column.is_not_null |= definition.is_not_null;
  }
  return {};
}

}  // namespace

Result<void> define_partition(CatalogEditor& editor, TableSchema& table,
                              const ast::CreateTable& statement) {
  const TableSchema& source = *TRY(editor.resolve_table(statement.partition_of->table));
  TRY(check_partitioned(source, ErrorCode::kInvalidObjectDefinition));
  for (const ColumnSchema& column : source.columns) {
    TRY(add_bare_column(editor.get_catalog(), table,
                        {.name = column.name,
                         .type = column.type,
                         .is_not_null = column.is_not_null,
                         .default_sql = column.default_sql,
                         .generation_sql = column.generation_sql}));
    TRY(set_collation(editor, table, table.columns.back(),
                      has_c_collation(editor.get_catalog(), source.id, column)));
  }
  TRY(apply_column_options(table, statement.elements.columns));
  if (statement.partition_key) TRY(define_partition_key(table, statement));
  if (const IndexSchema& key = source.get_clustered_index(); key.is_constraint())
    table.indexes.front() =
        TRY(define_index(editor, table, TRY(make_index_definition(source, key))));
  return {};
}

Result<void> attach_new_partition(CatalogEditor& editor, ObjectId partition_id,
                                  const ast::PartitionOf& clause) {
  const TableSchema& table = *TRY(editor.resolve_table(clause.table));
  const TableSchema& partition = editor.get_table(partition_id);
  TRY(check_hierarchy(editor.get_catalog(), table, partition));
  return link_partition(editor, table, partition, clause.bound, ExistingRows::kNone);
}

Result<void> attach_partition(CatalogEditor& editor, const ast::AttachPartition& statement) {
  if (!statement.bound) return attach_index(editor, statement);
  const TableSchema* table = TRY(editor.resolve_table(statement.relation, statement.if_exists));
  if (table == nullptr) return {};
  TRY(check_partitioned(*table, ErrorCode::kWrongObjectType));
  const TableSchema& partition = *TRY(editor.resolve_table(statement.partition));
  if (partition.partitioned_table_id != 0) {
    return make_error(ErrorCode::kWrongObjectType, R"("{}" is already a partition)",
                      partition.name);
  }
  for (const TriggerSchema& trigger : partition.triggers) {
    if (!trigger.is_for_each_row || !trigger.has_transition_table()) continue;
    return make_error(ErrorCode::kFeatureNotSupported,
                      R"(a partition cannot have row trigger "{}", which has a transition table)",
                      trigger.name);
  }
  TRY(check_hierarchy(editor.get_catalog(), *table, partition));
  TRY(check_definition(editor.get_catalog(), *table, partition));
  return link_partition(editor, *table, partition, *statement.bound, ExistingRows::kUnlocked);
}

Result<void> detach_partition(CatalogEditor& editor, const ast::DetachPartition& statement,
                              bool is_standalone) {
  if (statement.is_concurrent && !is_standalone) {
    return make_error(ErrorCode::kActiveSqlTransaction,
                      "DETACH PARTITION CONCURRENTLY cannot run inside a transaction block");
  }
  const TableSchema* old_table = TRY(editor.resolve_table(statement.table, statement.if_exists));
  if (old_table == nullptr) return {};
  TRY(check_partitioned(*old_table, ErrorCode::kWrongObjectType));
  const TableSchema& partition = *TRY(editor.resolve_table(statement.partition));
  if (partition.partitioned_table_id != old_table->id) {
    return make_error(ErrorCode::kUndefinedTable,
                      R"(relation "{}" is not a partition of relation "{}")", partition.name,
                      old_table->name);
  }
  const std::string condition = TRY(format_partition_condition(
      editor.get_catalog(), partition, make_portable_formats(editor.get_context().evaluation)));
  TableSchema table = *old_table;
  remove_partition(table, partition.id);
  TRY(editor.put_object(std::move(table)));
  TRY(end_inheritance(editor, partition.id));
  if (!statement.is_concurrent || condition.empty()) return {};
  // As in PostgreSQL 15, the bounds remain as a constraint, which the rows are known to satisfy.
  const ast::CheckDefinition check{.condition = TRY(parse_expression(condition))};
  const std::string sql = TRY(format_check(editor.get_context(), partition, check.condition));
  if (std::ranges::count(partition.checks, sql, &CheckConstraint::sql) > 0) return {};
  return add_constraint(editor, partition.id, check, ExistingRows::kNone);
}

}  // namespace quorate
