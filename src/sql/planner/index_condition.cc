#include "sql/planner/index_condition.h"

#include "sql/planner/time_bound.h"

namespace quorate::planner {
namespace {

using plan::ComparisonOperator;
using plan::Construct;
using plan::TableScan;
using Kind = IndexCondition::Kind;

// Returns a condition with only its column set, if operand is a column or an indexed expression
// whose keys are encoded as values of compared_type are.
std::optional<IndexCondition> match_key(const TableScan& scan, const Expression& operand,
                                        TypeId compared_type) {
  const auto has_encoding = [&](Type type) {
    return type.id == compared_type || have_same_key_encoding(type.id, compared_type);
  };
  if (const auto* reference = operand.get_if<plan::SlotReference>()) {
    if (reference->slot < scan.first_slot || reference->slot >= scan.get_key_slot()) {
      return std::nullopt;
    }
    const auto index = static_cast<std::uint16_t>(reference->slot - scan.first_slot);
    if (!has_encoding(scan.table->columns[index].type)) return std::nullopt;
    return IndexCondition{.column_index = index};
  }
  for (const plan::BoundIndex& index : scan.bound_indexes) {
    for (const Expression& key : index.keys) {
      if (has_encoding(key.type) && is_equivalent(key, operand)) {
        return IndexCondition{.column_index = IndexColumn::kExpression, .key = &key};
      }
    }
  }
  return std::nullopt;
}

// Adds the bounds that follow from `operand comparison value`, if operand is the cast of a column.
void add_time_conditions(const TableScan& scan, const Expression& operand,
                         ComparisonOperator comparison, const Expression& value,
                         ConditionList& conditions) {
  using enum ComparisonOperator;
  if (!is_time_widening(operand)) return;
  std::optional<IndexCondition> condition =
      match_key(scan, operand.operands[0], operand.operands[0].type.id);
  if (!condition || comparison == kNotEqual || reads_table(scan, get_read_slots(value))) return;
  condition->kind = Kind::kTimeComparison;
  condition->value = &value;
  if (comparison != kLess && comparison != kLessOrEqual) {
    conditions.emplace_back(*condition).comparison = kGreaterOrEqual;
  }
  if (comparison != kGreater && comparison != kGreaterOrEqual) {
    conditions.emplace_back(*condition).comparison = kLessOrEqual;
  }
}

void add_comparison(const TableScan& scan, const Expression& conjunct, plan::Comparison comparison,
                    ConditionList& conditions) {
  for (const std::size_t side : {0U, 1U}) {
    const Expression& operand = conjunct.operands[side];
    const Expression& value = conjunct.operands[1 - side];
    const ComparisonOperator direction =
        side == 0 ? comparison.comparison : commute_operator(comparison.comparison);
    std::optional<IndexCondition> condition = match_key(scan, operand, comparison.type);
    if (!condition) {
      add_time_conditions(scan, operand, direction, value, conditions);
    } else if (!reads_table(scan, get_read_slots(value))) {
      condition->conjunct = &conjunct;
      condition->comparison = direction;
      condition->value = &value;
      conditions.push_back(*condition);
    }
  }
}

std::optional<IndexCondition> match_null_test(const TableScan& scan, const Expression& conjunct) {
  const bool is_negated = conjunct.is(Construct::kNot);
  const Expression& test = is_negated ? conjunct.operands[0] : conjunct;
  if (!test.is(Construct::kIsNull)) return std::nullopt;
  const Expression& operand = test.operands[0];
  std::optional<IndexCondition> condition = match_key(scan, operand, operand.type.id);
  if (!condition) return std::nullopt;
  condition->kind = is_negated ? Kind::kIsNotNull : Kind::kIsNull;
  if (!is_negated) condition->conjunct = &conjunct;
  return condition;
}

// Matches `column` as `column = true`, and `NOT column` as `column = false`.
std::optional<IndexCondition> match_boolean(const TableScan& scan, const Expression& conjunct) {
  static const Expression kTrue{plan::Constant{Value::from_bool(true)}, plan::kBooleanType, {}};
  static const Expression kFalse{plan::Constant{Value::from_bool(false)}, plan::kBooleanType, {}};
  const bool is_negated = conjunct.is(Construct::kNot);
  std::optional<IndexCondition> condition =
      match_key(scan, is_negated ? conjunct.operands[0] : conjunct, TypeId::kBool);
  if (!condition) return std::nullopt;
  condition->conjunct = &conjunct;
  condition->comparison = ComparisonOperator::kEqual;
  condition->value = is_negated ? &kFalse : &kTrue;
  return condition;
}

// Matches `column = ANY (array)` and `column IN (subquery)`.
std::optional<IndexCondition> match_list(const TableScan& scan, const Expression& conjunct) {
  const plan::Comparison* equality = nullptr;
  const Expression* value = &conjunct;
  SlotSet value_slots;
  if (const auto* any = conjunct.get_if<plan::ArrayComparison>(); any != nullptr && !any->is_all) {
    equality = get_equality(any->predicate);
    value = &conjunct.operands[1];
    value_slots = get_read_slots(*value);
  } else if (const auto* subquery = conjunct.get_if<plan::SubqueryReference>();
             subquery != nullptr && subquery->kind == plan::SubqueryReference::Kind::kAny &&
             subquery->predicates.size() == 1) {
    equality = get_equality(subquery->predicates[0]);
    value_slots.insert(subquery->outer_slots.begin(), subquery->outer_slots.end());
  }
  if (equality == nullptr || reads_table(scan, value_slots)) return std::nullopt;
  std::optional<IndexCondition> condition = match_key(scan, conjunct.operands[0], equality->type);
  if (!condition) return std::nullopt;
  condition->conjunct = &conjunct;
  condition->value = value;
  condition->kind = Kind::kList;
  return condition;
}

}  // namespace

bool reads_table(const TableScan& scan, const SlotSet& slots) {
  // The slots include the stored key, which a Memoize in a subquery can read.
  return plan::has_slot_in_range(slots, scan.first_slot, scan.get_slot_count());
}

ConjunctList list_conjuncts(std::span<const Expression> conjuncts) {
  ConjunctList list;
  for (const Expression& conjunct : conjuncts) {
    list.push_back(&conjunct);
  }
  return list;
}

ConditionList find_conditions(const TableScan& scan, const ConjunctList& conjuncts) {
  ConditionList conditions;
  for (const Expression* conjunct : conjuncts) {
    if (const auto* comparison = conjunct->get_if<plan::Comparison>()) {
      add_comparison(scan, *conjunct, *comparison, conditions);
    } else if (const std::optional<IndexCondition> list = match_list(scan, *conjunct)) {
      conditions.push_back(*list);
    } else if (const std::optional<IndexCondition> test = match_null_test(scan, *conjunct)) {
      conditions.push_back(*test);
    } else if (const std::optional<IndexCondition> flag = match_boolean(scan, *conjunct)) {
      conditions.push_back(*flag);
    }
  }
  return conditions;
}

std::vector<ConditionList> find_alternatives(const TableScan& scan, const Expression& disjunction) {
  std::vector<ConditionList> alternatives;
  alternatives.reserve(disjunction.operands.size());
  for (const Expression& operand : disjunction.operands) {
    alternatives.push_back(find_conditions(scan, operand.is(Construct::kAnd)
                                                     ? list_conjuncts(operand.operands)
                                                     : ConjunctList{&operand}));
  }
  return alternatives;
}

}  // namespace quorate::planner
