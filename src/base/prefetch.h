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

// Starts taking one cache line from the core that has it. A load would only share it.
[[gnu::always_inline]] inline void prefetch_for_writing(const void* address) {
#ifdef __x86_64__
  // The builtin emits this only with -mprfchw, although every x86-64 processor accepts it.
  asm("prefetchw (%0)" : : "r"(address));
#else
  __builtin_prefetch(address, /*for writing*/ 1);
#endif
}

// Like prefetch_memory, but waits for the bytes. A processor drops most of a long series of
// prefetch instructions (journal/decisions/interfaces.md).
inline void touch_memory(const void* address, std::size_t size) {
  for (std::size_t offset = 0; offset < size; offset += kCacheLineBytes) {
    static_cast<void>(static_cast<const volatile char*>(address)[offset]);
  }
}

}  // namespace quorate
