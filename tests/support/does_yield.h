#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/time_slice.h"
#include "tests/support/manual_event_loop.h"

namespace quorate {

// Calls function on a fiber whose time slice has expired. Returns whether other_task ran meanwhile.
inline bool does_yield(absl::FunctionRef<void()> function, Task other_task = [] {}) {
  ManualEventLoop loop;
  bool has_run = false;
  return loop.run_on_fiber([&] {
    loop.post([&] {
      other_task();
      has_run = true;
    });
    TimeSliceClock::add_ticks(TimeSliceClock::kTicksPerSlice);
    function();
    return has_run;
  });
}

}  // namespace quorate
