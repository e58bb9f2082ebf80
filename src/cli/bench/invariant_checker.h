#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "cli/bench/ledger.h"

namespace quorate::bench {

struct CheckOptions {
  // Per DSN, for the ranges.
  int connection_count = 4;
  // All queries of a range run together, so that only the first reads it from storage.
  std::int64_t shipments_per_range = 50'000;
};

struct CheckReport {
  // The descriptions of all invariants that were evaluated.
  std::vector<std::string> invariants;
  std::vector<std::string> violations;
  // By the names of Workload::commit_counts, as the first DSN returns them.
  std::map<std::string, std::int64_t> stored_counts;
};

// Evaluates the workload's invariants, and compares the commits that each DSN returns with those
// in ledger. Requires that no transaction is in progress.
Result<CheckReport> check_invariants(const std::vector<std::string>& dsns, const Ledger& ledger,
                                     const CheckOptions& options = {});

}  // namespace quorate::bench
