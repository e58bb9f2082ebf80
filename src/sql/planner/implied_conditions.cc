#include "sql/planner/implied_conditions.h"

#include <algorithm>

#include "sql/plan/vector_operations.h"
#include "types/key_encoding.h"

namespace quorate::planner {
namespace {

using plan::ComparisonOperator;
using plan::Construct;
using plan::Expression;
using plan::kBooleanType;
using plan::make_expression;

// `column = value`, where value is a constant or parameter.
struct Equality {
  plan::Comparison comparison;
  const Expression* column;
  const Expression* value;

  [[nodiscard]] bool has_same_column(const Equality& other) const {
    return is_equivalent(*column, *other.column) &&
           have_same_key_encoding(comparison.type, other.comparison.type);
  }
};

// Appends the equalities that must hold for condition to be true.
void collect_equalities(const Expression& condition, std::vector<Equality>& equalities) {
  if (condition.is(Construct::kAnd)) {
    for (const Expression& operand : condition.operands) {
      collect_equalities(operand, equalities);
    }
  }
  const auto* comparison = condition.get_if<plan::Comparison>();
  if (comparison == nullptr || comparison->comparison != ComparisonOperator::kEqual) return;
  for (const std::size_t side : {0U, 1U}) {
    const Expression& column = condition.operands[side];
    const Expression& value = condition.operands[1 - side];
    if (column.get_if<plan::SlotReference>() != nullptr && value.is_constant_or_parameter()) {
      equalities.push_back({*comparison, &column, &value});
    }
  }
}

void derive_lists(const Expression& disjunction, std::vector<Expression>& implied) {
  std::vector<std::vector<Equality>> alternatives;
  for (const Expression& operand : disjunction.operands) {
    collect_equalities(operand, alternatives.emplace_back());
  }
  plan::SlotSet visited_slots;
  for (const Equality& first : alternatives[0]) {
    if (!visited_slots.insert(first.column->get_if<plan::SlotReference>()->slot).second) continue;
    Expression list{.node = Construct::kArray};
    for (const std::vector<Equality>& equalities : alternatives) {
      const auto match = std::ranges::find_if(
          equalities, [&](const Equality& equality) { return equality.has_same_column(first); });
      if (match == equalities.end()) break;
      list.operands.push_back(*match->value);
    }
    if (list.operands.size() != alternatives.size()) continue;
    implied.push_back(make_expression(plan::ArrayComparison{.predicate = first.comparison},
                                      kBooleanType, *first.column, std::move(list)));
  }
}

void derive_range(const Expression& like, std::vector<Expression>& implied) {
  const Expression& column = like.operands[0];
  const auto* pattern = like.operands[1].get_if<plan::Constant>();
  if (column.get_if<plan::SlotReference>() == nullptr || pattern == nullptr ||
      pattern->value.is_null() || !have_same_key_encoding(column.type.id, TypeId::kText)) {
    return;
  }
  const auto add_bound = [&](ComparisonOperator comparison, std::string_view bound) {
    implied.push_back(make_expression(
        plan::Comparison{comparison, TypeId::kText}, kBooleanType, column,
        make_expression(plan::Constant{Value::from_string(bound)}, {TypeId::kText})));
  };
  const std::string_view text = pattern->value.get_string();
  std::string prefix(text.substr(0, text.find_first_of("%_\\")));
  if (prefix.empty()) return;
  add_bound(ComparisonOperator::kGreaterOrEqual, prefix);
  // Incrementing only an ASCII character keeps the bound valid UTF-8.
  while (!prefix.empty() && static_cast<std::uint8_t>(prefix.back()) >= 0x7F) {
    prefix.pop_back();
  }
  if (prefix.empty()) return;
  ++prefix.back();
  add_bound(ComparisonOperator::kLess, prefix);
}

// `column = coalesce($1, other)` implies `$1 IS NULL OR column = $1`, which is an optional filter.
void derive_optional_filter(const Expression& comparison, std::vector<Expression>& implied) {
  for (const std::size_t side : {0U, 1U}) {
    const Expression& value = comparison.operands[side];
    if (!value.is(Construct::kCoalesce) || !value.operands[0].is_constant_or_parameter() ||
        comparison.operands[1 - side].get_if<plan::SlotReference>() == nullptr ||
        get_read_slots(value).empty()) {
      continue;
    }
    Expression filter = comparison;
    filter.operands[side] = value.operands[0];
    implied.push_back(make_expression(
        Construct::kOr, kBooleanType,
        make_expression(Construct::kIsNull, kBooleanType, value.operands[0]), std::move(filter)));
  }
}

}  // namespace

void add_implied_conditions(std::vector<Expression>& conjuncts) {
  std::vector<Expression> implied;
  for (const Expression& conjunct : conjuncts) {
    if (conjunct.is(Construct::kOr)) derive_lists(conjunct, implied);
    if (conjunct.get_if<plan::Comparison>() != nullptr) derive_optional_filter(conjunct, implied);
    const auto* call = conjunct.get_if<plan::FunctionCall>();
    if (call != nullptr && call->name == "~~") derive_range(conjunct, implied);
  }
  plan::append_elements(std::move(implied), conjuncts);
}

}  // namespace quorate::planner
