#pragma once

#include <absl/functional/function_ref.h>

namespace quorate {

// Calls job on another thread, and suspends the current fiber until it has returned. job may use
// the caller's stack: a fiber that is unwound meanwhile blocks until job has finished, or else
// prevents it from starting. Outside a fiber, calls job directly.
void call_in_background(absl::FunctionRef<void()> job);

// Saves a short job the two switches between threads.
inline void call_in_background_if(bool is_long, absl::FunctionRef<void()> job) {
  is_long ? call_in_background(job) : job();
}

}  // namespace quorate
