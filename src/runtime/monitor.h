#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "base/check.h"
#include "base/mutex.h"
#include "runtime/event_loop.h"

namespace quorate {

// The lock of logic that is written for one event loop, but is also called by the fibers of other
// threads. A fiber releases it while it is suspended, so the logic keeps its one rule: nothing else
// runs between two suspensions. A thread holds at most one monitor.
class Monitor {
 public:
  struct Options {
    // More than one thread uses the monitor, so it needs its mutex.
    bool is_shared = false;
    // Called by allow_preemption. The simulator suspends the fiber here, to interleave its threads.
    std::function<void()> preempt_fiber;
    // Called before a shared monitor is released, when the state that it guards is consistent.
    std::function<void()> publish_state;
  };

  Monitor() : options_() {}
  explicit Monitor(Options options) : options_(std::move(options)) {}

  [[nodiscard]] bool is_shared() const { return options_.is_shared; }
  [[nodiscard]] bool is_held() const { return held_monitor == this; }
  void check_held() const { CHECK(is_held(), "the calling thread does not hold the monitor"); }

  // Marks a point outside the monitor at which the actions of other threads change the result.
  void allow_preemption() const {
    if (options_.preempt_fiber && !is_held()) [[unlikely]] {
      options_.preempt_fiber();
    }
  }

  [[nodiscard]] static Monitor* find_held() { return held_monitor; }

  // Makes the calling thread hold monitor, or none if that is null. Returns the one that it held.
  static Monitor* exchange_held(Monitor* monitor) {
    Monitor* const previous = held_monitor;
    if (previous != monitor) replace_held(monitor);
    return previous;
  }

  // Holds the monitor until an enclosing MonitorScope ends.
  void hold() { exchange_held(this); }

  // Runs task inside the monitor without waiting for it: at once if the monitor is free or held by
  // the caller, and otherwise on the thread that holds it, before that thread releases it. task
  // must not suspend. Only a caller that finds kMaxQueuedTaskCount tasks queued waits.
  void dispatch_task(Task task);

  // Returns once the tasks of all earlier calls of dispatch_task have run.
  void flush_tasks();

  // Posts task to loop. If that belongs to another thread, this is delayed until the caller holds
  // no monitor, because it can take a system call.
  static void post_task(EventLoop& loop, Task task);

 private:
  static constexpr std::size_t kMaxQueuedTaskCount = 4096;

  static void replace_held(Monitor* monitor);
  // Requires that the calling thread holds no monitor.
  bool try_hold();
  void release();
  void run_queued_tasks();

  static inline constinit thread_local Monitor* held_monitor = nullptr;

  const Options options_;
  // Waiting threads poll its cache line.
  alignas(64) Mutex mutex_;
  std::atomic<bool> has_queued_tasks_ = false;
  alignas(64) Mutex queue_mutex_;
  std::vector<Task> queued_tasks_ ABSL_GUARDED_BY(queue_mutex_);
};

// Holds monitor, or none if that is null, and then returns to the previous state. Scopes can nest.
class MonitorScope {
 public:
  explicit MonitorScope(Monitor* monitor) : previous_(Monitor::exchange_held(monitor)) {}
  MonitorScope(const MonitorScope&) = delete;
  MonitorScope& operator=(const MonitorScope&) = delete;
  ~MonitorScope() { Monitor::exchange_held(previous_); }

 private:
  Monitor* previous_;
};

}  // namespace quorate
