#pragma once

// Divides a large table into ranges of row keys. A stored plan records which of them an index build
// or a validation has finished, so that another writer can resume it.

#include <vector>

#include "sql/ddl/ddl.h"

namespace quorate {

// Returns consecutive ranges that cover all keys. A small tree gets one.
Result<std::vector<KeyRange>> partition_tree(StatementContext& context, TreeId tree);

// Like StatementContext::run_scan_tasks, but each task reads snapshot and its catalog through its
// context, and gets the definition of the table work.table_id.
Result<void> run_tasks_at_snapshot(
    StatementContext& context, const OpenSnapshot& snapshot, const ScanProgress& work,
    absl::FunctionRef<Result<void>(StatementContext&, const TableSchema&, std::size_t task_index)>
        task);

// A plan is obsolete once its object is complete or dropped, or tree is replaced.
struct ScanPlanId {
  ObjectId table_id = 0;
  // An index or a CHECK constraint.
  ObjectId object_id = 0;
  // That of the index, or of the rows that the constraint applies to.
  TreeId tree = TreeId::kNone;

  bool operator==(const ScanPlanId&) const = default;
};

// Returns nullopt unless table has an incomplete index or CHECK constraint with object_id.
[[nodiscard]] std::optional<ScanPlanId> find_plan_id(const TableSchema& table, ObjectId object_id);

// An entry of kScanPlanTree. The order of the fields is part of the storage format.
struct PlannedRange {
  ScanPlanId plan_id;
  std::uint32_t range_index = 0;
  KeyRange keys;
  // Of an index build: the sorted entries of the range, and the shard that all ranges go to.
  TreeId run_tree = TreeId::kNone;
  std::uint8_t shard = 0;
  // Its runs may be in the memory of one session, so no other can use the plan.
  bool is_private = false;
  bool is_finished = false;
};

using ScanPlan = std::vector<PlannedRange>;

// Returns the stored plan for the object object_id of table, or an empty one.
Result<ScanPlan> read_scan_plan(Transaction& transaction, const TableSchema& table,
                                ObjectId object_id);

// Like read_scan_plan, but first stores a plan if there is none and table has several ranges.
Result<ScanPlan> open_scan_plan(StatementContext& context, const TableSchema& table,
                                ObjectId object_id);

// Commits range.is_finished, unless its plan has been erased.
Result<void> finish_range(TransactionRunner& runner, PlannedRange range);

// Returns whether table can have a plan that is not obsolete.
[[nodiscard]] bool may_have_scan_plan(const TableSchema& table);

// Erases the plans that are obsolete in catalog, which is that of transaction, with their runs.
Result<void> erase_obsolete_plans(Transaction& transaction, const Catalog& catalog);

}  // namespace quorate
