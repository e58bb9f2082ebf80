#include "sql/planner/join_planner.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "sql/plan/traversal.h"
#include "sql/plan/vector_operations.h"
#include "sql/planner/estimate.h"
#include "sql/planner/index_choice.h"
#include "sql/planner/leakproof.h"
#include "sql/planner/row_identity.h"

namespace quorate::planner {
namespace {

using plan::append_elements;
using plan::has_intersection;
using plan::JoinKind;
using plan::take_elements;

// The search for an order takes cubic time, so larger joins run in the order written.
constexpr std::size_t kMaxReorderedInputCount = 16;
// Each guarded key has its own copy of the guards.
constexpr std::size_t kMaxGuardedKeyCount = 8;

std::vector<Expression> take_conjuncts_not_reading(const SlotSet& slots,
                                                   std::vector<Expression>& conjuncts) {
  return take_elements(conjuncts, [&](const Expression& conjunct) {
    return !has_intersection(get_read_slots(conjunct), slots) && !is_volatile(conjunct);
  });
}

// A hashed join computes the key of a left row before any other condition. This makes key NULL for
// the rows that a condition on them alone rejects. key_index is that of its conjunct.
void guard_left_key(const plan::Join& join, std::size_t key_index, const SlotSet& right_slots,
                    Expression& key) {
  std::vector<Expression> guards;
  for (std::size_t index = 0; index < join.conjuncts.size(); ++index) {
    const Expression& conjunct = join.conjuncts[index];
    // PostgreSQL tests every left row of a semijoin, but only the matching ones of an antijoin.
    const bool may_fail =
        join.kind == JoinKind::kSemi && index < key_index && index == guards.size();
    if (!has_intersection(get_read_slots(conjunct), right_slots) && !is_volatile(conjunct) &&
        !has_subquery(conjunct) && (may_fail || !can_fail(conjunct))) {
      // AND continues after NULL.
      guards.push_back(
          plan::make_expression(plan::Construct::kIsTrue, plan::kBooleanType, conjunct));
    }
  }
  if (guards.empty()) return;
  const Type type = key.type;
  key = plan::make_expression(
      plan::Construct::kCase, type,
      Expression{
          .node = plan::Construct::kAnd, .type = plan::kBooleanType, .operands = std::move(guards)},
      std::move(key), plan::make_expression(plan::Constant{}, type));
}

void extract_keys(plan::Join& join, const SlotSet& left_slots, const SlotSet& right_slots) {
  join.is_hashed = true;
  std::vector<Expression> other_conjuncts;
  for (std::size_t index = 0; index < join.conjuncts.size(); ++index) {
    std::optional<plan::JoinKey> key =
        find_join_key(join.conjuncts[index], left_slots, right_slots);
    if (!key) {
      other_conjuncts.push_back(join.conjuncts[index]);
      continue;
    }
    if (join.stops_at_first_match() && join.keys.size() < kMaxGuardedKeyCount &&
        can_fail(key->left)) {
      guard_left_key(join, index, right_slots, key->left);
    }
    join.keys.push_back(std::move(*key));
  }
  join.conjuncts = std::move(other_conjuncts);
}

// Returns whether root reads one table, and neither it nor conjuncts have an excluded condition.
bool is_plain_scan(const Node& root, std::span<const Expression> conjuncts,
                   bool (*is_excluded)(const Expression&)) {
  if (std::ranges::any_of(conjuncts, is_excluded)) return false;
  const auto* filter = root.get_if<plan::Filter>();
  return filter != nullptr ? is_plain_scan(root.inputs[0], filter->conjuncts, is_excluded)
                           : root.get_if<plan::TableScan>() != nullptr;
}

// Removes the Memoize of a lateral input if the planned left input never repeats its keys.
void plan_memoized_input(plan::Join& join, const Node& left, Node& right) {
  const auto* memoize = right.get_if<plan::Memoize>();
  if (memoize == nullptr || memoize->is_claim) return;
  join.closes_right_input = !has_unique_identity(left, memoize->keys);
  if (!join.closes_right_input) right = Node(std::move(right.inputs[0]));
}

// Joins a planned left input to right by any join but a full one.
PlannedNode add_join(Plan& plan, plan::Join join, PlannedNode left, const SlotSet& left_slots,
                     JoinInput right) {
  plan_memoized_input(join, left.node, right.node);
  std::vector<Expression> pushed = take_conjuncts_not_reading({}, join.conjuncts);
  const JoinEstimate estimate =
      estimate_join(left.row_count, left_slots, right, list_conjuncts(pushed));
  std::optional<Node> search;
  // Hashing tests rows that a search does not. A query must not start to fail as its tables grow.
  if (estimate.is_uncertain && !join.is_order_fixed &&
      is_plain_scan(right.node, pushed, estimate.is_hashed ? plan::has_subquery : can_fail)) {
    search = optimize_tree(plan, right.node, pushed).node;
  }
  if ((estimate.is_hashed || search) && !join.is_order_fixed) {
    append_elements(std::move(pushed), join.conjuncts);
    pushed = take_conjuncts_not_reading(left_slots, join.conjuncts);
    extract_keys(join, left_slots, right.written_slots);
  }
  join.is_ordered = left.is_ordered;
  PlannedNode planned_right = optimize_tree(plan, std::move(right.node), std::move(pushed));
  if (!join.stops_at_first_match()) {
    left.row_count =
        left.row_count * planned_right.row_count == 1 ? 1 : std::max(estimate.row_count, 2.0);
  }
  left.node = make_node(std::move(join), std::move(left.node), std::move(planned_right.node));
  if (search) left.node.inputs.push_back(std::move(*search));
  return left;
}

// Returns whether conjunct cannot be true while slots are NULL.
bool rejects_nulls(const Expression& conjunct, const SlotSet& slots) {
  const auto is_null_slot = [&](const Expression& operand) {
    const auto* reference = operand.get_if<plan::SlotReference>();
    return reference != nullptr && slots.contains(reference->slot);
  };
  if (conjunct.get_if<plan::Comparison>() != nullptr) {
    return std::ranges::any_of(conjunct.operands, is_null_slot);
  }
  const auto* comparison = conjunct.get_if<plan::ArrayComparison>();
  return comparison != nullptr && !comparison->is_all &&
         get_equality(comparison->predicate) != nullptr && is_null_slot(conjunct.operands[0]);
}

// Plans a set of inputs that are connected by inner joins, as a left-deep tree.
class InnerJoinPlanner {
 public:
  InnerJoinPlanner(Plan& plan, const OrderRequest& order) : plan_(plan), order_(order) {}

  PlannedNode plan_tree(Node root, std::vector<Expression> conjuncts) {
    add_tree(std::move(root));
    append_elements(std::move(conjuncts), conjuncts_);
    std::vector<Expression> volatile_conjuncts = take_elements(conjuncts_, plan::is_volatile);
    for (const JoinInput& input : inputs_) {
      plan::add_slots(input.written_slots, all_slots_);
    }
    move_target_after_volatile_laterals();
    for (const Expression& conjunct : conjuncts_) {
      conjunct_slots_.push_back(restrict_to_inputs(get_read_slots(conjunct)));
    }
    return add_planned_filter(build_best_trees(), std::move(volatile_conjuncts));
  }

 private:
  // A prefix of a join order.
  struct Sequence {
    std::vector<std::size_t> input_indexes;
    SlotSet slots;
    double row_count = 0;
    double cost = 0;
    Estimate first_input;
    // Some later input is always read whole.
    bool has_hashed_input = false;
    // The last input multiplies the rows before a volatile lateral one, without a join condition.
    bool ends_with_early_product = false;
  };

  void add_tree(Node node) {
    auto* join = node.get_if<plan::Join>();
    if (join == nullptr || join->kind != JoinKind::kInner || join->is_order_fixed) {
      inputs_.emplace_back(std::move(node));
      return;
    }
    for (Node& input : node.inputs) {
      add_tree(std::move(input));
    }
    append_elements(std::move(join->conjuncts), conjuncts_);
  }

  [[nodiscard]] SlotSet restrict_to_inputs(const SlotSet& slots) const {
    SlotSet result;
    std::ranges::copy_if(slots, std::inserter(result, result.end()),
                         [&](Slot slot) { return all_slots_.contains(slot); });
    return result;
  }

  [[nodiscard]] bool is_volatile_lateral(const JoinInput& input) const {
    return input.is_volatile && has_intersection(input.outer_slots, all_slots_);
  }

  // The target of an UPDATE or DELETE is joined to the result of its whole FROM clause.
  void move_target_after_volatile_laterals() {
    const auto target = std::ranges::find_if(inputs_, [](const JoinInput& input) {
      const auto* scan = input.node.get_if<plan::TableScan>();
      return scan != nullptr && scan->is_target;
    });
    if (std::any_of(target, inputs_.end(),
                    [&](const JoinInput& input) { return is_volatile_lateral(input); })) {
      std::rotate(target, target + 1, inputs_.end());
    }
  }

  // Returns whether sequence lacks a volatile lateral input that is written before input_index.
  [[nodiscard]] bool omits_volatile_lateral(const Sequence& sequence,
                                            std::size_t input_index) const {
    for (std::size_t index = 0; index < input_index; ++index) {
      if (is_volatile_lateral(inputs_[index]) &&
          std::ranges::count(sequence.input_indexes, index) == 0) {
        return true;
      }
    }
    return false;
  }

  // Returns the conjuncts that can first be evaluated when input is added to sequence.
  [[nodiscard]] ConjunctList find_new_conjuncts(const Sequence& sequence,
                                                const JoinInput& input) const {
    ConjunctList conjuncts;
    for (std::size_t index = 0; index < conjuncts_.size(); ++index) {
      const SlotSet& slots = conjunct_slots_[index];
      const bool is_available = std::ranges::all_of(slots, [&](Slot slot) {
        return sequence.slots.contains(slot) || input.written_slots.contains(slot);
      });
      if (is_available &&
          (sequence.input_indexes.empty() || has_intersection(slots, input.written_slots))) {
        conjuncts.push_back(&conjuncts_[index]);
      }
    }
    return conjuncts;
  }

  // Returns nullopt if the input is in sequence, has a lateral reference to one that is not, or
  // could multiply the rows that a volatile lateral input written before it is joined to.
  [[nodiscard]] std::optional<Sequence> extend_sequence(Sequence sequence,
                                                        std::size_t input_index) const {
    const JoinInput& input = inputs_[input_index];
    if (std::ranges::count(sequence.input_indexes, input_index) != 0 ||
        !plan::is_subset(restrict_to_inputs(input.outer_slots), sequence.slots)) {
      return std::nullopt;
    }
    const ConjunctList conjuncts = find_new_conjuncts(sequence, input);
    if (omits_volatile_lateral(sequence, input_index) &&
        (input.node.get_if<plan::TableScan>() == nullptr ||
         estimate_tree(input.node, conjuncts, {}).row_count != 1)) {
      return std::nullopt;
    }
    if (sequence.input_indexes.empty()) {
      const Estimate first =
          estimate_tree(input.node, conjuncts, restrict_order(order_, input.written_slots));
      const bool stops_early = first.is_ordered && order_.is_limited;
      const bool needs_sort = !first.is_ordered && !order_.keys.empty();
      sequence.row_count =
          stops_early ? std::min(first.row_count, kLimitedRowCount) : first.row_count;
      sequence.cost = first.cost + (needs_sort ? kSortCostPerRow * first.row_count : 0);
      sequence.first_input = first;
    } else {
      const JoinEstimate join = estimate_join(sequence.row_count, sequence.slots, input, conjuncts);
      sequence.ends_with_early_product =
          omits_volatile_lateral(sequence, inputs_.size()) && join.row_count > sequence.row_count &&
          !has_intersection(input.outer_slots, sequence.slots) &&
          std::ranges::none_of(conjuncts, [&](const Expression* conjunct) {
            return has_intersection(get_read_slots(*conjunct), sequence.slots);
          });
      sequence.row_count = join.row_count;
      sequence.cost += join.cost + join.row_count;
      sequence.has_hashed_input |= join.is_hashed && !join.is_uncertain;
    }
    sequence.input_indexes.push_back(input_index);
    plan::add_slots(input.written_slots, sequence.slots);
    return sequence;
  }

  // Returns whether input_index is a lateral function that could fail on rows which an input
  // written before it excludes, and that input can be joined to sequence without the function's
  // columns.
  [[nodiscard]] bool precedes_filtering_input(const Sequence& sequence,
                                              std::size_t input_index) const {
    const JoinInput& function = inputs_[input_index];
    if (function.is_volatile || !has_intersection(function.outer_slots, all_slots_) ||
        !is_fallible_function(function.node)) {
      return false;
    }
    const auto connects = [&](const SlotSet& left, const SlotSet& right) {
      return std::ranges::any_of(conjunct_slots_, [&](const SlotSet& slots) {
        return has_intersection(slots, left) && has_intersection(slots, right);
      });
    };
    for (std::size_t index = 0; index < input_index; ++index) {
      const SlotSet& slots = inputs_[index].written_slots;
      if (std::ranges::count(sequence.input_indexes, index) == 0 &&
          connects(slots, sequence.slots) && !connects(slots, function.written_slots)) {
        return true;
      }
    }
    return false;
  }

  // Repeatedly adds the input that is cheapest to join next. A lateral reference is always to an
  // input written earlier, so there always is one.
  [[nodiscard]] Sequence complete_sequence(Sequence sequence) const {
    const auto get_rank = [&](const Sequence& candidate) {
      return std::tuple(candidate.ends_with_early_product,
                        precedes_filtering_input(sequence, candidate.input_indexes.back()),
                        candidate.cost);
    };
    while (sequence.input_indexes.size() < inputs_.size()) {
      std::optional<Sequence> best;
      for (std::size_t index = 0; index < inputs_.size(); ++index) {
        std::optional<Sequence> candidate = extend_sequence(sequence, index);
        if (candidate && (!best || get_rank(*candidate) < get_rank(*best)))
          best = std::move(candidate);
      }
      CHECK(best.has_value());
      sequence = std::move(*best);
    }
    return sequence;
  }

  // Returns a complete sequence for each possible first input, the cheapest first.
  [[nodiscard]] std::vector<Sequence> list_sequences() const {
    std::vector<Sequence> sequences;
    if (inputs_.size() > kMaxReorderedInputCount) {
      std::vector<std::size_t>& written_order = sequences.emplace_back().input_indexes;
      written_order.resize(inputs_.size());
      std::iota(written_order.begin(), written_order.end(), 0);
      return sequences;
    }
    for (std::size_t index = 0; index < inputs_.size(); ++index) {
      std::optional<Sequence> start = extend_sequence({}, index);
      if (start) sequences.push_back(complete_sequence(std::move(*start)));
    }
    std::ranges::sort(sequences, {}, [](const Sequence& sequence) {
      return std::pair(sequence.cost, sequence.input_indexes[0]);
    });
    return sequences;
  }

  // If indexes narrow several inputs, the execution chooses which one to start from.
  PlannedNode build_best_trees() {
    const std::vector<Sequence> sequences = list_sequences();
    const auto starts_with_range = [](const Sequence& sequence) {
      const Estimate& first = sequence.first_input;
      return first.row_count > 1 && first.cost < kTableRowCount && !first.is_ordered;
    };
    const auto is_plain = [&](const JoinInput& input) {
      return is_plain_scan(input.node, conjuncts_, can_fail);
    };
    std::vector<Node> alternatives;
    if (starts_with_range(sequences[0]) && std::ranges::all_of(inputs_, is_plain)) {
      for (const Sequence& sequence : std::span(sequences).subspan(1)) {
        if (starts_with_range(sequence) && !sequence.has_hashed_input &&
            alternatives.size() + 1 < kMaxAlternativeCount) {
          alternatives.push_back(InnerJoinPlanner(*this).build_tree(sequence.input_indexes).node);
        }
      }
    }
    PlannedNode result = build_tree(sequences[0].input_indexes);
    if (alternatives.empty() || result.is_ordered) return result;
    result.node =
        make_node(plan::Choice{.has_different_first_tables = true}, std::move(result.node));
    append_elements(std::move(alternatives), result.node.inputs);
    return result;
  }

  // Consumes inputs_.
  PlannedNode build_tree(const std::vector<std::size_t>& input_indexes) {
    Sequence sequence;
    PlannedNode result;
    for (const std::size_t index : input_indexes) {
      JoinInput& input = inputs_[index];
      std::vector<Expression> conjuncts;
      for (const Expression* conjunct : find_new_conjuncts(sequence, input)) {
        conjuncts.push_back(*conjunct);
      }
      const SlotSet input_slots = input.written_slots;
      result = sequence.input_indexes.empty()
                   ? optimize_tree(plan_, std::move(input.node), std::move(conjuncts),
                                   restrict_order(order_, input_slots))
                   : add_join(plan_, {.conjuncts = std::move(conjuncts)}, std::move(result),
                              sequence.slots, std::move(input));
      sequence.input_indexes.push_back(index);
      plan::add_slots(input_slots, sequence.slots);
    }
    return result;
  }

  Plan& plan_;
  const OrderRequest& order_;
  std::vector<JoinInput> inputs_;
  SlotSet all_slots_;
  std::vector<Expression> conjuncts_;
  // For each of conjuncts_, the slots of inputs_ that it reads.
  std::vector<SlotSet> conjunct_slots_;
};

PlannedNode plan_full_join(Plan& plan, Node node) {
  extract_keys(*node.get_if<plan::Join>(), get_written_slots(node.inputs[0]),
               get_written_slots(node.inputs[1]));
  for (Node& input : node.inputs) {
    input = optimize_tree(plan, std::move(input)).node;
  }
  return {.node = std::move(node)};
}

}  // namespace

PlannedNode plan_join(Plan& plan, Node node, std::vector<Expression> conjuncts,
                      const OrderRequest& order) {
  plan::Join& join = *node.get_if<plan::Join>();
  const auto requires_row_of = [&](const Node& input) {
    const SlotSet slots = get_written_slots(input);
    return std::ranges::any_of(
        conjuncts, [&](const Expression& conjunct) { return rejects_nulls(conjunct, slots); });
  };
  if (join.kind == JoinKind::kFull) {
    if (requires_row_of(node.inputs[1])) {
      std::swap(node.inputs[0], node.inputs[1]);
    } else if (!requires_row_of(node.inputs[0])) {
      return add_planned_filter(plan_full_join(plan, std::move(node)), std::move(conjuncts));
    }
    join.kind = JoinKind::kLeft;
  }
  const SlotSet right_slots = get_written_slots(node.inputs[1]);
  if (join.kind == JoinKind::kLeft && requires_row_of(node.inputs[1])) join.kind = JoinKind::kInner;
  if (join.kind == JoinKind::kInner && !join.is_order_fixed) {
    return InnerJoinPlanner(plan, order).plan_tree(std::move(node), std::move(conjuncts));
  }
  const SlotSet left_slots = get_written_slots(node.inputs[0]);
  PlannedNode left = optimize_tree(plan, std::move(node.inputs[0]),
                                   take_conjuncts_not_reading(right_slots, conjuncts),
                                   restrict_order(order, left_slots));
  return add_planned_filter(add_join(plan, std::move(join), std::move(left), left_slots,
                                     JoinInput(std::move(node.inputs[1]))),
                            std::move(conjuncts));
}

}  // namespace quorate::planner
