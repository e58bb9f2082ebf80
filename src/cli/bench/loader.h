#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "cli/bench/ledger.h"

namespace quorate::bench {

struct LoadOptions {
  // 10,000 shipments and 1,000 accounts per region and unit.
  int scale = 50;
  int region_count = kDefaultRegionCount;
  // Per region. Each loads a contiguous range of every table.
  int connection_count = 1;
  std::vector<std::string> features;
};

// Creates and fills the workload's tables, which must not exist. Region r uses DSN r mod N.
Result<Ledger> load_database(const std::vector<std::string>& dsns, const LoadOptions& options);

}  // namespace quorate::bench
