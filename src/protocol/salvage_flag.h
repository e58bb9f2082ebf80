#pragma once

// A salvage is a forced restart with fewer than three intact replicas of a log, and so one that can
// lack acknowledged commits. One bit of ForcedRestart::id marks it.

#include <cstdint>

namespace quorate {

inline constexpr std::uint64_t kSalvageFlag = std::uint64_t{1} << 31U;

[[nodiscard]] constexpr std::uint64_t assign_salvage_flag(std::uint64_t restart_id,
                                                          bool is_salvage) {
  return is_salvage ? restart_id | kSalvageFlag : restart_id & ~kSalvageFlag;
}

// The bit is random in the ids of release 0.4.0 and earlier, whose upper half is zero.
[[nodiscard]] constexpr bool has_salvage_flag(std::uint64_t restart_id) {
  return (restart_id >> 32U) != 0 && (restart_id & kSalvageFlag) != 0;
}

}  // namespace quorate
