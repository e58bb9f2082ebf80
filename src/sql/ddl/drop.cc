#include "sql/ddl/drop.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>

#include "sql/ddl/relation_references.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_scan.h"
#include "sql/ddl/views.h"

namespace quorate {
namespace {

// Bounds the recursion through indexes whose expressions name other relations.
constexpr int kMaxDepth = 200;

// Removes objects together with their dependents.
class ObjectDropper {
 public:
  // targets are the relations that the statement names. They may depend on each other.
  ObjectDropper(CatalogEditor& editor, bool cascades, std::set<ObjectId> targets = {})
      : editor_(editor), cascades_(cascades), targets_(std::move(targets)) {}

  // Does nothing if the table, view or sequence is already gone.
  Result<void> drop_relation(ObjectId id) {
    const Catalog& catalog = editor_.get_catalog();
    if (const auto* table = catalog.find_object<TableSchema>(id)) return drop_table(*table);
    if (const auto* sequence = catalog.find_object<SequenceSchema>(id)) {
      return drop_sequence(*sequence);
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
      TRY(drop_naming_expressions(view->id, name));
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

  Result<void> drop_naming_expressions(ObjectId id, std::string_view description) {
    const absl::Cleanup leave_level = [this] { --depth_; };
    if (++depth_ > kMaxDepth) {
      return make_error(ErrorCode::kStatementTooComplex,
                        "the drop cascades through a chain of more than {} indexes", kMaxDepth);
    }
    for (const TableSchema* table : editor_.get_catalog().list_objects<TableSchema>()) {
      if (!targets_.contains(table->id)) TRY(drop_expressions(*table, id, description));
    }
    return {};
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

  Result<void> drop_table(const TableSchema& table) {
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
      TRY(drop_relation(sequence->id));
    }
    return {};
  }

  Result<void> drop_index(ObjectId table_id, const IndexSchema& index) {
    // An index and a view can name each other.
    if (!dropped_index_ids_.insert(index.id).second) return {};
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
      table.indexes.front() = {.id = editor_.allocate_id(), .tree = index.tree};
      TRY(rewrite_table(editor_.get_context(), old_table, table));
    } else {
      TRY(editor_.get_transaction().drop_tree(old_table.find_index(index.id)->tree));
      std::erase_if(table.indexes, [&](const IndexSchema& other) { return other.id == index.id; });
    }
    return editor_.put_object(std::move(table));
  }

  Result<void> drop_sequence(const SequenceSchema& sequence) {
    TRY(drop_dependents(sequence.id, "sequence " + sequence.name));
    editor_.get_result().tasks.push_back(
        {.kind = PostCommitTask::Kind::kEraseSequenceCounter, .counter_key = sequence.counter_key});
    return editor_.erase_object(sequence.id);
  }

  // Removes the views that use a relation, and the parts of tables that name it.
  Result<void> drop_dependents(ObjectId id, std::string_view description) {
    TRY(drop_views(list_dependent_views(editor_.get_catalog(), id), description));
    return drop_naming_expressions(id, description);
  }

  Result<bool> names_object(std::string_view sql, ObjectId id) {
    const Catalog& catalog = editor_.get_catalog();
    const bool is_relation = id != kPublicNamespaceId &&
                             catalog.find_object<NamespaceSchema>(id) == nullptr &&
                             catalog.find_object<EnumSchema>(id) == nullptr;
    return is_relation ? names_relation(catalog, sql, id)
                       : names_type_or_namespace(editor_.get_context(), sql, id);
  }

  Result<void> drop_expressions(const TableSchema& table, ObjectId id,
                                std::string_view description) {
    const auto is_dependent = [&](std::string_view sql, std::string_view kind,
                                  std::string_view name) -> Result<bool> {
      if (!TRY(names_object(sql, id))) return false;
      TRY(check_dependent(table.id, fmt::format("{} {} of table {}", kind, name, table.name),
                          description));
      return true;
    };
    for (std::size_t column_index = 0; column_index < table.columns.size(); ++column_index) {
      const ColumnSchema& column = table.columns[column_index];
      if (!TRY(is_dependent(column.default_sql, "default value for column", column.name)) &&
          !TRY(is_dependent(column.generation_sql, "column", column.name))) {
        continue;
      }
      if (column.identity != IdentityKind::kNone || column.is_generated()) {
        return make_error(ErrorCode::kDependentObjectsStillExist,
                          "cannot drop {} because column {} of table {} requires it", description,
                          column.name, table.name);
      }
      TableSchema new_table = editor_.get_table(table.id);
      new_table.columns[column_index].default_sql.clear();
      TRY(editor_.put_object(std::move(new_table)));
    }
    for (const CheckConstraint& check : table.checks) {
      if (!TRY(is_dependent(check.sql, "constraint", check.name))) continue;
      TRY(drop_constraint({table.id, check.id}));
    }
    for (const IndexSchema& index : table.indexes) {
      bool is_dropped = TRY(is_dependent(index.predicate_sql, "index", index.name));
      for (const IndexColumn& column : index.columns) {
        if (is_dropped || !column.expression) continue;
        is_dropped = TRY(is_dependent(column.expression->sql, "index", index.name));
      }
      if (is_dropped) TRY(drop_constraint({table.id, index.id}));
    }
    return {};
  }

  CatalogEditor& editor_;
  bool cascades_;
  std::set<ObjectId> targets_;
  std::set<ObjectId> dropped_index_ids_;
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
  }
  for (ForeignKey& foreign_key : table.foreign_keys) {
    std::ranges::for_each(foreign_key.column_indexes, renumber);
  }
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
  ObjectDropper dropper(editor, statement.cascades, std::move(targets));
  for (const Relation& relation : relations) {
    const auto* index = std::get_if<IndexReference>(&relation);
    TRY(index != nullptr ? dropper.drop_constraint({index->table->id, index->index->id})
                         : dropper.drop_relation(get_relation_id(relation)));
  }
  return {};
}

Result<void> drop_unused_relation(CatalogEditor& editor, ObjectId id) {
  return ObjectDropper(editor, /*cascades=*/false, {id}).drop_relation(id);
}

Result<void> drop_relations_with_dependents(CatalogEditor& editor, std::span<const ObjectId> ids) {
  ObjectDropper dropper(editor, /*cascades=*/true, {ids.begin(), ids.end()});
  for (const ObjectId id : ids) {
    TRY(dropper.drop_relation(id));
  }
  return {};
}

Result<void> drop_dependent_views(CatalogEditor& editor, ObjectId id, std::string_view description,
                                  bool cascades) {
  return ObjectDropper(editor, cascades)
      .drop_views(list_dependent_views(editor.get_catalog(), id), description);
}

Result<void> drop_dependent_expressions(CatalogEditor& editor, ObjectId id,
                                        std::string_view description, bool cascades) {
  return ObjectDropper(editor, cascades).drop_naming_expressions(id, description);
}

Result<void> drop_constraint(CatalogEditor& editor, ConstraintId constraint, bool cascades) {
  return ObjectDropper(editor, cascades).drop_constraint(constraint);
}

Result<void> drop_column_dependents(CatalogEditor& editor, ObjectId table_id,
                                    std::uint16_t column_index, bool cascades) {
  ObjectDropper dropper(editor, cascades);
  const TableSchema& table = editor.get_table(table_id);
  TRY(dropper.drop_views(
      TRY(list_column_views(editor, table, column_index)),
      fmt::format("column {} of table {}", table.columns[column_index].name, table.name)));
  for (const ObjectId id :
       TRY(list_column_constraints(editor.get_context(), table, column_index))) {
    TRY(dropper.drop_constraint({table_id, id}));
  }
  return {};
}

Result<void> drop_column(CatalogEditor& editor, ObjectId table_id, std::uint16_t column_index,
                         bool cascades) {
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
    if (sequence->owner_column_id == column.id) TRY(dropper.drop_relation(sequence->id));
  }
  return {};
}

Result<void> truncate_tables(CatalogEditor& editor, const ast::Truncate& statement) {
  const Catalog& catalog = editor.get_catalog();
  std::vector<const TableSchema*> tables;
  const auto is_listed = [&](const TableSchema* table) {
    return std::ranges::count(tables, table) > 0;
  };
  for (const ast::QualifiedName& name : statement.tables) {
    const TableSchema* table = TRY(editor.resolve_table(name));
    if (!is_listed(table)) tables.push_back(table);
  }
  // The loop appends to tables.
  for (std::size_t table_index = 0; table_index < tables.size(); ++table_index) {
    TableSchema table = *tables[table_index];
    for (const auto& [child, foreign_key] : catalog.get_referencing_keys(table.id)) {
      if (is_listed(child)) continue;
      if (!statement.cascades) {
        return make_error(ErrorCode::kFeatureNotSupported,
                          R"(cannot truncate table "{}" without table "{}", which references it)",
                          table.name, child->name);
      }
      editor.add_notice(ErrorCode::kSuccessfulCompletion, R"(truncate cascades to table "{}")",
                        child->name);
      tables.push_back(child);
    }
    for (const SequenceSchema* sequence : catalog.list_owned_sequences(table.id)) {
      if (!statement.restarts_sequences) break;
      TRY(update_sequence(editor, *sequence, {.restart = sequence->start}));
    }
    TRY(replace_trees(editor.get_transaction(), table));
    TRY(editor.put_object(std::move(table)));
  }
  return editor.get_context().freeze_for_truncation(tables);
}

}  // namespace quorate
