#include "sql/ddl/scan_plan.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "btree/tree_size.h"
#include "sql/catalog/catalog_cache.h"
#include "sql/catalog/system_trees.h"
#include "sql/table/index_key.h"

namespace quorate {
namespace {

// An index build merges the runs of all ranges at once, and reads ahead in each.
constexpr std::size_t kMaxRangeCount = 256;

std::string make_range_key(const PlannedRange& range) {
  return encode(range.plan_id) + encode(range.range_index);
}

Result<ScanPlan> read_ranges(Transaction& transaction, const std::string& key_prefix) {
  const std::unique_ptr<Cursor> cursor =
      transaction.scan(kScanPlanTree, {key_prefix, get_prefix_end(key_prefix)},
                       ScanDirection::kForward, ReadMode::kSnapshot);
  ScanPlan ranges;
  while (TRY(cursor->advance())) {
    ranges.push_back(TRY(decode<PlannedRange>(cursor->get_value())));
  }
  return ranges;
}

Result<void> write_range(Transaction& transaction, PlannedRange range) {
  // Two keys can exceed kMaxEntryBytes, and the end is the beginning of the next range.
  range.keys.end.reset();
  return transaction.put(kScanPlanTree, make_range_key(range), encode(range));
}

}  // namespace

Result<std::vector<KeyRange>> partition_tree(StatementContext& context, TreeId tree) {
  Transaction& transaction = *context.transaction;
  const auto entry_count =
      static_cast<std::size_t>(TRY(transaction.estimate_size(tree)).entry_count);
  const std::size_t range_count =
      std::min(entry_count / context.rows_per_scan_range, kMaxRangeCount);
  std::vector<KeyRange> ranges(1);
  if (range_count < 2) return ranges;
  for (const std::string& key : TRY(transaction.list_partition_keys(tree, range_count))) {
    ranges.back().end = key;
    ranges.push_back({.begin = key});
  }
  return ranges;
}

Result<void> run_tasks_at_snapshot(
    StatementContext& context, const OpenSnapshot& snapshot, const ScanProgress& work,
    absl::FunctionRef<Result<void>(StatementContext&, const TableSchema&, std::size_t task_index)>
        task) {
  return context.run_scan_tasks(
      work, [&](const TaskWorker& worker, std::size_t index) -> Result<void> {
        const std::unique_ptr<Transaction> transaction = worker.runner.import_snapshot(snapshot);
        const std::shared_ptr<const Catalog> catalog =
            TRY(worker.catalogs.get_catalog(*transaction));
        const ContextScope scope(worker.context, *transaction, *catalog);
        const auto* table = catalog->find_object<TableSchema>(work.table_id);
        CHECK(table != nullptr, "the exported snapshot lacks table {}", work.table_id);
        return task(worker.context, *table, index);
      });
}

std::optional<ScanPlanId> find_plan_id(const TableSchema& table, ObjectId object_id) {
  const IndexSchema* index = table.find_index(object_id);
  const auto check = std::ranges::find(table.checks, object_id, &CheckConstraint::id);
  if (index != nullptr ? index->is_readable : check == table.checks.end() || check->is_validated) {
    return std::nullopt;
  }
  return ScanPlanId{table.id, object_id,
                    index != nullptr ? index->tree : table.get_clustered_index().tree};
}

Result<ScanPlan> read_scan_plan(Transaction& transaction, const TableSchema& table,
                                ObjectId object_id) {
  const std::optional<ScanPlanId> id = find_plan_id(table, object_id);
  if (!id) return ScanPlan();
  ScanPlan plan = TRY(read_ranges(transaction, encode(*id)));
  std::ranges::sort(plan, {}, &PlannedRange::range_index);
  for (std::size_t index = 1; index < plan.size(); ++index) {
    plan[index - 1].keys.end = plan[index].keys.begin;
  }
  return plan;
}

Result<ScanPlan> open_scan_plan(StatementContext& context, const TableSchema& table,
                                ObjectId object_id) {
  Transaction& transaction = *context.transaction;
  ScanPlan plan = TRY(read_scan_plan(transaction, table, object_id));
  const std::optional<ScanPlanId> id = find_plan_id(table, object_id);
  if (!id || !plan.empty()) return plan;
  const std::vector<KeyRange> ranges =
      TRY(partition_tree(context, table.get_clustered_index().tree));
  if (ranges.size() < 2) return plan;
  for (const KeyRange& keys : ranges) {
    PlannedRange range{.plan_id = *id,
                       .range_index = static_cast<std::uint32_t>(plan.size()),
                       .keys = keys,
                       .shard = context.writer_slot};
    if (table.find_index(object_id) != nullptr) {
      range.run_tree = TRY(transaction.create_tree());
      range.is_private = ranges.size() <= context.max_memory_run_count;
    }
    TRY(write_range(transaction, range));
    plan.push_back(std::move(range));
  }
  return plan;
}

Result<void> finish_range(TransactionRunner& runner, PlannedRange range) {
  range.is_finished = true;
  return runner.run_one_shot({}, [&](Transaction& transaction) -> Result<void> {
    if (!TRY(transaction.contains(kScanPlanTree, make_range_key(range), ReadMode::kSnapshot)))
      return {};
    return write_range(transaction, range);
  });
}

bool may_have_scan_plan(const TableSchema& table) {
  return !std::ranges::all_of(table.indexes, &IndexSchema::is_readable) ||
         !std::ranges::all_of(table.checks, &CheckConstraint::is_validated);
}

Result<void> erase_obsolete_plans(Transaction& transaction, const Catalog& catalog) {
  for (const PlannedRange& range : TRY(read_ranges(transaction, ""))) {
    const auto* table = catalog.find_object<TableSchema>(range.plan_id.table_id);
    if (table != nullptr && find_plan_id(*table, range.plan_id.object_id) == range.plan_id)
      continue;
    TRY(transaction.erase(kScanPlanTree, make_range_key(range)));
    if (range.run_tree != TreeId::kNone) TRY(transaction.drop_tree(range.run_tree));
  }
  return {};
}

}  // namespace quorate
