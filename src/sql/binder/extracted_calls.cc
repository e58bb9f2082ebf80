#include "sql/binder/extracted_calls.h"

#include <algorithm>

#include "types/key_encoding.h"

namespace quorate::binder {
namespace {

Slot get_result_slot(const plan::SetFunctionCall& call) {
  return call.first_slot;
}

Slot get_result_slot(const plan::WindowCall& call) {
  return call.call.slot;
}

template <typename Call>
Slot get_result_slot(const Call& call) {
  return call.slot;
}

}  // namespace

template <typename Call>
Slot ExtractedCalls::add_call(StatementState& state, std::vector<Call>& calls, Call call,
                              bool is_volatile, std::size_t slot_count) {
  state.count_steps(calls.size());
  const Slot slot = get_result_slot(call);
  const auto original =
      std::ranges::find_if(calls, [&](const Call& earlier) { return is_same_call(earlier, call); });
  if (original != calls.end()) {
    if (!is_volatile) return get_result_slot(*original);
    for (Slot offset = 0; offset < slot_count; ++offset) {
      original_slots_[slot + offset] = get_result_slot(*original) + offset;
    }
  }
  calls.push_back(std::move(call));
  return slot;
}

Slot ExtractedCalls::add_aggregate(StatementState& state, plan::AggregateCall call,
                                   bool is_volatile) {
  call.slot = state.allocate_slots();
  return add_call(state, aggregates, std::move(call), is_volatile);
}

Slot ExtractedCalls::add_grouping_call(StatementState& state, std::vector<Expression> arguments) {
  return add_call(state, groupings, {state.allocate_slots(), std::move(arguments)},
                  /*is_volatile=*/false);
}

Slot ExtractedCalls::add_set_function(StatementState& state, plan::SetFunctionCall call,
                                      bool is_volatile) {
  const std::size_t slot_count = call.function.columns.size();
  return add_call(state, set_functions, std::move(call), is_volatile, slot_count);
}

Result<Slot> ExtractedCalls::add_window_call(StatementState& state, WindowGroup group,
                                             plan::WindowCall call, bool is_volatile) {
  auto window = std::ranges::find_if(windows, [&](const WindowGroup& earlier) {
    return are_same_expressions(earlier.partition_by, group.partition_by) &&
           are_same_expressions(earlier.order_by, group.order_by) && earlier.orders == group.orders;
  });
  if (window == windows.end()) {
    TRY(state.count_relation());
    window = windows.insert(window, std::move(group));
  }
  call.call.slot = state.allocate_slots();
  return add_call(state, window->calls, std::move(call), is_volatile);
}

bool ExtractedCalls::is_same_expression(const Expression& left, const Expression& right) const {
  // A cast that leaves the value unchanged can still change how it compares.
  return have_same_key_encoding(left.type.id, right.type.id) &&
         is_equivalent_with_aliases(left, right, original_slots_);
}

void ExtractedCalls::remove_calls_since(Slot next_slot) {
  const auto is_new = [&](const auto& call) { return get_result_slot(call) >= next_slot; };
  std::erase_if(aggregates, is_new);
  std::erase_if(set_functions, is_new);
  for (WindowGroup& window : windows) {
    std::erase_if(window.calls, is_new);
  }
}

bool ExtractedCalls::has_group_result(const plan::SlotSet& slots) const {
  const auto is_in_slots = [&](const auto& call) { return slots.contains(call.slot); };
  return std::ranges::any_of(aggregates, is_in_slots) ||
         std::ranges::any_of(groupings, is_in_slots);
}

bool ExtractedCalls::are_same_expressions(std::span<const Expression> left,
                                          std::span<const Expression> right) const {
  return std::ranges::equal(left, right, [this](const Expression& first, const Expression& second) {
    return is_same_expression(first, second);
  });
}

bool ExtractedCalls::is_same_option(const std::optional<Expression>& left,
                                    const std::optional<Expression>& right) const {
  return left && right ? is_same_expression(*left, *right) : !left && !right;
}

bool ExtractedCalls::is_same_call(const plan::AggregateCall& left,
                                  const plan::AggregateCall& right) const {
  return left.name == right.name && left.is_distinct == right.is_distinct &&
         left.aggregate.argument_types == right.aggregate.argument_types &&
         are_same_expressions(left.arguments, right.arguments) &&
         are_same_expressions(left.sort_values, right.sort_values) &&
         left.sort_orders == right.sort_orders && is_same_option(left.filter, right.filter);
}

bool ExtractedCalls::is_same_call(const GroupingCall& left, const GroupingCall& right) const {
  return are_same_expressions(left.arguments, right.arguments) &&
         std::ranges::equal(left.arguments, right.arguments, {}, &Expression::type,
                            &Expression::type);
}

bool ExtractedCalls::is_same_call(const plan::SetFunctionCall& left,
                                  const plan::SetFunctionCall& right) const {
  return left.name == right.name && left.function.argument_types == right.function.argument_types &&
         are_same_expressions(left.arguments, right.arguments);
}

bool ExtractedCalls::is_same_call(const plan::WindowCall& left,
                                  const plan::WindowCall& right) const {
  return is_same_call(left.call, right.call) && left.start.kind == right.start.kind &&
         left.end.kind == right.end.kind && is_same_option(left.start.offset, right.start.offset) &&
         is_same_option(left.end.offset, right.end.offset);
}

}  // namespace quorate::binder
