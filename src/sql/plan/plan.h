#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "sql/plan/node.h"
#include "types/cast.h"

namespace quorate {

struct ResultColumn {
  std::string name;
  Type type;
  bool has_c_collation = false;
};

enum class QueryCommand : std::uint8_t { kSelect, kInsert, kUpdate, kDelete, kMerge };

// A use of a table or view that the statement names. What a view reads is not included.
struct RelationAccess {
  ObjectId id = 0;
  // MERGE has an access for each kind of its actions instead.
  QueryCommand command = QueryCommand::kSelect;
};

enum class ExplainMode : std::uint8_t { kNone, kPlan, kAnalyze };

namespace plan {

struct CommonTable {
  std::string name;
  Query query;
  std::uint32_t scan_count = 0;
  // A single scan may be replaced by the query.
  bool is_inlinable = false;
  // Reads slots of enclosing queries. Any other table is computed once in an execution.
  bool is_correlated = false;
  // Runs to completion, whether or not it is scanned.
  bool is_modifying = false;
};

// A cast that the binder would have applied to a literal, for which a parameter now stands.
struct LiteralCast {
  std::uint32_t source_index = 0;
  Cast cast;
};

struct SlotRange {
  Slot first_slot = 0;
  // Exclusive.
  Slot end_slot = 0;
};

}  // namespace plan

// An immutable statement that any number of executions can share. It points into the Catalog that
// it was planned with, which must outlive it. Settings affect only the values of its date and time
// literals.
struct Plan {
  // Under EXPLAIN, the explained command.
  QueryCommand command = QueryCommand::kSelect;
  ExplainMode explain_mode = ExplainMode::kNone;
  // No type is unknown.
  std::vector<Type> parameter_types;
  // The results of these are the last parameters. The caller computes them before an execution.
  std::vector<plan::LiteralCast> literal_casts;
  // A scanned table has an index whose definition has a constant, which no parameter matches.
  // Excludes a table of which one row is read, because no index could improve on that.
  bool has_index_with_constant = false;
  // False for INSERT, UPDATE and DELETE without RETURNING. A SELECT can have no columns.
  bool returns_rows = true;
  std::vector<ResultColumn> columns;
  // Has an INSERT, UPDATE or DELETE, possibly in WITH.
  bool is_modifying = false;
  // The targets of those statements.
  std::vector<const TableSchema*> changed_tables;
  // Modifies, locks rows or calls a SystemFunction that writes.
  bool is_writing = false;
  bool calls_setval = false;
  bool calls_notify = false;
  // The statement is a CALL. Each of its columns is assigned to the parameter at this index, if its
  // argument is one.
  std::optional<std::vector<std::optional<std::uint32_t>>> call_outputs;
  bool calls_volatile_routine = false;
  // Includes an immutable one.
  bool calls_stable_routine = false;
  bool fires_before_triggers = false;
  bool has_virtual_scan = false;
  // Planning can take too long for the event loop.
  bool is_large = false;
  std::vector<RelationAccess> accesses;

  plan::Query query;
  // The planner leaves the entries that it has merged into other queries unplanned and unused.
  std::vector<plan::Query> subqueries;
  std::vector<plan::CommonTable> common_tables;
  // The slots of each subquery and view in a FROM clause. A tree does not show these boundaries.
  std::vector<plan::SlotRange> derived_table_slots;
  std::uint32_t slot_count = 0;
  std::uint32_t cached_value_count = 0;

  // Returns whether other statements can write while this one runs.
  [[nodiscard]] bool has_nested_writes() const {
    return calls_volatile_routine || fires_before_triggers;
  }
  // Returns whether a function of the statement can write to its transaction.
  [[nodiscard]] bool has_writing_call() const { return calls_volatile_routine || calls_notify; }
  // Returns whether anything reads at the snapshot of this statement.
  [[nodiscard]] bool uses_snapshot() const { return !accesses.empty() || calls_stable_routine; }
};

}  // namespace quorate
