#include "runtime/time_slice.h"

#include "runtime/machine.h"

namespace quorate {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(1);
constexpr Duration kMinSliceCpuTime = (TimeSliceClock::kTicksPerSlice - 1) * kTickInterval;

// Setting it guarantees another kTicksPerSlice ticks. An idle process has none.
std::atomic<std::uint32_t> are_ticks_requested = 0;

// Without a clock thread, ticks come from a test and stand for processor time.
std::atomic<bool> has_clock_thread = false;
constinit thread_local std::chrono::nanoseconds slice_start_cpu_time{};

void wake_clock_thread() {
  if (are_ticks_requested.exchange(1) == 0) are_ticks_requested.notify_all();
}

}  // namespace

TimeSliceClock::TimeSliceClock() : thread_([this] { generate_ticks(); }) {
  has_clock_thread = true;
}

TimeSliceClock::~TimeSliceClock() {
  is_stopping_ = true;
  wake_clock_thread();
  thread_.join();
  has_clock_thread = false;
}

void TimeSliceClock::request_ticks() {
  slice_start_tick = tick_count;
  slice_start_cpu_time = read_cpu_time(pthread_self());
  wake_clock_thread();
}

bool TimeSliceClock::confirm_expiry() {
  if (!has_clock_thread ||
      read_cpu_time(pthread_self()) - slice_start_cpu_time >= kMinSliceCpuTime) {
    return true;
  }
  slice_start_tick = tick_count;
  wake_clock_thread();
  return false;
}

void TimeSliceClock::generate_ticks() const {
  while (!is_stopping_) {
    are_ticks_requested.wait(0);
    are_ticks_requested = 0;
    for (std::uint32_t index = 0; index < kTicksPerSlice; ++index) {
      std::this_thread::sleep_for(kTickInterval);
      add_ticks(1);
    }
  }
}

}  // namespace quorate
