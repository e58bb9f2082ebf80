#include "sql/binder/bind_window.h"

#include <algorithm>

#include "sql/binder/bind_function.h"
#include "sql/binder/coercion.h"
#include "sql/binder/collation.h"

namespace quorate::binder {
namespace {

using Kind = plan::WindowCall::Kind;

struct WindowFunction {
  std::string_view name;
  Kind kind;
  std::size_t min_argument_count = 0;
  std::size_t max_argument_count = 0;
};

constexpr auto kWindowFunctions = std::to_array<WindowFunction>({
    {"row_number", Kind::kRowNumber, 0, 0},
    {"rank", Kind::kRank, 0, 0},
    {"dense_rank", Kind::kDenseRank, 0, 0},
    {"lag", Kind::kLag, 1, 3},
    {"lead", Kind::kLead, 1, 3},
    {"first_value", Kind::kFirstValue, 1, 1},
    {"last_value", Kind::kLastValue, 1, 1},
    {"nth_value", Kind::kNthValue, 2, 2},
    {"ntile", Kind::kNtile, 1, 1},
    {"percent_rank", Kind::kPercentRank, 0, 0},
    {"cume_dist", Kind::kCumeDist, 0, 0},
});

const WindowFunction* find_window_function(std::string_view name) {
  const auto* function = std::ranges::find(kWindowFunctions, name, &WindowFunction::name);
  return function == kWindowFunctions.end() ? nullptr : function;
}

// The definitions that supply each part of a window.
struct WindowParts {
  const ast::WindowDefinition* partition;
  const ast::WindowDefinition* order;
  const ast::WindowDefinition* frame;
};

// Follows window.base_name through named_windows, of which each can name only an earlier one.
Result<WindowParts> resolve_window(const ast::WindowDefinition& window,
                                   std::span<const ast::WindowDefinition> named_windows) {
  WindowParts parts{&window, &window, &window};
  while (!parts.partition->base_name.empty()) {
    const std::string& name = parts.partition->base_name;
    const auto base = std::ranges::find(named_windows, name, &ast::WindowDefinition::name);
    if (base == named_windows.end()) {
      return make_error(ErrorCode::kUndefinedObject, "window \"{}\" does not exist", name);
    }
    const bool has_order = !parts.order->order_by.empty();
    if (!parts.partition->partition_by.empty() || (has_order && !base->order_by.empty()) ||
        (base->has_frame && (has_order || parts.frame->has_frame))) {
      return make_error(ErrorCode::kWindowingError, "cannot override a clause of window \"{}\"",
                        name);
    }
    parts.partition = &*base;
    if (!has_order) parts.order = &*base;
    if (!parts.frame->has_frame) parts.frame = &*base;
    named_windows = {named_windows.begin(), base};
  }
  return parts;
}

Result<plan::FrameBound> bind_frame_bound(const Clause& clause, const ast::FrameBound& bound,
                                          bool counts_rows) {
  using SyntaxKind = ast::FrameBound::Kind;
  using enum plan::FrameBound::Kind;
  if (bound.kind == SyntaxKind::kUnbounded) return plan::FrameBound{.kind = kUnbounded};
  if (bound.kind == SyntaxKind::kCurrentRow) {
    if (!counts_rows) return plan::FrameBound{.kind = kPeers};
    return plan::FrameBound{
        kPreceding, plan::make_expression(plan::Constant{Value::from_integer(0)}, {TypeId::kInt8})};
  }
  return plan::FrameBound{bound.kind == SyntaxKind::kPreceding ? kPreceding : kFollowing,
                          TRY(bind_row_count({clause.state, clause.scope, "ROWS"}, bound.offset,
                                             clause.calls->first_slot))};
}

// The arguments are none, a bucket count, or a value followed by an optional offset and default.
Result<plan::AggregateCall> bind_window_function(const Clause& clause,
                                                 const WindowFunction& function,
                                                 std::span<const ast::Expression> syntax) {
  plan::AggregateCall call{.name = std::string(function.name),
                           .arguments = TRY(bind_expressions(clause, syntax))};
  std::vector<Expression>& arguments = call.arguments;
  const std::size_t integer_index = function.kind == Kind::kNtile ? 0 : 1;
  if (syntax.size() < function.min_argument_count || syntax.size() > function.max_argument_count ||
      (syntax.size() > integer_index &&
       !can_cast(arguments[integer_index].type.id, TypeId::kInt4, CastContext::kImplicit))) {
    return make_error(ErrorCode::kUndefinedFunction,
                      "window function {} does not accept these arguments", function.name);
  }
  if (arguments.size() > integer_index) {
    arguments[integer_index] =
        TRY(coerce_expression(clause.state, std::move(arguments[integer_index]), {TypeId::kInt4}));
  }
  if (arguments.empty()) {
    const bool is_fraction =
        function.kind == Kind::kPercentRank || function.kind == Kind::kCumeDist;
    call.aggregate.result_type = {is_fraction ? TypeId::kFloat8 : TypeId::kInt8};
    return call;
  }
  std::vector<Expression*> values{arguments.data()};
  if (arguments.size() > 2) values.push_back(&arguments[2]);
  call.aggregate.result_type.id = TRY(coerce_to_common_type(clause.state, values, call.name)).id;
  return call;
}

Result<plan::WindowCall> bind_call(const Clause& clause, const ast::FunctionCall& call,
                                   std::span<const ast::Expression> arguments) {
  const std::string& name = call.name.name;
  if (call.is_distinct || !call.order_by.empty()) {
    return make_unsupported_error("DISTINCT or ORDER BY in the arguments of a window function");
  }
  if (is_aggregate_name(name)) {
    return plan::WindowCall{.call = TRY(bind_aggregate_call(clause, call, arguments))};
  }
  const WindowFunction* function = find_window_function(name);
  if (function == nullptr) {
    return make_error(ErrorCode::kWrongObjectType,
                      "OVER requires a window function or an aggregate, which {} is not", name);
  }

  if (call.filter) return make_unsupported_error(fmt::format("FILTER for {}", name));
  return plan::WindowCall{.kind = function->kind,
                          .call = TRY(bind_window_function(clause, *function, arguments))};
}

Result<WindowGroup> bind_group(const Clause& clause, const WindowParts& parts) {
  WindowGroup group;
  for (const ast::Expression& key : parts.partition->partition_by) {
    group.partition_by.push_back(TRY(bind_key(clause, key)));
  }
  TRY(bind_sort_items(clause, parts.order->order_by, group.order_by, group.orders));
  return group;
}

}  // namespace

bool is_window_function_name(std::string_view name) {
  return find_window_function(name) != nullptr;
}

Result<Expression> extract_window_call(const Clause& clause, const ast::FunctionCall& call,
                                       std::span<const ast::Expression> arguments) {
  if (!clause.allows_windows) {
    return make_error(ErrorCode::kWindowingError, "window functions are not allowed in {}",
                      clause.name);
  }
  const Clause inner_clause{clause.state, clause.scope, "a window function", clause.calls,
                            clause.allows_aggregates};
  const int volatile_call_count = clause.state.volatile_call_count;
  plan::WindowCall bound = TRY(bind_call(inner_clause, call, arguments));
  const bool is_volatile = clause.state.volatile_call_count != volatile_call_count;
  const WindowParts parts = TRY(resolve_window(*call.window, clause.calls->named_windows));
  bound.start = TRY(bind_frame_bound(clause, parts.frame->start, parts.frame->counts_rows));
  bound.end = TRY(bind_frame_bound(clause, parts.frame->end, parts.frame->counts_rows));
  const Type type = bound.call.aggregate.result_type;
  const plan::Collation collation = derive_collation(bound.call.arguments);
  WindowGroup group = TRY(bind_group(inner_clause, parts));
  const Slot slot = TRY(
      clause.calls->add_window_call(clause.state, std::move(group), std::move(bound), is_volatile));
  return plan::make_slot_reference(slot, type, collation);
}

}  // namespace quorate::binder
