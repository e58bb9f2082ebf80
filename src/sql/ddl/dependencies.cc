#include "sql/ddl/dependencies.h"

#include <set>

#include "base/overloaded.h"
#include "sql/binder/binder.h"
#include "sql/catalog/extensions.h"
#include "sql/ddl/relation_references.h"
#include "sql/ddl/stored_expression.h"

namespace quorate {
namespace {

using enum Dependency::Part;

std::optional<ObjectId> find_called_extension(const Catalog& catalog, ast::Expression& expression) {
  const auto* call = std::get_if<ast::FunctionCall>(&expression.node);
  if (call == nullptr) return std::nullopt;
  const ExtensionSchema* extension =
      find_installed_extension(catalog, find_extension_of(call->name.name));
  return extension == nullptr ? std::nullopt : std::optional(extension->id);
}

// Stored SQL has no types, so each overload that has enough parameters counts.
void add_called_routines(const Catalog& catalog, const ast::Expression& expression,
                         std::set<ObjectId>& ids) {
  const auto* call = std::get_if<ast::FunctionCall>(&expression.node);
  if (call == nullptr || call->name.schema.empty()) return;
  for (const RoutineSchema* routine : catalog.list_routines(call->name.schema, call->name.name)) {
    if (routine->accepts_argument_count(expression.operands.size())) ids.insert(routine->id);
  }
}

class DependencyCollector {
 public:
  DependencyCollector(const Catalog& catalog, ObjectId owner_id, std::vector<Dependency>& output)
      : catalog_(catalog), owner_(catalog.find_any_object(owner_id)), output_(output) {}

  Result<void> add_parts(const TableSchema& table) {
    add_columns(table.columns);
    for (const ColumnSchema& column : table.columns) {
      TRY(add_expression(kDefault, column, column.default_sql));
    }
    for (const ColumnSchema& column : table.columns) {
      TRY(add_expression(kGenerationExpression, column, column.generation_sql));
    }
    TRY(add_checks(table.checks));
    for (const IndexSchema& index : table.indexes) {
      TRY(add_expression(kIndex, index, index.predicate_sql));
      for (const IndexColumn& column : index.columns) {
        if (column.expression) TRY(add_expression(kIndex, index, column.expression->sql));
      }
    }
    for (const TriggerSchema& trigger : table.triggers) {
      output_.push_back({owner_, kTrigger, trigger.id, trigger.name, trigger.routine_id});
      TRY(add_expression(kTrigger, trigger, trigger.condition_sql));
    }
    return {};
  }

  Result<void> add_parts(const RoutineSchema& routine) {
    add_type(kWholeObject, routine, routine.result_type);
    for (const RoutineParameter& parameter : routine.parameters) {
      add_type(kWholeObject, routine, parameter.type);
      TRY(add_expression(kWholeObject, routine, parameter.default_sql));
    }
    return {};
  }

  Result<void> add_parts(const TypeSchema& type) {
    add_type(kWholeObject, type, type.base_type);
    TRY(add_expression(kWholeObject, type, type.default_sql));
    add_columns(type.columns);
    return add_checks(type.checks);
  }

 private:
  void add_type(Dependency::Part part, const auto& definition, Type type) {
    if (const CatalogObject* object = catalog_.find_type_object(type.get_declared_id())) {
      output_.push_back({owner_, part, definition.id, definition.name, get_object_id(*object)});
    }
  }

  Result<void> add_expression(Dependency::Part part, const auto& definition, std::string_view sql) {
    for (const ObjectId id : TRY(list_named_objects(catalog_, sql))) {
      output_.push_back({owner_, part, definition.id, definition.name, id, sql});
    }
    return {};
  }

  void add_columns(std::span<const ColumnSchema> columns) {
    for (const ColumnSchema& column : columns) {
      add_type(kColumn, column, column.type);
    }
  }

  Result<void> add_checks(std::span<const CheckConstraint> checks) {
    for (const CheckConstraint& check : checks) {
      TRY(add_expression(kCheck, check, check.sql));
    }
    return {};
  }

  const Catalog& catalog_;
  const CatalogObject* owner_;
  std::vector<Dependency>& output_;
};

template <typename Schema>
Result<void> append_dependencies(const Catalog& catalog, std::vector<Dependency>& output) {
  for (const Schema* schema : catalog.list_objects<Schema>()) {
    TRY(DependencyCollector(catalog, schema->id, output).add_parts(*schema));
  }
  return {};
}

// Returns whether the name of the routine or extension id can stand for another function in a call.
bool has_ambiguous_name(const Catalog& catalog, ObjectId id) {
  if (const auto* routine = catalog.find_object<RoutineSchema>(id))
    return catalog.list_routines(catalog.get_namespace_of(id), routine->name).size() > 1;
  return catalog.find_object<ExtensionSchema>(id) != nullptr;
}

}  // namespace

Result<BindingTrace> trace_dependency(StatementContext& context, const Dependency& dependency) {
  const StoredSqlScope stored_sql(context);
  const ast::Expression root = TRY(parse_stored_expression(dependency.sql));
  const auto* type = std::get_if<TypeSchema>(dependency.owner);
  const TableSchema value_table = type != nullptr ? type->make_value_table() : TableSchema();
  const auto* owner_table = std::get_if<TableSchema>(dependency.owner);
  const TableSchema& table = owner_table != nullptr ? *owner_table : value_table;
  BindingTrace trace;
  TRY(dependency.part == kTrigger
          ? bind_trigger_condition(root, context, table, &trace)
          : bind_row_expression(root, context, &table, {}, "a stored expression", &trace));
  return trace;
}

Result<bool> is_exact_dependency(StatementContext& context, const Dependency& dependency) {
  if (dependency.sql.empty() || !has_ambiguous_name(*context.catalog, dependency.referenced_id))
    return true;
  const BindingTrace trace = TRY(trace_dependency(context, dependency));
  return std::ranges::count(trace.named_objects, dependency.referenced_id) > 0;
}

Result<std::vector<Dependency>> list_dependents(const Catalog& catalog, ObjectId id) {
  std::vector<Dependency> dependencies = TRY(list_dependencies(catalog));
  std::erase_if(dependencies, [&](const Dependency& other) { return other.referenced_id != id; });
  return dependencies;
}

Result<std::vector<ObjectId>> list_named_objects(const Catalog& catalog, std::string_view sql) {
  if (sql.empty()) return {};
  ast::Expression root = TRY(parse_stored_expression(sql));
  std::set<ObjectId> ids;
  visit_expressions(root, [&](ast::Expression& expression) {
    add_called_routines(catalog, expression, ids);
    for (const auto find_object :
         {find_named_relation, find_named_type, find_named_namespace, find_called_extension}) {
      if (const std::optional<ObjectId> id = find_object(catalog, expression)) ids.insert(*id);
    }
  });
  return std::vector(ids.begin(), ids.end());
}

Result<std::vector<Dependency>> list_dependencies(const Catalog& catalog) {
  std::vector<Dependency> dependencies;
  TRY(append_dependencies<TableSchema>(catalog, dependencies));
  TRY(append_dependencies<TypeSchema>(catalog, dependencies));
  TRY(append_dependencies<RoutineSchema>(catalog, dependencies));
  return dependencies;
}

Result<std::vector<ObjectId>> list_referenced_ids(const Catalog& catalog,
                                                  const CatalogObject& object) {
  std::vector<Dependency> dependencies;
  DependencyCollector collector(catalog, get_object_id(object), dependencies);
  TRY(std::visit(
      [&](const auto& schema) -> Result<void> {
        if constexpr (requires { collector.add_parts(schema); }) return collector.add_parts(schema);
        return {};
      },
      object));
  std::vector<ObjectId> ids;
  const auto append_ids = [&](const auto& elements, auto get_id) {
    std::ranges::transform(elements, std::back_inserter(ids), get_id);
  };
  append_ids(dependencies, &Dependency::referenced_id);
  std::visit(
      Overloaded{[&](const TableSchema& table) {
                   append_ids(table.foreign_keys, &ForeignKey::parent_table_id);
                 },
                 [&](const ViewSchema& view) { append_ids(view.dependencies, std::identity()); },
                 [&](const SequenceSchema& sequence) { ids.push_back(sequence.owner_table_id); },
                 [&](const ObjectOption& option) { ids.push_back(option.owner.object_id); },
                 [&](const RoleSchema& role) { append_ids(role.grants, &Grant::relation_id); },
                 [&](const PublicationSchema& publication) {
                   append_ids(publication.members, &PublicationMember::object_id);
                 },
                 [](const auto& /*schema*/) {}},
      object);
  return ids;
}

}  // namespace quorate
