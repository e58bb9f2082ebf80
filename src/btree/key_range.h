#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace quorate {

// Keys are byte strings in memcmp order.
inline constexpr std::size_t kMaxKeyBytes = 2000;

// The limit on the key and value of one entry together.
inline constexpr std::size_t kMaxEntryBytes = 2688;

// The keys with begin <= key < end. An absent end is unbounded.
struct KeyRange {
  std::string begin;
  std::optional<std::string> end;

  [[nodiscard]] bool contains(std::string_view key) const {
    return begin <= key && (!end || key < *end);
  }
};

// Returns end, or without it a string above every key.
inline std::string_view get_end_key(const std::optional<std::string>& end) {
  static const std::string kAboveEveryKey(kMaxKeyBytes + 1, '\xFF');
  return end ? *end : kAboveEveryKey;
}

// Returns the lowest key above key.
inline std::string get_next_key(std::string_view key) {
  return std::string(key) + '\0';
}

// One of count disjoint parts of the work on a tree.
struct TreePart {
  std::size_t index = 0;
  std::size_t count = 1;
};

enum class ScanDirection : std::uint8_t { kForward, kBackward };

}  // namespace quorate
