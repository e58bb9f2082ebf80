#include "sql/binder/bind_whole_row.h"

#include <algorithm>
#include <array>

#include "sql/binder/coercion.h"

namespace quorate::binder {
namespace {

using plan::make_expression;

// count needs only to know whether the row is NULL, which its json shows too.
constexpr auto kJsonFunctions = std::to_array<std::string_view>(
    {"count", "row_to_json", "to_json", "to_jsonb", "json_agg", "jsonb_agg", "json_build_object",
     "jsonb_build_object", "json_build_array", "jsonb_build_array"});

// Returns the test for whether an outer join found no row of table.
Result<Expression> make_missing_row_test(const ScopeTable& table) {
  for (std::size_t index = 0; table.schema != nullptr && index < table.columns.size(); ++index) {
    if (!table.schema->columns[index].is_not_null) continue;
    return make_expression(plan::Construct::kIsNull, plan::kBooleanType,
                           table.columns[index].make_reference());
  }
  return make_unsupported_error(
      "on the nullable side of an outer join, a whole-row reference without a NOT NULL column");
}

Result<Expression> convert_row_to_json(StatementState& state, const ScopeTable& table) {
  std::vector<Expression> members;
  std::vector<ScopeColumn> columns = table.columns;
  columns.insert(columns.end(), table.later_columns.begin(), table.later_columns.end());
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const ScopeColumn& column = columns[index];
    const std::string& name = table.row_type.empty() ? column.name : table.row_type[index].name;
    if (!column.fields.empty()) return make_unsupported_error("a value of type record");
    state.record_column_use(column.slot);
    if (state.trace != nullptr) state.trace->json_keys.push_back(name);
    members.push_back(make_expression(plan::Constant{Value::from_string(name)}, {TypeId::kText}));
    members.push_back(column.make_reference());
  }
  Function function = TRY(resolve_function("_members_to_json", get_type_ids(members)));
  Expression json = TRY(make_call(state, "row_to_json", std::move(function), std::move(members)));
  if (!table.is_nullable) return json;
  const Type type = json.type;
  return make_expression(plan::Construct::kCase, type, TRY(make_missing_row_test(table)),
                         make_expression(plan::Constant{}, type), std::move(json));
}

}  // namespace

Result<std::optional<Expression>> bind_whole_row(const Clause& clause,
                                                 std::string_view function_name,
                                                 const ast::Expression& argument) {
  const auto* reference = std::get_if<ast::ColumnReference>(&argument.node);
  if (reference == nullptr || std::ranges::count(kJsonFunctions, function_name) == 0) {
    return std::nullopt;
  }
  const ScopeTable* table = find_whole_row(clause.scope, *reference);
  if (table == nullptr || table->is_scalar || table->columns.empty()) return std::nullopt;
  // In PostgreSQL it would follow later changes to the table's columns, which stored SQL does not.
  if (clause.state.trace != nullptr &&
      (table->schema != nullptr || !clause.allows_subqueries_and_parameters)) {
    return make_unsupported_error("a whole row of a table in a view or constraint");
  }
  return TRY(convert_row_to_json(clause.state, *table));
}

}  // namespace quorate::binder
