#include "sql/ddl/row_type_uses.h"

#include <algorithm>
#include <set>

#include "sql/binder/binder.h"
#include "sql/catalog/object_names.h"
#include "sql/catalog/partitions.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/views.h"

namespace quorate {
namespace {

std::set<ObjectId> list_row_type_routines(const Catalog& catalog, ObjectId relation_id) {
  const TypeId row_type = make_user_type(UserTypeKind::kComposite, relation_id);
  const auto is_row_type = [&](Type type) { return get_scalar_type(type.id) == row_type; };
  std::set<ObjectId> ids;
  for (const RoutineSchema* routine : catalog.list_objects<RoutineSchema>()) {
    if (is_row_type(routine->result_type) ||
        std::ranges::any_of(routine->parameters, is_row_type, &RoutineParameter::type)) {
      ids.insert(routine->id);
    }
  }
  return ids;
}

bool changes_columns(const ast::TableAction& action) {
  return std::holds_alternative<ast::AddColumn>(action) ||
         std::holds_alternative<ast::DropColumn>(action) ||
         std::holds_alternative<ast::SetColumnType>(action) ||
         std::holds_alternative<ast::RenameColumn>(action);
}

// Returns whether a definition, which trace_definition binds with the catalog of the context, uses
// the same fields as with old_catalog. One that was already invalid does not prevent a change.
Result<bool> keeps_fields(CatalogEditor& editor, const Catalog& old_catalog,
                          absl::FunctionRef<Result<BindingTrace>(bool is_old)> trace_definition) {
  const Result<BindingTrace> old_trace = [&] {
    const ContextScope scope(editor.get_context(), editor.get_transaction(), old_catalog);
    return trace_definition(true);
  }();
  const Result<BindingTrace> trace = trace_definition(false);
  TRY(editor.get_transaction().check_for_interrupt());
  return !old_trace || (trace && trace->used_fields == old_trace->used_fields);
}

Failure make_broken_expression_error(std::string_view part_name, std::string_view owner_name,
                                     std::string_view sql) {
  return Failure(
      Error({.code = ErrorCode::kFeatureNotSupported,
             .message = fmt::format(
                 R"(a change that breaks the expression of "{}" in "{}" is not supported)",
                 part_name, owner_name),
             .detail = fmt::format("The expression is {}.", sql),
             .hint = "Drop it, make the change and define it again, in one transaction."}));
}

Result<void> check_expressions(CatalogEditor& editor, const Catalog& old_catalog,
                               const std::set<ObjectId>& routine_ids) {
  const auto list_calls = [&](const Catalog& catalog) -> Result<std::vector<Dependency>> {
    std::vector<Dependency> calls = TRY(list_dependencies(catalog));
    std::erase_if(calls,
                  [&](const auto& call) { return !routine_ids.contains(call.referenced_id); });
    return calls;
  };
  const auto get_key = [](const Dependency& call) {
    // A routine has one part, but a default for each parameter.
    return std::tuple(get_object_id(*call.owner), call.part, call.part_id,
                      call.part == Dependency::Part::kWholeObject ? call.sql : "");
  };
  const std::vector<Dependency> old_calls = TRY(list_calls(old_catalog));
  for (const Dependency& call : TRY(list_calls(editor.get_catalog()))) {
    const auto old_call = std::ranges::find(old_calls, get_key(call), get_key);
    if (call.sql.empty() || old_call == old_calls.end()) continue;
    if (TRY(keeps_fields(editor, old_catalog, [&](bool is_old) {
          return trace_dependency(editor.get_context(), is_old ? *old_call : call);
        }))) {
      continue;
    }
    return make_broken_expression_error(call.part_name, get_object_name(*call.owner), call.sql);
  }
  return {};
}

// The literal or ROW in the default of a parameter needs a value for each column of its row type.
Result<void> check_parameter_defaults(CatalogEditor& editor, const Catalog& old_catalog,
                                      const RoutineSchema& routine) {
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.default_sql.empty() || check_not_row_type(old_catalog, parameter.type.id))
      continue;
    const auto trace_default = [&](bool /*is_old*/) -> Result<BindingTrace> {
      const StoredSqlScope scope(editor.get_context());
      BindingTrace trace;
      TRY(bind_row_expression(TRY(parse_stored_expression(parameter.default_sql)),
                              editor.get_context(), nullptr, parameter.type, "DEFAULT expressions",
                              &trace));
      return trace;
    };
    if (!TRY(keeps_fields(editor, old_catalog, trace_default)))
      return make_broken_expression_error(parameter.name, routine.name, parameter.default_sql);
  }
  return {};
}

}  // namespace

Result<void> add_row_type_dependencies(CatalogEditor& editor, ObjectId relation_id) {
  if (list_row_type_routines(editor.get_catalog(), relation_id).empty()) return {};
  return add_missing_dependencies(editor, relation_id);
}

Result<void> add_row_type_dependencies(CatalogEditor& editor, const ast::AlterTable& statement) {
  const Catalog& catalog = editor.get_catalog();
  const std::optional<Relation> relation = catalog.find_relation(
      statement.table.schema, statement.table.name, editor.get_context().get_search_path());
  const TableSchema* const table = relation ? get_relation_as<TableSchema>(*relation) : nullptr;
  if (table == nullptr || std::ranges::none_of(statement.actions, changes_columns)) return {};
  for (const TableSchema* member : list_table_hierarchy(catalog, *table)) {
    TRY(add_row_type_dependencies(editor, member->id));
  }
  return {};
}

Result<void> check_row_type_uses(CatalogEditor& editor, const Catalog& old_catalog,
                                 ObjectId relation_id) {
  const Catalog& catalog = editor.get_catalog();
  const auto is_same_field = [](const ColumnSchema& left, const ColumnSchema& right) {
    return left.id == right.id && left.name == right.name && left.type == right.type;
  };
  if (std::ranges::equal(get_stored_columns(old_catalog, relation_id),
                         get_stored_columns(catalog, relation_id), is_same_field)) {
    return {};
  }
  const std::set<ObjectId> routine_ids = list_row_type_routines(catalog, relation_id);
  if (routine_ids.empty()) return {};
  for (const ViewSchema* view : catalog.list_objects<ViewSchema>()) {
    const auto calls_routine = [&](ObjectId id) { return routine_ids.contains(id); };
    if (view->id == relation_id || std::ranges::none_of(view->dependencies, calls_routine))
      continue;
    if (!TRY(keeps_fields(editor, old_catalog, [&](bool /*is_old*/) {
          return trace_view(editor.get_context(), *view);
        })))
      return make_broken_view_error(*view);
  }
  for (const ObjectId id : routine_ids) {
    TRY(check_parameter_defaults(editor, old_catalog, *catalog.find_object<RoutineSchema>(id)));
  }
  return check_expressions(editor, old_catalog, routine_ids);
}

}  // namespace quorate
