#include "sql/planner/row_identity.h"

#include <algorithm>
#include <ranges>

#include "sql/plan/traversal.h"

namespace quorate::planner {
namespace {

using plan::Node;
using plan::Slot;
using plan::SlotSet;

// Returns whether each row of node is one row of each of its inputs, whose slots stay visible.
bool keeps_input_rows(const Node& node) {
  // Other transactions decide which rows a locking Limit returns, so their numbers are not stable.
  if (is_any_of<plan::Limit>(node)) return contains_node(node, plan::is_any_of<plan::Lock>);
  return is_any_of<plan::Filter, plan::Project, plan::Join, plan::Sort, plan::Lock, plan::With,
                   plan::Memoize, plan::Choice>(node);
}

// Returns the slots that root writes, except those of the RowNumber nodes of other subqueries.
SlotSet get_column_slots(const Node& root) {
  SlotSet slots = get_written_slots(root);
  visit_nodes(root, [&](const Node& node) {
    if (const auto* number = node.get_if<plan::RowNumber>()) slots.erase(number->slot);
  });
  return slots;
}

class IdentityBuilder {
 public:
  IdentityBuilder(Plan& plan, SlotSet subquery_slots)
      : plan_(plan), subquery_slots_(std::move(subquery_slots)) {}

  RowIdentity build_identity(const SlotSet& outer_slots, std::span<Node* const> sources) {
    require_slots(outer_slots);
    // A reference is always to an item that is further out or further left.
    for (std::size_t count = sources.size(); count > 0 && sources[count - 1] != nullptr; --count) {
      Node& source = *sources[count - 1];
      add_driving_items(source, /*is_restarted=*/count > 1);
      for (const Slot slot : get_written_slots(source)) {
        unresolved_slots_.erase(slot);
      }
    }
    identity_.is_complete &= unresolved_slots_.empty();
    return std::move(identity_);
  }

 private:
  // A reference to one column of a derived table is to its whole row, which can be that of a join.
  void require_slots(const SlotSet& slots) {
    plan::add_slots(slots, unresolved_slots_);
    plan::add_slots(slots, item_slots_);
    for (const auto [first_slot, end_slot] : plan_.derived_table_slots) {
      const bool encloses_subquery =
          plan::has_slot_in_range(subquery_slots_, first_slot, end_slot - first_slot);
      if (encloses_subquery || !plan::has_slot_in_range(slots, first_slot, end_slot - first_slot)) {
        continue;
      }
      const auto table_slots = std::views::iota(first_slot, end_slot);
      item_slots_.insert(table_slots.begin(), table_slots.end());
    }
  }

  void add_driving_items(Node& node, bool is_restarted) {
    const SlotSet written_slots = get_column_slots(node);
    if (!plan::has_intersection(written_slots, item_slots_)) return;
    if (!keeps_input_rows(node) || plan::is_subset(written_slots, item_slots_)) {
      // A restart could give other values to a row with the same identity.
      if (is_restarted && has_volatile_expression(node)) identity_.is_complete = false;
      require_slots(get_outer_slots(node));
      add_keys(node, is_restarted);
      return;
    }
    // Outside a derived table, this is the merged column of a USING clause.
    if (const auto* project = node.get_if<plan::Project>()) {
      for (const auto& [slot, value] : project->assignments) {
        if (item_slots_.contains(slot)) require_slots(get_read_slots(value));
      }
    }
    for (Node& input : std::views::reverse(node.inputs)) {
      add_driving_items(input, is_restarted);
    }
  }

  void add_keys(Node& node, bool is_restarted) {
    if (const auto* scan = node.get_if<plan::TableScan>()) {
      identity_.keys.push_back({scan->get_key_slot(), TypeId::kBytea});
      identity_.includes_target |= scan->is_target;
    } else if (keeps_input_rows(node)) {
      for (Node& input : node.inputs) {
        add_keys(input, is_restarted);
      }
    } else {
      if (is_restarted && contains_node(node, plan::is_any_of<plan::Lock>)) {
        identity_.is_complete = false;
      }
      if (node.get_if<plan::RowNumber>() == nullptr) {
        node = make_node(plan::RowNumber{plan_.slot_count++}, std::move(node));
      }
      identity_.keys.push_back({node.get_if<plan::RowNumber>()->slot, TypeId::kInt8});
    }
  }

  Plan& plan_;
  SlotSet subquery_slots_;
  RowIdentity identity_;
  // Every tree that writes one of these is, or has, a driving item.
  SlotSet item_slots_;
  // The slots that the subquery or a driving item reads, and that no visited source writes.
  SlotSet unresolved_slots_;
};

}  // namespace

RowIdentity identify_driving_rows(Plan& plan, const Node& subquery,
                                  std::span<Node* const> sources) {
  return IdentityBuilder(plan, get_written_slots(subquery))
      .build_identity(get_outer_slots(subquery), sources);
}

bool has_unique_identity(const Node& root, std::span<const plan::Column> keys) {
  const auto is_key = [&](Slot slot) {
    return std::ranges::count(keys, slot, &plan::Column::slot) > 0;
  };
  if (const auto* scan = root.get_if<plan::TableScan>()) {
    return is_key(scan->get_key_slot()) || scan->is_point_lookup();
  }
  if (const auto* number = root.get_if<plan::RowNumber>()) return is_key(number->slot);
  if (const auto* values = root.get_if<plan::ValuesScan>()) return values->rows.size() == 1;
  if (const auto* join = root.get_if<plan::Join>();
      join != nullptr && join->stops_at_first_match()) {
    return has_unique_identity(root.inputs[0], keys);
  }
  return keeps_input_rows(root) && std::ranges::all_of(root.inputs, [&](const Node& input) {
           return has_unique_identity(input, keys);
         });
}

}  // namespace quorate::planner
