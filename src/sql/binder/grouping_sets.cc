#include "sql/binder/grouping_sets.h"

#include <algorithm>

#include "sql/binder/bind_query.h"
#include "sql/binder/grouping.h"

namespace quorate::binder {
namespace {

using plan::kBooleanType;
using plan::make_expression;
using Set = std::vector<std::size_t>;

// A VALUES list with a row for each grouping set.
class SetTable {
 public:
  explicit SetTable(std::span<const Set> sets) : sets_(sets) { scan_.rows.resize(sets.size()); }

  // get_integer computes the column from a set. Returns a reference to the column.
  Expression add_column(Slot slot, Type type,
                        absl::FunctionRef<std::int64_t(const Set&)> get_integer) {
    scan_.slots.push_back(slot);
    for (std::size_t index = 0; index < sets_.size(); ++index) {
      scan_.rows[index].push_back(
          make_expression(plan::Constant{Value::from_integer(get_integer(sets_[index]))}, type));
    }
    return make_expression(plan::SlotReference{slot}, type);
  }

  Node take_node() { return make_node(std::move(scan_)); }

 private:
  std::span<const Set> sets_;
  plan::ValuesScan scan_;
};

// GROUP BY can repeat a key, so a set can have it under several indexes.
bool has_key(const Set& set, std::span<const Expression* const> keys, const Expression* key) {
  return std::ranges::any_of(set, [&](std::size_t index) { return keys[index] == key; });
}

Result<void> add_grouping_column(const GroupingCall& call, std::span<const Expression* const> keys,
                                 SetTable& table) {
  std::vector<const Expression*> tested_keys;
  for (const Expression& argument : call.arguments) {
    const auto key =
        find_group_key(keys, argument,
                       [](const Expression* candidate) -> const Expression& { return *candidate; });
    if (key == keys.end()) {
      return make_error(ErrorCode::kGroupingError,
                        "each argument of GROUPING must be a key of GROUP BY");
    }
    tested_keys.push_back(*key);
  }
  table.add_column(call.slot, {TypeId::kInt4}, [&](const Set& set) {
    std::int64_t missing_keys = 0;
    for (const Expression* key : tested_keys) {
      missing_keys = (2 * missing_keys) + (has_key(set, keys, key) ? 0 : 1);
    }
    return missing_keys;
  });
  return {};
}

// An empty set has a group even if input has no rows. The outer join then gives it a placeholder
// row, which the calls must skip.
Node join_sets(StatementState& state, Node input, SetTable& table,
               std::span<plan::AggregateCall> calls) {
  const Slot marker_slot = state.allocate_slots();
  const Expression is_input_row = make_expression(plan::SlotReference{marker_slot}, kBooleanType);
  Expression is_empty_set = table.add_column(state.allocate_slots(), kBooleanType,
                                             [](const Set& set) { return set.empty(); });
  for (plan::AggregateCall& call : calls) {
    call.filter = call.filter ? make_expression(plan::Construct::kAnd, kBooleanType,
                                                Expression(is_input_row), std::move(*call.filter))
                              : is_input_row;
  }
  input = add_projection(
      std::move(input),
      {{marker_slot, make_expression(plan::Constant{Value::from_bool(true)}, kBooleanType)}});
  return add_filter(
      make_node(plan::Join{.kind = plan::JoinKind::kFull}, std::move(input), table.take_node()),
      {make_expression(plan::Construct::kOr, kBooleanType, Expression(is_input_row),
                       std::move(is_empty_set))});
}

}  // namespace

Result<ExpandedGroups> expand_grouping_sets(StatementState& state, Node input,
                                            std::span<const Expression* const> keys,
                                            std::span<const Set> sets,
                                            std::span<const GroupingCall> grouping_calls,
                                            plan::Aggregation& aggregation) {
  TRY(state.count_relation());
  SetTable table(sets);
  aggregation.keys.push_back({state.allocate_slots(), TypeId::kInt4});
  table.add_column(aggregation.keys.back().slot, {TypeId::kInt4},
                   [&](const Set& set) { return &set - sets.data(); });
  for (const GroupingCall& call : grouping_calls) {
    TRY(add_grouping_column(call, keys, table));
    aggregation.keys.push_back({call.slot, TypeId::kInt4});
  }
  ExpandedGroups result;
  std::vector<plan::Assignment> volatile_keys;
  std::vector<plan::Assignment> masked_keys;
  for (const Expression* key : keys) {
    Expression value = *key;
    // It has one value for all the copies of an input row.
    if (const std::size_t first_index = std::ranges::find(keys, key) - keys.begin();
        first_index < masked_keys.size()) {
      value = masked_keys[first_index].value.operands[1];
    } else if (is_volatile(value)) {
      volatile_keys.push_back({state.allocate_slots(), std::move(value)});
      value = make_expression(plan::SlotReference{volatile_keys.back().slot}, key->type);
    }
    const Slot slot = state.allocate_slots();
    Expression is_in_set =
        table.add_column(state.allocate_slots(), kBooleanType,
                         [&](const Set& set) { return has_key(set, keys, key); });
    masked_keys.push_back(
        {slot, make_expression(plan::Construct::kCase, key->type, std::move(is_in_set),
                               std::move(value), make_expression(plan::Constant{}, key->type))});
    aggregation.keys.push_back({slot, key->type.id});
    result.key_slots.push_back(slot);
  }
  input = add_projection(std::move(input), std::move(volatile_keys));
  result.input = add_projection(join_sets(state, std::move(input), table, aggregation.calls),
                                std::move(masked_keys));
  return result;
}

}  // namespace quorate::binder
