#pragma once

#include <absl/functional/function_ref.h>

namespace quorate {

// Calls job on another thread, and suspends the current fiber until it has returned. job may use
// the caller's stack: a fiber that is unwound meanwhile blocks until job has finished, or else
// prevents it from starting. Outside a fiber, calls job directly.
void call_in_background(absl::FunctionRef<void()> job);

}  // namespace quorate
