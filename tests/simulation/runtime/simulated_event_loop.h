#pragma once

#include <deque>
#include <memory>

#include "runtime/event_loop.h"
#include "tests/simulation/runtime/random.h"
#include "tests/simulation/runtime/scheduler.h"

namespace quorate::simulation {

// The event loop of one process, from its start to its crash. Its clocks have random origins.
class SimulatedEventLoop final : public EventLoop {
 public:
  static constexpr Duration kDefaultMaxSchedulingDelay = 20us;

  SimulatedEventLoop(Scheduler& scheduler, Random random);

  [[nodiscard]] MonotonicTime get_time() const override;
  [[nodiscard]] WallTime get_wall_time() const override;
  std::uint64_t generate_random() override { return random_.draw_bits(); }
  void post(Task task) override;
  void defer(Task task) override;
  // As if the node were saturated a quarter of the time.
  void defer_until_idle(Task task) override {
    const std::uint64_t delay_us = generate_random() % 4000;
    if (delay_us < 1000) {
      schedule(Duration(delay_us), std::move(task));
    } else {
      defer(std::move(task));
    }
  }
  void schedule(Duration delay, Task task) override;

  // Sets the task that writes buffered output at the end of every iteration.
  void set_output_task(Task task) { output_task_ = std::move(task); }

  // Delays every iteration by up to max_delay, as on a busy machine. Input that arrives in the
  // meantime is handled in one batch.
  void set_max_scheduling_delay(Duration max_delay) { max_scheduling_delay_ = max_delay; }

  // A paused loop runs nothing while its clocks advance and its input accumulates.
  void set_paused(bool is_paused);
  [[nodiscard]] bool is_paused() const { return is_paused_; }

  void step_wall_clock(Duration step) { wall_clock_origin_ += step; }

  // Lets time pass within a task, for this process only. A fast clock violates no bound.
  void advance_monotonic_clock(Duration step) { monotonic_clock_origin_ += step; }

  // Wraps task so that it does nothing once this loop is destroyed.
  [[nodiscard]] auto bind_to_lifetime(auto task) const {
    return [lifetime = std::weak_ptr(lifetime_), task = std::move(task)]() mutable {
      if (!lifetime.expired()) task();
    };
  }

 private:
  void request_iteration(Time due_time);
  void run_iteration();
  void run_posted_tasks();

  Scheduler& scheduler_;
  Random random_;
  Duration monotonic_clock_origin_;
  Duration wall_clock_origin_;
  Duration max_scheduling_delay_ = kDefaultMaxSchedulingDelay;
  bool is_paused_ = false;
  // The due time of the earliest requested iteration. Time::min() during an iteration.
  Time requested_time_ = Time::max();
  // Distinguishes the current request from those that an earlier due time has replaced.
  std::uint64_t request_count_ = 0;
  TaskQueue timers_;
  std::deque<Task> posted_tasks_;
  std::deque<Task> deferred_tasks_;
  Task output_task_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace quorate::simulation
