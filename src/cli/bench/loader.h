#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "cli/bench/ledger.h"

namespace quorate::bench {

// A load from several machines runs these one after another, and kRows on each machine.
enum class LoadStep : std::uint8_t { kSchema, kRows, kConstraints };

struct LoadOptions {
  // 10,000 shipments and 1,000 accounts per region and unit.
  int scale = 50;
  int region_count = kDefaultRegionCount;
  // Per region. Each loads a contiguous range of every table.
  int connection_count = 1;
  std::vector<std::string> features;
  // Absent for all steps.
  std::optional<LoadStep> step;
  // This process opens every part_count-th connection, from part_index on.
  int part_index = 0;
  int part_count = 1;
  // If false, foreign keys are added as NOT VALID, which saves a scan for each.
  bool validates_foreign_keys = true;
  // Skips the batches whose keys exist.
  bool is_resumed = false;
};

// Creates and fills the workload's tables, which must not exist. Region r uses DSN r mod N,
// unless there are more DSNs than regions.
Result<Ledger> load_database(const std::vector<std::string>& dsns, const LoadOptions& options);

}  // namespace quorate::bench
