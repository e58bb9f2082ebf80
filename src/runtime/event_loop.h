#pragma once

#include <absl/functional/any_invocable.h>

#include <chrono>
#include <cstdint>

namespace quorate {

using Duration = std::chrono::microseconds;

// Time since an arbitrary origin on a clock that never steps and includes suspension
// (CLOCK_BOOTTIME). Not comparable between processes.
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// Calendar time. It can step in either direction.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

using Task = absl::AnyInvocable<void()>;

// A thread on which a node's logic runs, with its sources of nondeterminism. The simulator supplies
// a seeded implementation. The functions from get_time through dispatch are thread-safe.
//
// Tasks cannot be cancelled. An object that passes itself to a task lives as long as the loop runs.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  [[nodiscard]] virtual MonotonicTime get_time() const = 0;
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;
  // Reports a time that another machine's clock has shown. See HybridClock.
  virtual void advance_wall_time(WallTime /*time*/) {}
  // Returns this machine's own wall time, without those reports.
  [[nodiscard]] virtual WallTime get_system_time() const { return get_wall_time(); }
  // See HybridClock::set_reference.
  virtual void set_reference_time(WallTime /*time*/, MonotonicTime /*read_time*/) {}

  // Returns 64 random bits, distinct between processes. Not for cryptography.
  virtual std::uint64_t generate_random() = 0;

  // Returns whether the caller is on the thread that runs this loop.
  [[nodiscard]] virtual bool is_current_thread() const { return true; }

  // Runs task after the tasks that the calling thread has already posted. On the loop's own thread,
  // that is in the current iteration.
  virtual void post(Task task) = 0;

  // Runs task at once on the loop's own thread, and otherwise posts it.
  void dispatch(Task task) { is_current_thread() ? task() : post(std::move(task)); }

  // Runs task at the end of the current iteration: after all ready input and posted tasks, and
  // before buffered output is written. Batches are closed here.
  virtual void defer(Task task) = 0;

  // Like defer, but while client requests are queued, task may wait up to a millisecond. A
  // saturated node so sends fewer, larger batches, and an unsaturated one adds no latency.
  virtual void defer_until_idle(Task task) { defer(std::move(task)); }

  // Runs task in a later iteration, at least delay from now. With a zero delay, pending input is
  // handled first.
  virtual void schedule(Duration delay, Task task) = 0;

  // Runs task, the next time slice of a long computation, in a later iteration. However many of
  // these are queued, they get only a share of the time while client requests are waiting.
  virtual void post_continuation(Task task) { schedule(Duration::zero(), std::move(task)); }

  // Runs job, a long computation, on another thread if the loop has any. Then posts completion.
  virtual void run_in_background(Task job, Task completion) {
    job();
    post(std::move(completion));
  }
};

}  // namespace quorate
