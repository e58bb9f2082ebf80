#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "runtime/fiber.h"
#include "runtime/monitor.h"

namespace quorate {

// Shared, so that a fiber may stop waiting while lists still name it. A late wake-up is harmless.
using WaiterRef = std::shared_ptr<Waiter>;

// Notifies a Waiter on the thread that constructs this, so that its fiber can test for an event and
// then wait without holding a lock.
class WakeUp {
 public:
  explicit WakeUp(WaiterRef waiter) : waiter_(std::move(waiter)) {}

  // Any thread may call this, once.
  void notify() {
    if (loop_ == nullptr || loop_->is_current_thread()) {
      waiter_->notify();
    } else {
      Monitor::post_task(*loop_, [waiter = std::move(waiter_)] { waiter->notify(); });
    }
  }

 private:
  EventLoop* loop_ = find_current_loop();
  WaiterRef waiter_;
};

// The fibers to wake at the next occurrence of one event.
class WaitList {
 public:
  void add(WakeUp wake_up) { wake_ups_.push_back(std::move(wake_up)); }
  // Call on the thread of the fiber.
  void add(WaiterRef waiter) { add(WakeUp(std::move(waiter))); }

  void notify_all() {
    for (WakeUp& wake_up : wake_ups_) {
      wake_up.notify();
    }
    wake_ups_.clear();
  }

 private:
  absl::InlinedVector<WakeUp, 1> wake_ups_;
};

}  // namespace quorate
