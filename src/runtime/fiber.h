#pragma once

#include <memory>

#include "runtime/event_loop.h"

namespace quorate {

class Fiber;

// Owns cooperative threads of control on one event loop. A fiber runs until it waits, so code
// that needs a page, a commit or a socket is written sequentially and blocks only itself.
class FiberGroup {
 public:
  // stack_bytes is address space, committed as it is used, and ends in a guard page.
  FiberGroup(EventLoop& loop, std::size_t stack_bytes);

  FiberGroup(const FiberGroup&) = delete;
  FiberGroup& operator=(const FiberGroup&) = delete;

  // Unwinds the stacks of unfinished fibers, so no destructor or noexcept function may suspend.
  // Their pending wake-ups are ignored. Not callable from a fiber of this group.
  ~FiberGroup();

  // Posts the start of a fiber that runs body.
  void spawn(Task body);

 private:
  friend class Fiber;
  struct State;
  std::unique_ptr<State> state_;
};

// Suspends one fiber until another party wakes it. A notification without a waiter is lost, so
// wait in a loop on the condition itself. Another thread may notify if both sides hold one Monitor.
class Waiter {
 public:
  Waiter() = default;
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;

  // A fiber that is still waiting here remains suspended until its group is destroyed.
  ~Waiter();

  // Requires a current fiber, and no other fiber waiting here.
  void wait();

  // Like wait, but returns without the Monitor that the fiber holds.
  void wait_and_unlock();

  // Posts the resumption of the waiting fiber, if there is one.
  void notify();

  template <typename Predicate>
  void wait_until(Predicate is_satisfied) {
    while (!is_satisfied()) {
      wait();
    }
  }

 private:
  friend class Fiber;
  Fiber* fiber_ = nullptr;
};

// Suspends the current fiber for at least duration. With a zero duration, lets pending input and
// other fibers run.
void sleep_fiber(Duration duration);

// Lets pending input and other fibers run. Does nothing outside a fiber.
void yield_fiber();

// Returns the loop of the current fiber, or nullptr outside a fiber.
[[nodiscard]] EventLoop* find_current_loop();

}  // namespace quorate
