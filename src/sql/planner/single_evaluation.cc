#include "sql/planner/single_evaluation.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/plan/traversal.h"
#include "sql/planner/row_identity.h"

namespace quorate::planner {
namespace {

using plan::Expression;
using plan::JoinKind;
using plan::Node;
using plan::SlotSet;

// Returns whether a row of node depends on other rows of its input.
bool selects_rows(const Node& node) {
  return is_any_of<plan::Limit, plan::Window, plan::Aggregation, plan::Distinct,
                   plan::SetOperation>(node);
}

// Returns whether node has a common table that is computed again at each restart.
bool has_correlated_table(const Plan& plan, const Node& node) {
  const auto* with = node.get_if<plan::With>();
  return with != nullptr &&
         std::ranges::any_of(with->common_table_indexes, [&](std::uint32_t index) {
           return plan.common_tables[index].is_correlated &&
                  !plan.common_tables[index].is_inlinable;
         });
}

// Includes the subqueries of root, and the common tables that it reads unless they are modifying.
bool locks_changed_table(const Plan& plan, const Node& root) {
  if (plan.changed_tables.empty()) return false;
  absl::flat_hash_set<const plan::Query*> visited_queries;
  std::vector<const plan::Query*> pending_queries;
  const auto queue_query = [&](const plan::Query& query) {
    if (visited_queries.insert(&query).second) pending_queries.push_back(&query);
  };
  const auto queue_subqueries = [&](const Expression& expression) {
    static_cast<void>(contains_expression(expression, [&](const Expression& part) {
      const auto* subquery = part.get_if<plan::SubqueryReference>();
      if (subquery != nullptr) queue_query(plan.subqueries[subquery->index]);
      return false;
    }));
  };
  const auto is_changed = [&](const plan::LockedTable& locked) {
    return std::ranges::any_of(plan.changed_tables, [&](const TableSchema* table) {
      return may_share_rows(*table, *locked.table);
    });
  };
  const auto inspect_node = [&](const Node& node) {
    visit_expressions(node, queue_subqueries);
    const auto* scan = node.get_if<plan::CommonTableScan>();
    if (scan != nullptr && !scan->reads_working_table &&
        !plan.common_tables[scan->index].is_modifying) {
      queue_query(plan.common_tables[scan->index].query);
    }
    const auto* lock = node.get_if<plan::Lock>();
    return lock != nullptr && std::ranges::any_of(lock->tables, is_changed);
  };
  if (contains_node(root, inspect_node)) return true;
  while (!pending_queries.empty()) {
    const plan::Query& query = *pending_queries.back();
    pending_queries.pop_back();
    std::ranges::for_each(query.outputs, queue_subqueries);
    if (contains_node(query.root, inspect_node)) return true;
  }
  return false;
}

// Returns the operation of node if it is an inner or left join of FROM items, or else nullptr.
const plan::Join* get_item_join(const Node& node) {
  const auto* join = node.get_if<plan::Join>();
  return join != nullptr && !join->is_order_fixed && join->kind != JoinKind::kFull ? join : nullptr;
}

// Other transactions decide which rows a SKIP LOCKED search of any table returns.
bool is_volatile_lateral(const Plan& plan, const Node& item) {
  const bool is_volatile =
      has_volatile_expression(item) ||
      (contains_node(item, plan::is_any_of<plan::Lock>) && contains_node(item, selects_rows)) ||
      contains_node(item, [&](const Node& node) { return has_correlated_table(plan, node); });
  return is_volatile && !get_outer_slots(item).empty();
}

// Turns `a, b JOIN c` into `a CROSS JOIN b JOIN c`, as far as the first volatile lateral item, so
// that the conditions on `a` narrow the rows for which it runs. A target is joined last.
void flatten_lateral_joins(const Plan& plan, Node& root) {
  const plan::Join* join = get_item_join(root);
  if (join == nullptr || join->kind != JoinKind::kInner || !join->conjuncts.empty()) return;
  const auto* scan = root.inputs[0].get_if<plan::TableScan>();
  if (scan != nullptr && scan->is_target) return;
  std::size_t rotation_count = 0;
  std::size_t depth = 1;
  for (const Node* node = &root.inputs[1]; get_item_join(*node) != nullptr;
       node = node->inputs.data(), ++depth) {
    if (is_volatile_lateral(plan, node->inputs[1])) rotation_count = depth;
  }
  for (Node* node = &root; rotation_count > 0; node = node->inputs.data(), --rotation_count) {
    Node right = std::move(node->inputs[1]);
    node->inputs[1] = std::move(right.inputs[0]);
    right.inputs[0] = std::move(*node);
    *node = std::move(right);
  }
}

// Makes each restart of root a new evaluation of its locking clauses.
void separate_lock_evaluations(Node& root) {
  visit_nodes(root, [](Node& node) {
    if (auto* lock = node.get_if<plan::Lock>()) lock->ignores_later_changes = false;
  });
}

class MemoizeInserter {
 public:
  explicit MemoizeInserter(Plan& plan) : plan_(plan) {}

  // is_restarted is set if the query runs again for rows that have no identity.
  void visit_outermost_query(plan::Query& query, bool is_restarted) {
    std::vector<Node*> outer_sources = std::exchange(sources_, {});
    if (is_restarted) sources_.push_back(nullptr);
    visit_query(query);
    sources_ = std::move(outer_sources);
  }

 private:
  void visit_query(plan::Query& query) {
    const std::size_t outer_source_count = std::exchange(outer_source_count_, sources_.size());
    visit_restarted_tree(query.root, nullptr);
    sources_.push_back(contains_node(query.root, plan::is_any_of<plan::Modify>) ? nullptr
                                                                                : &query.root);
    for (Expression& output : query.outputs) {
      visit_subqueries(output);
    }
    sources_.pop_back();
    outer_source_count_ = outer_source_count;
  }

  void visit_subqueries(Expression& expression) {
    for (Expression& operand : expression.operands) {
      visit_subqueries(operand);
    }
    if (auto* reference = std::get_if<plan::SubqueryReference>(&expression.node)) {
      visit_subquery(*reference);
    }
  }

  // The keys of a Memoize in the subquery are further outer slots of each copy of reference.
  [[gnu::noinline]] void visit_subquery(plan::SubqueryReference& reference) {
    if (!outer_slots_by_subquery_.contains(reference.index)) {
      plan::Query& query = plan_.subqueries[reference.index];
      SlotSet outer_slots;
      if (reference.outer_slots.empty()) {
        visit_outermost_query(query, /*is_restarted=*/false);
      } else {
        visit_query(query);
        outer_slots = get_outer_slots(query.root, query.outputs);
      }
      outer_slots_by_subquery_[reference.index].assign(outer_slots.begin(), outer_slots.end());
    }
    reference.outer_slots = outer_slots_by_subquery_[reference.index];
  }

  // A condition of root on an outer row can move into any locking clause of root.
  void visit_restarted_tree(Node& root, const SlotSet* claim_slots) {
    visit_tree(root, claim_slots);
    if (!sources_.empty() && locks_changed_table(plan_, root) && !find_statement_keys(root)) {
      separate_lock_evaluations(root);
    }
  }

  // claim_slots are the outer slots of the nearest claim above node, if there is one.
  void visit_tree(Node& node, const SlotSet* claim_slots) {
    if ((selects_rows(node) || has_correlated_table(plan_, node)) &&
        locks_changed_table(plan_, node)) {
      visit_claim(node, claim_slots);
      return;
    }
    visit_operands(node, claim_slots);
    if (auto* lock = node.get_if<plan::Lock>())
      lock->ignores_later_changes = claim_slots == nullptr;
  }

  [[gnu::noinline]] void visit_claim(Node& claim, const SlotSet* enclosing_claim_slots) {
    const SlotSet outer_slots = get_outer_slots(claim);
    visit_operands(claim, &outer_slots);
    // The enclosing claim runs as often as this one may, and can need only its first rows.
    if (enclosing_claim_slots != nullptr && *enclosing_claim_slots == outer_slots) return;
    if (std::optional<std::vector<plan::Column>> keys = find_statement_keys(claim)) {
      claim =
          make_node(plan::Memoize{.keys = std::move(*keys), .is_claim = true}, std::move(claim));
    }
  }

  // Visits the inputs and the expressions of node.
  void visit_operands(Node& node, const SlotSet* claim_slots) {
    flatten_lateral_joins(plan_, node);
    const std::size_t initial_source_count = sources_.size();
    if (is_any_of<plan::RecursiveUnion>(node)) sources_.push_back(nullptr);
    for (Node& input : node.inputs) {
      const bool is_lateral =
          is_any_of<plan::Join>(node) && &input == &node.inputs[1] && is_correlated(input);
      if (!is_lateral) {
        visit_tree(input, claim_slots);
        continue;
      }
      sources_.push_back(node.inputs.data());
      visit_restarted_tree(input, claim_slots);
      if (get_item_join(node) != nullptr) memoize_lateral(input);
    }
    sources_.resize(initial_source_count);
    if (is_any_of<plan::Modify>(node)) {
      // SET and RETURNING are evaluated for each changed row, whichever items they refer to.
      sources_.push_back(nullptr);
    } else if (!node.inputs.empty()) {
      sources_.push_back(is_any_of<plan::Join>(node) ? &node : node.inputs.data());
    }
    visit_expressions(node, [&](Expression& expression) { visit_subqueries(expression); });
    sources_.resize(initial_source_count);
  }

  [[gnu::noinline]] static bool is_correlated(const Node& root) {
    return !get_outer_slots(root).empty();
  }

  // The rows of enclosing queries need no keys, because they are constant in one run of the join.
  [[gnu::noinline]] void memoize_lateral(Node& item) {
    // Discarding the rows of item at a restart of the join would discard those of its claim too.
    const bool is_memoized = is_any_of<plan::Memoize>(item) ||
                             (has_memoized_claim(item) && !has_volatile_expression(item));
    if (is_memoized || !is_volatile_lateral(plan_, item) ||
        !plan::has_intersection(get_outer_slots(item), get_written_slots(*sources_.back()))) {
      return;
    }
    RowIdentity identity =
        identify_driving_rows(plan_, item, std::span(sources_).subspan(outer_source_count_));
    item = make_node(plan::Memoize{.keys = std::move(identity.keys)}, std::move(item));
  }

  // Returns nullopt if root has to be evaluated between the changes of the statement.
  [[gnu::noinline]] std::optional<std::vector<plan::Column>> find_statement_keys(const Node& root) {
    RowIdentity identity = identify_driving_rows(plan_, root, sources_);
    if (!identity.is_complete || identity.includes_target) return std::nullopt;
    return std::move(identity.keys);
  }

  Plan& plan_;
  // See identify_driving_rows.
  std::vector<Node*> sources_;
  // The number of sources_ that belong to the queries around the current subquery expression.
  std::size_t outer_source_count_ = 0;
  absl::flat_hash_map<std::uint32_t, std::vector<plan::Slot>> outer_slots_by_subquery_;
};

}  // namespace

bool has_memoized_claim(const Node& root) {
  return contains_node(root, [](const Node& node) {
    const auto* memoize = node.get_if<plan::Memoize>();
    return memoize != nullptr && memoize->is_claim;
  });
}

void enforce_single_evaluation(Plan& plan) {
  MemoizeInserter inserter(plan);
  inserter.visit_outermost_query(plan.query, /*is_restarted=*/false);
  for (plan::CommonTable& table : plan.common_tables) {
    inserter.visit_outermost_query(table.query, table.is_correlated);
  }
}

}  // namespace quorate::planner
