#include "sql/binder/bind_index.h"

#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/plan/implication.h"

namespace quorate::binder {
namespace {

void shift_slots(Expression& expression, Slot offset) {
  if (auto* reference = std::get_if<plan::SlotReference>(&expression.node)) {
    reference->slot += offset;
  }
  for (Expression& operand : expression.operands) {
    shift_slots(operand, offset);
  }
}

bool includes_expressions(std::span<const Expression> superset,
                          std::span<const Expression> subset) {
  return std::ranges::all_of(subset, [&](const Expression& element) {
    return std::ranges::any_of(
        superset, [&](const Expression& other) { return is_equivalent(element, other); });
  });
}

Result<plan::BoundIndex> bind_conflict_target(StatementContext& context, const TableSchema& table,
                                              const std::string& alias,
                                              const ast::OnConflict& syntax,
                                              std::uint8_t syntax_version) {
  const TableSchema scope{.name = alias, .columns = table.columns};
  const ViewSchema view{.syntax_version = syntax_version};
  const ViewSchema* const rules = syntax_version == kCurrentSyntaxVersion ? nullptr : &view;
  constexpr std::string_view kClause = "ON CONFLICT targets";
  plan::BoundIndex target;
  for (const ast::Expression& key : syntax.keys) {
    target.keys.push_back(
        TRY(bind_row_expression(key, context, &scope, {}, kClause, nullptr, rules)));
  }
  if (syntax.index_predicate) {
    append_conjuncts(TRY(bind_row_expression(*syntax.index_predicate, context, &scope,
                                             plan::kBooleanType, kClause, nullptr, rules)),
                     target.predicate);
  }
  return target;
}

bool matches_target(const plan::BoundIndex& index, const plan::BoundIndex& target) {
  return includes_expressions(index.keys, target.keys) &&
         includes_expressions(target.keys, index.keys) &&
         std::ranges::all_of(index.predicate, [&](const Expression& required) {
           return implies_condition(target.predicate, required);
         });
}

// Returns whether expression formats an interval, which depends on IntervalStyle, or a regtype,
// which depends on search_path. CREATE INDEX rejects the other calls that depend on a setting.
bool is_setting_dependent_call(const Expression& expression) {
  return expression.get_if<plan::FunctionCall>() != nullptr &&
         get_type_info(get_scalar_type(expression.type.id)).category == TypeCategory::kString &&
         std::ranges::any_of(expression.operands, [](const Expression& operand) {
           return operand.type.id == TypeId::kInterval ||
                  get_scalar_type(operand.type.id) == TypeId::kRegtype;
         });
}

bool depends_on_settings(const Expression& expression) {
  return contains_expression(expression, is_setting_dependent_call);
}

Result<plan::BoundIndex> bind_index_definition(StatementContext& context, const TableSchema& table,
                                               const IndexSchema& index, Slot first_slot) {
  const auto bind_sql = [&](std::string_view sql, Type type) -> Result<Expression> {
    Expression expression = TRY(bind_stored_expression(sql, context, &table, type, "an index"));
    shift_slots(expression, first_slot);
    return expression;
  };
  plan::BoundIndex bound{.index = &index};
  for (const IndexColumn& column : index.columns) {
    const Type type = table.get_key_column(column).type;
    if (column.expression) {
      bound.keys.push_back(TRY(bind_sql(column.expression->sql, type)));
    } else {
      bound.keys.push_back(
          plan::make_expression(plan::SlotReference{first_slot + column.column_index}, type));
    }
  }
  if (!index.predicate_sql.empty()) {
    append_conjuncts(TRY(bind_sql(index.predicate_sql, plan::kBooleanType)), bound.predicate);
  }
  return bound;
}

}  // namespace

Result<plan::BoundIndex> bind_index(StatementContext& context, const TableSchema& table,
                                    const IndexSchema& index, Slot first_slot) {
  plan::BoundIndex bound = TRY(bind_index_definition(context, table, index, first_slot));
  // This ignores the current settings, because they can change while a plan is cached or running.
  if (std::ranges::any_of(bound.keys, depends_on_settings) ||
      std::ranges::any_of(bound.predicate, depends_on_settings)) {
    bound.predicate = {
        plan::make_expression(plan::Constant{Value::from_bool(false)}, plan::kBooleanType)};
  }
  return bound;
}

Result<std::vector<const IndexSchema*>> find_arbiters(StatementContext& context,
                                                      const TableSchema& table,
                                                      const std::string& alias,
                                                      const ast::OnConflict& syntax) {
  const plan::BoundIndex target =
      TRY(bind_conflict_target(context, table, alias, syntax, kCurrentSyntaxVersion));
  // An index of a release up to 0.4.0 lacks the typmod of a literal beside an array of a domain.
  const auto matches_legacy_target = [&](const plan::BoundIndex& index) {
    if (!index.index->has_expressions()) return false;
    const auto legacy_target =
        bind_conflict_target(context, table, alias, syntax, /*syntax_version=*/1);
    return legacy_target && matches_target(index, *legacy_target);
  };
  const std::string& name = syntax.constraint_name;
  std::vector<const IndexSchema*> arbiters;
  for (const IndexSchema& index : table.indexes) {
    // An incomplete index already rejects duplicates, but no conflict target can name it.
    const bool has_target = !name.empty() || !target.keys.empty();
    if (!index.is_unique() || !(has_target ? index.is_readable : index.is_maintained)) continue;
    if (!name.empty() && (!index.is_constraint() || index.name != name)) continue;
    if (!target.keys.empty()) {
      const plan::BoundIndex bound = TRY(bind_index_definition(context, table, index, 0));
      if (!matches_target(bound, target) && !matches_legacy_target(bound)) continue;
    }
    arbiters.push_back(&index);
  }
  if (arbiters.empty() && !name.empty()) {
    return make_error(ErrorCode::kUndefinedObject, R"(table "{}" has no unique constraint "{}")",
                      table.name, name);
  }
  if (arbiters.empty() && !target.keys.empty()) {
    return make_error(ErrorCode::kInvalidColumnReference,
                      R"(table "{}" has no unique index that matches the ON CONFLICT target)",
                      table.name);
  }
  return arbiters;
}

}  // namespace quorate::binder
