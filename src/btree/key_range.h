#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

namespace quorate {

// Keys are byte strings in memcmp order.
inline constexpr std::size_t kMaxKeyBytes = 2000;

// The limit on the key and value of one entry together.
inline constexpr std::size_t kMaxEntryBytes = 2688;

// The keys with begin <= key < end. An absent end is unbounded.
struct KeyRange {
  std::string begin;
  std::optional<std::string> end;
};

enum class ScanDirection : std::uint8_t { kForward, kBackward };

}  // namespace quorate
