#pragma once

// The relational operations. The binder builds a tree that follows the text of the statement, and
// the planner rewrites it and sets the fields marked "Planned".

#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "btree/key_range.h"
#include "sql/catalog/row_lock.h"
#include "sql/catalog/schema.h"
#include "sql/plan/expression.h"
#include "txn/transaction.h"
#include "types/key_encoding.h"

namespace quorate::plan {

struct Column {
  Slot slot = 0;
  TypeId type = TypeId::kUnknown;
};

struct Assignment {
  Slot slot = 0;
  Expression value;
};

struct SortKey {
  Column column;
  KeyOrder order;
};

// The value of one index column.
struct SearchKey {
  // For kList, value is an array, each element of which is searched for. For kNull it is NULL.
  enum class Kind : std::uint8_t { kValue, kList, kNull };

  Kind kind = Kind::kValue;
  Expression value;
};

struct SearchBound {
  // For the index column after the prefix, and optionally for those that follow it.
  std::vector<Expression> values;
  bool is_inclusive = true;
};

// The definition of an index in terms of the slots of one row.
struct BoundIndex {
  const IndexSchema* index = nullptr;
  // One for each index column.
  std::vector<Expression> keys;
  // The conjuncts of the predicate.
  std::vector<Expression> predicate;

  [[nodiscard]] bool has_constant() const;
};

class PartitionTree;

// A test of a partition key column that each row which the consumer of a scan needs satisfies.
struct PartitionCondition {
  std::uint16_t column_index = 0;
  // kEqual unless key is a kValue.
  ComparisonOperator comparison = ComparisonOperator::kEqual;
  SearchKey key;
};

// Writes consecutive slots: the columns of the table, the stored key and the stored value. A scan
// of partitions then writes the id of the row's table.
struct TableScan {
  const TableSchema* table = nullptr;
  Slot first_slot = 0;
  // One for each readable index that has expressions.
  std::vector<BoundIndex> bound_indexes;
  bool skips_locked_rows = false;
  // It reads the rows that an UPDATE or DELETE changes.
  bool is_target = false;
  // Set if the scan reads the partitions of table, each through its counterpart of index.
  std::shared_ptr<const PartitionTree> partitions;
  // One for each leaf that has indexes of its own. If it is planned, the leaf is searched by it.
  std::vector<TableScan> leaf_scans;

  // Planned.
  const IndexSchema* index = nullptr;
  std::vector<SearchKey> prefix;
  std::optional<SearchBound> lower;
  std::optional<SearchBound> upper;
  // Skips the NULLs in the index column after the prefix, as a bound does.
  bool excludes_null = false;
  ScanDirection direction = ScanDirection::kForward;
  std::vector<bool> needed_columns;
  bool needs_key = false;
  bool needs_value = false;
  std::vector<PartitionCondition> partition_conditions;
  // The consumer relies on the order of index, also across partitions.
  bool is_ordered = false;

  [[nodiscard]] Slot get_key_slot() const {
    return first_slot + static_cast<Slot>(table->columns.size());
  }
  [[nodiscard]] Slot get_value_slot() const { return get_key_slot() + 1; }
  [[nodiscard]] Slot get_table_id_slot() const { return get_key_slot() + 2; }
  [[nodiscard]] Slot get_slot_count() const {
    return get_table_id_slot() - first_slot + (partitions ? 1 : 0);
  }

  // Returns whether the planned scan searches for one whole key of a unique index.
  [[nodiscard]] bool is_point_lookup() const;
};

struct VirtualScan {
  const VirtualTable* table = nullptr;
  Slot first_slot = 0;
};

struct ValuesScan {
  std::vector<Slot> slots;
  std::vector<std::vector<Expression>> rows;
};

// For a routine, function has no generator, and the only argument is the SystemCall.
struct SetFunctionCall {
  std::string name;
  SetFunction function;
  std::vector<Expression> arguments;
  // The first of the consecutive slots for the function's columns.
  Slot first_slot = 0;
};

// Advances all calls together until the last is exhausted. An exhausted call gives NULLs.
struct FunctionScan {
  std::vector<SetFunctionCall> calls;
  std::optional<Slot> ordinality_slot;
};

struct CommonTableScan {
  // An index into Plan::common_tables.
  std::uint32_t index = 0;
  // Reads the previous iteration of the table's RecursiveUnion, instead of the table's result.
  bool reads_working_table = false;
  std::vector<Slot> slots;
  // The rows can differ whenever one of these slots is written.
  std::vector<Slot> outer_slots;
};

struct Filter {
  std::vector<Expression> conjuncts;

  // Planned. These do not depend on the input, which is not read unless they hold.
  std::vector<Expression> preconditions;
};

// Adds columns. Those of the input stay visible.
struct Project {
  std::vector<Assignment> assignments;
  // The input is a view, and only conditions that cannot reveal the rows it omits may move into it.
  bool is_security_barrier = false;
  // The assignments stand for a function in FROM, which runs even if nothing reads its result.
  bool is_table_function = false;
};

enum class JoinKind : std::uint8_t { kInner, kLeft, kFull, kSemi, kAnti };

struct JoinKey {
  Expression left;
  Expression right;
  TypeId type = TypeId::kUnknown;
};

// The right input can read the slots of the left, unless is_hashed. A hashed join can have a third
// input, which searches for the right rows with the keys of one left row. It then hashes only once
// those searches have cost as much as that will.
struct Join {
  JoinKind kind = JoinKind::kInner;
  std::vector<Expression> conjuncts;
  // The right input must be restarted for each left row, as for a set-returning select item.
  bool is_order_fixed = false;

  // Planned. A hashed join reads its right input once, even without keys. Any other join restarts
  // the right input for each left row.
  bool is_hashed = false;
  std::vector<JoinKey> keys;
  // The consumer relies on the order of the left input, which a join that spills would not keep.
  bool is_ordered = false;
  // The hash table stays valid when the join is restarted.
  bool is_right_invariant = false;
  // The right input has a Memoize whose rows are discarded when the join is restarted.
  bool closes_right_input = false;
  // The needed outputs of each input.
  std::vector<Slot> left_slots;
  std::vector<Slot> right_slots;

  [[nodiscard]] bool stops_at_first_match() const {
    return kind == JoinKind::kSemi || kind == JoinKind::kAnti;
  }
};

struct AggregateCall {
  std::string name;
  Aggregate aggregate;
  std::vector<Expression> arguments;
  bool is_distinct = false;
  std::vector<Expression> sort_values;
  std::vector<KeyOrder> sort_orders;
  std::optional<Expression> filter;
  Slot slot = 0;

  // Whether the result contains every input, as that of array_agg or string_agg does.
  [[nodiscard]] bool collects_input() const { return name.ends_with("_agg"); }
};

// Outputs the keys in the slots that it reads them from.
struct Aggregation {
  std::vector<Column> keys;
  // Columns that the keys determine, such as the rest of a table grouped by its primary key.
  std::vector<Slot> dependent_slots;
  std::vector<AggregateCall> calls;

  // Planned. The rows of each group are adjacent in the input.
  bool is_streaming = false;
  // The outputs of the input that are read, if there are keys.
  std::vector<Slot> input_slots;
};

// Passes the first row for each value of keys.
struct Distinct {
  std::vector<Column> keys;

  // Planned.
  std::vector<Slot> buffered_slots;
};

struct FrameBound {
  enum class Kind : std::uint8_t { kUnbounded, kPeers, kPreceding, kFollowing };
  Kind kind = Kind::kUnbounded;
  // The row count of kPreceding and kFollowing.
  std::optional<Expression> offset;
};

struct WindowCall {
  enum class Kind : std::uint8_t {
    kAggregate,
    kRowNumber,
    kRank,
    kDenseRank,
    kLag,
    kLead,
    kFirstValue,
    kLastValue,
    kNthValue,
    kNtile,
    kPercentRank,
    kCumeDist,
  };

  Kind kind = Kind::kAggregate;
  // Holds the name, arguments and slot for every kind.
  AggregateCall call;
  FrameBound start;
  FrameBound end;
};

// Requires input sorted by partition_keys, then order_keys.
struct Window {
  std::vector<Column> partition_keys;
  std::vector<Column> order_keys;
  std::vector<WindowCall> calls;

  // Planned.
  std::vector<Slot> buffered_slots;
};

// Stable.
struct Sort {
  std::vector<SortKey> keys;

  // Planned.
  std::vector<Slot> buffered_slots;
  // The input is in the order of the first key, so a limit can end it early.
  bool is_first_key_ordered = false;
};

struct Limit {
  std::optional<Expression> count;
  std::optional<Expression> offset;

  // Planned. Returns the rows of the offset too, for another Limit above to skip.
  bool keeps_offset_rows = false;
};

// Concatenates inputs that all write the same slots.
struct Append {};

// Runs one of several inputs that give the same rows in the same slots: the one whose first scan
// has the least to read for the current search keys. The first input is the planner's guess.
struct Choice {
  // The inputs that are a Filter on a TableScan in the order which a consumer with a limit needs.
  std::vector<std::size_t> ordered_input_indexes;
  // The inputs are orders of a join.
  bool has_different_first_tables = false;
};

// INTERSECT or EXCEPT of two inputs that write the same slots.
struct SetOperation {
  bool is_intersect = false;
  bool is_all = false;
  std::vector<Column> columns;
};

// Returns the first input, then the second one repeatedly, with the rows of the previous iteration
// as the working table of a common table. Both inputs write the same slots.
struct RecursiveUnion {
  std::uint32_t common_table_index = 0;
  bool is_all = false;
  std::vector<Column> columns;
  // Holds no value. Scans of the working table count as reading it, so that nothing which depends
  // on them is kept between iterations.
  Slot iteration_slot = 0;
};

// Discards the rows of correlated common tables whenever it is restarted.
struct With {
  std::vector<std::uint32_t> common_table_indexes;
};

struct LockedTable {
  const TableSchema* table = nullptr;
  Slot key_slot = 0;
  RowLock lock;
  // That of the scan.
  std::shared_ptr<const PartitionTree> partitions;
};

// FOR UPDATE and FOR SHARE.
struct Lock {
  std::vector<LockedTable> tables;
  // The locking clause belongs to an enclosing query.
  bool is_inherited = false;

  // Planned. All restarts count as one evaluation, which returns the rows that its consumers have
  // changed since its first row.
  bool ignores_later_changes = false;
};

// Numbers the rows of its input from each restart, which identifies rows that have no stored key.
struct RowNumber {
  Slot slot = 0;
};

// Runs its input once for each value of keys, and returns the stored rows at other restarts.
struct Memoize {
  // They identify one row of each FROM item that the input refers to.
  std::vector<Column> keys;
  // A claim is read to its end before its first row is returned, and is stored until the statement
  // ends. Any other input is read on demand, and is stored until its Join is restarted.
  bool is_claim = false;

  // Planned.
  std::vector<Slot> buffered_slots;
};

struct RowCheck {
  const CheckConstraint* constraint = nullptr;
  Expression condition;
};

// Computes a new version of a row in consecutive slots, one for each column of the table.
struct NewRow {
  Slot first_slot = 0;
  std::vector<Assignment> assignments;
  // If there are any, every column is assigned.
  std::vector<RowCheck> checks;
};

struct OnConflict {
  std::vector<const IndexSchema*> arbiters;
  // Absent for DO NOTHING. Assigns every column.
  std::optional<NewRow> updated_row;
  // The first of the consecutive slots for the conflicting row.
  Slot old_first_slot = 0;
  std::vector<Expression> conjuncts;
};

// A WHEN clause of MERGE.
struct MergeClause {
  bool is_matched = false;
  std::vector<Expression> conjuncts;
  // An index into Modify::merge_actions. Absent for DO NOTHING.
  std::optional<std::size_t> action_index;
};

// What differs between the leaves of a partitioned table that a Modify changes.
struct LeafTarget {
  // Absent if they are those of the partitioned table.
  std::optional<std::vector<RowCheck>> checks;
  std::optional<std::vector<RowCheck>> conflict_checks;
  std::vector<const IndexSchema*> arbiters;
};

// Changes one table, and outputs a row for each changed row.
struct Modify {
  enum class Kind : std::uint8_t { kInsert, kUpdate, kDelete, kMerge };

  Kind kind = Kind::kInsert;
  const TableSchema* table = nullptr;
  // Unused by kDelete and kMerge. After a conflict that updates a row, these slots hold the updated
  // row.
  NewRow new_row;
  // The columns in SET, also that of ON CONFLICT.
  std::vector<bool> updated_columns;
  // The columns that kInsert can give another value than their default.
  std::vector<bool> explicit_columns;
  // The stored row that kUpdate or kDelete changes.
  Slot key_slot = 0;
  Slot value_slot = 0;
  std::optional<OnConflict> on_conflict;
  // kMerge applies the first clause that holds for a row. key_slot is NULL if it has no match.
  std::vector<MergeClause> merge_clauses;
  std::vector<Modify> merge_actions;
  // Set for a partitioned table, with a target for each leaf.
  std::shared_ptr<const PartitionTree> partitions;
  std::vector<LeafTarget> leaf_targets;
  // The executor has derived this from the Modify of a partitioned table, for one leaf.
  bool is_routed = false;

  // Planned. No part of a statement may see its writes, so they wait until its end unless the
  // planner shows that nothing would read them.
  bool is_deferred = true;
};

using Operation =
    std::variant<ValuesScan, TableScan, VirtualScan, FunctionScan, CommonTableScan, Filter, Project,
                 Join, Aggregation, Distinct, Window, Sort, Limit, Append, Choice, SetOperation,
                 RecursiveUnion, With, Lock, RowNumber, Memoize, Modify>;

// A tree with value semantics. The operation is on the heap, because recursive passes hold many
// nodes in each stack frame.
class Node {
 public:
  // Has no operation, as after a move.
  Node() = default;
  explicit Node(Operation&& operation)
      : operation_(std::make_unique<Operation>(std::move(operation))) {}
  Node(const Node& other);
  Node(Node&&) noexcept = default;
  Node& operator=(const Node& other) { return *this = Node(other); }
  Node& operator=(Node&&) noexcept = default;
  ~Node() = default;

  [[nodiscard]] Operation& get_operation() { return *operation_; }
  [[nodiscard]] const Operation& get_operation() const { return *operation_; }

  template <typename Alternative>
  [[nodiscard]] Alternative* get_if() {
    return std::get_if<Alternative>(operation_.get());
  }

  template <typename Alternative>
  [[nodiscard]] const Alternative* get_if() const {
    return std::get_if<Alternative>(operation_.get());
  }

  std::vector<Node> inputs;

 private:
  std::unique_ptr<Operation> operation_;
};

// Not inlined, which keeps the large Operation out of the frames of recursive callers.
template <typename Alternative, typename... Inputs>
[[gnu::noinline]] Node make_node(Alternative&& operation, Inputs... inputs) {
  Node node{Operation(std::forward<Alternative>(operation))};
  node.inputs.reserve(sizeof...(inputs));
  (node.inputs.push_back(std::move(inputs)), ...);
  return node;
}

// Returns a source of one row without columns.
inline Node make_single_row() {
  return make_node(ValuesScan{.rows = {{}}});
}

// These return input itself if there is nothing to add.
Node add_filter(Node input, std::vector<Expression> conjuncts);
Node add_projection(Node input, std::vector<Assignment> assignments);

// A tree, and the expressions that compute a result row from its slots.
struct Query {
  Node root;
  std::vector<Expression> outputs;
};

}  // namespace quorate::plan
