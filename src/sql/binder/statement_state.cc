#include "sql/binder/statement_state.h"

#include <tuple>

#include "sql/binder/binder.h"
#include "sql/parser/parser.h"
#include "sql/plan/yield.h"

namespace quorate::binder {
namespace {

constexpr std::size_t kMaxCopiedNodeCount = 1'000'000;
constexpr std::size_t kMaxFoldedBytes = std::size_t{4} << 20U;

// The time that planning takes can be cubic in the number of relations.
constexpr int kMaxSmallPlanRelationCount = 16;

}  // namespace

StatementState::NestingGuard::NestingGuard(StatementState& state, int level_count)
    : state_(state), level_count_(level_count) {
  state_.depth_ += level_count_;
  state_.max_depth_ = std::max(state_.max_depth_, state_.depth_);
}

Result<void> StatementState::NestingGuard::check_depth() const {
  // The margin is for nodes that the parser adds without counting them, such as NOT for NOT IN.
  if (state_.depth_ <= 2 * kMaxNestingDepth) return {};
  return make_error(
      ErrorCode::kStatementTooComplex,
      "statement, with views and common tables expanded, exceeds the nesting depth limit of {}",
      2 * kMaxNestingDepth);
}

Slot StatementState::allocate_slots(std::size_t count) {
  return std::exchange(plan.slot_count, plan.slot_count + static_cast<Slot>(count));
}

int StatementState::measure_depth(absl::FunctionRef<void()> bind) {
  const int outer_max_depth = std::exchange(max_depth_, depth_);
  bind();
  return std::exchange(max_depth_, std::max(max_depth_, outer_max_depth)) - depth_;
}

Result<void> StatementState::end_time_slice() {
  next_yield_step_count_ = step_count_ + kStepsPerTimeSlice;
  plan.is_large = true;
  return yield_statement(context);
}

bool StatementState::reserve_folded_bytes(std::size_t byte_count) {
  if (folded_byte_count_ + byte_count > kMaxFoldedBytes) return false;
  folded_byte_count_ += byte_count;
  return true;
}

Result<void> StatementState::count_relation() {
  if (++relation_count_ > kMaxSmallPlanRelationCount) plan.is_large = true;
  if (relation_count_ <= kMaxRelationCount) return {};
  return make_error(
      ErrorCode::kStatementTooComplex,
      "statement has more than {} FROM items, common tables, windows and EXISTS tests",
      kMaxRelationCount);
}

Result<Expression> StatementState::copy_expression(const Expression& expression) {
  std::size_t node_count = 0;
  std::ignore = plan::contains_expression(
      expression, [&](const Expression&) { return ++node_count > kMaxCopiedNodeCount; });
  TRY(count_expanded_nodes(node_count));
  return expression;
}

Result<void> StatementState::count_expanded_nodes(std::size_t node_count) {
  copied_node_count_ += node_count;
  if (copied_node_count_ <= kMaxCopiedNodeCount) return {};
  return make_error(ErrorCode::kStatementTooComplex,
                    "comparisons, rows and parameter defaults in the statement expand to more than "
                    "{} expression nodes",
                    kMaxCopiedNodeCount);
}

bool StatementState::uses_first_syntax_version(bool affects_value) const {
  if (trace != nullptr && current_view == nullptr) {
    trace->depends_on_syntax_version = true;
    trace->has_version_dependent_value |= affects_value;
  }
  return get_view() != nullptr && get_view()->syntax_version == 1;
}

void StatementState::record_access(ObjectId id, QueryCommand command) {
  if (current_view == nullptr) plan.accesses.push_back({id, command});
}

}  // namespace quorate::binder
