#include "sql/binder/binder.h"

#include "sql/binder/bind_expression.h"
#include "sql/binder/bind_query.h"
#include "sql/binder/coercion.h"
#include "sql/binder/collation.h"
#include "sql/catalog/object_names.h"
#include "sql/parser/parser.h"
#include "sql/plan/traversal.h"
#include "types/cast.h"

namespace quorate {
namespace {

QueryCommand get_command(const ast::Query& query) {
  if (std::holds_alternative<ast::Insert>(query.body)) return QueryCommand::kInsert;
  if (std::holds_alternative<ast::Update>(query.body)) return QueryCommand::kUpdate;
  if (std::holds_alternative<ast::Delete>(query.body)) return QueryCommand::kDelete;
  if (std::holds_alternative<ast::Merge>(query.body)) return QueryCommand::kMerge;
  return QueryCommand::kSelect;
}

Result<void> check_parameter_types(std::span<const Type> types) {
  for (std::size_t index = 0; index < types.size(); ++index) {
    if (types[index].id != TypeId::kUnknown) continue;
    return make_error(ErrorCode::kIndeterminateDatatype,
                      "could not determine data type of parameter ${}", index + 1);
  }
  return {};
}

// A reference that was bound before the type of its parameter was inferred is read as text. Fails
// if the value has another representation, unless only IS NULL reads it.
Result<void> check_untyped_references(const plan::Expression& expression,
                                      std::span<const Type> types) {
  if (expression.is(plan::Construct::kIsNull) && expression.operands[0].is_constant_or_parameter())
    return {};
  const auto* parameter = expression.get_if<plan::ParameterReference>();
  if (parameter != nullptr && !parameter->is_literal && expression.type.id == TypeId::kUnknown) {
    const Type type = types[parameter->index];
    if (type.id == TypeId::kText || type.id == TypeId::kVarchar) return {};
    return binder::locate_error(
        expression.position, make_error(ErrorCode::kAmbiguousParameter,
                                        "could not determine data type of parameter ${}: another "
                                        "use gives it the type {}, but this one needs a cast",
                                        parameter->index + 1, format_type(type)));
  }
  for (const plan::Expression& operand : expression.operands) {
    TRY(check_untyped_references(operand, types));
  }
  return {};
}

Result<void> check_untyped_references(const Plan& plan) {
  Result<void> result;
  const auto check_expression = [&](const plan::Expression& expression) {
    if (result) result = check_untyped_references(expression, plan.parameter_types);
  };
  const auto check_query = [&](const plan::Query& query) {
    std::ranges::for_each(query.outputs, check_expression);
    visit_nodes(query.root,
                [&](const plan::Node& node) { visit_expressions(node, check_expression); });
  };
  check_query(plan.query);
  std::ranges::for_each(plan.subqueries, check_query);
  std::ranges::for_each(plan.common_tables, check_query, &plan::CommonTable::query);
  return result;
}

// value is sent to the client, so no subscript can depend on where its array starts.
void allow_vector_casts(plan::Expression& value) {
  auto* const call = std::get_if<plan::FunctionCall>(&value.node);
  const bool is_array_cast = call != nullptr && call->name.empty() && is_array_type(value.type.id);
  if (!is_array_cast && !value.is(plan::Construct::kCoalesce)) return;
  std::ranges::for_each(value.operands, allow_vector_casts);
  const std::optional<Cast> cast =
      is_array_cast ? find_rebasing_cast(*call->function) : std::nullopt;
  if (!cast) return;
  if (!cast->steps.empty()) {
    call->function = std::make_shared<const Function>(cast->steps.front());
    return;
  }
  plan::Expression operand = std::move(value.operands.front());
  operand.type = value.type;
  value = std::move(operand);
}

}  // namespace

Result<Plan> bind_statement(const ast::Query& query, StatementContext& context,
                            std::span<const Type> parameter_types, BindingTrace* trace,
                            const ViewSchema* new_view) {
  Plan plan{.command = get_command(query),
            .parameter_types = {parameter_types.begin(), parameter_types.end()}};
  binder::StatementState state(context, plan);
  state.trace = trace;
  state.new_view = new_view;
  binder::BoundQuery bound = TRY(bind_query(state, binder::Scope(), query, {.is_statement = true}));
  plan.returns_rows = bound.returns_rows;
  plan.columns.reserve(bound.columns.size());
  for (binder::OutputColumn& column : bound.columns) {
    TRY(resolve_unknown_type(state, column.value));
    if (context.statement->named_parameters == nullptr) allow_vector_casts(column.value);
    // The typmod of a record has a meaning only within the statement.
    const Type type = column.value.type;
    plan.columns.push_back({std::move(column.name),
                            get_scalar_type(type.id) == TypeId::kRecord ? Type{type.id} : type,
                            binder::derive_column_collation(column.value) == plan::Collation::kC});
  }
  plan.query = TRY(finish_query(state, std::move(bound)));
  if (plan.call_outputs && plan.call_outputs->empty()) plan.returns_rows = false;
  TRY(check_parameter_types(plan.parameter_types));
  if (!std::ranges::equal(plan.parameter_types, parameter_types))
    TRY(check_untyped_references(plan));
  return plan;
}

Result<Type> resolve_type_name(const StatementContext& context, const ast::TypeName& name) {
  // A user type keeps its name if a later release adds a built-in type with the same one.
  if (is_built_in_type_name(name.name) &&
      context.catalog->find_type_schema("", name.name) == nullptr)
    return resolve_type(name.name, name.modifiers, name.is_array);
  const TypeId type = TRY(resolve_user_type(*context.catalog, name.schema, name.name,
                                            context.get_search_path(), name.is_array));
  if (name.modifiers.empty()) return context.catalog->get_declared_type(type);
  return make_error(ErrorCode::kSyntaxError, R"(type "{}" takes no modifier)", name.name);
}

bool is_legacy_row_literal(const Catalog& catalog, const ast::Expression& expression) {
  const auto* cast = std::get_if<ast::Cast>(&expression.node);
  return cast != nullptr && cast->type.schema.empty() && cast->type.name == "composite" &&
         std::holds_alternative<ast::Literal>(expression.operands[0].node) &&
         catalog.find_type_schema("", cast->type.name) == nullptr;
}

Result<plan::Expression> bind_row_expression(const ast::Expression& expression,
                                             StatementContext& context, const TableSchema* table,
                                             Type type, std::string_view clause_name,
                                             BindingTrace* trace, const ViewSchema* new_view) {
  Plan plan;
  binder::StatementState state(context, plan);
  state.trace = trace;
  state.new_view = new_view;
  binder::Scope scope;
  if (table != nullptr) {
    scope.tables.push_back(binder::make_scope_table(table->name, *context.catalog, *table, 0));
  }
  plan::Expression result = TRY(binder::bind_expression({.state = state,
                                                         .scope = scope,
                                                         .name = clause_name,
                                                         .allows_subqueries_and_parameters = false},
                                                        expression));
  if (type.id != TypeId::kUnknown) {
    return coerce_assignment(state, std::move(result), type,
                             fmt::format("the target of {}", clause_name));
  }
  TRY(resolve_unknown_type(state, result));
  return result;
}

Result<plan::Expression> bind_stored_expression(std::string_view sql, StatementContext& context,
                                                const TableSchema* table, Type type,
                                                std::string_view clause_name) {
  const StoredSqlScope scope(context);
  return bind_row_expression(TRY(parse_expression(sql)), context, table, type, clause_name);
}

Result<plan::Expression> bind_trigger_condition(const ast::Expression& condition,
                                                StatementContext& context, const TableSchema& table,
                                                BindingTrace* trace) {
  Plan plan;
  binder::StatementState state(context, plan);
  binder::Scope scope;
  for (const char* name : {"old", "new"}) {
    const auto first_slot = static_cast<plan::Slot>(scope.tables.size() * table.columns.size());
    scope.tables.push_back(binder::make_scope_table(name, *context.catalog, table, first_slot));
    scope.tables.back().relation_id = table.id;
  }
  state.trace = trace;
  state.is_trigger_condition = true;
  return binder::bind_condition({.state = state,
                                 .scope = scope,
                                 .name = "trigger WHEN conditions",
                                 .allows_subqueries_and_parameters = false},
                                condition, "WHEN");
}

}  // namespace quorate
