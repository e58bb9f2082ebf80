#include "cli/repository/repeated_time_search.h"

#include "cli/client/interrupt.h"
#include "cli/repository/clock_step_index.h"
#include "cli/repository/log_replay.h"
#include "cli/repository/optional_read.h"
#include "runtime/hybrid_clock.h"

namespace quorate {
namespace {

// The distance from the restore time, divided by that between two samples.
constexpr int kSampleRatio = 32;

}  // namespace

Result<std::optional<RepeatedTime>> find_repeated_time(const Repository& repository,
                                                       const VolumeIdentity& volume,
                                                       std::uint64_t first_number,
                                                       std::uint64_t end_number, UnixTime time,
                                                       SearchDirection direction) {
  const bool is_forward = direction == SearchDirection::kForward;
  const auto get_distance = [&](UnixTime commit_time) {
    return is_forward ? commit_time - time : time - commit_time;
  };
  std::optional<RepeatedTime> repeated;
  // Of the nearest commit in the previous sample.
  UnixTime previous_distance = 0;
  for (std::uint64_t offset = 0; first_number + offset < end_number; ++offset) {
    TRY(client::check_for_interrupt());
    const std::uint64_t number = is_forward ? first_number + offset : end_number - 1 - offset;
    const auto times = TRY(read_optional_files(
        repository, [&] { return read_commit_times(repository, volume, number); }));
    if (times && times->empty()) continue;
    offset += offset / kSampleRatio;
    // The restore does not need this file, which may have been pruned.
    if (!times) continue;
    const UnixTime max_distance =
        kMaxIdleDuration.count() + std::max<UnixTime>(previous_distance, 0) / kSampleRatio * 2;
    for (const UnixTime commit_time : *times) {
      const UnixTime distance = get_distance(commit_time);
      if (std::abs(distance) > max_distance) continue;
      if (distance < 0 || distance + kMaxClockSkew.count() < previous_distance) {
        repeated = {number, distance < 0 || (repeated && repeated->is_proven)};
      }
    }
    previous_distance = get_distance(std::ranges::min(*times, {}, get_distance));
  }
  const std::optional<RepeatedTime> indexed =
      TRY(find_indexed_repetition(repository, first_number, end_number, time, direction));
  if (!indexed || !repeated) return indexed ? indexed : repeated;
  const auto [min_number, max_number] = std::minmax(indexed->file_number, repeated->file_number);
  return RepeatedTime{is_forward ? max_number : min_number, /*is_proven=*/true};
}

}  // namespace quorate
