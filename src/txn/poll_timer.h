#pragma once

#include <memory>

#include "runtime/fiber.h"

namespace quorate {

// A sleep that any fiber or task of the same loop can end early.
class PollTimer {
 public:
  void sleep_for(Duration duration) {
    waiter_ = std::make_shared<Waiter>();
    find_current_loop()->schedule(duration, [waiter = waiter_] { waiter->notify(); });
    waiter_->wait();
  }

  void end_sleep() {
    if (waiter_) waiter_->notify();
  }

 private:
  std::shared_ptr<Waiter> waiter_;
};

}  // namespace quorate
