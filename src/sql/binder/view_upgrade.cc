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
                                     "pg_partitioned_table.partnatts"});
// How many of them catalog version 4 never had.
constexpr std::size_t kVersion5ColumnCount = 45;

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
    if (columns[index].type != column.type)
      items.back() += "::" + format_declared_type(column.type);
  }
  return fmt::format("SELECT {} FROM ({}\n) AS {} ({})", fmt::join(items, ", "), sql,
                     quote_identifier(view.name), fmt::join(names, ", "));
}

}  // namespace

std::string upgrade_view_sql(StatementContext& context, const ViewSchema& view) {
  const StoredSqlScope scope(context);
  std::string sql = view.sql;
  BindingTrace trace{.is_upgrade_test = true};
  Result<std::vector<ResultColumn>> columns = bind_columns(context, sql, view, trace);
  if (!columns || columns->size() != view.columns.size()) {
    trace = {.hidden_system_columns = std::span(kAddedColumns).last(kVersion5ColumnCount),
             .is_upgrade_test = true};
    columns = bind_columns(context, sql, view, trace);
    if (columns && has_stored_types(*columns, view))
      return replace_column_references(sql, trace.column_references);
    trace = {
        .hidden_system_columns = kAddedColumns, .widens_null_if = true, .is_upgrade_test = true};
    columns = bind_columns(context, sql, view, trace);
    if (!columns || columns->size() != view.columns.size()) return sql;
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

bool may_read_system_table(const ViewSchema& view) {
  const std::string sql = absl::AsciiStrToLower(view.sql);
  return absl::StrContains(sql, "pg_") || absl::StrContains(sql, "information_schema");
}

}  // namespace quorate
