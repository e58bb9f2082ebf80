#include "sql/system/domain_array_casts.h"

#include <algorithm>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/ddl/expression_rewrites.h"
#include "sql/ddl/stored_expression.h"
#include "sql/parser/format.h"
#include "sql/parser/parser.h"
#include "sql/system/qualified_names.h"

namespace quorate {
namespace {

// The inputs from which PostgreSQL can derive the type of an expression.
struct TypeSources {
  // A cast to a type that is no domain, as each stored string literal has.
  bool has_base_type = false;
  bool has_domain = false;
};

// Returns kUnknown unless expression is valid by itself.
Type resolve_operand_type(StatementContext& context, const TableSchema& table,
                          ast::Expression expression) {
  visit_expressions(expression, [](ast::Expression& node) {
    // OLD and NEW have the columns of table.
    if (auto* reference = std::get_if<ast::ColumnReference>(&node.node)) reference->table.clear();
  });
  const Result<plan::Expression> bound =
      bind_row_expression(expression, context, &table, {}, "stored expressions");
  return bound ? bound->type : Type{TypeId::kUnknown};
}

// Casts the operands that can be arrays of a domain, if call has another array operand.
void cast_array_operands(StatementContext& context, const TableSchema& table, ast::Expression& call,
                         std::span<TypeSources> sources) {
  std::vector<std::pair<std::size_t, TypeId>> arrays;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    const TypeId type = resolve_operand_type(context, table, call.operands[index]).id;
    if (is_array_type(type)) arrays.emplace_back(index, type);
  }
  const auto has_base_type = [&](const auto& array) { return sources[array.first].has_base_type; };
  if (arrays.size() < 2 || std::ranges::none_of(arrays, has_base_type)) return;
  for (const auto& [index, type] : arrays) {
    if (std::exchange(sources[index].has_domain, false))
      wrap_in_cast(*context.catalog, type, call.operands[index]);
  }
}

TypeSources add_array_casts(StatementContext& context, const TableSchema& table,
                            ast::Expression& expression) {
  std::vector<TypeSources> sources;
  sources.reserve(expression.operands.size());
  for (ast::Expression& operand : expression.operands) {
    sources.push_back(add_array_casts(context, table, operand));
  }
  const auto* cast = std::get_if<ast::Cast>(&expression.node);
  const auto* call = std::get_if<ast::FunctionCall>(&expression.node);
  if (cast != nullptr || (call != nullptr && !call->name.schema.empty()) ||
      std::holds_alternative<ast::ColumnReference>(expression.node) ||
      std::holds_alternative<ast::FieldSelection>(expression.node)) {
    const bool is_domain = resolve_operand_type(context, table, expression).is_domain();
    return {.has_base_type = cast != nullptr && !is_domain, .has_domain = is_domain};
  }
  const auto combine_sources = [&] {
    return TypeSources{std::ranges::any_of(sources, &TypeSources::has_base_type),
                       std::ranges::any_of(sources, &TypeSources::has_domain)};
  };
  const TypeSources combined = combine_sources();
  if (call == nullptr && combined.has_base_type && combined.has_domain)
    cast_array_operands(context, table, expression, sources);
  return combine_sources();
}

}  // namespace

Result<std::string> cast_domain_arrays(StatementContext& context, const TableSchema& table,
                                       std::string_view sql) {
  if (sql.empty() || can_read_stored_sql(context)) return std::string(sql);
  const StoredSqlScope scope(context);
  ast::Expression root = TRY(parse_expression(sql));
  add_array_casts(context, table, root);
  return format_qualified_expression(root);
}

}  // namespace quorate
