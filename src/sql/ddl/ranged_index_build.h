#pragma once

#include "sql/ddl/index_build.h"
#include "sql/ddl/index_runs.h"

namespace quorate {

// Like OnlineIndexBuild, for a table of several ranges. Unless the plan is private, all progress is
// in the volume, so repeating the calls on any writer resumes the build:
//
//   1. sort_ranges stores the entries of each range, at a snapshot of its own, as a sorted *run*.
//   2. merge_runs appends the entries of all runs to the index.
//   3. The caller commits is_maintained, and so waits until every writer maintains the index.
//   4. repair_ranges corrects the entries in which the rows of a range differ from its run.
//
// Invariant: until step 3, the index has exactly the entries of the runs up to its last key.
class RangedIndexBuild {
 public:
  using Step = OnlineIndexBuild::Step;
  // Commits a Step on a worker. Thread-safe.
  using StepCommitter = absl::FunctionRef<Result<void>(const TaskWorker&, Step)>;

  RangedIndexBuild(const TaskWorker& session, ScanPlan plan, StepCommitter commit_step)
      : session_(session), plan_(std::move(plan)), commit_step_(commit_step) {}

  Result<void> sort_ranges();
  Result<void> merge_runs();
  Result<void> repair_ranges() const;

 private:
  // Does nothing once the plan is obsolete, because the index is then complete.
  Result<void> run_step(const TaskWorker& worker, Step step) const;
  // Returns the number of bytes that the runs may use.
  std::size_t reserve_run_memory();
  Result<void> merge_runs_on(const TaskWorker& worker);
  Result<void> repair_range(const TaskWorker& worker, const PlannedRange& range) const;
  [[nodiscard]] ScanProgress describe_phase(std::string_view phase) const;

  TaskWorker session_;
  ScanPlan plan_;
  StepCommitter commit_step_;
  MemoryLimits limits_ = session_.context.get_memory_limits(MemoryUse::kSchemaChange);
  MemoryAccount memory_{limits_};
  IndexRuns runs_{plan_, reserve_run_memory()};
};

}  // namespace quorate
