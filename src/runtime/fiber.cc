#include "runtime/fiber.h"

#include <list>
#include <utility>
#include <vector>

#include "base/check.h"
#include "runtime/execution_context.h"
#include "runtime/monitor.h"
#include "runtime/time_slice.h"

namespace quorate {
namespace {

// Bounds the memory that idle stacks keep committed.
constexpr std::size_t kMaxIdleContexts = 1024;

// Lets the threads that are blocked on a monitor wake up and take it.
constexpr Duration kMonitorHandoverTime = std::chrono::microseconds(200);

// Thrown at a fiber's suspension point to run the destructors on its stack.
struct ForcedUnwind {};

constinit thread_local Fiber* current_fiber = nullptr;

Fiber& get_current_fiber() {
  CHECK(current_fiber != nullptr, "only a fiber can suspend");
  return *current_fiber;
}

}  // namespace

struct FiberGroup::State {
  EventLoop& loop;
  std::size_t stack_bytes;
  // In spawn order, which makes unwinding deterministic.
  std::list<std::shared_ptr<Fiber>> unfinished_fibers;
  std::vector<std::unique_ptr<ExecutionContext>> idle_contexts;
};

// Shared between its group and its pending wake-up, which can outlive the group.
class Fiber : public std::enable_shared_from_this<Fiber> {
 public:
  Fiber(FiberGroup::State& group, Task body) : group_(&group), body_(std::move(body)) {}

  void start() {
    position_ =
        group_->unfinished_fibers.insert(group_->unfinished_fibers.end(), shared_from_this());
    group_->loop.post(create_wake_up());
  }

  [[nodiscard]] EventLoop& get_loop() const { return group_->loop; }

  void sleep(Duration duration) {
    group_->loop.schedule(duration, create_wake_up());
    suspend();
  }

  void yield() {
    group_->loop.post_continuation(create_wake_up());
    suspend();
  }

  void wait_on(Waiter& waiter, bool keeps_monitor) {
    CHECK(waiter.fiber_ == nullptr, "another fiber is already waiting");
    waiter.fiber_ = this;
    waiter_ = &waiter;
    if (!keeps_monitor) Monitor::exchange_held(nullptr);
    suspend();
  }

  void detach_from_waiter() {
    if (waiter_ != nullptr) std::exchange(waiter_, nullptr)->fiber_ = nullptr;
  }

  void wake() {
    detach_from_waiter();
    Monitor::post_task(group_->loop, create_wake_up());
  }

  void unwind() {
    CHECK(!is_running_, "a fiber destroyed its own group");
    detach_from_waiter();
    is_unwinding_ = true;
    if (context_ == nullptr) {
      finish();
    } else {
      resume();
      CHECK(group_ == nullptr, "a fiber suspended while its stack was being unwound");
    }
  }

 private:
  Task create_wake_up() {
    return [fiber = shared_from_this()] {
      if (fiber->group_ != nullptr) fiber->resume();
    };
  }

  void resume() {
    if (context_ == nullptr) acquire_context();
    Fiber* const previous_fiber = std::exchange(current_fiber, this);
    is_running_ = true;
    TimeSliceClock::start_slice();
    {
      const MonitorScope restore_monitor(Monitor::find_held());
      context_->resume();
    }
    is_running_ = false;
    current_fiber = previous_fiber;
    if (has_returned_) finish();
  }

  void suspend() {
    const MonitorScope restore_monitor(Monitor::find_held());
    context_->suspend();
    if (is_unwinding_) throw ForcedUnwind();
  }

  void acquire_context() {
    if (group_->idle_contexts.empty()) {
      context_ = std::make_unique<ExecutionContext>(group_->stack_bytes);
    } else {
      context_ = std::move(group_->idle_contexts.back());
      group_->idle_contexts.pop_back();
    }
    context_->prepare([](void* fiber) { static_cast<Fiber*>(fiber)->run_body(); }, this);
  }

  void run_body() {
    try {
      body_();
      has_returned_ = true;
    } catch (const ForcedUnwind&) {
      has_returned_ = true;
    }
  }

  // Requires that the caller holds a reference to this fiber.
  void finish() {
    FiberGroup::State& group = *std::exchange(group_, nullptr);
    if (context_ != nullptr && group.idle_contexts.size() < kMaxIdleContexts) {
      group.idle_contexts.push_back(std::move(context_));
    }
    context_ = nullptr;
    group.unfinished_fibers.erase(position_);
    body_ = nullptr;
  }

  // Null once the fiber has finished.
  FiberGroup::State* group_;
  std::list<std::shared_ptr<Fiber>>::iterator position_;
  Task body_;
  std::unique_ptr<ExecutionContext> context_;
  // Invariant: waiter_ is null, or waiter_->fiber_ == this.
  Waiter* waiter_ = nullptr;
  bool is_running_ = false;
  bool is_unwinding_ = false;
  bool has_returned_ = false;
};

FiberGroup::FiberGroup(EventLoop& loop, std::size_t stack_bytes)
    : state_(std::make_unique<State>(State{.loop = loop, .stack_bytes = stack_bytes})) {}

FiberGroup::~FiberGroup() {
  // Newest first, because a fiber can refer to the stack of the fiber that spawned it.
  while (!state_->unfinished_fibers.empty()) {
    const std::shared_ptr<Fiber> fiber = state_->unfinished_fibers.back();
    fiber->unwind();
  }
}

void FiberGroup::spawn(Task body) {
  std::make_shared<Fiber>(*state_, std::move(body))->start();
}

Waiter::~Waiter() {
  if (fiber_ != nullptr) fiber_->detach_from_waiter();
}

void Waiter::wait() {
  get_current_fiber().wait_on(*this, /*keeps_monitor=*/true);
}

void Waiter::wait_and_unlock() {
  get_current_fiber().wait_on(*this, /*keeps_monitor=*/false);
}

void Waiter::notify() {
  if (fiber_ != nullptr) fiber_->wake();
}

void sleep_fiber(Duration duration) {
  get_current_fiber().sleep(duration);
}

void yield_fiber() {
  if (current_fiber == nullptr) return;
  if (const Monitor* const monitor = Monitor::find_held();
      monitor != nullptr && monitor->is_shared()) {
    current_fiber->sleep(kMonitorHandoverTime);
  } else {
    current_fiber->yield();
  }
}

EventLoop* find_current_loop() {
  return current_fiber == nullptr ? nullptr : &current_fiber->get_loop();
}

}  // namespace quorate
