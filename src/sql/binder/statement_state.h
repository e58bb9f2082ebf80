#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <string_view>

#include "base/result.h"
#include "sql/binder/binding_trace.h"
#include "sql/binder/column_name.h"
#include "sql/catalog/statement_context.h"
#include "sql/plan/plan.h"

namespace quorate::binder {

using plan::Expression;
using plan::Node;
using plan::Slot;

struct Clause;

// What the parts of one statement share while it is bound.
class StatementState {
 public:
  // Counts as one or more levels of nesting for as long as it lives. The parser's limit is not
  // enough, because views and common tables nest without appearing so in the text.
  class NestingGuard {
   public:
    NestingGuard(StatementState& state, int level_count);
    NestingGuard(const NestingGuard&) = delete;
    NestingGuard& operator=(const NestingGuard&) = delete;
    ~NestingGuard() { state_.depth_ -= level_count_; }

    [[nodiscard]] Result<void> check_depth() const;

   private:
    StatementState& state_;
    int level_count_;
  };

  StatementState(StatementContext& statement_context, Plan& output_plan)
      : context(statement_context), plan(output_plan) {}

  // Slots are numbered in binding order, so those of enclosing queries are below get_next_slot()
  // at the start of a query.
  [[nodiscard]] Slot get_next_slot() const { return plan.slot_count; }
  // Returns whether slot belongs to the query that started at first_slot.
  [[nodiscard]] bool is_local_slot(Slot slot, Slot first_slot) const {
    return slot >= first_slot && !outer_call_slots.contains(slot);
  }
  Slot allocate_slots(std::size_t count = 1);

  // Calls bind, and returns how many levels below the current one it has reached.
  int measure_depth(absl::FunctionRef<void()> bind);

  // A step is about the work of binding one expression node.
  void count_steps(std::size_t step_count) { step_count_ += step_count; }

  // Counts one step. After many, lets other fibers run, and fails if the statement is interrupted.
  Result<void> check_for_interrupt() {
    return ++step_count_ < next_yield_step_count_ ? Result<void>() : end_time_slice();
  }

  // Returns false once constant folding has added too many bytes to the plan.
  bool reserve_folded_bytes(std::size_t byte_count);

  // Counts against kMaxRelationCount.
  Result<void> count_relation();

  // Copies expression within a budget for the statement, because constructs that use an operand
  // several times grow exponentially when they are nested.
  Result<Expression> copy_expression(const Expression& expression);
  // Counts nodes that are not in the text of the statement against that budget.
  Result<void> count_expanded_nodes(std::size_t node_count);

  void record_access(ObjectId id, QueryCommand command);

  // Returns the view that has the text being bound, or nullptr.
  [[nodiscard]] const ViewSchema* get_view() const {
    return current_view != nullptr ? current_view : new_view;
  }
  // Call only for a form whose meaning depends on the result, because the trace records the call.
  [[nodiscard]] bool uses_first_syntax_version(bool affects_value = true) const;

  void record_column_use(Slot slot) const {
    if (trace != nullptr) trace->used_slots.push_back(slot);
  }

  void record_reference(const ast::ColumnReference& reference, Slot slot) {
    record_column_use(slot);
    if (!enclosing_clauses.empty()) resolved_slots[&reference] = slot;
  }

  StatementContext& context;
  Plan& plan;
  // A construct is volatile if this grows while it is bound.
  int volatile_call_count = 0;
  int locking_query_count = 0;
  SubqueryNames subquery_names;
  // See bind_record.h.
  std::vector<std::vector<RecordField>> record_shapes;
  // The clauses that contain the subqueries being bound, outermost first.
  std::vector<const Clause*> enclosing_clauses;
  // What the column references within subqueries were resolved to.
  absl::flat_hash_map<const ast::ColumnReference*, Slot> resolved_slots;
  // The results of aggregates that are written in a subquery but belong to an enclosing query.
  plan::SlotSet outer_call_slots;
  // The columns of stored tables.
  std::vector<plan::SlotRange> table_slots;
  // The innermost view whose definition is being bound.
  const ViewSchema* current_view = nullptr;
  bool is_trigger_condition = false;
  // Null unless DDL asks for it.
  BindingTrace* trace = nullptr;
  // The view that the statement defines. Only its column limits and syntax version are used.
  const ViewSchema* new_view = nullptr;

 private:
  static constexpr std::size_t kStepsPerTimeSlice = 4096;

  Result<void> end_time_slice();

  std::size_t step_count_ = 0;
  std::size_t next_yield_step_count_ = kStepsPerTimeSlice;
  std::size_t folded_byte_count_ = 0;
  int depth_ = 0;
  int max_depth_ = 0;
  int relation_count_ = 0;
  std::size_t copied_node_count_ = 0;
};

// Gives the error of result a position, unless it has one.
template <typename T>
Result<T> locate_error(int position, Result<T> result) {
  if (!result && result.error()->position == 0) result.error()->position = position;
  return result;
}

inline Failure locate_error(int position, Failure failure) {
  failure.value()->position = position;
  return failure;
}

inline Failure make_unsupported_error(std::string_view feature) {
  return make_error(ErrorCode::kFeatureNotSupported, "{} is not supported", feature);
}

}  // namespace quorate::binder
