#include "sql/ddl/ranged_index_build.h"

#include <algorithm>

#include "base/check.h"
#include "base/probe.h"
#include "btree/tree_size.h"
#include "sql/ddl/index_merge.h"
#include "sql/table/index_key.h"

namespace quorate {
namespace {

// Each step of a merge reopens all runs, and a writer's death loses one step.
constexpr std::size_t kRangesPerMergeStep = 8;
constexpr std::string_view kMergePhase = "merging entries";

// Also adds the entries to sorter, unless that is null.
Result<IndexRuns::Summary> summarize_entries(StatementContext& context, const TableSchema& table,
                                             const IndexSchema& index, const KeyRange& row_keys,
                                             RecordSorter* sorter) {
  IndexRuns::Summary summary;
  for (EntryScan scan(context, table, index, ReadMode::kSnapshot, row_keys); TRY(scan.advance());) {
    const std::optional<StoredRow> entry = scan.get_entry();
    if (!entry) continue;
    summary.add_entry(*entry);
    if (sorter != nullptr)
      TRY(sorter->add_record(*context.transaction, {entry->key, entry->value}));
  }
  return summary;
}

Result<void> sort_range(StatementContext& context, const TableSchema& table,
                        const IndexSchema& index, const PlannedRange& range, IndexRuns& runs) {
  if (TRY(runs.count_entries(*context.transaction, range.range_index))) return {};
  const MemoryLimits limits = context.get_memory_limits(MemoryUse::kSchemaChange);
  MemoryAccount memory(limits);
  RecordSorter entries(memory);
  const IndexRuns::Summary summary =
      TRY(summarize_entries(context, table, index, range.keys, &entries));
  return runs.store_run(context, table, index, range.range_index, entries, summary);
}

// Adds a row to differences for each entry that is only in the run of range, or only belongs to
// its current rows: the row key, the key, and whether the entry is in the run.
Result<void> list_differences(StatementContext& context, const TableSchema& table,
                              const IndexSchema& index, const PlannedRange& range,
                              const IndexRuns& runs, MemoryAccount& memory, RowStore& differences) {
  // The range of such a run is small, so a second scan finds it in the cache.
  if (const IndexRuns::Summary* summary = runs.find_summary(range.range_index)) {
    if (*summary == TRY(summarize_entries(context, table, index, range.keys, nullptr))) return {};
  }
  RecordSorter current(memory);
  TRY(summarize_entries(context, table, index, range.keys, &current));
  TRY(current.sort_records(*context.transaction));
  const std::unique_ptr<Cursor> run = runs.scan_run(*context.transaction, range.range_index, "");
  const auto add_difference = [&](StoredRow entry, bool is_loaded) -> Result<void> {
    return differences.append_row(
        std::array{Value::from_string(TRY(get_row_key(table, index, entry))),
                   Value::from_string(entry.key), Value::from_bool(is_loaded)});
  };
  bool has_loaded = TRY(run->advance());
  for (bool has_current = TRY(current.advance()); has_current || has_loaded;) {
    if (!has_current || (has_loaded && run->get_key() < current.get_record().key)) {
      TRY(add_difference({run->get_key(), run->get_value()}, /*is_loaded=*/true));
      has_loaded = TRY(run->advance());
      continue;
    }
    const auto [key, value] = current.get_record();
    if (has_loaded && run->get_key() == key && run->get_value() == value) {
      has_loaded = TRY(run->advance());
    } else {
      TRY(add_difference({key, value}, /*is_loaded=*/false));
      TRY(context.transaction->check_for_interrupt());
    }
    has_current = TRY(current.advance());
  }
  return {};
}

struct Difference {
  std::string row_key;
  std::string key;
  bool is_loaded = false;
};

Result<void> prefetch_differences(Transaction& transaction, TreeId tree,
                                  std::span<const Difference> differences,
                                  std::string Difference::* key) {
  std::vector<std::string_view> keys;
  keys.reserve(differences.size());
  for (const Difference& difference : differences) {
    keys.emplace_back(difference.*key);
  }
  std::ranges::sort(keys);
  return transaction.prefetch_keys(tree, keys);
}

Result<void> repair_differences(StatementContext& context, const TableSchema& table,
                                const IndexSchema& index, std::span<const Difference> differences) {
  Transaction& transaction = *context.transaction;
  TRY(prefetch_differences(transaction, table.get_clustered_index().tree, differences,
                           &Difference::row_key));
  if (!index.is_sharded)
    TRY(prefetch_differences(transaction, index.tree, differences, &Difference::key));
  EntryRepairer repairer(context, table, index);
  for (const auto& [row_key, key, is_loaded] : differences) {
    PROBE("sql.repaired_run_entry");
    EntryScan row(context, table, index, ReadMode::kSnapshot, {row_key, get_next_key(row_key)});
    const bool exists = TRY(row.advance());
    TRY(repairer.repair_row(row_key,
                            is_loaded ? std::optional<std::string_view>(key) : std::nullopt,
                            exists ? row.get_entry() : std::nullopt));
  }
  return {};
}

}  // namespace

Result<void> RangedIndexBuild::run_step(const TaskWorker& worker, Step step) const {
  return commit_step_(worker, [&](const TableSchema& table, const IndexSchema& index) {
    return find_plan_id(table, index.id) == plan_.front().plan_id ? step(table, index)
                                                                  : Result<void>();
  });
}

ScanProgress RangedIndexBuild::describe_phase(std::string_view phase) const {
  return {.table_id = plan_.front().plan_id.table_id, .phase = phase, .total_count = plan_.size()};
}

Result<void> RangedIndexBuild::sort_ranges() {
  return session_.context.run_scan_tasks(
      describe_phase("sorting ranges"), [&](const TaskWorker& worker, std::size_t range_index) {
        return run_step(worker, [&](const TableSchema& table, const IndexSchema& index) {
          return sort_range(worker.context, table, index, plan_[range_index], runs_);
        });
      });
}

// As a task, the merge does not share a thread with the commits of its pages.
Result<void> RangedIndexBuild::merge_runs() {
  ScanProgress work = describe_phase(kMergePhase);
  work.total_count = 1;
  return session_.context.run_scan_tasks(
      work, [&](const TaskWorker& worker, std::size_t) { return merge_runs_on(worker); });
}

Result<void> RangedIndexBuild::merge_runs_on(const TaskWorker& worker) {
  const std::size_t step_entry_count = kRangesPerMergeStep * session_.context.rows_per_scan_range;
  for (bool has_more = true; std::exchange(has_more, false);) {
    TRY(run_step(worker, [&](const TableSchema& table, const IndexSchema& index) -> Result<void> {
      has_more = false;
      if (index.is_maintained) return {};
      Transaction& transaction = *worker.context.transaction;
      ScanProgress progress{.table_id = table.id, .phase = kMergePhase};
      for (const PlannedRange& range : plan_) {
        const std::optional<std::uint64_t> entry_count =
            TRY(runs_.count_entries(transaction, range.range_index));
        CHECK(entry_count, "run {} of index {} is missing", range.range_index, index.id);
        progress.total_count += *entry_count;
      }
      const TreeSize size = TRY(transaction.estimate_size(index.tree));
      progress.finished_count =
          std::min(static_cast<std::uint64_t>(size.entry_count), progress.total_count);
      session_.context.report_progress(progress);
      has_more = TRY(merge_next_entries(worker.context, table, index, plan_.front().shard, runs_,
                                        step_entry_count));
      return {};
    }));
  }
  return {};
}

// Reserves what typical entries need, or nothing if the writer is short of memory.
std::size_t RangedIndexBuild::reserve_run_memory() {
  constexpr std::size_t kTypicalEntryBytes = 64;
  if (!plan_.front().is_private) return 0;
  const std::size_t byte_count =
      std::min(plan_.size() * session_.context.rows_per_scan_range * kTypicalEntryBytes,
               limits_.spill_threshold_bytes);
  if (memory_.add_bytes(byte_count) && !memory_.is_full()) return byte_count;
  memory_.release_all();
  return 0;
}

Result<void> RangedIndexBuild::repair_ranges() const {
  return session_.context.run_scan_tasks(
      describe_phase("repairing ranges"), [&](const TaskWorker& worker, std::size_t range_index) {
        return plan_[range_index].is_finished ? Result<void>()
                                              : repair_range(worker, plan_[range_index]);
      });
}

Result<void> RangedIndexBuild::repair_range(const TaskWorker& worker,
                                            const PlannedRange& range) const {
  const MemoryLimits limits = worker.context.get_memory_limits(MemoryUse::kSchemaChange);
  MemoryAccount memory(limits);
  RowStore rows(memory, 3);
  TRY(run_step(worker, [&](const TableSchema& table, const IndexSchema& index) {
    CHECK(index.is_maintained, "index {} is repaired at a snapshot before its maintenance",
          index.id);
    rows.clear();
    return list_differences(worker.context, table, index, range, runs_, memory, rows);
  }));
  RepairLimit limit;
  for (std::size_t begin = 0, end = 0; begin < rows.get_row_count(); begin = end) {
    end = rows.get_row_count();
    TRY(run_step(worker, [&](const TableSchema& table, const IndexSchema& index) -> Result<void> {
      end = std::min(begin + limit.begin_execution(), rows.get_row_count());
      std::vector<Difference> differences;
      for (std::size_t row_index = begin; row_index < end; ++row_index) {
        const std::span<const Value> row = TRY(rows.read_row(row_index));
        differences.push_back({std::string(row[0].get_string()), std::string(row[1].get_string()),
                               row[2].get_bool()});
      }
      return repair_differences(worker.context, table, index, differences);
    }));
    limit.record_commit();
  }
  return finish_range(worker.runner, range);
}

}  // namespace quorate
