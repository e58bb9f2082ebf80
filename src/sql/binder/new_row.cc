#include "sql/binder/new_row.h"

#include <algorithm>

#include "sql/binder/bind_comparison.h"
#include "sql/binder/bind_subquery.h"
#include "sql/binder/coercion.h"
#include "sql/parser/parser.h"

namespace quorate::binder {
namespace {

Result<std::vector<Expression>> bind_assigned_values(const Clause& clause,
                                                     const ast::Assignment& assignment) {
  if (assignment.expands_row) return bind_row(clause, assignment.value);
  if (assignment.columns.size() == 1)
    return bind_expressions(clause, std::span(&assignment.value, 1));
  return bind_row_subquery(clause, *std::get<ast::Subquery>(assignment.value.node).query);
}

// Unlike an explicit nextval, a column default may take its value from an outdated cached range.
void use_cached_sequence_values(const SystemObjects& objects, Expression& expression) {
  if (auto* call = std::get_if<plan::SystemCall>(&expression.node);
      call != nullptr && call->function->name == "nextval") {
    const auto variants = objects.find_functions("quorate_default_nextval");
    if (!variants.empty()) call->function = variants.data();
  }
  for (Expression& operand : expression.operands) {
    use_cached_sequence_values(objects, operand);
  }
}

Result<Expression> bind_definition(StatementState& state, const Scope& scope, std::string_view sql,
                                   Type type) {
  const Clause clause{.state = state,
                      .scope = scope,
                      .name = "a table definition",
                      .allows_subqueries_and_parameters = false};
  const StoredSqlScope stored_sql(state.context);
  Result<Expression> result =
      bind_expression(clause, TRY(parse_expression(sql))).and_then([&](Expression value) {
        return coerce_assignment(state, std::move(value), type, "the stored expression");
      });
  // The position is in sql, not in the statement.
  if (!result) result.error()->position = 0;
  return result;
}

}  // namespace

NewRowBuilder::NewRowBuilder(StatementState& state, const TableSchema& table)
    : state_(state),
      table_(table),
      row_{.first_slot = state.allocate_slots(table.columns.size())},
      assigned_columns_(table.columns.size()) {}

Result<std::uint16_t> NewRowBuilder::resolve_column(const ast::ColumnName& column) const {
  if (const std::optional<std::uint16_t> index = table_.find_column(column.name)) return *index;
  return locate_error(column.position, make_error(ErrorCode::kUndefinedColumn,
                                                  R"(column "{}" of table "{}" does not exist)",
                                                  column.name, table_.name));
}

Result<Expression> NewRowBuilder::bind_default(std::size_t column_index) {
  const ColumnSchema& column = table_.columns[column_index];
  const std::string_view sql = state_.context.catalog->get_default_sql(column);
  if (sql.empty()) return plan::make_expression(plan::Constant{}, column.type);
  defaults_.resize(table_.columns.size());
  std::optional<Expression>& value = defaults_[column_index];
  if (!value) {
    value = TRY(bind_definition(state_, Scope(), sql, column.type));
    use_cached_sequence_values(state_.context.catalog->get_system_objects(), *value);
  }
  return *value;
}

Result<Expression> NewRowBuilder::convert_value(std::size_t column_index, Expression value,
                                                bool overrides_identity) const {
  const ColumnSchema& column = table_.columns[column_index];
  if (column.is_generated() || (column.identity == IdentityKind::kAlways && !overrides_identity)) {
    return make_error(ErrorCode::kGeneratedAlways,
                      "column \"{}\" is GENERATED ALWAYS, and accepts only DEFAULT", column.name);
  }
  if (value.type == column.type && !column.type.is_domain()) return value;
  return coerce_assignment(state_, std::move(value), column.type,
                           fmt::format("column \"{}\"", column.name));
}

void NewRowBuilder::assign_column(std::size_t column_index, Expression value) {
  mark_assigned(column_index);
  row_.assignments.push_back({get_slot(column_index), std::move(value)});
}

Result<std::uint16_t> NewRowBuilder::resolve_unassigned_column(
    const ast::ColumnName& column) const {
  const std::uint16_t index = TRY(resolve_column(column));
  if (!assigned_columns_[index]) return index;
  return make_error(ErrorCode::kSyntaxError, "multiple assignments to column \"{}\"", column.name);
}

Result<void> NewRowBuilder::bind_assignment(const Clause& clause,
                                            const ast::Assignment& assignment) {
  if (assignment.value.is(ast::Construct::kDefault)) {
    const std::uint16_t index = TRY(resolve_unassigned_column(assignment.columns[0]));
    assign_column(index, TRY(bind_default(index)));
    return {};
  }
  std::vector<Expression> values = TRY(bind_assigned_values(clause, assignment));
  if (values.size() != assignment.columns.size()) {
    return make_error(ErrorCode::kSyntaxError, "cannot assign {} values to {} columns",
                      values.size(), assignment.columns.size());
  }
  const bool is_row_subquery = !assignment.expands_row && values.size() > 1;
  std::size_t first_index = table_.columns.size();
  for (const ast::ColumnName& column : assignment.columns) {
    first_index = std::min<std::size_t>(first_index, TRY(resolve_column(column)));
  }
  for (std::size_t position = 0; position < values.size(); ++position) {
    const std::uint16_t index = TRY(resolve_unassigned_column(assignment.columns[position]));
    if (is_row_subquery) {
      std::get<plan::SubqueryReference>(values[position].node).reuses_row = index != first_index;
    }
    assign_column(index, TRY(convert_value(index, std::move(values[position]))));
  }
  return {};
}

Result<void> NewRowBuilder::bind_set_clause(const Clause& clause,
                                            std::span<const ast::Assignment> assignments) {
  for (const ast::Assignment& assignment : assignments) {
    TRY(bind_assignment(clause, assignment));
  }
  sort_assignments();
  for (std::size_t index = 0; index < assigned_columns_.size(); ++index) {
    if (table_.columns[index].is_generated()) mark_assigned(index);
  }
  return {};
}

void NewRowBuilder::sort_assignments() {
  std::ranges::sort(row_.assignments, {}, &plan::Assignment::slot);
}

Result<void> NewRowBuilder::assign_defaults() {
  for (std::size_t index = 0; index < assigned_columns_.size(); ++index) {
    if (!assigned_columns_[index]) assign_column(index, TRY(bind_default(index)));
  }
  return {};
}

void NewRowBuilder::assign_old_values(Slot old_first_slot) {
  for (Slot index = 0; index < assigned_columns_.size(); ++index) {
    if (assigned_columns_[index]) continue;
    assign_column(index, plan::make_expression(plan::SlotReference{old_first_slot + index},
                                               table_.columns[index].type));
  }
}

bool NewRowBuilder::needs_all_columns() const {
  return !table_.checks.empty() || !table_.triggers.empty() || table_.partitioning ||
         table_.partitioned_table_id != 0 ||
         std::ranges::any_of(table_.columns, &ColumnSchema::is_generated);
}

Result<plan::NewRow> NewRowBuilder::finish() {
  if (!needs_all_columns()) return std::move(row_);
  const Scope scope{
      .tables = {make_scope_table(table_.name, *state_.context.catalog, table_, row_.first_slot)}};
  for (std::size_t index = 0; index < table_.columns.size(); ++index) {
    const ColumnSchema& column = table_.columns[index];
    if (!column.is_generated()) continue;
    std::erase_if(row_.assignments,
                  [&](const plan::Assignment& other) { return other.slot == get_slot(index); });
    assign_column(index, TRY(bind_definition(state_, scope, column.generation_sql, column.type)));
  }
  row_.checks = TRY(bind_row_checks(state_, table_, row_.first_slot));
  return std::move(row_);
}

Result<std::vector<plan::RowCheck>> bind_row_checks(StatementState& state, const TableSchema& table,
                                                    Slot first_slot) {
  const Scope scope{
      .tables = {make_scope_table(table.name, *state.context.catalog, table, first_slot)}};
  std::vector<plan::RowCheck> checks;
  for (const CheckConstraint& check : table.checks) {
    checks.push_back({&check, TRY(bind_definition(state, scope, check.sql, plan::kBooleanType))});
  }
  return checks;
}

}  // namespace quorate::binder
