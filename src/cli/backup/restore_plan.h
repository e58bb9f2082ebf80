#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "cli/backup/backup_file.h"
#include "cli/backup/progress.h"

namespace quorate {

// Steps that one connection executes in order.
using RestoreTask = std::vector<BackupPosition>;

// The tasks of a stage can run concurrently, once the previous stage has finished.
struct RestoreStage {
  std::string name;
  std::size_t step_count = 0;
  std::vector<RestoreTask> tasks;
};

[[nodiscard]] inline bool is_validation_stage(std::string_view name) {
  return name == "validation" || name == "partitions";
}

struct RestorePlan {
  std::vector<RestoreStage> stages;
  std::uint64_t row_count = 0;
};

// Reads and checks the whole backup, and divides its steps among connection_count connections.
Result<RestorePlan> plan_restore(const BackupReader& reader, std::size_t connection_count,
                                 ProgressPrinter& progress);

}  // namespace quorate
