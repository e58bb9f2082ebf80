#include "cli/repository/clock_step_index.h"

namespace quorate {
namespace {

// Far less than the kMaxClockSkew that a restore reads beyond its time.
constexpr Duration kMinIndexedStep = std::chrono::seconds(1);

Result<ClockStepIndex> read_index(const Repository& repository) {
  if (!TRY(repository.has_file(repository.get_clock_steps_path()))) return ClockStepIndex();
  return repository.read_record<ClockStepIndex>(repository.get_clock_steps_path());
}

}  // namespace

Result<void> index_clock_steps(const Repository& repository, RepositoryLock& lock,
                               std::uint64_t file_number, const EntriesBySlot& entries) {
  std::vector<ArchivedClockStep> steps;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    for (const LogEntry& entry : entries.at(slot)) {
      const std::optional<ClockStep> step = find_clock_step(entry);
      if (step && std::abs(step->new_time - step->previous_time) >= kMinIndexedStep.count()) {
        steps.push_back({file_number, slot, *step});
      }
    }
  }
  if (steps.empty()) return {};
  ClockStepIndex index = TRY(read_index(repository));
  // An archiver has stopped before it committed these log files.
  std::erase_if(index.steps,
                [&](const ArchivedClockStep& step) { return step.file_number >= file_number; });
  std::ranges::copy(steps, std::back_inserter(index.steps));
  return write_record(lock, repository.get_clock_steps_path(), index);
}

Result<std::optional<RepeatedTime>> find_indexed_repetition(const Repository& repository,
                                                            std::uint64_t first_number,
                                                            std::uint64_t end_number, UnixTime time,
                                                            SearchDirection direction) {
  const ClockStepIndex index = TRY(read_index(repository));
  std::optional<RepeatedTime> repeated;
  // The time from which each writer's clock has run without a large step, ignoring the steps
  // between later times once it has shown `time`.
  std::array<UnixTime, kSlotCount> start_times{};
  for (const auto& [file_number, slot, step] : index.steps) {
    const bool has_passed_time = start_times.at(slot) <= time && time <= step.previous_time;
    if (!has_passed_time || step.new_time <= time) start_times.at(slot) = step.new_time;
    if (file_number < first_number || file_number >= end_number || step.new_time > time) continue;
    if (direction == SearchDirection::kForward) {
      repeated = {file_number, /*is_proven=*/true};
    } else if (has_passed_time) {
      return RepeatedTime{file_number, /*is_proven=*/true};
    }
  }
  return repeated;
}

}  // namespace quorate
