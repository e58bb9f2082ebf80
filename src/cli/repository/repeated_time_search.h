#pragma once

#include "cli/repository/repository.h"

namespace quorate {

// If the archive does not show for how long a clock ran before or after a commit, a restore assumes
// at most this.
inline constexpr Duration kMaxIdleDuration = std::chrono::minutes(10);

enum class SearchDirection : std::uint8_t { kBackward, kForward };

// A log file with a commit near the restore time, on the other side of a step of the writers' time.
struct RepeatedTime {
  std::uint64_t file_number = 0;
  // A commit proves that the restore time occurs on both sides.
  bool is_proven = false;
};

// B10: samples the log files first_number to end_number, exclusive, whose commits should move away
// from `time` in that direction. Returns the farthest one that contradicts this. The distance
// between samples grows, so a few hundred files cover weeks. Also consults the index of the
// clock steps, which earlier releases did not log.
Result<std::optional<RepeatedTime>> find_repeated_time(const Repository& repository,
                                                       const VolumeIdentity& volume,
                                                       std::uint64_t first_number,
                                                       std::uint64_t end_number, UnixTime time,
                                                       SearchDirection direction);

}  // namespace quorate
