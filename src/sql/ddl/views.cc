#include "sql/ddl/views.h"

#include <algorithm>
#include <limits>
#include <set>

#include "sql/binder/binder.h"
#include "sql/binder/collation.h"
#include "sql/binder/view_upgrade.h"
#include "sql/catalog/column_collation.h"
#include "sql/catalog/object_names.h"
#include "sql/ddl/row_type_uses.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/tables.h"
#include "sql/parser/keywords.h"
#include "sql/parser/parser.h"

namespace quorate {
namespace {

// Returns whether the first columns of columns have the names and types of prefix.
bool starts_with_columns(std::span<const ColumnSchema> columns,
                         std::span<const ColumnSchema> prefix) {
  return columns.size() >= prefix.size() &&
         std::ranges::equal(columns.first(prefix.size()), prefix,
                            [](const ColumnSchema& left, const ColumnSchema& right) {
                              return left.name == right.name && left.type == right.type;
                            });
}

std::uint16_t get_column_id_limit(const Catalog& catalog, ObjectId relation_id) {
  if (const auto* table = catalog.find_object<TableSchema>(relation_id)) {
    return table->next_column_id;
  }
  const auto* view = catalog.find_object<ViewSchema>(relation_id);
  return view == nullptr ? std::numeric_limits<std::uint16_t>::max() : view->columns.size();
}

// Returns a view that has only what the options of statement ask for.
Result<ViewSchema> resolve_column_limits(const Catalog& catalog, const ast::CreateView& statement) {
  ViewSchema view{.syntax_version = statement.syntax_version.value_or(kCurrentSyntaxVersion)};
  for (const auto& [name, count] : statement.visible_column_counts) {
    const ObjectId id =
        get_relation_id(TRY(catalog.resolve_relation(name.schema, name.name, kStoredSearchPath)));
    const std::span<const ColumnSchema> columns = get_stored_columns(catalog, id);
    if (count > columns.size() || std::ranges::count(view.dependencies, id) > 0) {
      return make_error(ErrorCode::kInvalidParameterValue,
                        "visible_columns.{} must be given once and be at most {}", name.name,
                        columns.size());
    }
    view.dependencies.push_back(id);
    view.column_id_limits.push_back(count < columns.size() ? columns[count].id
                                                           : get_column_id_limit(catalog, id));
  }
  return view;
}

bool depends_on(const Catalog& catalog, const ViewSchema& view, ObjectId relation_id) {
  std::set<ObjectId> visited;
  for (std::vector<ObjectId> pending = view.dependencies; !pending.empty();) {
    const ObjectId id = pending.back();
    pending.pop_back();
    const auto* dependency = catalog.find_object<ViewSchema>(id);
    if (visited.insert(id).second && dependency != nullptr) {
      pending.insert(pending.end(), dependency->dependencies.begin(),
                     dependency->dependencies.end());
    }
  }
  return visited.contains(relation_id);
}

Result<BindingTrace> trace_query(StatementContext& context, std::string_view sql,
                                 const ViewSchema* new_view = nullptr) {
  BindingTrace trace;
  TRY(bind_statement(*TRY(parse_query(sql)), context, {}, &trace, new_view));
  return trace;
}

// Makes names mean the same under kStoredSearchPath.
std::string freeze_names(std::string_view sql, BindingTrace trace) {
  std::erase_if(trace.namespace_names,
                [](const auto& entry) { return get_stored_qualifier(entry.second).empty(); });
  return qualify_names(sql, trace.namespace_names);
}

// BETWEEN and IN can read one literal in several types. Only date and time types can share the text
// that replaces it. A view of an earlier release can have others, and keeps their text.
Result<void> check_literal_types(const StatementContext& context, BindingTrace& trace) {
  for (auto& [position, literal] : trace.literals) {
    const auto casts = trace.implicit_casts.find(position);
    if (casts == trace.implicit_casts.end()) continue;
    std::set<TypeCategory> categories;
    for (const auto& [source, target] : casts->second) {
      if (source == TypeId::kUnknown) categories.insert(get_type_info(target).category);
    }
    if (!literal.absolute_text || categories.size() < 2) continue;
    literal.absolute_text.reset();
    if (context.is_restoring() || context.is_loading_dump()) continue;
    return make_error(ErrorCode::kFeatureNotSupported,
                      "comparing a literal of type {} with an unrelated type too is not supported "
                      "in a view; write separate comparisons",
                      format_type(literal.type));
  }
  return {};
}

// Makes literals such as 'today' mean the same to every later session.
Result<std::string> freeze_literals(std::string_view sql, const BindingTrace& trace) {
  std::map<int, std::string> replacements;
  for (const auto& [position, literal] : trace.literals) {
    if (!literal.absolute_text) continue;
    const std::optional<std::string> constructor = TRY(expand_name_array(literal));
    // Like a literal, and unlike ARRAY, an operator does not name its result column.
    replacements.emplace(position, constructor ? fmt::format("({} || NULL::{})", *constructor,
                                                             format_type(literal.type))
                                               : quote_string_literal(*literal.absolute_text));
  }
  return replace_string_tokens(sql, replacements);
}

Result<ViewSchema> rename_in_literals(StatementContext& context, ViewSchema view,
                                      ObjectId object_id, std::string_view new_literal) {
  const StoredSqlScope scope(context);
  const BindingTrace trace = TRY(trace_query(context, view.sql, &view));
  const auto* schema = context.catalog->find_object<TypeSchema>(object_id);
  std::map<int, std::string> values;
  for (const auto& [position, literal] : trace.literals) {
    if (literal.relation_id == object_id) values.emplace(position, new_literal);
    if (schema == nullptr) continue;
    if (literal.named_type == schema->type) values.emplace(position, new_literal);
    if (literal.named_type == TRY(find_array_type(schema->type)))
      values.emplace(position, std::string(new_literal) + "[]");
  }
  view.sql = replace_string_literals(view.sql, values);
  return view;
}

Result<void> check_replacement(const Catalog& catalog, const ViewSchema& old_view,
                               const ViewSchema& view) {
  if (!starts_with_columns(view.columns, old_view.columns)) {
    return make_error(ErrorCode::kInvalidTableDefinition,
                      R"(cannot drop, rename or change the type of a column of view "{}")",
                      view.name);
  }
  if (depends_on(catalog, view, old_view.id)) {
    return make_error(ErrorCode::kInvalidObjectDefinition, R"(view "{}" would depend on itself)",
                      view.name);
  }
  return {};
}

// A whole-row reference to view_id includes its new columns, which a GROUP BY may not cover.
Result<void> check_grouped_dependents(CatalogEditor& editor, ObjectId view_id) {
  for (const ViewSchema* dependent : list_dependent_views(editor.get_catalog(), view_id)) {
    Result<BindingTrace> trace = trace_view(editor.get_context(), *dependent);
    if (!trace && trace.error()->code == ErrorCode::kGroupingError) {
      return Failure(std::move(trace.error()));
    }
  }
  return {};
}

// For the system tables and LIKE. A query derives the collations from the view's SQL.
Result<void> store_collations(CatalogEditor& editor, const ViewSchema& view, const Plan& plan) {
  for (std::size_t index = 0; index < view.columns.size(); ++index) {
    const bool is_c_collation =
        binder::derive_column_collation(plan.query.outputs[index]) == plan::Collation::kC;
    TRY(editor.set_option({view.id}, get_collation_option_name(view.columns[index]),
                          is_c_collation ? std::optional<std::string>("C") : std::nullopt));
  }
  return {};
}

}  // namespace

Result<BindingTrace> trace_view(StatementContext& context, const ViewSchema& view) {
  Result<BindingTrace> trace =
      trace_query(context, "TABLE " + format_qualified_name(*context.catalog, &view));
  if (!trace) trace.error()->detail = fmt::format(R"(The error is in view "{}".)", view.name);
  return trace;
}

Result<std::string> expand_name_arrays(std::string_view sql, BindingTrace trace) {
  for (auto& [position, literal] : trace.literals) {
    if (!TRY(expand_name_array(literal))) literal.absolute_text.reset();
  }
  return freeze_literals(sql, trace);
}

Result<void> add_missing_dependencies(CatalogEditor& editor, ObjectId id) {
  const StoredSqlScope scope(editor.get_context());
  for (const ViewSchema* old_view : editor.get_catalog().list_objects<ViewSchema>()) {
    const Result<BindingTrace> trace = trace_query(editor.get_context(), old_view->sql, old_view);
    TRY(editor.get_transaction().check_for_interrupt());
    // A view that is already invalid must not prevent the change.
    if (!trace || std::ranges::count(trace->named_objects, id) == 0) continue;
    ViewSchema view = *old_view;
    view.sql = TRY(expand_name_arrays(view.sql, *trace));
    if (std::ranges::count(view.dependencies, id) == 0) {
      view.dependencies.push_back(id);
      view.column_id_limits.push_back(get_column_id_limit(editor.get_catalog(), id));
    } else if (view.sql == old_view->sql) {
      continue;
    }
    TRY(editor.put_object(std::move(view)));
  }
  return {};
}

Result<void> create_view(CatalogEditor& editor, const ast::CreateView& statement) {
  ViewSchema limits = TRY(resolve_column_limits(editor.get_catalog(), statement));
  limits.sql = statement.query_sql;
  if (editor.get_context().is_restoring() && may_read_system_table(limits)) {
    limits.sql =
        upgrade_restored_view_sql(editor.get_context(), limits, statement.column_names.size());
  }
  const ast::QueryPointer query =
      limits.sql == statement.query_sql ? statement.query : TRY(parse_query(limits.sql));
  const Plan plan = TRY(bind_statement(*query, editor.get_context(), {}, nullptr, &limits));
  if (plan.is_modifying) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "a data-modifying statement in a view is not supported");
  }
  if (!plan.parameter_types.empty()) {
    return make_error(ErrorCode::kUndefinedParameter, "there is no parameter $1");
  }
  ViewSchema view{.name = statement.name.name,
                  .columns = TRY(make_result_columns(plan, statement.column_names))};
  for (const ColumnSchema& column : view.columns) {
    if (is_record_type(get_scalar_type(column.type.id)))
      TRY(check_storable(editor.get_catalog(), column.type));
  }
  view.sql = freeze_names(limits.sql, TRY(trace_query(editor.get_context(), limits.sql, &limits)));
  BindingTrace trace = TRY(trace_query(editor.get_context(), view.sql, &limits));
  TRY(check_literal_types(editor.get_context(), trace));
  view.sql = TRY(freeze_literals(view.sql, trace));
  {
    const StoredSqlScope scope(editor.get_context());
    BindingTrace stored_trace = TRY(trace_query(editor.get_context(), view.sql, &limits));
    view.dependencies = std::move(stored_trace.named_objects);
    view.syntax_version =
        stored_trace.depends_on_syntax_version ? limits.syntax_version : kCurrentSyntaxVersion;
  }
  for (const RelationAccess& access : plan.accesses) {
    view.dependencies.push_back(access.id);
  }
  for (const ObjectId id : view.dependencies) {
    const auto limit = std::ranges::find(limits.dependencies, id);
    view.column_id_limits.push_back(
        limit == limits.dependencies.end()
            ? get_column_id_limit(editor.get_catalog(), id)
            : limits.column_id_limits[limit - limits.dependencies.begin()]);
  }
  ast::QualifiedName name = statement.name;
  if (name.schema.empty() && std::ranges::any_of(view.dependencies, is_temporary_id)) {
    editor.add_notice(ErrorCode::kSuccessfulCompletion, R"(view "{}" will be a temporary view)",
                      name.name);
    name.schema = kTemporaryNamespace;
  }
  const ObjectId namespace_id = TRY(editor.resolve_creation_namespace(name.schema));
  const std::optional<Relation> existing =
      editor.get_catalog().find_relation("", view.name, {&namespace_id, 1});
  if (!existing || !statement.replaces) {
    view.id = TRY(editor.allocate_relation_id(name)).value();
  } else if (const auto* old_view = get_relation_as<ViewSchema>(*existing)) {
    TRY(check_replacement(editor.get_catalog(), *old_view, view));
    view.id = old_view->id;
    TRY(add_row_type_dependencies(editor, view.id));
    // The comments stay.
    view.comment = old_view->comment;
    std::ranges::copy(old_view->columns, view.columns.begin());
  } else {
    return make_error(ErrorCode::kWrongObjectType, R"("{}" is not a view)", view.name);
  }
  TRY(editor.put_object(view));
  TRY(store_collations(editor, view, plan));
  if (!existing) return {};
  return check_grouped_dependents(editor, view.id);
}

Result<std::vector<ColumnSchema>> make_result_columns(const Plan& plan,
                                                      std::span<const std::string> names) {
  if (names.size() > plan.columns.size()) {
    return make_error(ErrorCode::kSyntaxError, "{} column names specified for {} columns",
                      names.size(), plan.columns.size());
  }
  std::vector<ColumnSchema> columns;
  std::set<std::string_view> used_names;
  for (const ResultColumn& column : plan.columns) {
    const std::string& name = columns.size() < names.size() ? names[columns.size()] : column.name;
    if (!used_names.insert(name).second) {
      return make_error(ErrorCode::kDuplicateColumn, R"(column "{}" specified more than once)",
                        name);
    }
    columns.push_back(
        {.name = name, .type = column.type, .id = static_cast<std::uint16_t>(columns.size())});
  }
  return columns;
}

std::span<const ColumnSchema> get_stored_columns(const Catalog& catalog, ObjectId relation_id) {
  if (const auto* table = catalog.find_object<TableSchema>(relation_id)) return table->columns;
  if (const auto* view = catalog.find_object<ViewSchema>(relation_id)) return view->columns;
  return {};
}

std::vector<const ViewSchema*> list_dependent_views(const Catalog& catalog, ObjectId relation_id) {
  std::vector<const ViewSchema*> views = catalog.list_objects<ViewSchema>();
  std::erase_if(views, [&](const ViewSchema* view) {
    return std::ranges::find(view->dependencies, relation_id) == view->dependencies.end();
  });
  return views;
}

Result<std::vector<const ViewSchema*>> list_column_views(CatalogEditor& editor,
                                                         const TableSchema& table,
                                                         std::uint16_t column_index) {
  std::vector<const ViewSchema*> views;
  for (const ViewSchema* view : list_dependent_views(editor.get_catalog(), table.id)) {
    const BindingTrace trace = TRY(trace_view(editor.get_context(), *view));
    const auto uses_column = [&](const BindingTrace::Table& use) {
      return use.id == table.id &&
             std::ranges::count(trace.used_slots, use.first_slot + column_index) > 0;
    };
    const auto is_column = [&](const BindingTrace::Field& field) {
      return field.relation_id == table.id && field.column_id == table.columns[column_index].id;
    };
    if (std::ranges::any_of(trace.tables, uses_column) ||
        std::ranges::any_of(trace.used_fields, is_column)) {
      views.push_back(view);
    }
  }
  return views;
}

Result<std::vector<const ViewSchema*>> list_primary_key_views(CatalogEditor& editor,
                                                              const TableSchema& table) {
  const Catalog& catalog = editor.get_catalog();
  TableSchema keyless_table = table;
  keyless_table.indexes.front() = {};
  Catalog keyless_catalog = catalog;
  keyless_catalog.apply_changes(
      {{table.id, std::make_shared<const CatalogObject>(std::move(keyless_table))}});
  const ContextScope scope(editor.get_context(), editor.get_transaction(), keyless_catalog);
  std::vector<const ViewSchema*> views;
  for (const ViewSchema* view : list_dependent_views(catalog, table.id)) {
    const Result<BindingTrace> trace = trace_view(editor.get_context(), *view);
    if (trace) continue;
    if (trace.error()->code != ErrorCode::kGroupingError) return Failure(trace.error());
    views.push_back(view);
  }
  return views;
}

Result<void> put_renamed_object(CatalogEditor& editor, ObjectId id, CatalogObject object,
                                std::string_view new_literal) {
  std::vector<std::pair<const ViewSchema*, BindingTrace>> old_traces;
  for (const ViewSchema* view : list_dependent_views(editor.get_catalog(), id)) {
    old_traces.emplace_back(view, TRY(trace_view(editor.get_context(), *view)));
  }
  std::vector<ViewSchema> changed_views;
  for (const auto& [view, old_trace] : old_traces) {
    if (new_literal.empty() || std::ranges::count(old_trace.named_objects, id) == 0) continue;
    changed_views.push_back(TRY(rename_in_literals(editor.get_context(), *view, id, new_literal)));
  }
  for (ViewSchema& view : changed_views) {
    TRY(editor.put_object(std::move(view)));
  }
  TRY(editor.put_object(std::move(object)));
  for (const auto& [view, old_trace] : old_traces) {
    const Result<BindingTrace> trace = trace_view(editor.get_context(), *view);
    if (!trace || trace->used_slots != old_trace.used_slots ||
        trace->named_objects != old_trace.named_objects ||
        trace->json_keys != old_trace.json_keys) {
      return make_broken_view_error(*view);
    }
  }
  return {};
}

Failure make_broken_view_error(const ViewSchema& view) {
  return Failure(Error(
      {.code = ErrorCode::kFeatureNotSupported,
       .message = fmt::format(R"(a change that breaks view "{}" is not supported)", view.name),
       .hint = "Drop the view, make the change and create the view again, in one transaction."}));
}

}  // namespace quorate
