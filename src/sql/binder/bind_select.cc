#include "sql/binder/bind_select.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "sql/binder/bind_function.h"
#include "sql/binder/bind_record.h"
#include "sql/binder/binder.h"
#include "sql/binder/coercion.h"
#include "sql/binder/column_name.h"
#include "sql/binder/column_tracing.h"
#include "sql/binder/grouping.h"
#include "sql/binder/grouping_sets.h"
#include "sql/plan/traversal.h"
#include "sql/plan/vector_operations.h"

namespace quorate::binder {
namespace {

Failure make_column_limit_error() {
  return make_error(ErrorCode::kTooManyColumns, "a query can have at most {} columns and keys",
                    kMaxResultColumnCount);
}

OutputColumn make_output_column(ScopeColumn column, int position) {
  Expression value = column.make_reference();
  value.position = position;
  return {std::move(column.name), std::move(value)};
}

Result<void> append_select_item(const Clause& clause, const ast::SelectItem& item,
                                std::vector<OutputColumn>& outputs) {
  const ast::Expression& expression = item.expression;
  const auto* reference = std::get_if<ast::ColumnReference>(&expression.node);
  if (reference != nullptr && reference->column.empty()) {
    if (const std::optional<Expression> record = TRY(bind_expanded_record(clause, expression))) {
      std::ranges::move(TRY(expand_fields(clause.state, *record)), std::back_inserter(outputs));
      return {};
    }
    std::vector<ScopeColumn> columns = TRY(expand_star(clause.scope, *reference));
    trace_column_reference(clause.state, clause.scope, expression.position, columns);
    for (ScopeColumn& column : columns) {
      clause.state.record_column_use(column.slot);
      outputs.push_back(make_output_column(std::move(column), expression.position));
    }
    return {};
  }
  if (is_field_wildcard(expression)) {
    plan::append_elements(
        TRY(expand_fields(clause.state, TRY(bind_expression(clause, expression.operands[0])))),
        outputs);
    return {};
  }
  OutputColumn output{.value = TRY(bind_expression(clause, expression))};
  output.name =
      item.alias.empty() ? choose_column_name(expression, clause.state.subquery_names) : item.alias;
  outputs.push_back(std::move(output));
  return {};
}

// Moves the inherited locks of the views and subqueries that PostgreSQL merges into the enclosing
// query from node to tables.
void take_inherited_locks(Node& node, std::vector<plan::LockedTable>& tables) {
  if (auto* lock = node.get_if<plan::Lock>()) {
    if (!lock->is_inherited || node.inputs[0].get_if<plan::Sort>() != nullptr) return;
    plan::append_elements(std::move(lock->tables), tables);
    Node input = std::move(node.inputs[0]);
    node = std::move(input);
  }
  if (!plan::is_any_of<plan::Project, plan::Filter, plan::Join, plan::Sort>(node)) return;
  for (Node& input : node.inputs) {
    take_inherited_locks(input, tables);
  }
}

// Builds the tree of one SELECT, in the order in which SQL evaluates its clauses. GROUP BY, ORDER
// BY and DISTINCT refer to targets: the select list, followed by the keys that are not in it. A key
// is thereby evaluated once, even if it is volatile.
class SelectBinder {
 public:
  SelectBinder(StatementState& state, const Scope& outer, const ast::Query& query,
               const ast::Select& select, BoundFrom& from)
      : state_(state),
        query_(query),
        select_(select),
        from_(from),
        scope_{.parent = &outer, .tables = std::move(from.tables), .calls = &calls_},
        calls_(from.first_slot, select.windows),
        root_(std::move(from.root)) {}

  Result<BoundQuery> bind() {
    TRY(bind_clauses());
    TRY(check_locking());
    if (is_grouped()) TRY(add_aggregation());
    for (WindowGroup& window : calls_.windows) {
      add_window(window);
    }
    TRY(choose_distinct_targets());
    if (!postpones_set_functions()) add_set_functions(std::exchange(calls_.set_functions, {}));
    add_sort_and_distinct();
    add_set_functions(std::move(calls_.set_functions));
    if (from_.is_locked) call_routines_before_lock();
    if (!from_.locked_tables.empty()) {
      state_.plan.is_writing = true;
      ++state_.locking_query_count;
      root_ = make_node(plan::Lock{.tables = std::move(from_.locked_tables),
                                   .is_inherited = query_.locking.empty()},
                        std::move(root_));
    }
    TRY(add_limit());
    targets_.resize(output_count_);
    return BoundQuery{std::move(root_), std::move(targets_), from_.first_slot};
  }

 private:
  Clause get_target_clause(std::string_view name) {
    return {state_, scope_, name, &calls_, true, true, true};
  }

  Result<void> bind_clauses() {
    targets_ = TRY(bind_select_items(get_target_clause("SELECT"), select_.items));
    output_count_ = targets_.size();
    root_ =
        add_filter(std::move(root_), TRY(bind_conjuncts({state_, scope_, "WHERE"}, select_.where)));
    if (select_.having) {
      having_ =
          TRY(bind_condition({state_, scope_, "HAVING", &calls_, true}, *select_.having, "HAVING"));
    }
    for (const ast::SortItem& item : query_.order_by) {
      sort_targets_.push_back(TRY(bind_target(get_target_clause("ORDER BY"), item.expression)));
    }
    TRY(bind_group_keys());
    for (const ast::Expression& key : select_.distinct_on) {
      distinct_targets_.push_back(TRY(bind_target(get_target_clause("DISTINCT ON"), key)));
    }
    return {};
  }

  // Returns the target that a position or an output name stands for, if key is one.
  Result<std::optional<std::size_t>> find_output(std::string_view clause_name,
                                                 const ast::Expression& key) const {
    if (const auto* literal = std::get_if<ast::Literal>(&key.node)) {
      if (literal->kind != ast::Literal::Kind::kInteger) {
        return make_error(ErrorCode::kSyntaxError, "non-integer constant in {}", clause_name);
      }
      if (literal->integer < 1 || std::cmp_greater(literal->integer, output_count_)) {
        return make_error(ErrorCode::kInvalidColumnReference,
                          "{} position {} is not in the select list", clause_name,
                          literal->integer);
      }
      return literal->integer - 1;
    }
    const auto* reference = std::get_if<ast::ColumnReference>(&key.node);
    if (reference == nullptr || !reference->table.empty()) return std::nullopt;
    // GROUP BY alone prefers an input column to an output column.
    if (clause_name == "GROUP BY" && has_local_column(scope_, reference->column)) {
      return std::nullopt;
    }
    std::optional<std::size_t> match;
    for (std::size_t index = 0; index < output_count_; ++index) {
      if (targets_[index].name != reference->column) continue;
      if (match && !calls_.is_same_expression(targets_[*match].value, targets_[index].value)) {
        return make_error(ErrorCode::kAmbiguousColumn, "{} \"{}\" is ambiguous", clause_name,
                          reference->column);
      }
      match = match.value_or(index);
    }
    return match;
  }

  Result<std::size_t> bind_target(const Clause& clause, const ast::Expression& key) {
    state_.count_steps(targets_.size());
    TRY(state_.check_for_interrupt());
    if (const auto output = TRY(locate_error(key.position, find_output(clause.name, key)))) {
      TRY(locate_error(key.position, check_key(*output)));
      return *output;
    }
    const Slot next_slot = state_.get_next_slot();
    Expression value = TRY(bind_key(clause, key));
    for (std::size_t index = 0; index < targets_.size(); ++index) {
      // A grouping set can have a column without its cast.
      const bool has_matching_type =
          !has_grouping_sets() || targets_[index].value.type.id == value.type.id;
      if (has_matching_type && calls_.is_same_expression(targets_[index].value, value)) {
        calls_.remove_calls_since(next_slot);
        TRY(check_key(index));
        return index;
      }
    }
    if (targets_.size() == kMaxResultColumnCount) return make_column_limit_error();
    targets_.push_back({.value = std::move(value)});
    return targets_.size() - 1;
  }

  Result<void> check_key(std::size_t target_index) {
    OutputColumn& target = targets_[target_index];
    TRY(resolve_unknown_type(state_, target.value));
    return check_comparable(target.value.type.id);
  }

  Result<void> bind_group_keys() {
    std::vector<std::size_t> first_indexes;
    for (const ast::Expression& key : select_.group_by) {
      first_indexes.push_back(group_targets_.size());
      TRY(locate_error(key.position, bind_group_key(key)));
    }
    first_indexes.push_back(group_targets_.size());
    for (const std::vector<std::size_t>& keys : select_.grouping_sets) {
      std::vector<std::size_t>& set = grouping_sets_.emplace_back();
      for (const std::size_t key : keys) {
        std::ranges::copy(std::views::iota(first_indexes[key], first_indexes[key + 1]),
                          std::back_inserter(set));
      }
    }
    return {};
  }

  Result<void> bind_group_key(const ast::Expression& key) {
    // With one grouping set, a row and its fields give the same groups.
    if (key.is(ast::Construct::kRow) &&
        (select_.grouping_sets.empty() || state_.uses_first_syntax_version())) {
      for (const ast::Expression& element : key.operands) {
        TRY(bind_group_key(element));
      }
      return {};
    }
    const std::size_t target = TRY(bind_target(get_target_clause("GROUP BY"), key));
    const plan::SlotSet slots = get_read_slots(targets_[target].value);
    if (calls_.has_group_result(slots)) {
      return make_error(ErrorCode::kGroupingError,
                        "aggregate functions are not allowed in GROUP BY");
    }
    for (const WindowGroup& window : calls_.windows) {
      for (const plan::WindowCall& call : window.calls) {
        if (!slots.contains(call.call.slot)) continue;
        return make_error(ErrorCode::kWindowingError,
                          "window functions are not allowed in GROUP BY");
      }
    }
    group_targets_.push_back(target);
    return {};
  }

  [[nodiscard]] bool is_grouped() const {
    return !group_targets_.empty() || !calls_.aggregates.empty() || select_.having ||
           has_grouping_sets();
  }

  [[nodiscard]] bool has_grouping_sets() const {
    return !select_.grouping_sets.empty() || !calls_.groupings.empty();
  }

  [[nodiscard]] Result<void> check_locking() const {
    if (from_.is_locked && (is_grouped() || select_.is_distinct || !distinct_targets_.empty() ||
                            !calls_.windows.empty() || !calls_.set_functions.empty())) {
      return make_unsupported_error(
          "row locking with DISTINCT, grouping, or window or set-returning functions");
    }
    return {};
  }

  plan::Column assign_column(Expression& value, std::vector<plan::Assignment>& assignments) {
    return {assign_slot(state_, value, from_.first_slot, assignments), value.type.id};
  }

  // The planner moves conditions on a key's slot into the input. A cast to bpchar keeps the slot of
  // its operand, whose conditions tell equal keys apart.
  void separate_padded_key(Expression& key, std::vector<plan::Assignment>& assignments) {
    if (key.type.id == TypeId::kBpchar)
      assign_slot(state_, key, state_.get_next_slot(), assignments);
  }

  [[nodiscard]] bool is_read_by_targets(const plan::SetFunctionCall& call,
                                        std::span<const std::size_t> target_indexes) const {
    return std::ranges::any_of(target_indexes, [&](std::size_t index) {
      return plan::has_slot_in_range(get_read_slots(targets_[index].value), call.first_slot,
                                     call.function.columns.size());
    });
  }

  // Removes and returns the set-returning calls that GROUP BY reads, which precede it.
  std::vector<plan::SetFunctionCall> take_grouped_set_functions() {
    std::vector<plan::SetFunctionCall> taken =
        plan::take_elements(calls_.set_functions, [&](const plan::SetFunctionCall& call) {
          return is_read_by_targets(call, group_targets_);
        });
    has_grouped_set_functions_ = !taken.empty();
    for (const plan::SetFunctionCall& call : taken) {
      scope_.tables.push_back({.columns = list_function_columns(call, call.name)});
    }
    return taken;
  }

  // These two set the keys of aggregation, and return the expressions that the keys replace.
  std::vector<plan::Assignment> add_group_keys(plan::Aggregation& aggregation) {
    std::vector<plan::Assignment> computed_keys;
    for (const std::size_t target : group_targets_) {
      aggregation.keys.push_back(assign_column(targets_[target].value, computed_keys));
    }
    root_ = add_projection(std::move(root_), computed_keys);
    return computed_keys;
  }

  Result<std::vector<plan::Assignment>> add_grouping_sets(plan::Aggregation& aggregation) {
    std::vector<const Expression*> keys;
    std::vector<std::vector<std::size_t>> single_set(1);
    for (const std::size_t target : group_targets_) {
      single_set[0].push_back(keys.size());
      keys.push_back(&targets_[target].value);
    }
    ExpandedGroups groups = TRY(expand_grouping_sets(
        state_, std::move(root_), keys, grouping_sets_.empty() ? single_set : grouping_sets_,
        calls_.groupings, aggregation));
    root_ = std::move(groups.input);
    // Of equal keys, other expressions read the first in the select list.
    std::map<std::size_t, Slot> slots_by_target;
    for (std::size_t index = 0; index < keys.size(); ++index) {
      slots_by_target.emplace(group_targets_[index], groups.key_slots[index]);
    }
    std::vector<plan::Assignment> replaced_keys;
    for (const auto [target, slot] : slots_by_target) {
      Expression& value = targets_[target].value;
      Expression key =
          std::exchange(value, plan::make_expression(plan::SlotReference{slot}, value.type));
      // An equal constant elsewhere does not become NULL with its key.
      if (key.get_if<plan::Constant>() == nullptr) replaced_keys.push_back({slot, std::move(key)});
    }
    return replaced_keys;
  }

  // Returns the input columns that every grouping set has as keys.
  [[nodiscard]] plan::SlotSet get_common_key_slots() const {
    plan::SlotSet slots;
    for (const std::size_t target : group_targets_) {
      const auto has_target = [&](const std::vector<std::size_t>& set) {
        return std::ranges::any_of(
            set, [&](std::size_t index) { return group_targets_[index] == target; });
      };
      const auto* reference = targets_[target].value.get_if<plan::SlotReference>();
      if (reference != nullptr && std::ranges::all_of(grouping_sets_, has_target)) {
        slots.insert(reference->slot);
      }
    }
    return slots;
  }

  Result<void> add_aggregation() {
    add_set_functions(take_grouped_set_functions());
    plan::Aggregation aggregation{.calls = std::move(calls_.aggregates)};
    const plan::SlotSet common_key_slots = get_common_key_slots();
    const std::vector<plan::Assignment> computed_keys =
        has_grouping_sets() ? TRY(add_grouping_sets(aggregation)) : add_group_keys(aggregation);
    GroupingRewriter rewriter(aggregation, computed_keys, common_key_slots, scope_.tables);
    TRY(rewrite_grouped_expressions(rewriter));
    root_ = make_node(std::move(aggregation), std::move(root_));
    root_ = add_projection(std::move(root_), rewriter.take_restored_keys());
    std::vector<Expression> conjuncts;
    if (having_) append_conjuncts(std::move(*having_), conjuncts);
    root_ = add_filter(std::move(root_), std::move(conjuncts));
    return {};
  }

  Result<void> rewrite_grouped_expressions(GroupingRewriter& rewriter) {
    for (OutputColumn& target : targets_) {
      TRY(rewriter.rewrite_expression(target.value));
    }
    if (having_) TRY(rewriter.rewrite_expression(*having_));
    for (plan::SetFunctionCall& call : calls_.set_functions) {
      TRY(rewriter.rewrite_expressions(call.arguments));
    }
    for (WindowGroup& window : calls_.windows) {
      TRY(rewriter.rewrite_expressions(window.partition_by));
      TRY(rewriter.rewrite_expressions(window.order_by));
      for (plan::WindowCall& call : window.calls) {
        TRY(rewriter.rewrite_expressions(call.call.arguments));
        if (call.call.filter) TRY(rewriter.rewrite_expression(*call.call.filter));
      }
    }
    return {};
  }

  void add_window(WindowGroup& group) {
    plan::Window window{.calls = std::move(group.calls)};
    plan::Sort sort;
    std::vector<plan::Assignment> assignments;
    for (Expression& key : group.partition_by) {
      separate_padded_key(key, assignments);
      window.partition_keys.push_back(assign_column(key, assignments));
      sort.keys.push_back({window.partition_keys.back(), {}});
    }
    for (std::size_t index = 0; index < group.order_by.size(); ++index) {
      window.order_keys.push_back(assign_column(group.order_by[index], assignments));
      sort.keys.push_back({window.order_keys.back(), group.orders[index]});
    }
    root_ = add_projection(std::move(root_), std::move(assignments));
    if (!sort.keys.empty()) root_ = make_node(std::move(sort), std::move(root_));
    root_ = make_node(std::move(window), std::move(root_));
  }

  void add_set_functions(std::vector<plan::SetFunctionCall> calls) {
    if (calls.empty()) return;
    root_ = make_node(plan::Join{.is_order_fixed = true}, std::move(root_),
                      make_node(plan::FunctionScan{.calls = std::move(calls)}));
  }

  Result<void> choose_distinct_targets() {
    if (select_.is_distinct) {
      if (std::ranges::any_of(sort_targets_, [&](auto index) { return index >= output_count_; })) {
        return make_error(ErrorCode::kInvalidColumnReference,
                          "with DISTINCT, each ORDER BY expression must be in the select list");
      }
      for (std::size_t index = 0; index < output_count_; ++index) {
        TRY(check_key(index));
        distinct_targets_.push_back(index);
      }
      return {};
    }
    const auto is_distinct_target = [&](std::size_t index) {
      return std::ranges::count(distinct_targets_, index) != 0;
    };
    const std::ranges::subrange leading_targets(
        sort_targets_.begin(), std::ranges::find_if_not(sort_targets_, is_distinct_target));
    if (leading_targets.end() == sort_targets_.end() ||
        std::ranges::all_of(distinct_targets_, [&](std::size_t index) {
          return std::ranges::count(leading_targets, index) != 0;
        })) {
      return {};
    }
    return make_error(ErrorCode::kInvalidColumnReference,
                      "DISTINCT ON expressions must match the leading ORDER BY expressions");
  }

  // As in PostgreSQL, set-returning functions follow ORDER BY and DISTINCT ON if no key needs one.
  [[nodiscard]] bool postpones_set_functions() const {
    return !sort_targets_.empty() && !has_grouped_set_functions_ &&
           std::ranges::none_of(calls_.set_functions, [&](const plan::SetFunctionCall& call) {
             return is_read_by_targets(call, sort_targets_) ||
                    is_read_by_targets(call, distinct_targets_);
           });
  }

  void add_sort_and_distinct() {
    std::vector<plan::Assignment> assignments;
    for (const std::size_t target : std::set(distinct_targets_.begin(), distinct_targets_.end())) {
      separate_padded_key(targets_[target].value, assignments);
    }
    plan::Sort sort;
    for (std::size_t index = 0; index < sort_targets_.size(); ++index) {
      const ast::SortDirection direction = query_.order_by[index].direction;
      sort.keys.push_back({assign_column(targets_[sort_targets_[index]].value, assignments),
                           {direction.is_descending, direction.are_nulls_first}});
    }
    plan::Distinct distinct;
    for (const std::size_t target : distinct_targets_) {
      distinct.keys.push_back(assign_column(targets_[target].value, assignments));
    }
    root_ = add_projection(std::move(root_), std::move(assignments));
    // Plain DISTINCT can come first, which leaves less to sort. DISTINCT ON depends on the order.
    if (select_.is_distinct) root_ = make_node(distinct, std::move(root_));
    if (!sort.keys.empty()) root_ = make_node(std::move(sort), std::move(root_));
    if (!select_.distinct_on.empty()) root_ = make_node(std::move(distinct), std::move(root_));
  }

  [[nodiscard]] bool calls_volatile_routine(const Expression& value) const {
    return state_.plan.calls_volatile_routine &&
           contains_expression(value, [](const Expression& part) {
             if (const auto* call = part.get_if<plan::SystemCall>()) {
               return call->owner != nullptr && call->function->is_volatile;
             }
             const auto* subquery = part.get_if<plan::SubqueryReference>();
             return subquery != nullptr && subquery->has_volatile_call;
           });
  }

  // PostgreSQL computes the select list before it locks a row, and then skips a row that a routine
  // has changed. A select list without a routine changes no row, so it follows the lock.
  void call_routines_before_lock() {
    const auto calls_routine = [&](const OutputColumn& target) {
      return calls_volatile_routine(target.value);
    };
    if (std::ranges::none_of(targets_, calls_routine)) return;
    take_inherited_locks(root_, from_.locked_tables);
    std::vector<plan::Assignment> assignments;
    for (OutputColumn& target : targets_) {
      if (is_volatile(target.value) || calls_routine(target)) {
        assign_column(target.value, assignments);
      }
    }
    root_ = add_projection(std::move(root_), std::move(assignments));
  }

  Result<void> add_limit() {
    if (!query_.limit && !query_.offset) return {};
    plan::Limit limit;
    limit.offset = TRY(bind_row_count({state_, scope_, "OFFSET"}, query_.offset, from_.first_slot));
    limit.count = TRY(bind_row_count({state_, scope_, "LIMIT"}, query_.limit, from_.first_slot));
    // The rows that OFFSET skips have their side effects too.
    std::vector<plan::Assignment> assignments;
    for (OutputColumn& target : targets_) {
      if (limit.offset && is_volatile(target.value)) assign_column(target.value, assignments);
    }
    root_ = make_node(std::move(limit), add_projection(std::move(root_), std::move(assignments)));
    return {};
  }

  StatementState& state_;
  const ast::Query& query_;
  const ast::Select& select_;
  BoundFrom& from_;
  Scope scope_;
  ExtractedCalls calls_;
  Node root_;

  std::vector<OutputColumn> targets_;
  std::size_t output_count_ = 0;
  // A key can be the whole condition, so it is split at AND only after the grouping.
  std::optional<Expression> having_;
  // Each has indexes into group_targets_.
  std::vector<std::vector<std::size_t>> grouping_sets_;
  // Indexes into targets_.
  std::vector<std::size_t> group_targets_;
  std::vector<std::size_t> sort_targets_;
  std::vector<std::size_t> distinct_targets_;
  bool has_grouped_set_functions_ = false;
};

}  // namespace

Result<BoundQuery> bind_select(StatementState& state, const Scope& outer, const ast::Query& query,
                               const ast::Select& select, BoundFrom from) {
  return SelectBinder(state, outer, query, select, from).bind();
}

Result<std::vector<OutputColumn>> bind_select_items(const Clause& clause,
                                                    std::span<const ast::SelectItem> items) {
  std::vector<OutputColumn> outputs;
  outputs.reserve(items.size());
  for (const ast::SelectItem& item : items) {
    TRY(locate_error(item.expression.position, append_select_item(clause, item, outputs)));
    if (outputs.size() > kMaxResultColumnCount) return make_column_limit_error();
  }
  return outputs;
}

}  // namespace quorate::binder
