#pragma once

#include <cstddef>

namespace quorate {

inline constexpr std::size_t kCacheLineBytes = 64;

// Starts loading size bytes into the processor's cache, so that their cache misses overlap.
[[gnu::always_inline]] inline void prefetch_memory(const void* address, std::size_t size) {
  for (std::size_t offset = 0; offset < size; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
}

// Like prefetch_memory, but waits for the bytes. A processor drops most of a long series of
// prefetch instructions (journal/interfaces.md).
inline void touch_memory(const void* address, std::size_t size) {
  for (std::size_t offset = 0; offset < size; offset += kCacheLineBytes) {
    static_cast<void>(static_cast<const volatile char*>(address)[offset]);
  }
}

}  // namespace quorate
