#include "sql/system/qualified_names.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/binder/view_upgrade.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/object_names.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/views.h"
#include "sql/parser/format.h"
#include "sql/parser/keywords.h"
#include "sql/parser/parser.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/definitions.h"
#include "sql/system/domain_array_casts.h"
#include "sql/system/routine_definitions.h"
#include "types/enum_type.h"

namespace quorate {
namespace {

std::string format_relation_id(const Catalog& catalog, ObjectId id) {
  const std::optional<RelationEntry> entry = find_relation_entry(catalog, id);
  if (!entry) return std::to_string(id);
  return format_qualified_name(entry->namespace_name, entry->name);
}

std::string format_column_names(std::span<const ColumnSchema> columns) {
  std::vector<std::string> names;
  for (const ColumnSchema& column : columns) {
    names.push_back(quote_identifier(column.name));
  }
  return fmt::to_string(fmt::join(names, ", "));
}

std::string qualify_signature(const StatementContext& context, const std::string& signature) {
  const auto* routine = context.catalog->find_object<RoutineSchema>(
      context.evaluation.object_names->resolve_oid(TypeId::kRegprocedure, signature).value_or(0));
  if (routine == nullptr) return signature;
  const RoutineFormatter formatter(context, /*is_qualified=*/true);
  return formatter.format_routine_name(*routine) +
         (signature.ends_with(')') ? formatter.format_input_types(*routine) : "");
}

struct TracedQuery {
  std::vector<ResultColumn> columns;
  BindingTrace trace;
};

Result<TracedQuery> trace_view_query(StatementContext& context, std::string_view sql,
                                     const ViewSchema* view) {
  TracedQuery query;
  const ast::QueryPointer syntax = TRY(parse_query(sql));
  query.columns = TRY(bind_statement(*syntax, context, {}, &query.trace, view)).columns;
  return query;
}

// Returns whether sql, as the query of a new view that sees all current columns, uses those of
// trace. A dump gives the new view the syntax version of view.
bool has_same_columns(StatementContext& context, std::string_view sql, const ViewSchema& view,
                      const BindingTrace& trace) {
  const ViewSchema new_view{.syntax_version = view.syntax_version};
  const Result<TracedQuery> current = trace_view_query(context, sql, &new_view);
  return current && current->trace.used_slots == trace.used_slots;
}

// A relation in the FROM clause of a view that has gained columns since the creation of that view.
struct WidenedRelation {
  BindingTrace::RelationName name;
  RelationEntry entry;
  std::span<const ColumnSchema> old_columns;
};

std::vector<WidenedRelation> list_widened_relations(const Catalog& catalog, const ViewSchema& view,
                                                    const BindingTrace& trace) {
  std::vector<WidenedRelation> relations;
  for (const BindingTrace::RelationName& name : trace.relation_names) {
    const auto dependency = std::ranges::find(view.dependencies, name.id);
    const std::optional<RelationEntry> relation = find_relation_entry(catalog, name.id);
    if (!relation || dependency == view.dependencies.end()) continue;
    const std::span<const ColumnSchema> columns = relation->columns;
    const auto first_new = std::ranges::lower_bound(
        columns, view.column_id_limits[dependency - view.dependencies.begin()], {},
        &ColumnSchema::id);
    if (first_new != columns.end())
      relations.push_back({name, *relation, {columns.begin(), first_new}});
  }
  return relations;
}

// Returns, by position, the replacements that turn each of relations into a subquery of its old
// columns.
std::map<int, std::string> format_old_relations(const Catalog& catalog, std::string_view sql,
                                                std::span<const WidenedRelation> relations) {
  const std::map<int, int> only_positions = find_only_keywords(sql);
  std::map<int, std::string> replacements;
  for (const auto& [name, entry, old_columns] : relations) {
    const bool has_only = only_positions.contains(name.position);
    if (has_only) replacements[only_positions.at(name.position)] = "";
    replacements[name.position] = fmt::format(
        "(SELECT {} FROM {}{}) {}", format_column_names(old_columns), has_only ? "ONLY " : "",
        format_relation_id(catalog, name.id), name.has_alias ? "" : quote_identifier(entry.name));
  }
  return replacements;
}

// Returns, by position, the replacements that give a unique alias to each new column of relations.
std::map<int, std::string> format_new_column_aliases(const Catalog& catalog, std::string_view sql,
                                                     std::span<const WidenedRelation> relations) {
  std::map<int, std::string> replacements;
  std::map<int, std::vector<std::string>> column_names;
  std::size_t new_column_count = 0;
  for (const auto& [name, entry, old_columns] : relations) {
    std::vector<std::string> aliases;
    for (const ColumnSchema& column : entry.columns) {
      aliases.push_back(aliases.size() < old_columns.size()
                            ? quote_identifier(column.name)
                            : fmt::format("unused_column_{}", ++new_column_count));
    }
    if (name.has_alias) {
      column_names[name.position] = std::move(aliases);
    } else {
      replacements[name.position] =
          fmt::format("{} {} ({})", format_relation_id(catalog, name.id),
                      quote_identifier(entry.name), fmt::join(aliases, ", "));
    }
  }
  replacements.merge(complete_column_aliases(sql, column_names));
  return replacements;
}

// Returns the columns that the names and wildcards of sql stand for.
Result<std::vector<plan::Slot>> list_named_slots(StatementContext& context, std::string_view sql,
                                                 const ViewSchema& view) {
  BindingTrace trace{.omits_alias_uses = true};
  TRY(bind_statement(*TRY(parse_query(sql)), context, {}, &trace, &view));
  return std::move(trace.used_slots);
}

Result<std::string> hide_new_columns(StatementContext& context, const ViewSchema& view,
                                     std::string_view sql, const BindingTrace& trace) {
  const Catalog& catalog = *context.catalog;
  const std::vector<WidenedRelation> relations = list_widened_relations(catalog, view, trace);
  // The column of a subquery or alias cannot be qualified by a schema, which these replacements
  // remove.
  const Result<TracedQuery> expanded =
      trace_view_query(context, replace_column_references(sql, trace.column_references), &view);
  const auto apply_replacements = [&](std::map<int, std::string> replacements) {
    if (expanded && expanded->trace.used_slots == trace.used_slots)
      replacements.insert(trace.column_references.begin(), trace.column_references.end());
    return replace_column_references(sql, replacements);
  };
  std::string new_sql = apply_replacements(format_old_relations(catalog, sql, relations));
  const Result<TracedQuery> replaced = trace_view_query(context, new_sql, &view);
  if (replaced && has_same_columns(context, new_sql, view, replaced->trace)) return new_sql;
  // GROUP BY cannot rely on the primary key of a table that a subquery has replaced.
  new_sql = apply_replacements(format_new_column_aliases(catalog, sql, relations));
  const auto new_slots =
      list_named_slots(context, new_sql, {.syntax_version = view.syntax_version});
  if (new_slots && *new_slots == TRY(list_named_slots(context, sql, view))) return new_sql;
  // Neither hides a column of a function or of a whole row.
  return make_error(
      ErrorCode::kFeatureNotSupported,
      R"(dumping view "{}", whose meaning a new column would change, is not supported: recreate it)",
      view.name);
}

}  // namespace

bool is_relation_visible(const StatementContext& context, const RelationEntry& relation) {
  const std::optional<Relation> match =
      context.catalog->find_relation("", relation.name, context.get_search_path());
  return match && get_relation_id(*match) == relation.id;
}

bool is_type_visible(const StatementContext& context, TypeId type) {
  const CatalogObject* object = context.catalog->find_type_object(type);
  return object == nullptr ||
         context.catalog->find_user_type("", get_object_name(*object), context.get_search_path()) ==
             get_scalar_type(type);
}

bool can_read_stored_sql(const StatementContext& context) {
  const SearchPath path = context.get_search_path();
  const auto* first =
      std::ranges::find_if(path, [](ObjectId id) { return id != kSystemNamespaceId; });
  return first != path.end() && *first == kPublicNamespaceId;
}

std::string format_visible_relation(const StatementContext& context,
                                    const RelationEntry& relation) {
  return format_qualified_name(
      is_relation_visible(context, relation) ? "" : relation.namespace_name, relation.name);
}

std::string format_visible_type(const StatementContext& context, Type type) {
  return format_type(*context.catalog, type,
                     /*is_qualified=*/!is_type_visible(context, type.get_declared_id()));
}

Result<std::string> format_visible_expression(const StatementContext& context,
                                              std::string_view sql) {
  if (sql.empty() || can_read_stored_sql(context)) return std::string(sql);
  ast::Expression root = TRY(parse_stored_expression(sql));
  visit_expressions(root, [&](ast::Expression& expression) {
    if (is_legacy_row_literal(*context.catalog, expression))
      expression = ast::Expression(std::move(expression.operands[0]));
    auto* call = std::get_if<ast::FunctionCall>(&expression.node);
    if (call != nullptr && call->name.schema.empty() &&
        find_extension_of(call->name.name) != nullptr)
      call->name.schema = kPublicNamespace;
    auto* cast = std::get_if<ast::Cast>(&expression.node);
    if (cast == nullptr) return;
    if (cast->type.schema.empty() && !is_built_in_type_name(cast->type.name))
      cast->type.schema = kPublicNamespace;
    auto* literal = std::get_if<ast::Literal>(&expression.operands[0].node);
    if (literal == nullptr) return;
    if (cast->type.name == "regtype") {
      if (const Result<TypeId> type =
              resolve_type_text(*context.catalog, literal->text, kStoredSearchPath)) {
        literal->text = format_type(*context.catalog, {*type}, /*is_qualified=*/true);
      }
    }
    if (cast->type.name == "regproc" || cast->type.name == "regprocedure")
      literal->text = context.evaluation.object_names->format_stored_signature(literal->text);
    if (cast->type.name != "regclass") return;
    if (const Result<Relation> relation = resolve_relation_text(*context.catalog, literal->text)) {
      literal->text = format_qualified_name(*context.catalog, *relation);
    }
  });
  return format_qualified_expression(root);
}

Result<std::string> format_visible_expression(StatementContext& context, std::string_view sql,
                                              const TableSchema& table) {
  return format_visible_expression(context, TRY(cast_domain_arrays(context, table, sql)));
}

Result<std::string> format_view_query(StatementContext& context, const ViewSchema& view) {
  const StoredSqlScope scope(context);
  std::string sql = upgrade_view_sql(context, view);
  sql = TRY(expand_name_arrays(sql, TRY(trace_view_query(context, sql, &view)).trace));
  TracedQuery query = TRY(trace_view_query(context, sql, &view));
  std::map<int, std::string> literals;
  for (const auto& [position, literal] : query.trace.literals) {
    if (literal.named_type && is_user_type(*literal.named_type)) {
      literals[position] =
          format_type(*context.catalog, {*literal.named_type}, /*is_qualified=*/true);
    }
    if ((literal.type.id == TypeId::kRegproc || literal.type.id == TypeId::kRegprocedure) &&
        literal.absolute_text)
      literals[position] = qualify_signature(context, *literal.absolute_text);
    if (literal.relation_id == 0) continue;
    literals[position] = format_relation_id(*context.catalog, literal.relation_id);
  }
  // psql would read the continuation of such a literal as a string without escapes.
  for (const auto& [position, text] : find_multiline_escape_strings(sql)) {
    const ast::Expression expression = TRY(parse_expression(text));
    literals.try_emplace(position, std::get<ast::Literal>(expression.node).text);
  }
  sql = replace_string_literals(sql, literals);
  // The text can end in a comment.
  if (sql.find("--") != std::string::npos) sql += '\n';
  query = TRY(trace_view_query(context, sql, &view));

  const auto has_same_meaning = [&](std::string_view text) {
    return has_same_columns(context, text, view, query.trace);
  };
  if (!has_same_meaning(sql)) {
    std::set<int> positions;
    for (const BindingTrace::RelationName& name : query.trace.relation_names) {
      positions.insert(name.position);
    }
    sql = simplify_relation_names(sql, positions);
    query = TRY(trace_view_query(context, sql, &view));
    std::string expanded = replace_column_references(sql, query.trace.column_references);
    sql = has_same_meaning(expanded) ? std::move(expanded)
                                     : TRY(hide_new_columns(context, view, sql, query.trace));
    const ViewSchema new_view{.syntax_version = view.syntax_version};
    query = TRY(trace_view_query(context, sql, &new_view));
  }
  for (const BindingTrace::RelationName& name : query.trace.relation_names) {
    if (name.id < kFirstUserObjectId) query.trace.namespace_names.erase(name.position);
  }
  sql = qualify_names(sql, query.trace.namespace_names);
  if (std::ranges::equal(query.columns, view.columns, {}, &ResultColumn::name, &ColumnSchema::name))
    return sql;
  return fmt::format("SELECT * FROM ({}) AS {} ({})", sql, quote_identifier(view.name),
                     format_column_names(view.columns));
}

}  // namespace quorate
