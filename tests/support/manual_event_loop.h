#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <random>
#include <type_traits>
#include <utility>

#include "base/check.h"
#include "runtime/event_loop.h"
#include "runtime/fiber.h"

namespace quorate {

// A deterministic event loop whose virtual time moves only when a test advances it.
class ManualEventLoop final : public EventLoop {
 public:
  static constexpr std::size_t kFiberStackBytes = std::size_t{8} << 20U;

  explicit ManualEventLoop(std::uint64_t seed = 1) : random_(seed) {}

  [[nodiscard]] MonotonicTime get_time() const override { return now_; }
  [[nodiscard]] WallTime get_wall_time() const override {
    return kInitialWallTime + (now_ - kInitialTime);
  }
  std::uint64_t generate_random() override { return random_(); }
  void post(Task task) override { posted_.push_back(std::move(task)); }
  void defer(Task task) override { deferred_.push_back(std::move(task)); }
  void schedule(Duration delay, Task task) override {
    timers_.emplace(now_ + std::max(delay, Duration::zero()), std::move(task));
  }

  // Runs every task that is due at the current time.
  void run_until_idle() { advance(Duration::zero()); }

  // Runs every task that is due within duration, each at its own deadline.
  void advance(Duration duration) {
    const MonotonicTime end = now_ + duration;
    while (run_next_task(end)) {
    }
    now_ = end;
  }

  // Runs tasks until is_satisfied returns true. Returns false if timeout elapses first.
  template <typename Predicate>
  [[nodiscard]] bool run_until(Predicate is_satisfied, Duration timeout = std::chrono::hours(1)) {
    const MonotonicTime deadline = now_ + timeout;
    while (!is_satisfied()) {
      if (!run_next_task(deadline)) {
        now_ = deadline;
        return false;
      }
    }
    return true;
  }

  // Calls function on a new fiber, advances time until it returns, and returns its result.
  template <typename Function>
  auto run_on_fiber(Function function) {
    if constexpr (std::is_void_v<std::invoke_result_t<Function&>>) {
      run_on_fiber([&] { return function(), true; });
    } else {
      std::optional<std::invoke_result_t<Function&>> result;
      fibers_.spawn([&] { result.emplace(function()); });
      CHECK(run_until([&] { return result.has_value(); }), "the fiber is blocked");
      return std::move(*result);
    }
  }

 private:
  static constexpr MonotonicTime kInitialTime{std::chrono::hours(1)};
  // 2024-01-01 00:00:00 UTC.
  static constexpr WallTime kInitialWallTime{std::chrono::seconds(1'704'067'200)};

  bool run_next_task(MonotonicTime deadline) {
    Task task;
    if (std::deque<Task>& queue = posted_.empty() ? deferred_ : posted_; !queue.empty()) {
      task = std::move(queue.front());
      queue.pop_front();
    } else if (!timers_.empty() && timers_.begin()->first <= deadline) {
      now_ = timers_.begin()->first;
      task = std::move(timers_.extract(timers_.begin()).mapped());
    } else {
      return false;
    }
    task();
    return true;
  }

  MonotonicTime now_ = kInitialTime;
  std::mt19937_64 random_;
  std::deque<Task> posted_;
  std::deque<Task> deferred_;
  std::multimap<MonotonicTime, Task> timers_;
  FiberGroup fibers_{*this, kFiberStackBytes};
};

}  // namespace quorate
