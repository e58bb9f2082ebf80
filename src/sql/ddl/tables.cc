#include "sql/ddl/tables.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/binder/collation.h"
#include "sql/catalog/column_collation.h"
#include "sql/catalog/object_names.h"
#include "sql/catalog/relation_uses.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/like_clause.h"
#include "sql/ddl/partition_commands.h"
#include "sql/ddl/partition_keys.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_scan.h"
#include "sql/ddl/views.h"
#include "sql/executor/execution.h"
#include "sql/plan/privileges.h"
#include "sql/planner/planner.h"
#include "sql/table/table_writer.h"

namespace quorate {
namespace {

// Counts dropped columns too.
constexpr std::uint16_t kMaxColumns = 1600;

// Returns a table without columns or trees.
Result<TableSchema> make_table(CatalogEditor& editor, ObjectId id, const std::string& name,
                               ast::CommitAction commit_action) {
  using enum ast::CommitAction;
  if (commit_action != kNone && !is_temporary_id(id)) {
    return make_error(ErrorCode::kInvalidTableDefinition,
                      "ON COMMIT can only be used on temporary tables");
  }
  if (commit_action == kDrop) TRY(editor.set_option({id}, kDropOnCommitOptionName, ""));
  if (commit_action == kDeleteRows) TRY(editor.set_option({id}, kDeleteOnCommitOptionName, ""));
  const ObjectId index_id = TRY(editor.allocate_part_id(id));
  return TableSchema{.id = id, .name = name, .indexes = {{.id = index_id}}};
}

Result<void> append_columns(CatalogEditor& editor, TableSchema& table,
                            std::span<const ast::ColumnDefinition> definitions,
                            std::span<const TableCopier> copiers) {
  for (std::size_t position = 0;; ++position) {
    for (; !copiers.empty() && copiers.front().get_position() == position;
         copiers = copiers.subspan(1)) {
      TRY(copiers.front().append_columns(table));
    }
    if (position == definitions.size()) return {};
    ast::ColumnDefinition column = definitions[position];
    column.default_value.reset();
    TRY(append_column(editor, table, column));
  }
}

// A default or generation expression can name its table and the table's sequences, so it is bound
// once those exist.
Result<void> add_defaults(CatalogEditor& editor, TableSchema table,
                          std::span<const ast::ColumnDefinition> definitions) {
  bool has_expression = false;
  for (const ast::ColumnDefinition& definition : definitions) {
    const std::uint16_t index = TRY(resolve_column(table, definition.name));
    if (const std::optional<ast::Expression>& value = definition.default_value) {
      ColumnSchema& column = table.columns[index];
      column.default_sql = TRY(format_default(editor.get_context(), column.type, *value));
      has_expression = true;
    }
    if (const std::optional<ast::Expression>& generation = definition.generation) {
      TRY(define_generation(editor.get_context(), table, index, *generation));
      has_expression = true;
    }
  }
  return has_expression ? editor.put_object(std::move(table)) : Result<void>();
}

// An outer join gives a domain a NULL that it has not checked, and that a restore would reject.
Result<void> check_null_domain_values(StatementContext& context, const TableSchema& table,
                                      std::span<const Value> row) {
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    if (const Type type = table.columns[index].type; type.is_domain() && row[index].is_null())
      TRY(context.evaluation.object_names->check_domain(type.domain, row[index]));
  }
  return {};
}

Result<std::uint64_t> insert_query_result(StatementContext& context, const TableSchema& table,
                                          std::shared_ptr<const Plan> plan,
                                          std::span<const Value> parameters) {
  for (const RelationAccess& access : plan->accesses) {
    // For a permanent table, the catalog header already conflicts with the change of a view.
    TRY(record_relation_read(
        context, access.id,
        is_temporary_id(table.id) ? std::optional(ReadMode::kSnapshot) : std::nullopt));
  }
  TableWriter writer(*context.catalog, table);
  Execution execution(std::move(plan));
  const absl::Cleanup close_execution = [&] { execution.close(); };
  TRY(execution.open(context, parameters));
  while (TRY(execution.advance())) {
    TRY(check_null_domain_values(context, table, execution.get_row()));
    TRY(writer.insert_row(context, execution.get_row()));
  }
  return execution.get_row_count();
}

}  // namespace

Result<void> create_table(CatalogEditor& editor, const ast::CreateTable& statement) {
  const std::optional<ObjectId> id =
      TRY(editor.allocate_relation_id(statement.name, statement.if_not_exists));
  if (!id) return {};
  TableSchema table = TRY(make_table(editor, *id, statement.name.name, statement.commit_action));
  std::vector<TableCopier> copiers;
  copiers.reserve(statement.like_clauses.size());
  for (const ast::LikeClause& clause : statement.like_clauses) {
    copiers.push_back(TRY(TableCopier::create(editor, clause)));
  }
  if (is_temporary_id(*id) && (statement.partition_of || statement.partition_key)) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "partitioning of temporary tables is not supported");
  }
  if (statement.partition_of) {
    TRY(define_partition(editor, table, statement));
  } else {
    TRY(append_columns(editor, table, statement.elements.columns, copiers));
    if (statement.partition_key) TRY(define_partition_key(table, statement));
  }
  for (const TableCopier& copier : copiers) {
    TRY(copier.copy_primary_key(table));
  }
  std::vector<ast::ConstraintDefinition> constraints;
  for (const ast::ConstraintDefinition& constraint :
       merge_equal_keys(statement.elements.constraints)) {
    const auto* index = std::get_if<ast::IndexDefinition>(&constraint);
    if (index == nullptr || index->kind != IndexKind::kPrimaryKey) {
      constraints.push_back(constraint);
    } else if (index->name == table.name) {
      return make_error(ErrorCode::kDuplicateTable, R"(relation "{}" already exists)", table.name);
    } else {
      table.indexes.front() = TRY(define_index(editor, table, *index));
    }
  }
  TRY(replace_trees(editor.get_context(), table));
  TRY(editor.put_object(table));
  TRY(add_defaults(editor, table, statement.elements.columns));
  for (const TableCopier& copier : copiers) {
    TRY(copier.copy_constraints(table.id));
  }
  TRY(add_constraints(editor, table.id, constraints, ExistingRows::kNone));
  return statement.partition_of ? attach_new_partition(editor, table.id, *statement.partition_of)
                                : Result<void>();
}

Result<void> create_table_as(CatalogEditor& editor, const ast::CreateTableAs& statement,
                             const DdlParameters& parameters) {
  StatementContext& context = editor.get_context();
  const std::shared_ptr<const Plan> plan =
      TRY(plan_query(*statement.query, context, parameters.types));
  TRY(check_plan_privileges(context, *plan));
  if (plan->is_modifying) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "a data-modifying statement in CREATE TABLE AS is not supported");
  }
  const std::optional<ObjectId> id =
      TRY(editor.allocate_relation_id(statement.name, statement.if_not_exists));
  if (!id) return {};
  TableSchema table = TRY(make_table(editor, *id, statement.name.name, statement.commit_action));
  for (ColumnSchema& column : TRY(make_result_columns(*plan, statement.column_names))) {
    const plan::Collation collation =
        binder::derive_column_collation(plan->query.outputs[table.columns.size()]);
    TRY(add_bare_column(editor.get_catalog(), table, std::move(column)));
    TRY(set_collation(editor, table, table.columns.back(), collation == plan::Collation::kC));
  }
  TRY(replace_trees(editor.get_context(), table));
  if (!statement.skips_data) {
    TRY(update_published_table(editor, table));
    editor.get_result().row_count =
        TRY(insert_query_result(context, table, plan, parameters.values));
  }
  return editor.put_object(std::move(table));
}

Result<void> check_storable(const Catalog& catalog, Type type) {
  const TypeCategory category = get_type_info(get_scalar_type(type.id)).category;
  if (category != TypeCategory::kPseudo && category != TypeCategory::kUnknown)
    return check_not_row_type(catalog, type.id);
  return make_error(ErrorCode::kInvalidTableDefinition, "a column cannot have pseudo-type {}",
                    format_type(type));
}

Result<void> add_bare_column(const Catalog& catalog, TableSchema& table, ColumnSchema column) {
  TRY(check_column_name(table, column.name));
  if (table.next_column_id == kMaxColumns) {
    return make_error(ErrorCode::kTooManyColumns, "tables can have at most {} columns",
                      kMaxColumns);
  }
  TRY(check_storable(catalog, column.type));
  column.id = table.next_column_id++;
  table.columns.push_back(std::move(column));
  return {};
}

Result<void> append_column(CatalogEditor& editor, TableSchema& table,
                           const ast::ColumnDefinition& definition) {
  TRY(add_bare_column(editor.get_catalog(), table,
                      {.name = definition.name,
                       .type = TRY(resolve_column_type(editor.get_context(), definition.type)),
                       .is_not_null = definition.is_not_null,
                       .identity = definition.identity}));
  ColumnSchema& column = table.columns.back();
  TRY(set_collation(editor, table, column, definition.has_c_collation));
  if (definition.default_value) {
    column.default_sql =
        TRY(format_default(editor.get_context(), column.type, *definition.default_value));
  }
  if (!definition.sequence) return {};
  return create_column_sequence(editor, table, column, *definition.sequence);
}

Result<void> set_collation(CatalogEditor& editor, const TableSchema& table,
                           const ColumnSchema& column, bool is_c_collation) {
  if (!is_c_collation) return editor.set_option({table.id}, get_collation_option_name(column), {});
  if (get_type_info(get_scalar_type(column.type.id)).category != TypeCategory::kString) {
    return make_error(ErrorCode::kDatatypeMismatch, "type {} has no collation",
                      format_type(column.type));
  }
  return editor.set_option({table.id}, get_collation_option_name(column), "C");
}

Result<void> check_column_name(const TableSchema& table, std::string_view name) {
  if (!table.find_column(name)) return {};
  return make_error(ErrorCode::kDuplicateColumn, R"(column "{}" of relation "{}" already exists)",
                    name, table.name);
}

Result<Type> resolve_column_type(const StatementContext& context, const ast::TypeName& name) {
  Result<Type> type = resolve_type_name(context, name);
  if (type) {
    TRY(check_storable(*context.catalog, *type));
  } else {
    type.error()->position = name.position;
  }
  return type;
}

}  // namespace quorate
