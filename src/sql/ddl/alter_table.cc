#include "sql/ddl/alter_table.h"

#include <algorithm>
#include <map>

#include "base/overloaded.h"
#include "sql/catalog/default_format_scope.h"
#include "sql/ddl/column_type.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/partition_alteration.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/relation_references.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_scan.h"
#include "sql/ddl/tables.h"
#include "sql/ddl/triggers.h"
#include "sql/ddl/views.h"
#include "types/storage_encoding.h"

namespace quorate {
namespace {

// What one action shares between the tables of a partition hierarchy, which it alters in turn.
struct ActionState {
  // The catalog before the action. In the later ones, a partition can have other columns than its
  // partitioned table, so no routine may read them.
  const Catalog& initial_catalog;
  // By table id, the columns whose constraints must be checked after the action.
  std::map<ObjectId, std::vector<std::uint16_t>> converted_columns{};
};

// Applies one action of ALTER TABLE.
class TableAlteration {
 public:
  // is_standalone says that the action is the whole transaction.
  TableAlteration(CatalogEditor& editor, ActionState& state, ObjectId table_id, bool is_standalone,
                  std::span<const ast::SetColumnType* const> type_changes)
      : editor_(editor),
        context_(editor.get_context()),
        state_(state),
        is_standalone_(is_standalone),
        type_changes_(type_changes),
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
    const std::vector<ast::ConstraintDefinition> constraints =
        merge_equal_keys(action.elements.constraints);
    const ColumnSchema& column = table_.columns.back();
    const std::string_view default_sql = editor_.get_catalog().get_default_sql(column);
    const auto needs_scan = [&](const ast::ConstraintDefinition& constraint) {
      return !std::holds_alternative<ast::ForeignKeyDefinition>(constraint) ||
             (!default_sql.empty() && default_sql != "NULL") || column.is_generated();
    };
    // An online change could not take the column back after a failure.
    return add_constraints(editor_, table_.id, constraints,
                           std::ranges::any_of(constraints, needs_scan) ? ExistingRows::kUnlocked
                                                                        : ExistingRows::kNone);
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

  Result<void> operator()(const ast::AddIndexConstraint& action) {
    return add_index_constraint(editor_, old_table_, action);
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
    if (action.is_not_null) {
      const ExistingRows existing_rows = TRY(choose_existing_rows(editor_, table_, is_standalone_));
      TRY(validate_not_null(context_, table_, column_index,
                            prepare_scan(editor_, table_, existing_rows)));
    }
    column.is_not_null = action.is_not_null;
    return editor_.put_object(table_);
  }

  Result<void> operator()(const ast::SetColumnType& action) {
    if (&action != type_changes_.front()) return {};
    std::vector<std::uint16_t> column_indexes;
    for (const ast::SetColumnType* change : type_changes_) {
      column_indexes.push_back(TRY(resolve_column(old_table_, change->column)));
      if (TRY(list_column_triggers(old_table_, column_indexes.back())).empty()) continue;
      return make_error(ErrorCode::kFeatureNotSupported,
                        R"(cannot change the type of column "{}", which a trigger definition uses)",
                        change->column);
    }
    std::vector<std::uint16_t> converted_columns =
        TRY(change_column_types(editor_, state_.initial_catalog, old_table_, type_changes_));
    if (!converted_columns.empty())
      state_.converted_columns[table_.id] = std::move(converted_columns);
    return renumber_foreign_keys(editor_, table_.id, column_indexes);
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
    return drop_unused_relation(editor_, (*sequence)->id);
  }

  Result<void> operator()(const ast::SetColumnHint& action) {
    TRY(resolve_column(table_, action.column));
    return {};
  }

  Result<void> operator()(const ast::SetReplicaIdentity& action) {
    return set_replica_identity(editor_, table_, action);
  }

  Result<void> operator()(const ast::EnableTriggers& action) {
    return enable_triggers(editor_, table_, action);
  }

  Result<void> operator()(const ast::RenameColumn& action) {
    const std::uint16_t column_index = TRY(resolve_column(table_, action.old_name));
    TRY(check_column_name(table_, action.new_name));
    table_.columns[column_index].name = action.new_name;
    for (std::string* sql : list_row_expressions(table_)) {
      *sql = TRY(rename_column_references(*sql, action.old_name, action.new_name));
    }
    for (TriggerSchema& trigger : table_.triggers) {
      std::string& sql = trigger.condition_sql;
      if (sql.empty()) continue;
      sql = TRY(rename_column_references(sql, action.old_name, action.new_name,
                                         /*needs_qualifier=*/true));
    }
    TRY(rename_filtered_column(editor_, table_.id, action.old_name, action.new_name));
    return put_renamed_object(editor_, table_.id, table_);
  }

  Result<void> operator()(const ast::RenameConstraint& action) {
    const ObjectId id = TRY(resolve_constraint(action.old_name)).id;
    if (const IndexSchema* index = old_table_.find_index(id)) {
      return rename_relation(editor_, IndexReference{&old_table_, index}, action.new_name);
    }
    TRY(check_constraint_name(table_, action.new_name));
    const auto rename = [&](auto& constraint) {
      if (constraint.id == id) constraint.name = action.new_name;
    };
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

  // Returns the catalog in which the value of a new column is evaluated. The default of a serial or
  // identity column needs its new sequence, and calls no routine.
  Result<const Catalog*> choose_evaluation_catalog(const ColumnSchema& column) const {
    for (const ObjectId id : TRY(list_named_objects(editor_.get_catalog(), column.default_sql))) {
      if (editor_.get_catalog().find_object<SequenceSchema>(id) != nullptr &&
          state_.initial_catalog.find_any_object(id) == nullptr)
        return &editor_.get_catalog();
    }
    return &state_.initial_catalog;
  }

  // Gives existing rows the value of a new column. A constant one rewrites no row.
  Result<void> fill_last_column() {
    ColumnSchema& column = table_.columns.back();
    const Catalog& catalog = *TRY(choose_evaluation_catalog(column));
    const auto evaluate_value = [&](const RowExpression& expression, std::span<const Value> row) {
      const ContextScope scope(context_, *context_.transaction, catalog);
      return expression.evaluate(context_, row);
    };
    if (column.is_generated()) {
      const DefaultFormatScope default_formats(context_);
      const RowExpression generation = TRY(bind_generation(context_, old_table_, column));
      return rewrite_table(context_, old_table_, table_,
                           [&](std::vector<Value>& row) -> Result<void> {
                             row.push_back(TRY(evaluate_value(generation, row)));
                             return {};
                           });
    }
    Value value;
    if (!editor_.get_catalog().get_default_sql(column).empty()) {
      const RowExpression default_value = TRY(bind_default(context_, column));
      // A default that violates the column's domain is an error only if the table has a row.
      if (default_value.is_volatile() ||
          (column.type.is_domain() && !evaluate_value(default_value, {}))) {
        return rewrite_table(context_, old_table_, table_,
                             [&](std::vector<Value>& row) -> Result<void> {
                               row.push_back(TRY(evaluate_value(default_value, {})));
                               return {};
                             });
      }
      value = TRY(evaluate_value(default_value, {}));
    }
    if (!value.is_null()) {
      append_stored(column.type, value, column.initial_value.emplace());
    } else if (column.is_not_null) {
      return validate_not_null(context_, table_, table_.columns.size() - 1, ReadMode::kExclusive);
    }
    return {};
  }

  CatalogEditor& editor_;
  StatementContext& context_;
  ActionState& state_;
  bool is_standalone_;
  // All those of the statement.
  std::span<const ast::SetColumnType* const> type_changes_;
  const TableSchema& old_table_;
  TableSchema table_;
};

// The actions of one statement run in this order, as in PostgreSQL.
enum class Pass : std::uint8_t {
  kDrop,
  kChangeType,
  kLateDrop,
  kAddColumn,
  kAddIndex,
  kOther,
  kValidate
};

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
          [](const ast::AddIndexConstraint&) { return kAddIndex; },
          [](const ast::ConstraintDefinition& constraint) {
            return std::holds_alternative<ast::IndexDefinition>(constraint) ? kAddIndex : kOther;
          },
          [](const auto&) { return kValidate; },
      },
      action);
}

// Returns whether action drops a column that the USING clause of another column still reads.
bool is_drop_postponed(const ast::AlterTable& statement, const ast::TableAction& action) {
  const auto* drop = std::get_if<ast::DropColumn>(&action);
  if (drop == nullptr) return false;
  bool is_read = false;
  for (const ast::TableAction& other : statement.actions) {
    const auto* change = std::get_if<ast::SetColumnType>(&other);
    if (change != nullptr && change->column == drop->name) return false;
    if (change == nullptr || !change->conversion) continue;
    ast::Expression conversion = *change->conversion;
    visit_expressions(conversion, [&](const ast::Expression& expression) {
      const auto* reference = std::get_if<ast::ColumnReference>(&expression.node);
      is_read |= reference != nullptr && reference->column == drop->name;
    });
  }
  return is_read;
}

}  // namespace

Result<void> alter_table(CatalogEditor& editor, const ast::AlterTable& statement,
                         bool is_standalone) {
  const TableSchema* table = TRY(editor.resolve_table(statement.table, statement.if_exists));
  if (table == nullptr) return {};
  std::multimap<Pass, const ast::TableAction*> actions;
  std::vector<const ast::SetColumnType*> type_changes;
  for (const ast::TableAction& action : statement.actions) {
    actions.emplace(get_pass(action), &action);
    if (const auto* change = std::get_if<ast::SetColumnType>(&action))
      type_changes.push_back(change);
    if (is_drop_postponed(statement, action)) actions.emplace(Pass::kLateDrop, &action);
  }
  for (const auto& [pass, action] : actions) {
    if (pass == Pass::kDrop && is_drop_postponed(statement, *action)) {
      const auto& drop = std::get<ast::DropColumn>(*action);
      if (const auto column_index = editor.get_table(table->id).find_column(drop.name)) {
        TRY(drop_column_dependents(editor, table->id, *column_index, drop.cascades));
      }
      continue;
    }
    ActionState state{editor.get_catalog()};
    const auto apply_action = [&](ObjectId id, const ast::TableAction& applied_action) {
      const bool is_whole_change = is_standalone && actions.size() == 1 && !table->partitioning;
      return std::visit(TableAlteration(editor, state, id, is_whole_change, type_changes),
                        applied_action);
    };
    TRY(table->partitioning || table->partitioned_table_id != 0
            ? alter_hierarchy(editor, editor.get_table(table->id), *action, statement.table.is_only,
                              apply_action)
            : apply_action(table->id, *action));
    for (const auto& [id, columns] : state.converted_columns) {
      TRY(revalidate_constraints(editor.get_context(), editor.get_table(id), columns));
    }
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
  return rename_relation(editor, *relation, statement.new_name);
}

}  // namespace quorate
