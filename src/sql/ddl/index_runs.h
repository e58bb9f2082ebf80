#pragma once

#include <set>

#include "sql/ddl/index_entries.h"
#include "sql/ddl/scan_plan.h"

namespace quorate {

// The sorted entries of each range of an index build. A run is in memory if the plan is private and
// the run fits its share of max_memory_bytes, and otherwise in its tree. Several threads may use
// different runs.
class IndexRuns {
 public:
  // Describes the entries of a range.
  struct Summary {
    std::uint64_t entry_count = 0;
    std::uint64_t byte_count = 0;
    // Of the entries in the order of their rows. Differs between processes.
    std::uint64_t hash = 0;

    void add_entry(StoredRow entry);
    bool operator==(const Summary&) const = default;
  };

  // plan must outlive the runs.
  IndexRuns(const ScanPlan& plan, std::size_t max_memory_bytes)
      : plan_(plan), max_run_bytes_(max_memory_bytes / plan.size()), memory_runs_(plan.size()) {}

  [[nodiscard]] std::size_t get_run_count() const { return plan_.size(); }

  // Returns the number of entries that a run was stored with, or nullopt if it has not been.
  Result<std::optional<std::uint64_t>> count_entries(Transaction& transaction,
                                                     std::size_t run_index) const;
  // Returns nullptr unless the run is in memory and has all the entries that it was stored with.
  [[nodiscard]] const Summary* find_summary(std::size_t run_index) const;

  // Sorts entries, which summary describes. See visit_sorted_entries.
  Result<void> store_run(StatementContext& context, const TableSchema& table,
                         const IndexSchema& index, std::size_t run_index, RecordSorter& entries,
                         const Summary& summary);

  // Returns the entries whose keys are above last_key. No entry has an empty key.
  std::unique_ptr<Cursor> scan_run(Transaction& transaction, std::size_t run_index,
                                   std::string_view last_key) const;

  // In memory, this takes effect even if transaction does not commit.
  Result<void> erase_entry(Transaction& transaction, std::size_t run_index, std::string_view key);

 private:
  class MemoryCursor;

  struct MemoryRun {
    Summary summary;
    // Each holds at least one whole SortRecord.
    std::vector<std::string> blocks;
    std::set<std::string, std::less<>> erased_keys;
  };

  const ScanPlan& plan_;
  std::size_t max_run_bytes_;
  std::vector<std::unique_ptr<MemoryRun>> memory_runs_;
};

}  // namespace quorate
