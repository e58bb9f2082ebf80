#include "sql/plan/expression.h"

#include <algorithm>

#include "types/wire_format.h"

namespace quorate::plan {
namespace {

// Equal values can differ, as 1.0 and 1.00 do, so constants are compared by their encoding.
std::string encode_constant(TypeId type, const Value& value) {
  if (value.is_null()) return {};
  std::string encoding = "+";
  append_binary(type == TypeId::kUnknown ? TypeId::kText : type, value, encoding);
  return encoding;
}

// Compares the nodes of two expressions, without their operands.
struct NodeEquivalence {
  TypeId left_type;
  TypeId right_type;
  const SlotAliases& aliases;

  [[nodiscard]] Slot resolve_alias(Slot slot) const {
    const auto alias = aliases.find(slot);
    return alias == aliases.end() ? slot : alias->second;
  }

  bool operator()(const Constant& left, const Constant& right) const {
    return left_type == right_type &&
           encode_constant(left_type, left.value) == encode_constant(right_type, right.value);
  }
  bool operator()(SlotReference left, SlotReference right) const {
    return resolve_alias(left.slot) == resolve_alias(right.slot);
  }
  bool operator()(ParameterReference left, ParameterReference right) const {
    return left.index == right.index;
  }
  bool operator()(const FunctionCall& left, const FunctionCall& right) const {
    return left.function->implementation == right.function->implementation &&
           left.function->argument_types == right.function->argument_types &&
           left.function->has_c_collation == right.function->has_c_collation &&
           left.function->result_type == right.function->result_type;
  }
  bool operator()(const SystemCall& left, const SystemCall& right) const {
    const auto& left_routine = left.function->routine;
    const auto& right_routine = right.function->routine;
    return left_routine && right_routine
               ? left_routine->id == right_routine->id &&
                     left_routine->has_c_collation == right_routine->has_c_collation
               : left.function == right.function;
  }
  bool operator()(Comparison left, Comparison right) const { return left == right; }
  bool operator()(const ArrayComparison& left, const ArrayComparison& right) const {
    return left.is_all == right.is_all && std::visit(*this, left.predicate, right.predicate);
  }
  bool operator()(const SubqueryReference& left, const SubqueryReference& right) const {
    return left.original_index == right.original_index && left.column_index == right.column_index;
  }
  bool operator()(Construct left, Construct right) const { return left == right; }

  template <typename Left, typename Right>
  bool operator()(const Left& /*left*/, const Right& /*right*/) const {
    return false;
  }
};

}  // namespace

bool is_subset(const SlotSet& subset, const SlotSet& superset) {
  return std::ranges::all_of(subset, [&](Slot slot) { return superset.contains(slot); });
}

bool has_intersection(const SlotSet& left, const SlotSet& right) {
  return std::ranges::any_of(left, [&](Slot slot) { return right.contains(slot); });
}

bool has_slot_in_range(const SlotSet& slots, Slot first_slot, std::size_t slot_count) {
  const auto candidate = slots.lower_bound(first_slot);
  return candidate != slots.end() && *candidate - first_slot < slot_count;
}

void add_slots(const SlotSet& source, SlotSet& target) {
  for (const Slot slot : source) {
    target.insert(slot);
  }
}

ComparisonOperator commute_operator(ComparisonOperator comparison) {
  const auto orderings = static_cast<unsigned>(comparison);
  return static_cast<ComparisonOperator>((orderings & 2U) | (orderings & 1U) << 2U |
                                         orderings >> 2U);
}

std::string_view get_operator_name(ComparisonOperator comparison) {
  constexpr std::array<std::string_view, 6> kNames{"<", "=", "<=", ">", "<>", ">="};
  return kNames.at(static_cast<std::size_t>(comparison) - 1);
}

std::optional<TypeId> ArrayComparison::get_membership_type() const {
  const auto* comparison = std::get_if<Comparison>(&predicate);
  const auto expected = is_all ? ComparisonOperator::kNotEqual : ComparisonOperator::kEqual;
  if (comparison == nullptr || comparison->comparison != expected) return std::nullopt;
  return comparison->type;
}

const Comparison* get_equality(const Predicate& predicate) {
  const auto* comparison = std::get_if<Comparison>(&predicate);
  return comparison != nullptr && comparison->comparison == ComparisonOperator::kEqual ? comparison
                                                                                       : nullptr;
}

bool contains_expression(const Expression& expression,
                         absl::FunctionRef<bool(const Expression&)> predicate) {
  return predicate(expression) ||
         std::ranges::any_of(expression.operands, [&](const Expression& operand) {
           return contains_expression(operand, predicate);
         });
}

bool is_volatile_node(const Expression& expression) {
  if (const auto* call = expression.get_if<FunctionCall>()) {
    return call->function->volatility == Volatility::kVolatile;
  }
  if (const auto* call = expression.get_if<SystemCall>()) return call->function->is_volatile;
  const auto* subquery = expression.get_if<SubqueryReference>();
  return subquery != nullptr && subquery->has_volatile_call && !subquery->outer_slots.empty();
}

bool has_subquery(const Expression& expression) {
  return contains_expression(expression, [](const Expression& part) {
    return part.get_if<SubqueryReference>() != nullptr;
  });
}

bool is_volatile(const Expression& expression) {
  return contains_expression(expression, is_volatile_node);
}

bool is_equivalent(const Expression& left, const Expression& right) {
  return is_equivalent_with_aliases(left, right, {});
}

bool is_equivalent_with_aliases(const Expression& left, const Expression& right,
                                const SlotAliases& aliases) {
  return left.node.index() == right.node.index() &&
         std::visit(NodeEquivalence{left.type.id, right.type.id, aliases}, left.node, right.node) &&
         std::ranges::equal(left.operands, right.operands,
                            [&](const Expression& first, const Expression& second) {
                              return is_equivalent_with_aliases(first, second, aliases);
                            });
}

bool are_equivalent(std::span<const Expression> left, std::span<const Expression> right) {
  return std::ranges::equal(left, right, is_equivalent);
}

void add_read_slots(const Expression& expression, SlotSet& slots) {
  if (const auto* reference = expression.get_if<SlotReference>()) slots.insert(reference->slot);
  if (const auto* subquery = expression.get_if<SubqueryReference>()) {
    slots.insert(subquery->outer_slots.begin(), subquery->outer_slots.end());
  }
  add_read_slots(expression.operands, slots);
}

void add_read_slots(std::span<const Expression> expressions, SlotSet& slots) {
  for (const Expression& expression : expressions) {
    add_read_slots(expression, slots);
  }
}

SlotSet get_read_slots(const Expression& expression) {
  SlotSet slots;
  add_read_slots(expression, slots);
  return slots;
}

void append_conjuncts(Expression condition, std::vector<Expression>& conjuncts) {
  if (!condition.is(Construct::kAnd)) {
    conjuncts.push_back(std::move(condition));
    return;
  }
  for (Expression& operand : condition.operands) {
    append_conjuncts(std::move(operand), conjuncts);
  }
}

}  // namespace quorate::plan
