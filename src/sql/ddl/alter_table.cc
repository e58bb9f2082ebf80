#include "sql/ddl/alter_table.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/overloaded.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_scan.h"
#include "sql/ddl/tables.h"
#include "sql/ddl/views.h"
#include "sql/table/foreign_key.h"
#include "types/storage_encoding.h"

namespace quorate {
namespace {

// Applies one action of ALTER TABLE.
class TableAlteration {
 public:
  // is_standalone says that the action is the whole transaction.
  // converted_columns holds the ids of the columns whose type the statement has changed so far.
  TableAlteration(CatalogEditor& editor, ObjectId table_id, bool is_standalone,
                  std::set<std::uint16_t>& converted_columns)
      : editor_(editor),
        context_(editor.get_context()),
        is_standalone_(is_standalone),
        converted_columns_(converted_columns),
        old_table_(editor.get_table(table_id)),
        table_(old_table_) {}

  Result<void> operator()(const ast::AddColumn& action) {
    const ast::ColumnDefinition& definition = action.elements.columns.front();
    if (action.if_not_exists && table_.find_column(definition.name)) {
      editor_.add_notice(ErrorCode::kDuplicateColumn,
                         R"(column "{}" of relation "{}" already exists, skipping)",
                         definition.name, table_.name);
      return {};
    }
    TRY(append_column(editor_, table_, definition));
    if (definition.generation) {
      TRY(define_generation(context_, table_, table_.columns.size() - 1, *definition.generation));
    }
    TRY(fill_last_column());
    TRY(editor_.put_object(table_));
    return add_constraints(editor_, table_.id, action.elements.constraints,
                           ExistingRows::kInTransaction);
  }

  Result<void> operator()(const ast::DropColumn& action) {
    const Result<std::uint16_t> column_index = resolve_column(table_, action.name);
    if (!column_index) return skip_missing(column_index.error(), action.if_exists);
    return drop_column(editor_, table_.id, *column_index, action.cascades);
  }

  Result<void> operator()(const ast::ConstraintDefinition& definition) {
    return add_constraint(editor_, table_.id, definition,
                          TRY(choose_existing_rows(editor_, table_, is_standalone_)));
  }

  Result<void> operator()(const ast::DropConstraint& action) {
    const Result<ConstraintId> constraint = resolve_constraint(action.name);
    if (!constraint) return skip_missing(constraint.error(), action.if_exists);
    return drop_constraint(editor_, *constraint, action.cascades);
  }

  Result<void> operator()(const ast::ValidateConstraint& action) {
    const ConstraintId constraint = TRY(resolve_constraint(action.name));
    if (table_.find_index(constraint.id) != nullptr) {
      return make_error(ErrorCode::kWrongObjectType,
                        R"(constraint "{}" is not a foreign key or check constraint)", action.name);
    }
    // Completes a foreign key whose creating writer died before it could do so.
    const auto foreign_key = std::ranges::find(table_.foreign_keys, constraint.id, &ForeignKey::id);
    if (foreign_key != table_.foreign_keys.end() && !foreign_key->is_propagated) {
      propagate_foreign_key(editor_, constraint, editor_.get_table(foreign_key->parent_table_id));
      TRY(editor_.put_object(table_));
    }
    return validate_constraint(editor_, constraint,
                               TRY(choose_existing_rows(editor_, table_, is_standalone_)));
  }

  Result<void> operator()(const ast::SetColumnDefault& action) {
    ColumnSchema& column = table_.columns[TRY(resolve_column(table_, action.column))];
    TRY(check_not_identity(column));
    if (column.is_generated()) {
      return make_column_error(ErrorCode::kSyntaxError, column, "is a generated column");
    }
    column.default_sql =
        action.value ? TRY(format_default(context_, column.type, *action.value)) : "";
    return editor_.put_object(table_);
  }

  Result<void> operator()(const ast::SetColumnNotNull& action) {
    const std::uint16_t column_index = TRY(resolve_column(table_, action.column));
    ColumnSchema& column = table_.columns[column_index];
    if (column.is_not_null == action.is_not_null) return {};
    TRY(check_not_identity(column));
    if (std::ranges::count(table_.get_clustered_index().get_column_indexes(), column_index) > 0) {
      return make_error(ErrorCode::kInvalidTableDefinition, R"(column "{}" is in a primary key)",
                        column.name);
    }
    if (action.is_not_null) TRY(validate_not_null(context_, table_, column_index));
    column.is_not_null = action.is_not_null;
    return editor_.put_object(table_);
  }

  Result<void> operator()(const ast::SetColumnType& action) {
    const std::uint16_t column_index = TRY(resolve_column(table_, action.column));
    ColumnSchema& column = table_.columns[column_index];
    const auto views = TRY(list_column_views(editor_, old_table_, column_index));
    if (!views.empty()) return make_broken_view_error(*views.front());
    if (column.is_generated() ||
        TRY(find_generated_reader(context_, table_, column_index)) != nullptr) {
      return make_column_error(
          ErrorCode::kFeatureNotSupported, column,
          "cannot change its type: it is generated, or a generated column reads it");
    }
    column.type = TRY(resolve_column_type(editor_.get_catalog(), action.type));
    if (!column.default_sql.empty()) TRY(bind_default(context_, column));
    for (IndexSchema& index : table_.indexes) {
      TRY(resolve_key_types(context_, table_, index));
    }
    const RowExpression conversion =
        TRY(RowExpression::create(action.conversion.value_or(ast::Expression{
                                      .node = ast::ColumnReference{.column = column.name}}),
                                  context_, &old_table_, column.type, "transform expressions"));
    TRY(check_unconverted(conversion.get_column_indexes()));
    converted_columns_.insert(column.id);
    TRY(rewrite_table(context_, old_table_, table_, [&](std::vector<Value>& row) -> Result<void> {
      row[column_index] = TRY(conversion.evaluate(context_, row));
      return {};
    }));
    TRY(editor_.put_object(table_));
    for (const SequenceSchema* sequence : list_owned_sequences(editor_.get_catalog(), table_.id)) {
      if (column.identity == IdentityKind::kNone || sequence->owner_column_id != column.id) {
        continue;
      }
      TRY(update_sequence(editor_, *sequence, {.type = action.type}));
    }
    return revalidate_constraints(column_index);
  }

  Result<void> operator()(const ast::SetColumnIdentity& action) {
    ColumnSchema& column = table_.columns[TRY(resolve_column(table_, action.column))];
    if (!action.is_new) {
      TRY(update_sequence(editor_, *TRY(get_identity_sequence(column)), action.options));
    } else if (column.is_not_null && column.default_sql.empty() && !column.is_generated()) {
      TRY(create_column_sequence(editor_, table_, column, action.options));
    } else {
      return make_column_error(
          ErrorCode::kObjectNotInPrerequisiteState, column,
          "must be NOT NULL and without a default to become an identity column");
    }
    column.identity = action.kind.value_or(column.identity);
    return editor_.put_object(table_);
  }

  Result<void> operator()(const ast::DropColumnIdentity& action) {
    ColumnSchema& column = table_.columns[TRY(resolve_column(table_, action.column))];
    const Result<const SequenceSchema*> sequence = get_identity_sequence(column);
    if (!sequence) return skip_missing(sequence.error(), action.if_exists);
    column.identity = IdentityKind::kNone;
    column.default_sql.clear();
    TRY(editor_.put_object(table_));
    return drop_objects(
        editor_, {.kind = ast::ObjectKind::kSequence, .names = {{.name = (*sequence)->name}}});
  }

  Result<void> operator()(const ast::RenameColumn& action) {
    const std::uint16_t column_index = TRY(resolve_column(table_, action.old_name));
    TRY(check_column_name(table_, action.new_name));
    table_.columns[column_index].name = action.new_name;
    for (std::string* sql : list_row_expressions(table_)) {
      *sql = TRY(rename_column_references(*sql, action.old_name, action.new_name));
    }
    return put_renamed_object(editor_, table_.id, table_);
  }

  Result<void> operator()(const ast::RenameConstraint& action) {
    const ObjectId id = TRY(resolve_constraint(action.old_name)).id;
    TRY(check_constraint_name(table_, action.new_name));
    if (table_.find_index(id) != nullptr) TRY(editor_.check_new_name({.name = action.new_name}));
    const auto rename = [&](auto& constraint) {
      if (constraint.id == id) constraint.name = action.new_name;
    };
    std::ranges::for_each(table_.indexes, rename);
    std::ranges::for_each(table_.checks, rename);
    std::ranges::for_each(table_.foreign_keys, rename);
    std::ranges::sort(table_.checks, {}, &CheckConstraint::name);
    return editor_.put_object(table_);
  }

 private:
  Result<ConstraintId> resolve_constraint(std::string_view name) const {
    if (const std::optional<ObjectId> id = find_constraint(table_, name)) {
      return ConstraintId{table_.id, *id};
    }
    return make_error(ErrorCode::kUndefinedObject,
                      R"(constraint "{}" of relation "{}" does not exist)", name, table_.name);
  }

  Result<void> skip_missing(const Error& error, bool if_exists) {
    if (!if_exists) return Failure(error);
    editor_.add_notice(ErrorCode::kSuccessfulCompletion, "{}, skipping", error->message);
    return {};
  }

  Result<void> check_not_identity(const ColumnSchema& column) const {
    if (column.identity == IdentityKind::kNone) return {};
    return make_column_error(ErrorCode::kSyntaxError, column, "is an identity column");
  }

  [[nodiscard]] Failure make_column_error(ErrorCode code, const ColumnSchema& column,
                                          std::string_view problem) const {
    return make_error(code, R"(column "{}" of relation "{}" {})", column.name, table_.name,
                      problem);
  }

  Result<const SequenceSchema*> get_identity_sequence(const ColumnSchema& column) const {
    if (column.identity != IdentityKind::kNone) {
      return find_default_sequence(editor_.get_catalog(), column);
    }
    return make_column_error(ErrorCode::kObjectNotInPrerequisiteState, column,
                             "is not an identity column");
  }

  // In PostgreSQL, every USING clause of a statement sees the original row.
  Result<void> check_unconverted(std::span<const std::uint16_t> column_indexes) const {
    for (const std::uint16_t column_index : column_indexes) {
      const ColumnSchema& column = table_.columns[column_index];
      if (!converted_columns_.contains(column.id)) continue;
      return make_error(ErrorCode::kFeatureNotSupported,
                        R"(reading column "{}" after changing its type in the same ALTER TABLE )"
                        "is not supported",
                        column.name);
    }
    return {};
  }

  // Gives existing rows the value of a new column. A constant one rewrites no row.
  Result<void> fill_last_column() {
    ColumnSchema& column = table_.columns.back();
    if (column.is_generated()) {
      const RowExpression generation = TRY(bind_generation(context_, old_table_, column));
      return rewrite_table(context_, old_table_, table_,
                           [&](std::vector<Value>& row) -> Result<void> {
                             row.push_back(TRY(generation.evaluate(context_, row)));
                             return {};
                           });
    }
    Value value;
    if (!column.default_sql.empty()) {
      const RowExpression default_value = TRY(bind_default(context_, column));
      if (default_value.is_volatile()) {
        return rewrite_table(context_, old_table_, table_,
                             [&](std::vector<Value>& row) -> Result<void> {
                               row.push_back(TRY(default_value.evaluate(context_)));
                               return {};
                             });
      }
      value = TRY(default_value.evaluate(context_));
    }
    if (!value.is_null()) {
      append_stored(column.type, value, column.initial_value.emplace());
    } else if (column.is_not_null) {
      return validate_not_null(context_, table_, table_.columns.size() - 1);
    }
    return {};
  }

  // Checks the constraints that the new values of a column can violate.
  Result<void> revalidate_constraints(std::uint16_t column_index) {
    const Catalog& catalog = editor_.get_catalog();
    for (const CheckConstraint& check : table_.checks) {
      TRY(bind_check(context_, table_, check.sql));
      if (check.is_validated) TRY(validate_rows(context_, table_, check.id, ReadMode::kExclusive));
    }
    std::vector<ForeignKeyReference> references;
    for (const ForeignKey& foreign_key : table_.foreign_keys) {
      if (std::ranges::count(foreign_key.column_indexes, column_index) == 0) continue;
      references.push_back({&table_, &foreign_key});
    }
    for (const ForeignKeyReference& reference : catalog.get_referencing_keys(table_.id)) {
      const IndexSchema& index = *get_parent_index(catalog, *reference.foreign_key).index;
      if (std::ranges::count(index.get_column_indexes(), column_index) == 0) continue;
      references.push_back(reference);
    }
    for (const auto& [child, foreign_key] : references) {
      TRY(check_key_types(*child, *foreign_key, get_parent_index(catalog, *foreign_key)));
      if (!foreign_key->is_validated) continue;
      TRY(validate_rows(context_, *child, foreign_key->id, ReadMode::kExclusive));
    }
    return {};
  }

  CatalogEditor& editor_;
  StatementContext& context_;
  bool is_standalone_;
  std::set<std::uint16_t>& converted_columns_;
  const TableSchema& old_table_;
  TableSchema table_;
};

// The actions of one statement run in this order, as in PostgreSQL.
enum class Pass : std::uint8_t { kDrop, kChangeType, kAddColumn, kAddIndex, kOther, kValidate };

Pass get_pass(const ast::TableAction& action) {
  using enum Pass;
  return std::visit(
      Overloaded{
          [](const ast::DropColumn&) { return kDrop; },
          [](const ast::DropConstraint&) { return kDrop; },
          [](const ast::DropColumnIdentity&) { return kDrop; },
          [](const ast::SetColumnDefault& change) { return change.value ? kOther : kDrop; },
          [](const ast::SetColumnNotNull& change) { return change.is_not_null ? kOther : kDrop; },
          [](const ast::SetColumnType&) { return kChangeType; },
          [](const ast::AddColumn&) { return kAddColumn; },
          [](const ast::ConstraintDefinition& constraint) {
            return std::holds_alternative<ast::IndexDefinition>(constraint) ? kAddIndex : kOther;
          },
          [](const auto&) { return kValidate; },
      },
      action);
}

Result<void> rename_sequence_in_defaults(CatalogEditor& editor, ObjectId sequence_id,
                                         std::string_view new_name) {
  const Catalog& catalog = editor.get_catalog();
  for (const TableSchema* old_table : catalog.list_objects<TableSchema>()) {
    TableSchema table = *old_table;
    bool is_changed = false;
    for (ColumnSchema& column : table.columns) {
      if (!TRY(uses_sequence(catalog, column, sequence_id))) continue;
      column.default_sql =
          TRY(rename_sequence_references(catalog, column.default_sql, sequence_id, new_name));
      is_changed = true;
    }
    if (is_changed) TRY(editor.put_object(std::move(table)));
  }
  return {};
}

}  // namespace

Result<void> alter_table(CatalogEditor& editor, const ast::AlterTable& statement,
                         bool is_standalone) {
  const TableSchema* table = TRY(editor.resolve_table(statement.table, statement.if_exists));
  if (table == nullptr) return {};
  std::multimap<Pass, const ast::TableAction*> actions;
  for (const ast::TableAction& action : statement.actions) {
    actions.emplace(get_pass(action), &action);
  }
  std::set<std::uint16_t> converted_columns;
  for (const auto& [pass, action] : actions) {
    TRY(std::visit(
        TableAlteration(editor, table->id, is_standalone && actions.size() == 1, converted_columns),
        *action));
  }
  return {};
}

Result<void> rename_object(CatalogEditor& editor, const ast::RenameObject& statement) {
  const std::optional<Relation> relation =
      TRY(editor.resolve_relation(statement.name, statement.if_exists));
  if (!relation) return {};
  // As in PostgreSQL, ALTER TABLE renames any relation.
  if (statement.kind != ast::ObjectKind::kTable) {
    TRY(check_kind(*relation, statement.name.name, statement.kind));
  }
  TRY(editor.check_new_name({.name = statement.new_name}));
  const ObjectId id = get_relation_id(*relation);
  if (const auto* index = std::get_if<IndexReference>(&*relation)) {
    TableSchema table = *index->table;
    if (index->index->is_constraint()) TRY(check_constraint_name(table, statement.new_name));
    std::ranges::find(table.indexes, id, &IndexSchema::id)->name = statement.new_name;
    return editor.put_object(std::move(table));
  }
  if (std::holds_alternative<const SequenceSchema*>(*relation)) {
    TRY(rename_sequence_in_defaults(editor, id, statement.new_name));
  }
  CatalogObject object = *editor.get_catalog().get_objects().at(id);
  std::visit([&](auto& schema) { schema.name = statement.new_name; }, object);
  return put_renamed_object(editor, id, std::move(object));
}

}  // namespace quorate
