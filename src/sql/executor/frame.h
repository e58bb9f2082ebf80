#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sql/evaluator/expression_frame.h"
#include "sql/executor/key_table.h"
#include "sql/plan/plan.h"
#include "sql/planner/explain.h"
#include "sql/table/statement_snapshot.h"

namespace quorate::executor {

class CommonTable;
class Subquery;
class WriteQueue;

// The state that the operators and expressions of one execution share.
class Frame final : public ExpressionFrame {
 public:
  explicit Frame(const Plan& executed_plan);
  Frame(const Frame&) = delete;
  Frame& operator=(const Frame&) = delete;
  ~Frame() override;

  Result<Value> evaluate_subquery(const plan::SubqueryReference& reference,
                                  std::span<const Value> operands) override;

  // These two create the object on first use.
  Subquery& get_subquery(std::uint32_t index);
  CommonTable& get_common_table(std::uint32_t index);

  // Copies the values of source_slots to row, and returns it.
  Row load_slots(std::span<const Slot> source_slots, std::vector<Value>& row) const {
    row.resize(source_slots.size());
    for (std::size_t index = 0; index < source_slots.size(); ++index) {
      row[index] = slots[source_slots[index]];
    }
    return row;
  }

  void store_slots(std::span<const Slot> target_slots, Row row) {
    for (std::size_t index = 0; index < target_slots.size(); ++index) {
      slots[target_slots[index]] = row[index];
    }
  }

  void set_null(std::span<const Slot> target_slots) {
    for (const Slot slot : target_slots) {
      slots[slot] = Value();
    }
  }

  // Discards everything that belongs to one run, except snapshot.
  void reset();

  const Plan& plan;
  MemoryAccount memory{memory_limits};
  // Set while a plan with nested writes is open, and by Execution::run_as_one_statement.
  std::optional<StatementSnapshot> snapshot;
  // For system tables, which must not show the schema changes of the plan's own routines.
  std::unique_ptr<const Catalog> initial_catalog;
  // Of all rows that table scans have read, in the unit of ScanEstimate.
  double scan_cost = 0;
  // The operators have buffers that are too large to keep for the next run.
  bool has_large_buffers = false;
  // Set for EXPLAIN ANALYZE.
  std::unique_ptr<PlanStatistics> statistics;

  // Consecutive deferred writes of one queue.
  struct WriteRun {
    WriteQueue* queue = nullptr;
    std::size_t end_index = 0;
  };
  std::vector<WriteRun> write_runs;
  // The table id and stored key of each row with a deferred update or deletion, and the index id
  // and key of each row that was written to an arbiter of ON CONFLICT.
  std::optional<KeyTable> written_keys;

  // Consecutive written_keys of one query. table is null for the main query.
  struct KeyRun {
    const CommonTable* table = nullptr;
    std::size_t end_index = 0;
  };
  std::vector<KeyRun> key_runs;
  // The queries that are computing a row, outermost first. Null stands for the main query.
  std::vector<const CommonTable*> active_queries = {nullptr};

 private:
  std::vector<std::unique_ptr<Subquery>> subqueries_;
  std::vector<std::unique_ptr<CommonTable>> common_tables_;
};

// The slots and types of columns, as separate arrays.
struct ColumnList {
  explicit ColumnList(std::span<const plan::Column> columns);

  std::vector<Slot> slots;
  std::vector<TypeId> types;
};

}  // namespace quorate::executor
