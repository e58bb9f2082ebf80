#include "sql/system/qualified_names.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/catalog/object_names.h"
#include "sql/ddl/stored_expression.h"
#include "sql/parser/format.h"
#include "sql/parser/keywords.h"
#include "sql/parser/parser.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/definitions.h"

namespace quorate {
namespace {

std::string format_qualified_name(const Catalog& catalog, ObjectId id) {
  const std::optional<RelationEntry> entry = find_relation_entry(catalog, id);
  if (!entry) return std::to_string(id);
  return fmt::format("{}.{}", entry->namespace_name, quote_identifier(entry->name));
}

std::string format_column_names(std::span<const ColumnSchema> columns) {
  std::vector<std::string> names;
  for (const ColumnSchema& column : columns) {
    names.push_back(quote_identifier(column.name));
  }
  return fmt::to_string(fmt::join(names, ", "));
}

struct TracedQuery {
  std::vector<ResultColumn> columns;
  BindingTrace trace;
};

// If view is null, sql sees all current columns.
Result<TracedQuery> trace_view_query(StatementContext& context, std::string_view sql,
                                     const ViewSchema* view) {
  TracedQuery query;
  const ast::QueryPointer syntax = TRY(parse_query(sql));
  query.columns = TRY(bind_statement(*syntax, context, {}, &query.trace, view)).columns;
  return query;
}

// For each relation that has gained columns since the creation of view, returns a common table that
// has the name of the relation and only its old columns.
Result<std::map<ObjectId, std::string>> format_old_relations(const Catalog& catalog,
                                                             const ViewSchema& view,
                                                             const BindingTrace& trace) {
  std::map<ObjectId, std::string> definitions;
  for (const BindingTrace::RelationName& name : trace.relation_names) {
    const auto dependency = std::ranges::find(view.dependencies, name.id);
    const std::optional<RelationEntry> relation = find_relation_entry(catalog, name.id);
    if (!relation || dependency == view.dependencies.end()) continue;
    const std::span<const ColumnSchema> columns = relation->columns;
    const auto first_new = std::ranges::lower_bound(
        columns, view.column_id_limits[dependency - view.dependencies.begin()], {},
        &ColumnSchema::id);
    if (first_new == columns.end()) continue;
    if (name.is_qualified) {
      return make_error(
          ErrorCode::kFeatureNotSupported,
          R"(dumping view "{}", whose meaning column "{}" would change, is not supported: recreate it)",
          view.name, first_new->name);
    }
    definitions[name.id] = fmt::format(
        "{} AS NOT MATERIALIZED (SELECT {} FROM {})", quote_identifier(relation->name),
        format_column_names({columns.begin(), first_new}), format_qualified_name(catalog, name.id));
  }
  return definitions;
}

}  // namespace

bool is_namespace_visible(const StatementContext& context, std::string_view namespace_name) {
  if (namespace_name == kUserNamespace) return !context.has_empty_search_path();
  return namespace_name == kSystemNamespace;
}

bool lacks_qualifier(const StatementContext& context, std::string_view text) {
  return context.has_empty_search_path() && text.find('.') == std::string_view::npos;
}

std::string format_visible_type(const StatementContext& context, Type type) {
  std::string name = format_type(*context.catalog, type);
  if (is_namespace_visible(context, get_type_namespace(type.id))) return name;
  return fmt::format("{}.{}", kUserNamespace, name);
}

Result<std::string> format_visible_expression(const StatementContext& context,
                                              std::string_view sql) {
  if (!context.has_empty_search_path() || sql.empty()) return std::string(sql);
  ast::Expression root = TRY(parse_expression(sql));
  visit_expressions(root, [&](ast::Expression& expression) {
    const auto* cast = std::get_if<ast::Cast>(&expression.node);
    if (cast == nullptr || cast->type.name != "regclass") return;
    auto* literal = std::get_if<ast::Literal>(&expression.operands[0].node);
    if (literal == nullptr) return;
    if (const Result<Relation> relation = resolve_relation_text(*context.catalog, literal->text)) {
      literal->text = format_qualified_name(*context.catalog, get_relation_id(*relation));
    }
  });
  // ast::TypeName has no schema, so the qualifiers are inserted into the text.
  constexpr std::string_view kPrefix = "SELECT ";
  const std::string query = fmt::format("{}{}", kPrefix, TRY(format_expression(root)));
  root = std::get<ast::Select>(TRY(parse_query(query))->body).items[0].expression;
  std::set<int> positions;
  visit_expressions(root, [&](const ast::Expression& expression) {
    const auto* cast = std::get_if<ast::Cast>(&expression.node);
    if (cast != nullptr && !is_built_in_type_name(cast->type.name)) {
      positions.insert(cast->type.position);
    }
  });
  return qualify_names(query, positions, kUserNamespace).substr(kPrefix.size());
}

Result<std::string> format_view_query(StatementContext& context, const ViewSchema& view) {
  TracedQuery query = TRY(trace_view_query(context, view.sql, &view));
  std::map<int, std::string> literals;
  for (const auto& [position, literal] : query.trace.literals) {
    if (literal.relation_id == 0) continue;
    literals[position] = format_qualified_name(*context.catalog, literal.relation_id);
  }
  std::string sql = replace_string_literals(view.sql, literals);
  // The text can end in a comment.
  if (sql.find("--") != std::string::npos) sql += '\n';
  query = TRY(trace_view_query(context, sql, &view));

  std::map<ObjectId, std::string> old_relations;
  const Result<TracedQuery> current = trace_view_query(context, sql, nullptr);
  if (!current || current->trace.used_slots != query.trace.used_slots) {
    old_relations = TRY(format_old_relations(*context.catalog, view, query.trace));
  }
  std::set<int> positions(query.trace.enum_positions.begin(), query.trace.enum_positions.end());
  for (const BindingTrace::RelationName& name : query.trace.relation_names) {
    if (name.id >= kFirstUserObjectId && !old_relations.contains(name.id))
      positions.insert(name.position);
  }
  sql = qualify_names(sql, positions, kUserNamespace);
  if (old_relations.empty() && std::ranges::equal(query.columns, view.columns, {},
                                                  &ResultColumn::name, &ColumnSchema::name)) {
    return sql;
  }
  std::string with_clause;
  for (const auto& [id, definition] : old_relations) {
    with_clause += fmt::format("{} {}\n", with_clause.empty() ? "WITH" : ",", definition);
  }
  return fmt::format("{}SELECT * FROM ({}) AS {} ({})", with_clause, sql,
                     quote_identifier(view.name), format_column_names(view.columns));
}

}  // namespace quorate
