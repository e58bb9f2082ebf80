#include "sql/planner/subquery_joins.h"

#include <algorithm>

#include "sql/plan/traversal.h"
#include "sql/plan/vector_operations.h"
#include "sql/planner/estimate.h"
#include "sql/planner/leakproof.h"
#include "sql/planner/optimizer.h"

namespace quorate::planner {
namespace {

using plan::JoinKind;
using SubqueryKind = plan::SubqueryReference::Kind;

// Without table sizes, the subquery of an IN is assumed to be the smaller side.
constexpr double kInSubqueryBias = 2;
// The cost of a few searches for whole keys.
constexpr double kMaxSelectiveCost = 1000;
// An estimate passes every filter through every earlier join, so planning time is cubic in this.
constexpr std::size_t kMaxEstimatedJoinCount = 16;

// Keeps the outer rows for which a row of inner satisfies conjuncts, or for kAnti none does.
struct Semijoin {
  JoinKind kind = JoinKind::kSemi;
  Node inner;
  std::vector<Expression> conjuncts;
};

// The estimated costs of the two directions of a semijoin.
struct SemijoinCosts {
  // Reads the outer rows, and tests each.
  double from_outer = 0;
  // Reads the inner rows, and searches an index of the outer input for each. Absent if it has none.
  std::optional<double> from_inner;
  // An index narrows the inner rows without regard to the outer ones.
  bool is_inner_selective = false;
  // from_outer scans the inner input for each outer row.
  bool rescans_inner = false;
};

// Returns whether every plan of query has the same rows, and contains no further subquery.
bool is_copyable(const plan::Query& query) {
  bool is_plain = std::ranges::none_of(query.outputs, plan::has_subquery);
  visit_nodes(query.root, [&](const Node& node) {
    is_plain &= node.get_if<plan::Limit>() == nullptr && node.get_if<plan::Distinct>() == nullptr &&
                node.get_if<plan::Window>() == nullptr && node.get_if<plan::Lock>() == nullptr &&
                node.get_if<plan::Aggregation>() == nullptr &&
                node.get_if<plan::CommonTableScan>() == nullptr;
    visit_expressions(node, [&](const Expression& part) { is_plain &= !has_subquery(part); });
  });
  return is_plain;
}

std::optional<Semijoin> match_exists(const Plan& plan, const Expression& conjunct) {
  const bool is_negated = conjunct.is(plan::Construct::kNot);
  const auto* reference =
      (is_negated ? conjunct.operands[0] : conjunct).get_if<plan::SubqueryReference>();
  if (reference == nullptr || reference->kind != SubqueryKind::kExists || reference->is_shared ||
      reference->outer_slots.empty()) {
    return std::nullopt;
  }
  const Node& root = plan.subqueries[reference->index].root;
  const auto* filter = root.get_if<plan::Filter>();
  // Such a lock can be below filter, although it applies only to the rows that filter returns.
  const auto is_inherited_lock = [](const Node& node) {
    const auto* lock = node.get_if<plan::Lock>();
    return lock != nullptr && lock->is_inherited;
  };
  if (filter == nullptr || contains_node(root, is_inherited_lock)) return std::nullopt;
  return Semijoin{is_negated ? JoinKind::kAnti : JoinKind::kSemi, root.inputs[0],
                  filter->conjuncts};
}

std::optional<Semijoin> match_in(const Plan& plan, const Expression& conjunct) {
  const auto* reference = conjunct.get_if<plan::SubqueryReference>();
  if (reference == nullptr || reference->kind != SubqueryKind::kAny ||
      !reference->outer_slots.empty()) {
    return std::nullopt;
  }
  const plan::Query& query = plan.subqueries[reference->index];
  if (has_volatile_expression(query.root)) return std::nullopt;
  // Only a join lets an index search for the rows of several columns.
  if (reference->is_shared && (query.outputs.size() == 1 || !is_copyable(query)))
    return std::nullopt;
  Semijoin join{.inner = query.root};
  for (std::size_t index = 0; index < query.outputs.size(); ++index) {
    const plan::Comparison* equality = get_equality(reference->predicates[index]);
    if (equality == nullptr || is_volatile(query.outputs[index])) return std::nullopt;
    join.conjuncts.push_back(plan::make_expression(*equality, plan::kBooleanType,
                                                   conjunct.operands[index], query.outputs[index]));
  }
  return join;
}

// Returns the inner columns of the conjuncts that read outer_slots, if all of those are equalities.
std::optional<std::vector<plan::Column>> find_inner_keys(const Semijoin& join,
                                                         const SlotSet& outer_slots) {
  const SlotSet inner_slots = get_written_slots(join.inner);
  if (join.kind != JoinKind::kSemi || has_volatile_expression(join.inner) ||
      plan::has_intersection(get_outer_slots(join.inner), outer_slots)) {
    return std::nullopt;
  }
  std::vector<plan::Column> keys;
  for (const Expression& conjunct : join.conjuncts) {
    if (!plan::has_intersection(get_read_slots(conjunct), outer_slots)) continue;
    const std::optional<plan::JoinKey> key = find_join_key(conjunct, outer_slots, inner_slots);
    const auto* reference = key ? key->right.get_if<plan::SlotReference>() : nullptr;
    if (reference == nullptr) return std::nullopt;
    keys.push_back({reference->slot, key->type});
  }
  return keys;
}

// Returns whether node joins a lateral item that can have a side effect or fail.
bool joins_impure_lateral(const Node& node) {
  return is_any_of<plan::Join>(node) &&
         (contains_node(node.inputs[1], plan::is_any_of<plan::Memoize>) ||
          is_fallible_function(node.inputs[1])) &&
         plan::has_intersection(get_outer_slots(node.inputs[1]), get_written_slots(node.inputs[0]));
}

class SubqueryJoiner {
 public:
  SubqueryJoiner(Node outer, const OrderRequest& order) : outer_(std::move(outer)), order_(order) {}

  // filters are the other conditions on the outer input.
  void join_exists(Semijoin join, const ConjunctList& filters) {
    if (join_count_ >= kMaxEstimatedJoinCount) {
      add_semijoin(std::move(join));
      return;
    }
    const SemijoinCosts costs = estimate_costs(join, filters);
    const bool starts_from_inner =
        costs.is_inner_selective && costs.from_inner && *costs.from_inner < costs.from_outer;
    if (!starts_from_inner || !add_inner_join(join)) add_semijoin(std::move(join));
  }

  // Returns false if the test is better left as it is: an index can search for the values of one
  // column, and a filter hashes them once however often it is restarted.
  bool join_in(Semijoin join, const ConjunctList& filters) {
    if (join_count_ >= kMaxEstimatedJoinCount) return false;
    const SemijoinCosts costs = estimate_costs(join, filters);
    // The estimate of a join does not show which of its tables could search for the values.
    if (outer_.get_if<plan::TableScan>() == nullptr && costs.from_outer >= kMaxSelectiveCost) {
      return false;
    }
    if (costs.from_inner && *costs.from_inner < kInSubqueryBias * costs.from_outer) {
      return join.conjuncts.size() > 1 && add_inner_join(join);
    }
    if (costs.rescans_inner) return false;
    add_semijoin(std::move(join));
    return true;
  }

  Node take_result() { return std::move(outer_); }

 private:
  [[nodiscard]] SemijoinCosts estimate_costs(const Semijoin& join, ConjunctList filters) const {
    const SlotSet outer_slots = get_written_slots(outer_);
    ConjunctList inner_filters;
    ConjunctList keyed_filters = filters;
    for (const Expression& conjunct : join.conjuncts) {
      const bool reads_outer = plan::has_intersection(get_read_slots(conjunct), outer_slots);
      (reads_outer ? keyed_filters : inner_filters).push_back(&conjunct);
    }
    const Estimate inner = estimate_tree(join.inner, inner_filters, {});
    const Estimate outer = estimate_tree(outer_, filters, {});
    const JoinEstimate test = estimate_join(outer.row_count, outer_slots, JoinInput(join.inner),
                                            list_conjuncts(join.conjuncts));
    SemijoinCosts costs{
        .from_outer = outer.cost + test.cost,
        .is_inner_selective = inner.cost < kTableRowCount,
        .rescans_inner = !test.is_hashed && test.cost >= outer.row_count * inner.cost};
    if (order_.is_limited && !test.is_hashed &&
        (order_.keys.empty() || estimate_tree(outer_, std::move(filters), order_).is_ordered)) {
      costs.from_outer *=
          std::min(1.0, kLimitedRowCount / std::min(outer.row_count, inner.row_count));
    }
    const double search_cost = estimate_tree(outer_, std::move(keyed_filters), {}).cost;
    if (search_cost < outer.cost) costs.from_inner = inner.cost + inner.row_count * search_cost;
    return costs;
  }

  void add_semijoin(Semijoin join) {
    ++join_count_;
    outer_ = make_node(plan::Join{.kind = join.kind, .conjuncts = std::move(join.conjuncts)},
                       std::move(outer_), std::move(join.inner));
  }

  // Joins the distinct keys of the inner input, which lets the join planner start from them.
  // Returns false, and leaves join unchanged, if it has no such keys.
  bool add_inner_join(Semijoin& join) {
    const SlotSet outer_slots = get_written_slots(outer_);
    std::optional<std::vector<plan::Column>> keys = find_inner_keys(join, outer_slots);
    if (!keys || std::ranges::any_of(join.conjuncts, plan::is_volatile)) return false;
    std::vector<Expression> inner_filters =
        plan::take_elements(join.conjuncts, [&](const Expression& conjunct) {
          return !plan::has_intersection(get_read_slots(conjunct), outer_slots);
        });
    Node inner = make_node(plan::Distinct{.keys = std::move(*keys)},
                           add_filter(std::move(join.inner), std::move(inner_filters)));
    outer_ = make_node(plan::Join{.conjuncts = std::move(join.conjuncts)}, std::move(inner),
                       std::move(outer_));
    ++join_count_;
    return true;
  }

  Node outer_;
  const OrderRequest& order_;
  std::size_t join_count_ = 0;
};

}  // namespace

bool has_independent_input(const Plan& plan, const Expression& conjunct) {
  const std::optional<Semijoin> join = match_exists(plan, conjunct);
  return join && std::ranges::none_of(join->conjuncts, plan::is_volatile) &&
         get_outer_slots(join->inner).empty();
}

Node join_subqueries(Plan& plan, Node input, std::vector<Expression>& conjuncts,
                     const OrderRequest& order) {
  // A test of the left rows comes first, so that the lateral item has no side effect or error for
  // the others.
  if (joins_impure_lateral(input)) {
    const SlotSet right_slots = get_written_slots(input.inputs[1]);
    std::vector<Expression> right_conjuncts =
        plan::take_elements(conjuncts, [&](const Expression& conjunct) {
          return plan::has_intersection(get_read_slots(conjunct), right_slots);
        });
    const OrderRequest left_order = restrict_order(order, get_written_slots(input.inputs[0]));
    input.inputs[0] = join_subqueries(plan, std::move(input.inputs[0]), conjuncts, left_order);
    plan::append_elements(std::move(right_conjuncts), conjuncts);
  }
  SubqueryJoiner joiner(std::move(input), order);
  for (auto conjunct = conjuncts.begin(); conjunct != conjuncts.end();) {
    const auto list_filters = [&] {
      ConjunctList filters = list_conjuncts(conjuncts);
      filters.erase(filters.begin() + (conjunct - conjuncts.begin()));
      return filters;
    };
    bool is_joined = false;
    if (std::optional<Semijoin> exists = match_exists(plan, *conjunct)) {
      joiner.join_exists(std::move(*exists), list_filters());
      is_joined = true;
    } else if (std::optional<Semijoin> membership = match_in(plan, *conjunct)) {
      is_joined = joiner.join_in(std::move(*membership), list_filters());
    }
    conjunct = is_joined ? conjuncts.erase(conjunct) : conjunct + 1;
  }
  return joiner.take_result();
}

}  // namespace quorate::planner
