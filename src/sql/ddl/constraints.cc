#include "sql/ddl/constraints.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "sql/binder/column_name.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/index_build.h"
#include "sql/ddl/partition_inheritance.h"
#include "sql/ddl/partition_keys.h"
#include "sql/ddl/reindex.h"
#include "sql/ddl/relation_references.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_scan.h"
#include "sql/ddl/tables.h"
#include "sql/table/foreign_key.h"
#include "types/comparison.h"
#include "types/key_encoding.h"

namespace quorate {
namespace {

// Of the table option that holds the next id of a key that was renumbered while NOT VALID.
std::string get_successor_option_name(ObjectId key_id) {
  return fmt::format("successor.{}", key_id);
}

constexpr std::size_t kMaxIndexColumns = 32;
// A table with more rows is checked or indexed online, where that is allowed.
constexpr std::size_t kMaxLockedRows = 1000;

std::string join_column_names(const TableSchema& table, const IndexSchema& index) {
  std::vector<std::string_view> names;
  for (const IndexColumn& column : index.columns) {
    names.emplace_back(table.get_key_column(column).name);
  }
  for (const std::uint16_t column_index : index.included_columns) {
    names.emplace_back(table.columns[column_index].name);
  }
  return fmt::format("{}", fmt::join(names, "_"));
}

Result<std::vector<std::uint16_t>> resolve_columns(const TableSchema& table,
                                                   std::span<const std::string> names) {
  std::vector<std::uint16_t> column_indexes;
  for (const std::string& name : names) {
    column_indexes.push_back(TRY(resolve_column(table, name)));
  }
  return column_indexes;
}

Result<KeyExpression> define_key_expression(StatementContext& context, const TableSchema& table,
                                            const ast::Expression& expression) {
  const std::string name = binder::choose_column_name(expression);
  return KeyExpression{.result = {.name = name == "?column?" ? "expr" : name},
                       .sql = TRY(format_index_expression(context, table, {}, expression))};
}

Result<IndexColumn> define_index_column(StatementContext& context, const TableSchema& table,
                                        const IndexSchema& index, const ast::KeyColumn& column) {
  IndexColumn result{.column_index = IndexColumn::kExpression,
                     .is_descending = column.direction.is_descending,
                     .are_nulls_first = column.direction.are_nulls_first};
  if (column.expression) {
    result.expression = TRY(define_key_expression(context, table, *column.expression));
    return result;
  }
  result.column_index = TRY(resolve_column(table, column.name));
  if (index.is_constraint() &&
      std::ranges::count(index.columns, result.column_index, &IndexColumn::column_index) > 0) {
    return make_error(ErrorCode::kDuplicateColumn, R"(column "{}" appears twice in a constraint)",
                      column.name);
  }
  return result;
}

// Uniqueness rules out shards: equal keys have to meet on one leaf in order to conflict.
Result<bool> choose_sharding(const TableSchema& table, const IndexSchema& index,
                             std::optional<bool> requested) {
  if (index.is_unique() && requested.value_or(false)) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "shard_by_writer cannot be on for a unique index");
  }
  return !is_temporary_id(table.id) && requested.value_or(table.is_sharded_by_default(index));
}

void add_task(CatalogEditor& editor, PostCommitTask::Kind kind, ConstraintId constraint) {
  editor.get_result().tasks.push_back({.kind = kind, .constraint = constraint});
}

Result<void> check_no_primary_key(const TableSchema& table) {
  if (table.get_clustered_index().kind != IndexKind::kPrimaryKey) return {};
  return make_error(ErrorCode::kInvalidTableDefinition,
                    R"(multiple primary keys for table "{}" are not allowed)", table.name);
}

// Returns the id of the index called name. Fails unless it can become a constraint of table.
Result<ObjectId> resolve_constraint_index(const Catalog& catalog, const TableSchema& table,
                                          const std::string& name) {
  const auto refuse_index = [&](ErrorCode code, std::string_view problem) {
    return make_error(code, R"(index "{}" {})", name, problem);
  };
  const std::optional<Relation> relation =
      catalog.find_relation(catalog.get_namespace_of(table.id), name);
  if (!relation) return refuse_index(ErrorCode::kUndefinedObject, "does not exist");
  TRY(check_kind(*relation, name, ast::ObjectKind::kIndex));
  const IndexSchema* index = table.find_index(get_relation_id(*relation));
  constexpr ErrorCode kWrongState = ErrorCode::kObjectNotInPrerequisiteState;
  if (index == nullptr) return refuse_index(kWrongState, "belongs to another table");
  if (index->is_constraint()) return refuse_index(kWrongState, "already belongs to a constraint");
  if (!index->is_readable) return refuse_index(kWrongState, "is incomplete");
  const auto has_sort_option = [](const IndexColumn& column) {
    return column.is_descending || column.are_nulls_first;
  };
  if (!index->is_unique() || index->has_expressions() ||
      std::ranges::any_of(index->columns, has_sort_option)) {
    return refuse_index(ErrorCode::kWrongObjectType,
                        "must be unique, without an expression, WHERE, DESC or NULLS FIRST");
  }
  return index->id;
}

Result<void> add_primary_key(CatalogEditor& editor, const TableSchema& old_table,
                             const ast::IndexDefinition& definition) {
  TableSchema table = old_table;
  IndexSchema index = TRY(define_index(editor, table, definition));
  index.tree = old_table.get_clustered_index().tree;
  table.indexes.front() = std::move(index);
  TRY(rewrite_table(editor.get_context(), old_table, table));
  return editor.put_object(std::move(table));
}

Result<void> add_definition(CatalogEditor& editor, TableSchema table,
                            const ast::IndexDefinition& definition, ExistingRows existing_rows) {
  if (definition.kind == IndexKind::kPrimaryKey) return add_primary_key(editor, table, definition);
  IndexSchema index = TRY(define_index(editor, table, definition));
  index.tree = TRY(create_table_tree(editor.get_context(), table.id));
  if (existing_rows == ExistingRows::kOnline) {
    index.is_maintained = false;
    index.is_readable = false;
    add_task(editor, PostCommitTask::Kind::kBuildIndex, {table.id, index.id});
  } else if (existing_rows != ExistingRows::kNone) {
    TRY(fill_index(editor.get_context(), table, index, prepare_scan(editor, table, existing_rows)));
  }
  table.indexes.push_back(std::move(index));
  return editor.put_object(std::move(table));
}

// Stores table, which has gained the CHECK constraint or foreign key constraint_id.
Result<void> put_new_constraint(CatalogEditor& editor, TableSchema table, ObjectId constraint_id,
                                bool skips_validation, ExistingRows existing_rows) {
  const ConstraintId constraint{table.id, constraint_id};
  *find_completion_flag(table, constraint_id) = existing_rows == ExistingRows::kNone;
  TRY(editor.put_object(std::move(table)));
  if (skips_validation) return {};
  if (existing_rows != ExistingRows::kOnline) {
    return validate_constraint(editor, constraint, existing_rows);
  }
  add_task(editor, PostCommitTask::Kind::kBuildConstraint, constraint);
  return {};
}

Result<void> add_definition(CatalogEditor& editor, TableSchema table,
                            const ast::CheckDefinition& definition, ExistingRows existing_rows) {
  const ObjectId id = TRY(editor.allocate_part_id(table.id));
  CheckConstraint check{
      .id = id,
      .name = definition.name,
      .sql = TRY(format_check(editor.get_context(), table, definition.condition))};
  TRY(check_constraint_name(table, check.name));
  if (check.name.empty()) {
    const std::vector<std::uint16_t> columns =
        TRY(bind_check(editor.get_context(), table, check.sql)).get_column_indexes();
    check.name = editor.generate_constraint_name(
        table, columns.size() == 1 ? table.columns[columns.front()].name : "", "check");
  }
  table.checks.push_back(std::move(check));
  std::ranges::sort(table.checks, {}, &CheckConstraint::name);
  return put_new_constraint(editor, std::move(table), id, definition.skips_validation,
                            existing_rows);
}

// Returns the unique index of parent on the given columns, in any order.
Result<const IndexSchema*> find_referenced_index(const TableSchema& parent,
                                                 std::span<const std::uint16_t> column_indexes) {
  for (const IndexSchema& index : parent.indexes) {
    if (index.is_unique() && index.is_readable && !index.has_expressions() &&
        std::ranges::is_permutation(index.get_column_indexes(), column_indexes)) {
      return &index;
    }
  }
  return make_error(
      ErrorCode::kInvalidForeignKey,
      R"(there is no unique constraint matching given keys for referenced table "{}")",
      parent.name);
}

// Fails if an action would assign to a generated column.
Result<void> check_actions(const TableSchema& table, const ForeignKey& foreign_key) {
  const auto sets_columns = [](ReferentialAction action) {
    return action == ReferentialAction::kSetNull || action == ReferentialAction::kSetDefault;
  };
  const bool updates_columns =
      sets_columns(foreign_key.on_update) || foreign_key.on_update == ReferentialAction::kCascade;
  if (!updates_columns && !sets_columns(foreign_key.on_delete)) return {};
  for (const std::uint16_t index : foreign_key.column_indexes) {
    if (!table.columns[index].is_generated()) continue;
    return make_error(ErrorCode::kSyntaxError,
                      R"(the {} action would assign to generated column "{}")",
                      updates_columns ? "ON UPDATE" : "ON DELETE", table.columns[index].name);
  }
  return {};
}

// Returns the foreign key that definition describes, without an id or a generated name.
Result<ForeignKey> define_foreign_key(const TableSchema& table, const TableSchema& parent,
                                      const ast::ForeignKeyDefinition& definition) {
  const std::vector<std::uint16_t> columns = TRY(resolve_columns(table, definition.columns));
  const std::vector<std::uint16_t> parent_columns =
      definition.parent_columns.empty() ? parent.get_clustered_index().get_column_indexes()
                                        : TRY(resolve_columns(parent, definition.parent_columns));
  if (parent_columns.empty()) {
    return make_error(ErrorCode::kUndefinedObject,
                      R"(there is no primary key for referenced table "{}")", parent.name);
  }
  const IndexSchema& index = *TRY(find_referenced_index(parent, parent_columns));
  if (columns.size() != parent_columns.size()) {
    return make_error(ErrorCode::kInvalidForeignKey,
                      "foreign key has {} referencing columns but {} referenced columns",
                      columns.size(), parent_columns.size());
  }
  ForeignKey foreign_key{.name = definition.name,
                         .parent_table_id = parent.id,
                         .parent_index_id = index.id,
                         .on_delete = definition.on_delete,
                         .on_update = definition.on_update,
                         .is_propagated = is_temporary_id(parent.id),
                         .timing = definition.timing};
  for (const IndexColumn& column : index.columns) {
    const auto position = std::ranges::find(parent_columns, column.column_index);
    foreign_key.column_indexes.push_back(columns[position - parent_columns.begin()]);
  }
  TRY(check_key_types(table, foreign_key, {&parent, &index}));
  TRY(check_actions(table, foreign_key));
  return foreign_key;
}

// Returns the value of the option get_column_order_option_name, if the key needs it.
std::optional<std::string> encode_column_order(IndexReference parent,
                                               std::span<const std::string> column_names) {
  const std::vector<std::uint16_t> index_columns = parent.index->get_column_indexes();
  std::string order;
  for (const std::string& name : column_names) {
    const auto column = std::ranges::find(index_columns, parent.table->find_column(name));
    order.push_back(static_cast<char>(column - index_columns.begin()));
  }
  return std::ranges::is_sorted(order) ? std::nullopt : std::optional(order);
}

Result<void> add_definition(CatalogEditor& editor, TableSchema table,
                            const ast::ForeignKeyDefinition& definition,
                            ExistingRows existing_rows) {
  TRY(check_constraint_name(table, definition.name));
  const TableSchema& parent = *TRY(editor.resolve_table(definition.parent_table));
  if (is_temporary_id(table.id) != is_temporary_id(parent.id)) {
    return make_error(ErrorCode::kInvalidTableDefinition,
                      "constraints on {0} tables may reference only {0} tables",
                      is_temporary_id(table.id) ? "temporary" : "permanent");
  }
  if (parent.partitioning) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      R"(a foreign key that references partitioned table "{}" is not supported)",
                      parent.name);
  }
  ForeignKey foreign_key = TRY(define_foreign_key(table, parent, definition));
  const ObjectId id = foreign_key.id = TRY(editor.allocate_part_id(table.id));
  if (foreign_key.name.empty()) {
    foreign_key.name = editor.generate_constraint_name(
        table, fmt::format("{}", fmt::join(definition.columns, "_")), "fkey");
  }
  // Dropping the key after a failed validation could not undo what its actions have done to rows.
  if (existing_rows == ExistingRows::kOnline &&
      (changes_rows(foreign_key.on_delete) || changes_rows(foreign_key.on_update))) {
    existing_rows = ExistingRows::kUnlocked;
  }
  TRY(editor.set_option(
      {table.id}, get_column_order_option_name(id),
      encode_column_order({&parent, parent.find_index(foreign_key.parent_index_id)},
                          definition.parent_columns)));
  table.foreign_keys.push_back(std::move(foreign_key));
  propagate_foreign_key(editor, {table.id, id}, parent);
  return put_new_constraint(editor, std::move(table), id, definition.skips_validation,
                            existing_rows);
}

Result<bool> has_definition(CatalogEditor& editor, TableSchema table, const IndexSchema& index,
                            ast::IndexDefinition definition) {
  definition.name.clear();
  const IndexSchema other = TRY(define_index(editor, table, definition));
  return other.kind == index.kind && other.is_sharded == index.is_sharded &&
         other.predicate_sql == index.predicate_sql &&
         other.are_nulls_equal == index.are_nulls_equal &&
         other.included_columns == index.included_columns &&
         encode(other.columns) == encode(index.columns);
}

// Returns whether the name has the form that CREATE INDEX without a name gives.
bool has_generated_name(const IndexSchema& index) {
  const std::string_view name = index.name;
  return name.substr(0, name.find_last_not_of("0123456789") + 1).ends_with("_idx");
}

Result<void> resume_index(CatalogEditor& editor, const TableSchema& table, const IndexSchema& index,
                          bool is_standalone) {
  const std::string schema(editor.get_catalog().get_namespace_of(table.id));
  TRY(reindex_relation(
      editor, {.kind = ast::ObjectKind::kIndex, .name = {.schema = schema, .name = index.name}},
      is_standalone));
  for (PostCommitTask& task : editor.get_result().tasks) {
    if (task.kind == PostCommitTask::Kind::kRebuildIndex)
      task.kind = PostCommitTask::Kind::kResumeIndex;
  }
  return {};
}

}  // namespace

Result<ExistingRows> choose_existing_rows(CatalogEditor& editor, const TableSchema& table,
                                          bool is_standalone) {
  if (table.partitioning || is_temporary_id(table.id)) return ExistingRows::kLocked;
  if (!is_standalone) return ExistingRows::kUnlocked;
  const NextKey next_key = TRY(
      scan_table(editor.get_context(), table, {}, ReadMode::kUntracked,
                 [](std::string_view, std::vector<Value>&) { return Result<void>(); },
                 {.row_limit = std::min(kMaxLockedRows, editor.get_context().rows_per_scan_step)}));
  return next_key ? ExistingRows::kOnline : ExistingRows::kLocked;
}

ReadMode prepare_scan(CatalogEditor& editor, const TableSchema& table, ExistingRows existing_rows) {
  if (existing_rows == ExistingRows::kLocked || is_temporary_id(table.id))
    return ReadMode::kExclusive;
  editor.get_result().unlocked_table_ids.push_back(table.id);
  editor.get_context().used_trees.record_schema_scan(table);
  return ReadMode::kUntracked;
}

Result<IndexSchema> define_index(CatalogEditor& editor, TableSchema& table,
                                 const ast::IndexDefinition& definition) {
  const bool is_primary_key = definition.kind == IndexKind::kPrimaryKey;
  if (definition.columns.size() + definition.included_columns.size() > kMaxIndexColumns) {
    return make_error(ErrorCode::kTooManyColumns, "cannot use more than {} columns in an index",
                      kMaxIndexColumns);
  }
  IndexSchema index{.id = TRY(editor.allocate_part_id(table.id)),
                    .name = definition.name,
                    .kind = definition.kind,
                    .are_nulls_equal = definition.are_nulls_equal,
                    .included_columns = TRY(resolve_columns(table, definition.included_columns))};
  for (const ast::KeyColumn& column : definition.columns) {
    index.columns.push_back(TRY(define_index_column(editor.get_context(), table, index, column)));
    if (is_primary_key) table.columns[index.columns.back().column_index].is_not_null = true;
  }
  if (definition.predicate) {
    index.predicate_sql = TRY(format_index_expression(editor.get_context(), table, {TypeId::kBool},
                                                      *definition.predicate));
  }
  TRY(resolve_key_types(editor.get_context(), table, index));
  if (is_primary_key) TRY(check_no_primary_key(table));
  TRY(check_partitioned_index(table, index));
  index.is_sharded = TRY(choose_sharding(table, index, definition.is_sharded));
  if (!index.name.empty()) {
    TRY(editor.check_unused_name(table.id, index.name));
    if (index.is_constraint()) TRY(check_constraint_name(table, index.name));
  } else if (is_primary_key) {
    index.name = editor.generate_constraint_name(table, "", "pkey");
  } else if (index.is_constraint()) {
    index.name = editor.generate_constraint_name(table, join_column_names(table, index), "key");
  } else {
    index.name = editor.generate_name(table, join_column_names(table, index), "idx");
  }
  return index;
}

Result<void> add_constraint(CatalogEditor& editor, ObjectId table_id,
                            const ast::ConstraintDefinition& definition,
                            ExistingRows existing_rows) {
  return std::visit(
      [&](const auto& alternative) {
        return add_definition(editor, editor.get_table(table_id), alternative, existing_rows);
      },
      definition);
}

std::vector<ast::ConstraintDefinition> merge_equal_keys(
    std::span<const ast::ConstraintDefinition> definitions) {
  std::vector<ast::ConstraintDefinition> merged;
  for (const ast::ConstraintDefinition& definition : definitions) {
    const auto* key = std::get_if<ast::IndexDefinition>(&definition);
    const auto match = std::ranges::find_if(merged, [&](const ast::ConstraintDefinition& other) {
      const auto* other_key = std::get_if<ast::IndexDefinition>(&other);
      // A second primary key is an error.
      return key != nullptr && other_key != nullptr &&
             (key->kind != IndexKind::kPrimaryKey || other_key->kind != IndexKind::kPrimaryKey) &&
             key->are_nulls_equal == other_key->are_nulls_equal &&
             key->included_columns == other_key->included_columns &&
             std::ranges::equal(key->columns, other_key->columns, {}, &ast::KeyColumn::name,
                                &ast::KeyColumn::name);
    });
    if (match == merged.end()) {
      merged.push_back(definition);
      continue;
    }
    auto& kept_key = std::get<ast::IndexDefinition>(*match);
    auto discarded_key = std::get<ast::IndexDefinition>(definition);
    if (discarded_key.kind == IndexKind::kPrimaryKey) std::swap(kept_key, discarded_key);
    if (kept_key.name.empty()) kept_key.name = discarded_key.name;
  }
  return merged;
}

Result<void> add_constraints(CatalogEditor& editor, ObjectId table_id,
                             std::span<const ast::ConstraintDefinition> definitions,
                             ExistingRows existing_rows) {
  for (const bool adds_foreign_keys : {false, true}) {
    for (const ast::ConstraintDefinition& definition : definitions) {
      if (std::holds_alternative<ast::ForeignKeyDefinition>(definition) == adds_foreign_keys) {
        TRY(add_constraint(editor, table_id, definition, existing_rows));
      }
    }
  }
  return {};
}

Result<void> add_index_constraint(CatalogEditor& editor, const TableSchema& old_table,
                                  const ast::AddIndexConstraint& action) {
  const ObjectId id =
      TRY(resolve_constraint_index(editor.get_catalog(), old_table, action.index_name));
  if (!action.name.empty() && action.name != action.index_name) {
    TRY(rename_relation(editor, IndexReference{&old_table, old_table.find_index(id)}, action.name));
    editor.add_notice(ErrorCode::kSuccessfulCompletion, R"(renaming index "{}" to "{}")",
                      action.index_name, action.name);
  }
  TableSchema table = editor.get_table(old_table.id);
  const auto index = std::ranges::find(table.indexes, id, &IndexSchema::id);
  TRY(check_constraint_name(old_table, index->name));
  index->kind = action.kind;
  if (action.kind == IndexKind::kPrimaryKey) {
    TRY(check_no_primary_key(old_table));
    index->are_nulls_equal = false;
    for (const std::uint16_t column_index : index->get_column_indexes()) {
      table.columns[column_index].is_not_null = true;
    }
    TRY(editor.get_transaction().drop_tree(index->tree));
    index->tree = old_table.get_clustered_index().tree;
    table.indexes.front() = *index;
    table.indexes.erase(index);
    TRY(rewrite_table(editor.get_context(), old_table, table));
  }
  return editor.put_object(std::move(table));
}

Result<void> create_index(CatalogEditor& editor, const ast::CreateIndex& statement,
                          bool is_standalone) {
  if (statement.is_concurrent && !is_standalone) {
    return make_error(ErrorCode::kActiveSqlTransaction,
                      "CREATE INDEX CONCURRENTLY cannot run inside a transaction block");
  }
  const TableSchema& table = *TRY(editor.resolve_table(statement.table));
  if (table.partitioning && statement.is_concurrent) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      R"(cannot create an index on partitioned table "{}" concurrently)",
                      table.name);
  }
  const std::string& name = statement.index.name;
  // The build of an incomplete index may be running, or its writer may have died. A repetition
  // completes the index either way, and another definition replaces it.
  for (const IndexSchema& index : table.indexes) {
    if (!index.is_readable && (name.empty() ? has_generated_name(index) : index.name == name) &&
        TRY(has_definition(editor, table, index, statement.index))) {
      return resume_index(editor, table, index, is_standalone);
    }
  }
  const auto existing = std::ranges::find(table.indexes, name, &IndexSchema::name);
  if (existing != table.indexes.end() && !existing->is_readable) {
    TRY(drop_constraint(editor, {table.id, existing->id}, /*cascades=*/false));
  }
  if (statement.if_not_exists &&
      !TRY(editor.check_unused_name(table.id, name, /*if_not_exists=*/true))) {
    return {};
  }
  TRY(add_constraint(editor, table.id, statement.index,
                     TRY(choose_existing_rows(editor, table, is_standalone))));
  return update_partitions(editor, table, /*adds_indexes=*/!statement.table.is_only);
}

Result<void> validate_constraint(CatalogEditor& editor, ConstraintId constraint,
                                 ExistingRows existing_rows) {
  TableSchema table = editor.get_table(constraint.table_id);
  bool& is_validated = *find_completion_flag(table, constraint.id);
  if (is_validated) return {};
  if (existing_rows == ExistingRows::kOnline) {
    // A change is stored all the same, so that the task starts after every writer has caught up.
    add_task(editor, PostCommitTask::Kind::kValidateConstraint, constraint);
  } else {
    TRY(validate_rows(editor.get_context(), table, constraint.id,
                      prepare_scan(editor, table, existing_rows)));
    is_validated = true;
  }
  return editor.put_object(std::move(table));
}

void propagate_foreign_key(CatalogEditor& editor, ConstraintId constraint,
                           const TableSchema& parent) {
  if (is_temporary_id(parent.id)) return;
  editor.get_transaction().mark_schema_change(parent.get_clustered_index().tree);
  add_task(editor, PostCommitTask::Kind::kPropagateForeignKey, constraint);
}

Result<void> renumber_foreign_keys(CatalogEditor& editor, ObjectId table_id,
                                   std::span<const std::uint16_t> column_indexes) {
  const Catalog& catalog = editor.get_catalog();
  const auto has_column = [&](const std::vector<std::uint16_t>& key_columns) {
    return std::ranges::find_first_of(key_columns, column_indexes) != key_columns.end();
  };
  std::map<ObjectId, ObjectId> child_ids_by_key_id;
  for (const ForeignKey& key : editor.get_table(table_id).foreign_keys) {
    if (has_column(key.column_indexes)) child_ids_by_key_id[key.id] = table_id;
  }
  for (const auto& [child, key] : catalog.get_referencing_keys(table_id)) {
    if (has_column(get_parent_index(catalog, *key).index->get_column_indexes()))
      child_ids_by_key_id[key->id] = child->id;
  }
  for (const auto& [key_id, child_id] : child_ids_by_key_id) {
    TableSchema child = editor.get_table(child_id);
    ForeignKey& key = *std::ranges::find(child.foreign_keys, key_id, &ForeignKey::id);
    key.id = TRY(editor.allocate_part_id(child_id));
    if (const ObjectOption* order =
            catalog.find_option({child_id}, get_column_order_option_name(key_id))) {
      TRY(editor.set_option({child_id}, get_column_order_option_name(key.id), order->value));
      TRY(editor.erase_object(order->id));
    }
    if (!key.is_validated)
      TRY(editor.set_option({child_id}, get_successor_option_name(key_id), std::to_string(key.id)));
    if (!key.is_propagated)
      propagate_foreign_key(editor, {child_id, key.id}, editor.get_table(key.parent_table_id));
    std::ranges::sort(child.foreign_keys, {}, &ForeignKey::id);
    TRY(editor.put_object(std::move(child)));
  }
  return {};
}

ObjectId resolve_renumbered_id(const Catalog& catalog, ConstraintId constraint) {
  while (const ObjectOption* option =
             catalog.find_option({constraint.table_id}, get_successor_option_name(constraint.id))) {
    constraint.id = std::stoul(option->value);
  }
  return constraint.id;
}

bool* find_completion_flag(TableSchema& table, ObjectId constraint_id) {
  for (IndexSchema& index : table.indexes) {
    if (index.id == constraint_id) return &index.is_readable;
  }
  for (CheckConstraint& check : table.checks) {
    if (check.id == constraint_id) return &check.is_validated;
  }
  for (ForeignKey& foreign_key : table.foreign_keys) {
    if (foreign_key.id == constraint_id) return &foreign_key.is_validated;
  }
  return nullptr;
}

Result<void> check_constraint_name(const TableSchema& table, std::string_view name) {
  if (!find_constraint(table, name)) return {};
  return make_error(ErrorCode::kDuplicateObject,
                    R"(constraint "{}" for relation "{}" already exists)", name, table.name);
}

Result<void> resolve_key_types(StatementContext& context, const TableSchema& table,
                               IndexSchema& index) {
  TRY(analyze_index_expressions(context, table, index));
  for (const IndexColumn& column : index.columns) {
    const Type type = table.get_key_column(column).type;
    if (get_scalar_type(type.id) == TypeId::kRecord) return check_storable(*context.catalog, type);
    if (is_comparable(type.id)) continue;
    return make_error(ErrorCode::kUndefinedObject,
                      "data type {} has no ordering and cannot be indexed", format_type(type));
  }
  return {};
}

Result<void> check_key_types(const TableSchema& child, const ForeignKey& foreign_key,
                             IndexReference parent) {
  for (std::size_t position = 0; position < foreign_key.column_indexes.size(); ++position) {
    const ColumnSchema& column = child.columns[foreign_key.column_indexes[position]];
    const ColumnSchema& parent_column =
        parent.table->columns[parent.index->columns[position].column_index];
    if (column.type.id != parent_column.type.id &&
        !have_same_key_encoding(column.type.id, parent_column.type.id)) {
      return make_error(ErrorCode::kDatatypeMismatch,
                        R"(foreign key columns "{}" and "{}" are of incompatible types: {} and {})",
                        column.name, parent_column.name, format_type(column.type),
                        format_type(parent_column.type));
    }
  }
  return {};
}

}  // namespace quorate
