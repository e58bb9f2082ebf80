#include "runtime/time_slice.h"

namespace quorate {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(1);

// Setting it guarantees another kTicksPerSlice ticks. An idle process has none.
std::atomic<std::uint32_t> are_ticks_requested = 0;

void wake_clock_thread() {
  if (are_ticks_requested.exchange(1) == 0) are_ticks_requested.notify_all();
}

}  // namespace

TimeSliceClock::TimeSliceClock() : thread_([this] { generate_ticks(); }) {}

TimeSliceClock::~TimeSliceClock() {
  is_stopping_ = true;
  wake_clock_thread();
  thread_.join();
}

void TimeSliceClock::request_ticks() {
  slice_start_tick = tick_count;
  wake_clock_thread();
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
