#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "runtime/fiber.h"

namespace quorate {

// Shared, so that a fiber may stop waiting while lists still name it. A late wake-up is harmless.
using WaiterRef = std::shared_ptr<Waiter>;

// The fibers to wake at the next occurrence of one event.
class WaitList {
 public:
  void add(WaiterRef waiter) { waiters_.push_back(std::move(waiter)); }

  void prefetch() const {
    for (const WaiterRef& waiter : waiters_) {
      __builtin_prefetch(waiter.get());
    }
  }

  void notify_all() {
    for (const WaiterRef& waiter : waiters_) {
      waiter->notify();
    }
    waiters_.clear();
  }

 private:
  absl::InlinedVector<WaiterRef, 1> waiters_;
};

}  // namespace quorate
