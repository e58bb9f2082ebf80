#include "cli/backup/restore_plan.h"

#include <algorithm>
#include <map>

namespace quorate {
namespace {

// The steps of one stage, before they are divided into tasks.
struct StageSteps {
  std::string name;
  std::vector<BackupPosition> row_steps;
  std::map<std::string, RestoreTask> statements_by_table;
};

// Rows are in key order, so a connection that loads consecutive steps appends to a leaf of its own.
// With steps taken in turn, all connections would conflict on the last leaf.
RestoreStage divide_steps(StageSteps steps, std::size_t connection_count) {
  const std::size_t row_step_count = steps.row_steps.size();
  RestoreStage stage{.name = std::move(steps.name), .step_count = row_step_count};
  stage.tasks.resize(std::min(connection_count, row_step_count));
  for (std::size_t index = 0; index < row_step_count; ++index) {
    stage.tasks[index * stage.tasks.size() / row_step_count].push_back(steps.row_steps[index]);
  }
  for (auto& [table_name, task] : steps.statements_by_table) {
    stage.step_count += task.size();
    stage.tasks.push_back(std::move(task));
  }
  return stage;
}

}  // namespace

Result<RestorePlan> plan_restore(const BackupReader& reader, std::size_t connection_count,
                                 ProgressPrinter& progress) {
  RestorePlan plan;
  std::vector<StageSteps> stages;
  for (BackupPosition next_position = BackupReader::get_first_position();;) {
    const BackupPosition position = next_position;
    const std::optional<BackupStep> step = TRY(reader.read_step(next_position));
    if (!step) break;
    if (stages.empty() || stages.back().name != step->stage) {
      stages.push_back({.name = step->stage});
    }
    StageSteps& stage = stages.back();
    (step->statement.empty() ? stage.row_steps : stage.statements_by_table[step->table_name])
        .push_back(position);
    plan.row_count += step->row_count;
    progress.print_line_if_due(
        fmt::format("checksums: {} of {} MiB", position.offset >> 20U, reader.get_size() >> 20U));
  }
  // The function of a CHECK constraint can depend on the stored settings, such as search_path.
  const auto settings = std::ranges::find(stages, "settings", &StageSteps::name);
  const auto validation = std::find_if(stages.begin(), settings, [](const StageSteps& stage) {
    return is_validation_stage(stage.name);
  });
  if (settings != stages.end()) std::rotate(validation, settings, settings + 1);
  for (StageSteps& stage : stages) {
    plan.stages.push_back(divide_steps(std::move(stage), connection_count));
  }
  progress.print_line(
      fmt::format("backup is intact: {} rows, {} bytes", plan.row_count, reader.get_size()));
  return plan;
}

}  // namespace quorate
