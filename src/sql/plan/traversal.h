#pragma once

#include <absl/functional/function_ref.h>

#include "sql/plan/node.h"

namespace quorate::plan {

// Visits the outermost expressions of node itself, not those of its inputs.
void visit_expressions(Node& node, absl::FunctionRef<void(Expression&)> visit);
void visit_expressions(const Node& node, absl::FunctionRef<void(const Expression&)> visit);

// Visits root and every node below it, parents first. Does not enter subqueries.
void visit_nodes(Node& root, absl::FunctionRef<void(Node&)> visit);
void visit_nodes(const Node& root, absl::FunctionRef<void(const Node&)> visit);

// Returns whether predicate holds for root or a node below it. Does not enter subqueries.
[[nodiscard]] bool contains_node(const Node& root, absl::FunctionRef<bool(const Node&)> predicate);

template <typename... Alternatives>
[[nodiscard]] bool is_any_of(const Node& node) {
  return ((node.get_if<Alternatives>() != nullptr) || ...);
}

// Adds the slots that node itself reads.
void add_read_slots(const Node& node, SlotSet& slots);

// Adds those that it reads other than through expressions, such as its keys.
void add_column_slots(const Node& node, SlotSet& slots);

// Returns the slots that the nodes of a tree write.
[[nodiscard]] SlotSet get_written_slots(const Node& root);

// Returns the slots that a tree, or the outputs computed from it, read but that it does not write.
[[nodiscard]] SlotSet get_outer_slots(const Node& root, std::span<const Expression> outputs = {});

// Returns the slots that the nodes of a tree read or write.
[[nodiscard]] SlotSet get_used_slots(const Node& root);

[[nodiscard]] bool has_volatile_expression(const Node& root);

}  // namespace quorate::plan
