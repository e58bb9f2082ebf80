#include "sql/ddl/drop.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>

#include "sql/catalog/partitions.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/partition_keys.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/relation_references.h"
#include "sql/ddl/row_type_uses.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_scan.h"
#include "sql/ddl/triggers.h"
#include "sql/ddl/views.h"

namespace quorate {
namespace {

// Bounds the recursion through types, and through indexes whose expressions name other relations.
constexpr int kMaxDepth = 200;

std::string describe_part(const Dependency& dependency) {
  // In the order of Dependency::Part.
  constexpr std::array<std::string_view, 6> kPartNames = {
      "", "column", "default value for column", "column", "constraint", "index"};
  std::string owner =
      fmt::format("{} {}", std::holds_alternative<TypeSchema>(*dependency.owner) ? "type" : "table",
                  get_object_name(*dependency.owner));
  if (dependency.part == Dependency::Part::kWholeObject) return owner;
  return fmt::format("{} {} of {}", kPartNames.at(static_cast<std::size_t>(dependency.part)),
                     dependency.part_name, owner);
}

std::string describe_routine(const RoutineSchema& routine) {
  return fmt::format("{} {}", routine.get_kind_name(), routine.name);
}

// Removes objects together with their dependents.
class ObjectDropper {
 public:
  // targets are the objects that the statement names. They may depend on each other.
  ObjectDropper(CatalogEditor& editor, bool cascades, std::set<ObjectId> targets = {})
      : editor_(editor), cascades_(cascades), targets_(std::move(targets)) {}

  // Does nothing if the object is already gone.
  Result<void> drop_object(ObjectId id) {
    const Catalog& catalog = editor_.get_catalog();
    if (const auto* table = catalog.find_object<TableSchema>(id)) return drop_table(*table);
    if (const auto* sequence = catalog.find_object<SequenceSchema>(id)) {
      return drop_sequence(*sequence);
    }
    if (const auto* type = catalog.find_object<TypeSchema>(id))
      return drop_non_relation(id, "type " + type->name);
    if (const auto* routine = catalog.find_object<RoutineSchema>(id)) {
      return drop_non_relation(id, describe_routine(*routine));
    }
    if (const auto* extension = catalog.find_object<ExtensionSchema>(id)) {
      return drop_non_relation(id, "extension " + extension->name);
    }
    const auto* view = catalog.find_object<ViewSchema>(id);
    if (view == nullptr) return {};
    return drop_views({&view, 1}, "");
  }

  // description names the object that the views depend on. A chain of views can be longer than the
  // stack allows a recursion to be.
  Result<void> drop_views(std::span<const ViewSchema* const> views, std::string_view description) {
    std::vector<std::pair<const ViewSchema*, std::string>> pending_views;
    const auto add_views = [&](std::span<const ViewSchema* const> added, std::string_view cause) {
      for (std::size_t index = added.size(); index-- > 0;) {
        pending_views.emplace_back(added[index], cause);
      }
    };
    for (add_views(views, description); !pending_views.empty();) {
      const auto [view, cause] = std::move(pending_views.back());
      pending_views.pop_back();
      if (editor_.get_catalog().find_any_object(view->id) == nullptr) continue;
      const std::string name = "view " + view->name;
      TRY(check_dependent(view->id, name, cause));
      TRY(drop_dependent_parts(view->id, name));
      TRY(editor_.erase_object(view->id));
      add_views(list_dependent_views(editor_.get_catalog(), view->id), name);
    }
    return {};
  }

  Result<void> drop_constraint(ConstraintId constraint) {
    const TableSchema& old_table = editor_.get_table(constraint.table_id);
    if (const IndexSchema* index = old_table.find_index(constraint.id)) {
      return drop_index(old_table.id, *index);
    }
    TableSchema table = old_table;
    const auto has_id = [&](const auto& element) { return element.id == constraint.id; };
    std::erase_if(table.checks, has_id);
    std::erase_if(table.foreign_keys, has_id);
    TRY(editor_.set_option({table.id}, get_column_order_option_name(constraint.id), {}));
    return editor_.put_object(std::move(table));
  }

  // Does nothing if the trigger is already gone.
  Result<void> drop_trigger(TableSchema table, ObjectId trigger_id, std::string_view description) {
    const auto trigger = std::ranges::find(table.triggers, trigger_id, &TriggerSchema::id);
    if (trigger == table.triggers.end()) return {};
    TRY(check_dependent(table.id, fmt::format("trigger {} on table {}", trigger->name, table.name),
                        description));
    table.triggers.erase(trigger);
    return editor_.put_object(std::move(table));
  }

  Result<void> drop_non_relation(ObjectId id, std::string_view description) {
    // The defaults of two domains can name each other.
    if (!dropped_ids_.insert(id).second) return {};
    if (!is_temporary_id(id)) TRY(add_missing_dependencies(editor_, id));
    TRY(drop_dependents(id, description));
    return editor_.erase_object(id);
  }

 private:
  // owner_id is the relation that the dependent is, or is a part of.
  Result<void> check_dependent(ObjectId owner_id, std::string_view dependent,
                               std::string_view description) {
    if (targets_.contains(owner_id)) return {};
    if (cascades_) {
      editor_.add_notice(ErrorCode::kSuccessfulCompletion, "drop cascades to {}", dependent);
      return {};
    }
    return Failure(Error(
        {.code = ErrorCode::kDependentObjectsStillExist,
         .message = fmt::format("cannot drop {} because other objects depend on it", description),
         .detail = fmt::format("{} depends on {}", dependent, description),
         .hint = "Use DROP ... CASCADE to drop the dependent objects too."}));
  }

  Result<void> drop_referencing_key(ForeignKeyReference reference, std::string_view description) {
    const auto [child, foreign_key] = reference;
    TRY(check_dependent(child->id,
                        fmt::format("constraint {} on table {}", foreign_key->name, child->name),
                        description));
    return drop_constraint({child->id, foreign_key->id});
  }

  // Drops the partitions of table, and removes table from the partitions of another.
  Result<void> drop_partitions(const TableSchema& table) {
    dropped_ids_.insert(table.id);
    const PartitionIds partition_ids = list_partition_ids(table);
    if (table.partitioned_table_id != 0 && !dropped_ids_.contains(table.partitioned_table_id)) {
      TableSchema partitioned_table = editor_.get_table(table.partitioned_table_id);
      remove_partition(partitioned_table, table.id);
      TRY(editor_.put_object(std::move(partitioned_table)));
    }
    targets_.insert(partition_ids.begin(), partition_ids.end());
    for (const ObjectId id : partition_ids) {
      TRY(drop_object(id));
    }
    return {};
  }

  Result<void> drop_table(const TableSchema& table) {
    TRY(drop_partitions(table));
    const Catalog& catalog = editor_.get_catalog();
    const std::string description = "table " + table.name;
    TRY(drop_dependents(table.id, description));
    for (const IndexSchema& index : table.indexes) {
      TRY(drop_dependents(index.id, "index " + index.name));
    }
    for (const ForeignKeyReference& reference : catalog.get_referencing_keys(table.id)) {
      TRY(drop_referencing_key(reference, description));
    }
    TRY(drop_trees(editor_.get_transaction(), editor_.get_table(table.id)));
    TRY(editor_.erase_object(table.id));
    for (const SequenceSchema* sequence : catalog.list_owned_sequences(table.id)) {
      TRY(drop_object(sequence->id));
    }
    return {};
  }

  Result<void> drop_index(ObjectId table_id, const IndexSchema& index) {
    // An index and a view can name each other.
    if (!dropped_ids_.insert(index.id).second) return {};
    for (const ObjectId id : list_partition_ids(editor_.get_table(table_id))) {
      const TableSchema& partition = editor_.get_table(id);
      const IndexSchema* counterpart = find_inheriting_index(partition, index.id);
      if (counterpart == nullptr) continue;
      if (counterpart->is_constraint() && !index.is_constraint()) {
        TRY(check_dependent(
            id, fmt::format("constraint {} on table {}", counterpart->name, partition.name),
            "index " + index.name));
      }
      TRY(drop_index(id, *counterpart));
    }
    for (const ForeignKeyReference& reference :
         editor_.get_catalog().get_referencing_keys(table_id)) {
      if (reference.foreign_key->parent_index_id != index.id) continue;
      TRY(drop_referencing_key(reference, "index " + index.name));
    }
    TRY(drop_dependents(index.id, "index " + index.name));
    if (index.is_clustered()) {
      const TableSchema& table = editor_.get_table(table_id);
      TRY(drop_views(TRY(list_primary_key_views(editor_, table)),
                     fmt::format("constraint {} on table {}", index.name, table.name)));
    }
    const TableSchema& old_table = editor_.get_table(table_id);
    TableSchema table = old_table;
    if (index.is_clustered()) {
      table.indexes.front() = {.id = TRY(editor_.allocate_part_id(table_id)), .tree = index.tree};
      TRY(rewrite_table(editor_.get_context(), old_table, table));
    } else {
      TRY(editor_.get_transaction().drop_tree(old_table.find_index(index.id)->tree));
      std::erase_if(table.indexes, [&](const IndexSchema& other) { return other.id == index.id; });
    }
    return editor_.put_object(std::move(table));
  }

  Result<void> drop_sequence(const SequenceSchema& sequence) {
    TRY(drop_dependents(sequence.id, "sequence " + sequence.name));
    if (!is_temporary_id(sequence.id)) {
      editor_.get_result().tasks.push_back({.kind = PostCommitTask::Kind::kEraseSequenceCounter,
                                            .counter_key = sequence.counter_key});
    }
    return editor_.erase_object(sequence.id);
  }

  // Removes the views, and the parts of tables and types, that depend on the object id.
  Result<void> drop_dependents(ObjectId id, std::string_view description) {
    TRY(drop_views(list_dependent_views(editor_.get_catalog(), id), description));
    return drop_dependent_parts(id, description);
  }

  // A drop adds no dependency, so one listing serves all its objects.
  Result<bool> may_have_dependent_parts(ObjectId id) {
    if (!referenced_ids_) {
      referenced_ids_.emplace();
      for (const Dependency& dependency : TRY(list_dependencies(editor_.get_catalog()))) {
        referenced_ids_->insert(dependency.referenced_id);
      }
    }
    return referenced_ids_->contains(id);
  }

  Result<void> drop_dependent_parts(ObjectId id, std::string_view description) {
    const absl::Cleanup leave_level = [this] { --depth_; };
    if (++depth_ > kMaxDepth) {
      return make_error(ErrorCode::kStatementTooComplex,
                        "the drop cascades through a chain of more than {} indexes and types",
                        kMaxDepth);
    }
    if (!TRY(may_have_dependent_parts(id))) return {};
    // Each expression is bound before the loop below drops what it may name.
    std::vector<Dependency> dependencies;
    for (const Dependency& dependency : TRY(list_dependents(editor_.get_catalog(), id))) {
      const ObjectId owner_id = get_object_id(*dependency.owner);
      if (dropped_ids_.contains(owner_id)) continue;
      if (targets_.contains(owner_id) ||
          TRY(is_exact_dependency(editor_.get_context(), dependency)))
        dependencies.push_back(dependency);
    }
    for (const Dependency& dependency : dependencies) {
      const ObjectId owner_id = get_object_id(*dependency.owner);
      if (dropped_ids_.contains(owner_id)) continue;
      const Catalog& catalog = editor_.get_catalog();
      if (const auto* type = catalog.find_object<TypeSchema>(owner_id)) {
        TRY(drop_type_part(*type, dependency, description));
      } else if (const auto* routine = catalog.find_object<RoutineSchema>(owner_id)) {
        TRY(check_dependent(owner_id, describe_routine(*routine), description));
        TRY(drop_object(owner_id));
      } else if (!targets_.contains(owner_id)) {
        TRY(drop_table_part(editor_.get_table(owner_id), dependency, description));
      }
    }
    return {};
  }

  Result<void> drop_type_part(TypeSchema type, const Dependency& dependency,
                              std::string_view description) {
    TRY(check_dependent(type.id, describe_part(dependency), description));
    if (dependency.part == Dependency::Part::kWholeObject || targets_.contains(type.id))
      return drop_object(type.id);
    if (dependency.part == Dependency::Part::kColumn) {
      return make_error(ErrorCode::kFeatureNotSupported,
                        "dropping {} is not supported; drop the type first",
                        describe_part(dependency));
    }
    std::erase_if(type.checks,
                  [&](const CheckConstraint& check) { return check.id == dependency.part_id; });
    return editor_.put_object(std::move(type));
  }

  // Does nothing if the part is already gone.
  Result<void> drop_table_part(TableSchema table, const Dependency& dependency,
                               std::string_view description) {
    using enum Dependency::Part;
    if (dependency.part == kTrigger)
      return drop_trigger(std::move(table), dependency.part_id, description);
    if (dependency.part == kCheck || dependency.part == kIndex) {
      if (find_completion_flag(table, dependency.part_id) == nullptr) return {};
      TRY(check_dependent(table.id, describe_part(dependency), description));
      return drop_constraint({table.id, dependency.part_id});
    }
    const auto column = std::ranges::find(table.columns, dependency.part_id, &ColumnSchema::id);
    if (column == table.columns.end()) return {};
    TRY(check_dependent(table.id, describe_part(dependency), description));
    if (dependency.part == kColumn) {
      TRY(add_row_type_dependencies(editor_, table.id));
      return drop_column(editor_, table.id, column - table.columns.begin(), cascades_);
    }
    if (column->identity != IdentityKind::kNone || column->is_generated()) {
      return make_error(ErrorCode::kDependentObjectsStillExist,
                        "cannot drop {} because column {} of table {} requires it", description,
                        column->name, table.name);
    }
    column->default_sql.clear();
    return editor_.put_object(std::move(table));
  }

  CatalogEditor& editor_;
  bool cascades_;
  std::set<ObjectId> targets_;
  std::set<ObjectId> dropped_ids_;
  std::optional<std::set<ObjectId>> referenced_ids_;
  int depth_ = 0;
};

// Returns the foreign keys, CHECK constraints and indexes that use a column, in an order in which
// none is needed by a later one.
Result<std::vector<ObjectId>> list_column_constraints(StatementContext& context,
                                                      const TableSchema& table,
                                                      std::uint16_t column_index) {
  std::vector<ObjectId> ids;
  const auto add_if_used = [&](ObjectId id, const std::vector<std::uint16_t>& column_indexes) {
    if (std::ranges::count(column_indexes, column_index) > 0) ids.push_back(id);
  };
  for (const ForeignKey& foreign_key : table.foreign_keys) {
    add_if_used(foreign_key.id, foreign_key.column_indexes);
  }
  for (const CheckConstraint& check : table.checks) {
    add_if_used(check.id, TRY(bind_check(context, table, check.sql)).get_column_indexes());
  }
  for (const IndexSchema& index : table.indexes) {
    add_if_used(index.id, index.get_column_indexes());
    add_if_used(index.id, index.included_columns);
  }
  return ids;
}

// Requires that no index or foreign key uses the column.
void erase_column(TableSchema& table, std::uint16_t erased_index) {
  table.columns.erase(table.columns.begin() + erased_index);
  const auto renumber = [&](std::uint16_t& column_index) {
    if (column_index > erased_index && column_index != IndexColumn::kExpression) --column_index;
  };
  for (IndexSchema& index : table.indexes) {
    for (IndexColumn& column : index.columns) {
      renumber(column.column_index);
    }
    std::ranges::for_each(index.expression_inputs, renumber);
    std::ranges::for_each(index.included_columns, renumber);
  }
  for (ForeignKey& foreign_key : table.foreign_keys) {
    std::ranges::for_each(foreign_key.column_indexes, renumber);
  }
  if (table.partitioning) std::ranges::for_each(table.partitioning->column_indexes, renumber);
}

// Returns nullopt, after a notice, if name is missing and the statement has IF EXISTS.
Result<std::optional<Relation>> resolve_drop_target(CatalogEditor& editor,
                                                    const ast::DropObjects& statement,
                                                    const ast::QualifiedName& name) {
  if (!editor.get_context().resolve_visible_relation(name.schema, name.name)) {
    const std::string message =
        fmt::format(R"({} "{}" does not exist)", get_kind_name(statement.kind), name.name);
    if (!statement.if_exists) {
      return make_error(statement.kind == ast::ObjectKind::kIndex ? ErrorCode::kUndefinedObject
                                                                  : ErrorCode::kUndefinedTable,
                        "{}", message);
    }
    editor.add_notice(ErrorCode::kSuccessfulCompletion, "{}, skipping", message);
    return std::nullopt;
  }
  const Relation relation = *TRY(editor.resolve_relation(name, /*if_exists=*/false));
  TRY(check_kind(relation, name.name, statement.kind));
  const auto* index = std::get_if<IndexReference>(&relation);
  if (index != nullptr && index->index->is_constraint()) {
    return make_error(ErrorCode::kDependentObjectsStillExist,
                      "cannot drop index {0} because constraint {0} on table {1} requires it",
                      name.name, index->table->name);
  }
  if (index != nullptr && index->index->inherited_id != 0) {
    return make_error(ErrorCode::kDependentObjectsStillExist,
                      "cannot drop index {} because an index of the partitioned table requires it",
                      name.name);
  }
  return relation;
}

}  // namespace

Result<void> drop_objects(CatalogEditor& editor, const ast::DropObjects& statement) {
  std::vector<Relation> relations;
  std::set<ObjectId> targets;
  for (const ast::QualifiedName& name : statement.names) {
    const std::optional<Relation> relation = TRY(resolve_drop_target(editor, statement, name));
    if (relation && targets.insert(get_relation_id(*relation)).second) {
      relations.push_back(*relation);
    }
  }
  for (const Relation& relation : relations) {
    const auto* table = get_relation_as<TableSchema>(relation);
    if (table == nullptr) continue;
    for (const TableSchema* member : list_table_hierarchy(editor.get_catalog(), *table)) {
      targets.insert(member->id);
    }
  }
  ObjectDropper dropper(editor, statement.cascades, std::move(targets));
  for (const Relation& relation : relations) {
    const auto* index = std::get_if<IndexReference>(&relation);
    TRY(index != nullptr ? dropper.drop_constraint({index->table->id, index->index->id})
                         : dropper.drop_object(get_relation_id(relation)));
  }
  return {};
}

Result<void> drop_unused_relation(CatalogEditor& editor, ObjectId id) {
  return ObjectDropper(editor, /*cascades=*/false, {id}).drop_object(id);
}

Result<void> drop_objects(CatalogEditor& editor, std::span<const ObjectId> ids, bool cascades) {
  ObjectDropper dropper(editor, cascades, {ids.begin(), ids.end()});
  for (const ObjectId id : ids) {
    TRY(dropper.drop_object(id));
  }
  return {};
}

Result<void> drop_empty_namespace(CatalogEditor& editor, ObjectId id, bool cascades) {
  return ObjectDropper(editor, cascades)
      .drop_non_relation(id, fmt::format("schema {}", editor.get_catalog().get_namespace_name(id)));
}

Result<void> drop_constraint(CatalogEditor& editor, ConstraintId constraint, bool cascades) {
  return ObjectDropper(editor, cascades).drop_constraint(constraint);
}

Result<void> drop_column_dependents(CatalogEditor& editor, ObjectId table_id,
                                    std::uint16_t column_index, bool cascades) {
  ObjectDropper dropper(editor, cascades);
  const TableSchema& table = editor.get_table(table_id);
  const std::string description =
      fmt::format("column {} of table {}", table.columns[column_index].name, table.name);
  TRY(dropper.drop_views(TRY(list_column_views(editor, table, column_index)), description));
  for (const TriggerSchema* trigger : TRY(list_column_triggers(table, column_index))) {
    TRY(dropper.drop_trigger(editor.get_table(table_id), trigger->id, description));
  }
  for (const ObjectId id :
       TRY(list_column_constraints(editor.get_context(), table, column_index))) {
    TRY(dropper.drop_constraint({table_id, id}));
  }
  return {};
}

Result<void> drop_column(CatalogEditor& editor, ObjectId table_id, std::uint16_t column_index,
                         bool cascades) {
  TRY(check_not_partition_key(editor.get_table(table_id), column_index, "drop"));
  if (const ColumnSchema* generated = TRY(
          find_generated_reader(editor.get_context(), editor.get_table(table_id), column_index))) {
    return make_error(
        cascades ? ErrorCode::kFeatureNotSupported : ErrorCode::kDependentObjectsStillExist,
        R"(cannot drop a column that generated column "{}" reads; drop that first)",
        generated->name);
  }
  ObjectDropper dropper(editor, cascades);
  const Catalog& old_catalog = editor.get_catalog();
  const ColumnSchema& column = editor.get_table(table_id).columns[column_index];
  TRY(drop_column_dependents(editor, table_id, column_index, cascades));
  TableSchema table = editor.get_table(table_id);
  erase_column(table, column_index);
  TRY(editor.put_object(std::move(table)));
  for (const SequenceSchema* sequence : old_catalog.list_owned_sequences(table_id)) {
    if (sequence->owner_column_id == column.id) TRY(dropper.drop_object(sequence->id));
  }
  return {};
}

Result<std::vector<const TableSchema*>> list_truncated_tables(const StatementContext& context,
                                                              const ast::Truncate& statement) {
  std::vector<const TableSchema*> tables;
  const auto is_listed = [&](const TableSchema* table) {
    return std::ranges::count(tables, table) > 0;
  };
  const auto add_hierarchy = [&](const TableSchema& table) {
    for (const TableSchema* member : list_table_hierarchy(*context.catalog, table)) {
      if (!is_listed(member)) tables.push_back(member);
    }
  };
  for (const ast::QualifiedName& name : statement.tables) {
    const auto* table =
        get_relation_as<TableSchema>(TRY(context.resolve_visible_relation(name.schema, name.name)));
    if (table == nullptr) continue;
    if (table->partitioning && name.is_only) {
      return make_error(ErrorCode::kWrongObjectType,
                        R"(cannot truncate ONLY partitioned table "{}")", table->name);
    }
    add_hierarchy(*table);
  }
  // NOLINTNEXTLINE(modernize-loop-convert): the loop appends to tables.
  for (std::size_t table_index = 0; table_index < tables.size(); ++table_index) {
    const TableSchema& table = *tables[table_index];
    for (const auto& [child, foreign_key] : context.catalog->get_referencing_keys(table.id)) {
      if (is_listed(child)) continue;
      if (!statement.cascades) {
        return make_error(ErrorCode::kFeatureNotSupported,
                          R"(cannot truncate table "{}" without table "{}", which references it)",
                          table.name, child->name);
      }
      add_hierarchy(*child);
    }
  }
  return tables;
}

Result<void> truncate_tables(CatalogEditor& editor, const ast::Truncate& statement) {
  const Catalog& catalog = editor.get_catalog();
  std::set<ObjectId> named_ids;
  for (const ast::QualifiedName& name : statement.tables) {
    for (const TableSchema* member :
         list_table_hierarchy(catalog, *TRY(editor.resolve_table(name)))) {
      named_ids.insert(member->id);
    }
  }
  const std::vector<const TableSchema*> tables =
      TRY(list_truncated_tables(editor.get_context(), statement));
  for (const TableSchema* old_table : tables) {
    TableSchema table = *old_table;
    if (!named_ids.contains(table.id)) {
      editor.add_notice(ErrorCode::kSuccessfulCompletion, R"(truncate cascades to table "{}")",
                        table.name);
    }
    for (const SequenceSchema* sequence : catalog.list_owned_sequences(table.id)) {
      if (!statement.restarts_sequences) break;
      TRY(update_sequence(editor, *sequence, {.restart = sequence->start}));
    }
    TRY(replace_trees(editor.get_context(), table));
    TRY(editor.put_object(std::move(table)));
  }
  TRY(record_truncation(editor.get_context(), tables, statement));
  return editor.get_context().freeze_for_truncation(tables);
}

}  // namespace quorate
