#pragma once

#include <cstddef>

namespace quorate {

// Starts loading size bytes into the processor's cache, so that their cache misses overlap.
[[gnu::always_inline]] inline void prefetch_memory(const void* address, std::size_t size) {
  constexpr std::size_t kCacheLineBytes = 64;
  for (std::size_t offset = 0; offset < size; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
}

}  // namespace quorate
