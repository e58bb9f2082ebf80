#pragma once

#include "base/result.h"
#include "cli/bench/invariant_checker.h"
#include "cli/bench/run_plan.h"
#include "cli/bench/statistics.h"

namespace quorate::bench {

// All of these print to standard output.

void print_progress(int second, const Summary& summary);
void print_run_table(const RunStatistics& statistics);
void print_run_json(const RunPlan& plan, const RunStatistics& statistics);
void print_check_list(const CheckReport& report);
void print_check_json(const CheckReport& report, const Ledger& ledger);

// Fails if the run had an unexpected result or no commit.
Result<void> check_run_statistics(const RunStatistics& statistics);

// Fails if an invariant is violated.
Result<void> check_invariant_report(const CheckReport& report);

}  // namespace quorate::bench
