#include "sql/plan/traversal.h"

#include <algorithm>

namespace quorate::plan {
namespace {

// Finds the expressions in the fields of each operation.
struct ExpressionVisitor {
  absl::FunctionRef<void(Expression&)> visit;

  template <typename... Parts>
  void visit_all(Parts&... parts) const {
    ((*this)(parts), ...);
  }

  template <typename Part>
  void operator()(std::vector<Part>& parts) const {
    for (Part& part : parts) {
      (*this)(part);
    }
  }

  template <typename Part>
  void operator()(std::optional<Part>& part) const {
    if (part) (*this)(*part);
  }

  void operator()(Expression& expression) const { visit(expression); }
  void operator()(Assignment& assignment) const { visit(assignment.value); }
  void operator()(SearchKey& key) const { visit(key.value); }
  void operator()(SearchBound& bound) const { visit_all(bound.values); }
  void operator()(RowCheck& check) const { visit(check.condition); }
  void operator()(JoinKey& key) const { visit_all(key.left, key.right); }
  void operator()(SetFunctionCall& call) const { visit_all(call.arguments); }
  void operator()(AggregateCall& call) const {
    visit_all(call.arguments, call.sort_values, call.filter);
  }
  void operator()(WindowCall& call) const {
    visit_all(call.call, call.start.offset, call.end.offset);
  }
  void operator()(NewRow& row) const { visit_all(row.assignments, row.checks); }
  void operator()(MergeClause& clause) const { visit_all(clause.conjuncts); }
  void operator()(OnConflict& clause) const { visit_all(clause.updated_row, clause.conjuncts); }

  void operator()(PartitionCondition& condition) const { visit_all(condition.key); }
  void operator()(LeafTarget& target) const { visit_all(target.checks, target.conflict_checks); }
  void operator()(TableScan& scan) const {
    visit_all(scan.prefix, scan.lower, scan.upper, scan.partition_conditions, scan.leaf_scans);
  }
  void operator()(ValuesScan& scan) const { visit_all(scan.rows); }
  void operator()(FunctionScan& scan) const { visit_all(scan.calls); }
  void operator()(Filter& filter) const { visit_all(filter.preconditions, filter.conjuncts); }
  void operator()(Project& project) const { visit_all(project.assignments); }
  void operator()(Join& join) const { visit_all(join.keys, join.conjuncts); }
  void operator()(Aggregation& aggregation) const { visit_all(aggregation.calls); }
  void operator()(Window& window) const { visit_all(window.calls); }
  void operator()(Limit& limit) const { visit_all(limit.count, limit.offset); }
  void operator()(Modify& modify) const {
    visit_all(modify.new_row, modify.on_conflict, modify.merge_clauses, modify.merge_actions,
              modify.leaf_targets);
  }

  template <typename OperationWithoutExpressions>
  void operator()(OperationWithoutExpressions& /*operation*/) const {}
};

class SlotCollector {
 public:
  explicit SlotCollector(SlotSet& slots) : slots_(slots) {}

 protected:
  void add(Slot slot) const { slots_.insert(slot); }
  void add(const Column& column) const { add(column.slot); }
  void add(const SortKey& key) const { add(key.column); }
  void add(const Assignment& assignment) const { add(assignment.slot); }
  void add(const AggregateCall& call) const { add(call.slot); }
  void add(const WindowCall& call) const { add(call.call); }
  void add(const LockedTable& table) const { add(table.key_slot); }
  void add(const SetFunctionCall& call) const {
    add_range(call.first_slot, call.function.columns.size());
  }

  template <typename Element>
  void add(const std::vector<Element>& elements) const {
    for (const Element& element : elements) {
      add(element);
    }
  }

  void add_range(Slot first_slot, std::size_t count) const {
    for (Slot slot = first_slot; slot < first_slot + count; ++slot) {
      slots_.insert(slots_.end(), slot);
    }
  }

 private:
  SlotSet& slots_;
};

// Collects the slots that an operation reads other than through expressions.
struct ReadSlotCollector : SlotCollector {
  using SlotCollector::SlotCollector;

  void operator()(const CommonTableScan& scan) const { add(scan.outer_slots); }
  void operator()(const Aggregation& aggregation) const {
    add(aggregation.keys);
    add(aggregation.dependent_slots);
  }
  void operator()(const Distinct& distinct) const { add(distinct.keys); }
  void operator()(const Window& window) const {
    add(window.partition_keys);
    add(window.order_keys);
  }
  void operator()(const Sort& sort) const { add(sort.keys); }
  void operator()(const SetOperation& operation) const { add(operation.columns); }
  void operator()(const RecursiveUnion& operation) const { add(operation.columns); }
  void operator()(const Lock& lock) const { add(lock.tables); }
  void operator()(const Memoize& memoize) const { add(memoize.keys); }
  void operator()(const Modify& modify) const {
    if (modify.kind == Modify::Kind::kInsert) {
      add_range(modify.new_row.first_slot, modify.table->columns.size());
    } else {
      add(modify.key_slot);
      add(modify.value_slot);
    }
  }

  template <typename OtherOperation>
  void operator()(const OtherOperation& /*operation*/) const {}
};

struct WrittenSlotCollector : SlotCollector {
  using SlotCollector::SlotCollector;

  void operator()(const TableScan& scan) const {
    add_range(scan.first_slot, scan.get_slot_count());
  }
  void operator()(const VirtualScan& scan) const {
    add_range(scan.first_slot, scan.table->columns.size());
  }
  void operator()(const ValuesScan& scan) const { add(scan.slots); }
  void operator()(const FunctionScan& scan) const {
    add(scan.calls);
    if (scan.ordinality_slot) add(*scan.ordinality_slot);
  }
  void operator()(const CommonTableScan& scan) const { add(scan.slots); }
  void operator()(const Project& project) const { add(project.assignments); }
  void operator()(const Aggregation& aggregation) const { add(aggregation.calls); }
  void operator()(const Window& window) const { add(window.calls); }
  void operator()(const RecursiveUnion& operation) const { add(operation.iteration_slot); }
  void operator()(const RowNumber& number) const { add(number.slot); }
  void operator()(const Modify& modify) const {
    std::ranges::for_each(modify.merge_actions, *this);
    if (modify.kind == Modify::Kind::kDelete || modify.kind == Modify::Kind::kMerge) return;
    const std::size_t column_count = modify.table->columns.size();
    add_range(modify.new_row.first_slot, column_count);
    if (modify.on_conflict && modify.on_conflict->updated_row) {
      add_range(modify.on_conflict->old_first_slot, column_count);
      add_range(modify.on_conflict->updated_row->first_slot, column_count);
    }
  }

  template <typename OtherOperation>
  void operator()(const OtherOperation& /*operation*/) const {}
};

// The read-only traversals share the implementation of the others, and pass on a const reference.
Node& remove_const(const Node& node) {
  return const_cast<Node&>(node);  // NOLINT(cppcoreguidelines-pro-type-const-cast)
}

}  // namespace

void visit_expressions(Node& node, absl::FunctionRef<void(Expression&)> visit) {
  std::visit(ExpressionVisitor{visit}, node.get_operation());
}

void visit_expressions(const Node& node, absl::FunctionRef<void(const Expression&)> visit) {
  visit_expressions(remove_const(node), [&](Expression& expression) { visit(expression); });
}

void visit_nodes(Node& root, absl::FunctionRef<void(Node&)> visit) {
  visit(root);
  for (Node& input : root.inputs) {
    visit_nodes(input, visit);
  }
}

void visit_nodes(const Node& root, absl::FunctionRef<void(const Node&)> visit) {
  visit_nodes(remove_const(root), [&](Node& node) { visit(node); });
}

bool contains_node(const Node& root, absl::FunctionRef<bool(const Node&)> predicate) {
  return predicate(root) || std::ranges::any_of(root.inputs, [&](const Node& input) {
           return contains_node(input, predicate);
         });
}

void add_read_slots(const Node& node, SlotSet& slots) {
  visit_expressions(node, [&](const Expression& expression) { add_read_slots(expression, slots); });
  add_column_slots(node, slots);
}

void add_column_slots(const Node& node, SlotSet& slots) {
  std::visit(ReadSlotCollector(slots), node.get_operation());
}

SlotSet get_written_slots(const Node& root) {
  SlotSet slots;
  visit_nodes(root, [&](const Node& node) {
    std::visit(WrittenSlotCollector(slots), node.get_operation());
  });
  return slots;
}

SlotSet get_outer_slots(const Node& root, std::span<const Expression> outputs) {
  SlotSet read_slots;
  visit_nodes(root, [&](const Node& node) { add_read_slots(node, read_slots); });
  for (const Expression& output : outputs) {
    add_read_slots(output, read_slots);
  }
  SlotSet outer_slots;
  std::ranges::set_difference(read_slots, get_written_slots(root),
                              std::inserter(outer_slots, outer_slots.end()));
  return outer_slots;
}

SlotSet get_used_slots(const Node& root) {
  SlotSet slots = get_written_slots(root);
  visit_nodes(root, [&](const Node& node) { add_read_slots(node, slots); });
  return slots;
}

bool has_volatile_expression(const Node& root) {
  bool is_found = false;
  visit_nodes(root, [&](const Node& node) {
    visit_expressions(node, [&](const Expression& expression) {
      is_found = is_found || is_volatile(expression);
    });
  });
  return is_found;
}

}  // namespace quorate::plan
