#include "sql/planner/volatile_inputs.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "sql/plan/traversal.h"
#include "sql/plan/vector_operations.h"

namespace quorate::planner {
namespace {

// Includes the common tables and correlated subqueries of root and outputs.
bool has_claim(const Plan& plan, const Node& root, std::span<const Expression> outputs = {}) {
  if (plan.changed_tables.empty()) return false;
  absl::flat_hash_set<const plan::Query*> visited_queries;
  std::vector<const plan::Query*> pending_queries;
  const auto queue_query = [&](const plan::Query& query) {
    if (visited_queries.insert(&query).second) pending_queries.push_back(&query);
  };
  const auto inspect_expression = [&](const Expression& expression) {
    static_cast<void>(contains_expression(expression, [&](const Expression& part) {
      const auto* subquery = part.get_if<plan::SubqueryReference>();
      if (subquery != nullptr && !subquery->outer_slots.empty()) {
        queue_query(plan.subqueries[subquery->index]);
      }
      return false;
    }));
  };
  const auto is_changed = [&](const plan::LockedTable& locked) {
    return std::ranges::count(plan.changed_tables, locked.table) > 0;
  };
  bool locks_changed_table = false;
  bool selects_rows = false;
  const auto inspect_node = [&](const Node& node) {
    const auto* lock = node.get_if<plan::Lock>();
    locks_changed_table |= lock != nullptr && std::ranges::any_of(lock->tables, is_changed);
    selects_rows |=
        node.get_if<plan::Limit>() != nullptr || node.get_if<plan::Window>() != nullptr ||
        node.get_if<plan::Aggregation>() != nullptr || node.get_if<plan::Distinct>() != nullptr;
    visit_expressions(node, inspect_expression);
    if (const auto* with = node.get_if<plan::With>()) {
      for (const std::uint32_t index : with->common_table_indexes) {
        queue_query(plan.common_tables[index].query);
      }
    }
  };
  std::ranges::for_each(outputs, inspect_expression);
  visit_nodes(root, inspect_node);
  while (!pending_queries.empty()) {
    const plan::Query& query = *pending_queries.back();
    pending_queries.pop_back();
    std::ranges::for_each(query.outputs, inspect_expression);
    visit_nodes(query.root, inspect_node);
  }
  return locks_changed_table && selects_rows;
}

}  // namespace

JoinInput make_join_input(const Plan& plan, Node root) {
  JoinInput input(std::move(root));
  input.is_volatile |= has_claim(plan, input.node);
  return input;
}

bool follows_volatile_lateral(const Plan& plan, const Node& root,
                              std::span<const Expression> conjuncts) {
  const SlotSet root_slots = get_written_slots(root);
  SlotSet read_slots;
  for (const Expression& conjunct : conjuncts) {
    for (const Slot slot : get_read_slots(conjunct)) {
      if (root_slots.contains(slot)) read_slots.insert(slot);
    }
  }
  bool is_found = false;
  visit_nodes(root, [&](const Node& node) {
    const auto* join = node.get_if<plan::Join>();
    if (is_found || join == nullptr || join->stops_at_first_match()) return;
    const Node& right = node.inputs[1];
    is_found = (has_volatile_expression(right) || has_claim(plan, right)) &&
               !get_outer_slots(right).empty() &&
               !plan::is_subset(read_slots, get_written_slots(node.inputs[0]));
  });
  return is_found;
}

bool has_repeated_claim(const Plan& plan, const plan::Modify& modify, const Node& input) {
  if (modify.kind == plan::Modify::Kind::kInsert) return false;
  const auto is_target_slot = [&](Slot slot) {
    return slot <= modify.value_slot && slot + modify.table->columns.size() >= modify.key_slot;
  };
  const auto is_repeated_claim = [&](const Expression& part) {
    const auto* subquery = part.get_if<plan::SubqueryReference>();
    if (subquery == nullptr || subquery->kind == plan::SubqueryReference::Kind::kExists ||
        subquery->outer_slots.empty() ||
        std::ranges::any_of(subquery->outer_slots, is_target_slot)) {
      return false;
    }
    const plan::Query& query = plan.subqueries[subquery->index];
    return has_claim(plan, query.root, query.outputs);
  };
  bool is_found = false;
  const auto inspect_conjuncts = [&](std::span<const Expression> conjuncts) {
    for (const Expression& conjunct : conjuncts) {
      is_found = is_found || contains_expression(conjunct, is_repeated_claim);
    }
  };
  visit_nodes(input, [&](const Node& node) {
    if (const auto* filter = node.get_if<plan::Filter>()) {
      inspect_conjuncts(filter->preconditions);
      inspect_conjuncts(filter->conjuncts);
    } else if (const auto* join = node.get_if<plan::Join>()) {
      inspect_conjuncts(join->conjuncts);
      // Only an earlier join can repeat the row that a hash key reads.
      if (node.inputs[0].get_if<plan::Join>() == nullptr) return;
      for (const plan::JoinKey& key : join->keys) {
        is_found = is_found || contains_expression(key.left, is_repeated_claim);
      }
    }
  });
  return is_found;
}

}  // namespace quorate::planner
