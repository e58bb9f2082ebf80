#include "sql/binder/view_upgrade.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include "sql/binder/binder.h"
#include "sql/parser/format.h"
#include "sql/parser/keywords.h"
#include "sql/parser/parser.h"

namespace quorate {
namespace {

// The columns that the system tables of release 0.1.0 have gained since, the latest last.
constexpr auto kAddedColumns =
    std::to_array<std::string_view>({"columns.numeric_precision_radix",
                                     "constraint_column_usage.constraint_catalog",
                                     "key_column_usage.table_catalog",
                                     "referential_constraints.unique_constraint_catalog",
                                     "table_constraints.table_catalog",
                                     "pg_am.amhandler",
                                     "pg_attrdef.oid",
                                     "pg_attribute.attalign",
                                     "pg_attribute.atthasmissing",
                                     "pg_attribute.attmissingval",
                                     "pg_class.relfrozenxid",
                                     "pg_class.relminmxid",
                                     "pg_collation.collowner",
                                     "pg_collation.collencoding",
                                     "pg_database.datfrozenxid",
                                     "pg_database.datminmxid",
                                     "pg_database.dattablespace",
                                     "pg_database.datcollversion",
                                     "pg_extension.extrelocatable",
                                     "pg_extension.extconfig",
                                     "pg_extension.extcondition",
                                     "pg_opclass.opcmethod",
                                     "pg_opclass.opcnamespace",
                                     "pg_opclass.opcowner",
                                     "pg_partitioned_table.partclass",
                                     "pg_publication.pubowner",
                                     "pg_publication.pubinsert",
                                     "pg_publication.pubupdate",
                                     "pg_publication.pubdelete",
                                     "pg_publication.pubtruncate",
                                     "pg_publication.pubviaroot",
                                     "pg_roles.rolconfig",
                                     "pg_statistic_ext.stxowner",
                                     "pg_trigger.tgfoid",
                                     "pg_type.typstorage",
                                     "pg_class.relallvisible",
                                     "pg_constraint.connoinherit",
                                     "pg_settings.source",
                                     "pg_settings.boot_val",
                                     "pg_type.typdefaultbin",
                                     "columns.identity_cycle",
                                     "columns.identity_increment",
                                     "columns.identity_maximum",
                                     "columns.identity_minimum",
                                     "columns.identity_start",
                                     "pg_opclass.opcintype",
                                     "pg_proc.proallargtypes",
                                     "pg_proc.proargmodes",
                                     "pg_proc.proargnames",
                                     "pg_proc.probin",
                                     "pg_proc.proconfig",
                                     "pg_proc.procost",
                                     "pg_proc.proisstrict",
                                     "pg_proc.proleakproof",
                                     "pg_proc.pronargdefaults",
                                     "pg_proc.proparallel",
                                     "pg_proc.proretset",
                                     "pg_proc.prorows",
                                     "pg_proc.prosecdef",
                                     "pg_proc.prosqlbody",
                                     "pg_proc.prosupport",
                                     "pg_proc.protrftypes",
                                     "pg_proc.provolatile",
                                     "pg_trigger.tgattr",
                                     "pg_trigger.tgconstraint",
                                     "pg_trigger.tgconstrrelid",
                                     "pg_trigger.tgdeferrable",
                                     "pg_trigger.tginitdeferred",
                                     "pg_trigger.tgnargs",
                                     "pg_trigger.tgtype",
                                     "pg_class.relnatts",
                                     "pg_settings.unit",
                                     "pg_settings.short_desc",
                                     "pg_settings.vartype",
                                     "pg_proc.proargdefaults",
                                     "pg_partitioned_table.partattrs",
                                     "pg_partitioned_table.partcollation",
                                     "pg_partitioned_table.partdefid",
                                     "pg_partitioned_table.partexprs",
                                     "pg_partitioned_table.partnatts",
                                     "pg_conversion.condefault",
                                     "pg_conversion.conforencoding",
                                     "pg_conversion.contoencoding",
                                     "pg_operator.oprresult",
                                     "pg_subscription.subenabled",
                                     "pg_tablespace.spcacl",
                                     "pg_tablespace.spcoptions",
                                     "pg_tablespace.spcowner",
                                     "pg_trigger.tgnewtable",
                                     "pg_trigger.tgoldtable"});
// How many of them catalog version 4 never had.
constexpr std::size_t kVersion5ColumnCount = 55;
constexpr auto kVersion5Columns = std::span(kAddedColumns).last(kVersion5ColumnCount);

Result<std::vector<ResultColumn>> bind_columns(StatementContext& context, std::string_view sql,
                                               const ViewSchema& view, BindingTrace& trace) {
  const ast::QueryPointer query = TRY(parse_query(sql));
  return TRY(bind_statement(*query, context, {}, &trace, &view)).columns;
}

bool has_stored_types(std::span<const ResultColumn> columns, const ViewSchema& view) {
  return std::ranges::equal(columns, view.columns, {}, &ResultColumn::type, &ColumnSchema::type);
}

std::string cast_columns(std::string_view sql, std::span<const ResultColumn> columns,
                         const ViewSchema& view) {
  if (has_stored_types(columns, view)) return std::string(sql);
  std::vector<std::string> names;
  std::vector<std::string> items;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const ColumnSchema& column = view.columns[index];
    names.push_back(quote_identifier(column.name));
    items.push_back(names.back());
    if (columns[index].type == column.type) continue;
    // pg_publication_rel.prattrs has become an array, which has no such cast.
    if (column.type.id == TypeId::kInt2Vector)
      items.back() = fmt::format("pg_catalog.array_to_string({}, ' ')", items.back());
    items.back() += "::" + format_declared_type(column.type);
  }
  return fmt::format("SELECT {} FROM ({}\n) AS {} ({})", fmt::join(items, ", "), sql,
                     quote_identifier(view.name), fmt::join(names, ", "));
}

// Returns whether the result of sql, which trace describes, can contain the type of an expression.
bool may_report_type(const Catalog& catalog, const std::string& sql, const BindingTrace& trace) {
  const auto has_any_type = [](const RoutineParameter& parameter) {
    return is_polymorphic_type(parameter.type.id) || parameter.type.id == TypeId::kRecord;
  };
  return absl::StrContains(absl::AsciiStrToLower(sql), "pg_typeof") ||
         std::ranges::any_of(trace.named_objects, [&](ObjectId id) {
           const auto* routine = catalog.find_object<RoutineSchema>(id);
           return routine != nullptr && std::ranges::any_of(routine->parameters, has_any_type);
         });
}

// Qualifies the relations of the schema public that view depends on, and that system tables of a
// later release hide.
std::string qualify_hidden_relations(StatementContext& context, const ViewSchema& view) {
  const Catalog& catalog = *context.catalog;
  // The id of the user's relation, by that of the system table.
  std::map<ObjectId, ObjectId> hidden_ids;
  for (const ObjectId id : view.dependencies) {
    const CatalogObject* object = catalog.find_any_object(id);
    if (object == nullptr ||
        !(std::holds_alternative<TableSchema>(*object) ||
          std::holds_alternative<ViewSchema>(*object)) ||
        catalog.get_namespace_id_of(id) != kPublicNamespaceId) {
      continue;
    }
    const std::optional<Relation> match = catalog.find_relation("", get_object_name(*object));
    if (match && get_relation_id(*match) != id) hidden_ids[get_relation_id(*match)] = id;
  }
  std::string sql = view.sql;
  // A binding can fail before it has reached every name.
  for (bool is_original = true; !hidden_ids.empty(); is_original = false) {
    BindingTrace trace{.is_upgrade_test = true};
    std::ignore = bind_columns(context, sql, view, trace);
    std::vector<ObjectId> named_ids = trace.named_objects;
    std::ranges::transform(trace.relation_names, std::back_inserter(named_ids),
                           &BindingTrace::RelationName::id);
    // A view that qualifies the user's relation means the system table by the bare name.
    std::erase_if(hidden_ids, [&](const auto& entry) {
      return is_original && std::ranges::count(named_ids, entry.second) > 0;
    });
    std::map<int, std::string> qualifiers;
    for (const BindingTrace::RelationName& name : trace.relation_names) {
      if (hidden_ids.contains(name.id)) qualifiers[name.position] = kPublicNamespace;
    }
    std::string qualified_sql = qualify_names(sql, qualifiers);
    if (qualified_sql == sql) break;
    sql = std::move(qualified_sql);
  }
  return sql;
}

// Returns sql with the wildcards of the latest release under which it has column_count columns.
std::optional<std::string> match_column_count(StatementContext& context, const std::string& sql,
                                              const ViewSchema& view, std::size_t column_count) {
  using Columns = std::span<const std::string_view>;
  for (const Columns hidden_columns : {Columns(), kVersion5Columns, Columns(kAddedColumns)}) {
    BindingTrace trace{.hidden_system_columns = hidden_columns};
    const auto columns = bind_columns(context, sql, view, trace);
    if (!columns || columns->size() != column_count) continue;
    return hidden_columns.empty() ? sql : replace_column_references(sql, trace.column_references);
  }
  return std::nullopt;
}

}  // namespace

std::string upgrade_view_sql(StatementContext& context, const ViewSchema& view) {
  const StoredSqlScope scope(context);
  std::string sql = qualify_hidden_relations(context, view);
  BindingTrace trace{.is_upgrade_test = true};
  Result<std::vector<ResultColumn>> columns = bind_columns(context, sql, view, trace);
  if (!columns || columns->size() != view.columns.size()) {
    trace = {.hidden_system_columns = kVersion5Columns, .is_upgrade_test = true};
    columns = bind_columns(context, sql, view, trace);
    if (columns && has_stored_types(*columns, view))
      return replace_column_references(sql, trace.column_references);
    BindingTrace oldest_trace{
        .hidden_system_columns = kAddedColumns, .widens_null_if = true, .is_upgrade_test = true};
    const auto oldest_columns = bind_columns(context, sql, view, oldest_trace);
    if (oldest_columns && oldest_columns->size() == view.columns.size()) {
      trace = std::move(oldest_trace);
    } else if (!columns || columns->size() != view.columns.size()) {
      return sql;
    }
    sql = replace_column_references(sql, trace.column_references);
  } else if (has_stored_types(*columns, view)) {
    return sql;
  }
  trace = {.widens_null_if = true, .is_upgrade_test = true};
  columns = bind_columns(context, sql, view, trace);
  if (!columns || columns->size() != view.columns.size()) return sql;
  return cast_columns(cast_calls(sql, trace.widened_calls), *columns, view);
}

bool depends_on_syntax_version(StatementContext& context, const ViewSchema& view) {
  const StoredSqlScope scope(context);
  BindingTrace trace;
  return bind_columns(context, upgrade_view_sql(context, view), view, trace) &&
         trace.depends_on_syntax_version;
}

std::string upgrade_restored_view_sql(StatementContext& context, const ViewSchema& view,
                                      std::size_t column_count) {
  if (auto sql = match_column_count(context, view.sql, view, column_count)) return std::move(*sql);
  // A backup has no dependencies, so the view can depend on any relation that has been restored.
  ViewSchema dependent_view = view;
  const auto add_dependency = [&](const auto* relation) {
    dependent_view.dependencies.push_back(relation->id);
    dependent_view.column_id_limits.push_back(std::numeric_limits<std::uint16_t>::max());
  };
  std::ranges::for_each(context.catalog->list_objects<TableSchema>(), add_dependency);
  std::ranges::for_each(context.catalog->list_objects<ViewSchema>(), add_dependency);
  return match_column_count(context, qualify_hidden_relations(context, dependent_view), view,
                            column_count)
      .value_or(view.sql);
}

bool needs_old_syntax_version(StatementContext& context, const ViewSchema& view) {
  if (view.syntax_version == kCurrentSyntaxVersion || !depends_on_syntax_version(context, view))
    return false;
  const StoredSqlScope scope(context);
  ViewSchema current_view = view;
  current_view.syntax_version = kCurrentSyntaxVersion;
  const std::string sql = upgrade_view_sql(context, view);
  BindingTrace trace;
  const Result<std::vector<ResultColumn>> columns = bind_columns(context, sql, current_view, trace);
  if (!columns || trace.has_version_dependent_value || !has_stored_types(*columns, view))
    return true;
  // Only the type of a function's whole row differs. It can select another overload.
  BindingTrace old_trace;
  return !bind_columns(context, sql, view, old_trace) ||
         old_trace.named_objects != trace.named_objects ||
         may_report_type(*context.catalog, sql, trace);
}

bool may_read_system_table(const ViewSchema& view) {
  const std::string sql = absl::AsciiStrToLower(view.sql);
  return absl::StrContains(sql, "pg_") || absl::StrContains(sql, "information_schema");
}

}  // namespace quorate
