#pragma once

// Bounds the time for which a fiber keeps its thread, at the cost of one load per test. Reading the
// clock is too slow for every step of a computation, and counting steps fails if they are slow.

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <thread>

#include "runtime/fiber.h"

namespace quorate {

// Advances the clock of time slices every millisecond while fibers run. Without an instance, as in
// a simulation, no time slice expires. A process has at most one.
class TimeSliceClock {
 public:
  static constexpr std::uint32_t kTicksPerSlice = 3;

  TimeSliceClock();
  TimeSliceClock(const TimeSliceClock&) = delete;
  TimeSliceClock& operator=(const TimeSliceClock&) = delete;
  ~TimeSliceClock();

  static void add_ticks(std::uint32_t count) { tick_count += count; }

  // Is called whenever the calling thread resumes a fiber.
  static void start_slice() {
    if (get_elapsed_ticks() != 0) [[unlikely]] {
      request_ticks();
    }
  }

  [[nodiscard]] static bool has_slice_expired() {
    return get_elapsed_ticks() >= kTicksPerSlice && confirm_expiry();
  }

 private:
  static std::uint32_t get_elapsed_ticks() {
    return tick_count.load(std::memory_order_relaxed) - slice_start_tick;
  }

  static void request_ticks();
  // Extends the slice if the thread was preempted, which must not suspend a short transaction.
  static bool confirm_expiry();
  void generate_ticks() const;

  // Differs from the initial slice_start_tick, so that the first slice requests ticks.
  alignas(64) static inline std::atomic<std::uint32_t> tick_count = 1;
  static inline constinit thread_local std::uint32_t slice_start_tick = 0;

  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

// For loops whose length depends on a client's data. Does nothing outside a fiber.
inline void yield_if_slice_expired() {
  if (TimeSliceClock::has_slice_expired()) [[unlikely]] {
    TimeSliceClock::start_slice();
    yield_fiber();
  }
}

// For loops over the bytes of one value. A small value never suspends the fiber.
inline void yield_in_large_value(std::size_t value_bytes) {
  constexpr std::size_t kMinLargeValueBytes = std::size_t{64} << 10U;
  if (value_bytes >= kMinLargeValueBytes) yield_if_slice_expired();
}

}  // namespace quorate
