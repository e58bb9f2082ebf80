#pragma once

#include <absl/functional/function_ref.h>

#include "base/result.h"
#include "cli/bench/ledger.h"
#include "cli/bench/run_plan.h"
#include "cli/bench/statistics.h"

namespace quorate::bench {

// Receives the transactions of each second. second is 1 for the first after the warm-up.
// Returns false to end the run early.
using ProgressHandler = absl::FunctionRef<bool(int second, const Summary& summary)>;

// Connects all clients, runs plan, waits for the outcome of every transaction and adds the commits
// to ledger. Fails only if a client cannot connect at the start.
Result<RunStatistics> run_workload(const RunPlan& plan, Ledger& ledger,
                                   ProgressHandler handle_progress);

}  // namespace quorate::bench
