#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "runtime/event_loop.h"

namespace quorate {

// Calls job on another thread, and suspends the current fiber until it has returned. job may use
// the caller's stack: a fiber that is unwound meanwhile blocks until job has finished, or else
// prevents it from starting. Outside a fiber, calls job directly.
void call_in_background(absl::FunctionRef<void()> job);

// Saves a short job the two switches between threads.
inline void call_in_background_if(bool is_long, absl::FunctionRef<void()> job) {
  is_long ? call_in_background(job) : job();
}

// Returns a pointer to object whose last copy has it destroyed on another thread, for an object
// that takes long to destroy. That copy must end on the thread of loop, and before loop does.
template <typename Object>
std::shared_ptr<Object> destroy_in_background(EventLoop& loop, std::shared_ptr<Object> object) {
  Object* const address = object.get();
  return {address, [&loop, object = std::move(object)](Object* /*address*/) mutable {
            loop.run_in_background([object = std::move(object)]() mutable { object.reset(); },
                                   [] {});
          }};
}

}  // namespace quorate
