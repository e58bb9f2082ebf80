#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "cli/bench/variables.h"

namespace quorate::bench {

// What the clients know about a loaded database, kept outside it.
struct Ledger {
  int scale = 0;
  int region_count = kDefaultRegionCount;
  std::vector<std::string> features;
  // A run that started and did not finish leaves an unknown number of commits.
  int started_run_count = 0;
  int finished_run_count = 0;
  // By the names of Workload::commit_counts. An unresolved transaction may have committed.
  std::map<std::string, std::int64_t> acknowledged_counts;
  std::map<std::string, std::int64_t> unresolved_counts;
};

Result<Ledger> read_ledger(const std::filesystem::path& path);
Result<void> write_ledger(const std::filesystem::path& path, const Ledger& ledger);

}  // namespace quorate::bench
