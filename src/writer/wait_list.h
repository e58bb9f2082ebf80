#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "runtime/fiber.h"
#include "runtime/monitor.h"

namespace quorate {

// Shared, so that a fiber may stop waiting while lists still name it. A late wake-up is harmless.
using WaiterRef = std::shared_ptr<Waiter>;

// The fibers to wake at the next occurrence of one event. Each Waiter is notified on the thread
// that added it, so its fiber can test for the event and then wait without holding a lock.
class WaitList {
 public:
  void add(WaiterRef waiter) { entries_.push_back({find_current_loop(), std::move(waiter)}); }

  void notify_all() {
    for (Entry& entry : entries_) {
      if (entry.loop == nullptr || entry.loop->is_current_thread()) {
        entry.waiter->notify();
      } else {
        Monitor::post_task(*entry.loop, [waiter = std::move(entry.waiter)] { waiter->notify(); });
      }
    }
    entries_.clear();
  }

 private:
  struct Entry {
    EventLoop* loop = nullptr;
    WaiterRef waiter;
  };

  absl::InlinedVector<Entry, 1> entries_;
};

}  // namespace quorate
