#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "cli/bench/ledger.h"

namespace quorate::bench {

struct CheckReport {
  // The descriptions of all invariants that were evaluated.
  std::vector<std::string> invariants;
  std::vector<std::string> violations;
  // By the names of Workload::commit_counts, as the first DSN returns them.
  std::map<std::string, std::int64_t> stored_counts;
};

// Evaluates the workload's invariants, and compares the commits that each DSN returns with those
// in ledger. Requires that no transaction is in progress.
Result<CheckReport> check_invariants(const std::vector<std::string>& dsns, const Ledger& ledger);

}  // namespace quorate::bench
