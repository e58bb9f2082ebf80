#include "tests/simulation/runtime/simulated_event_loop.h"

#include <algorithm>
#include <utility>

namespace quorate::simulation {
namespace {

constexpr Duration kWallClockEpoch = std::chrono::years(55);

Task pop_front(std::deque<Task>& tasks) {
  Task task = std::move(tasks.front());
  tasks.pop_front();
  return task;
}

}  // namespace

SimulatedEventLoop::SimulatedEventLoop(Scheduler& scheduler, Random random)
    : scheduler_(scheduler),
      random_(random),
      monotonic_clock_origin_(random_.draw_duration(1s, std::chrono::days(100))),
      wall_clock_origin_(kWallClockEpoch + random_.draw_jitter(2ms)) {}

MonotonicTime SimulatedEventLoop::get_time() const {
  return MonotonicTime(monotonic_clock_origin_ + scheduler_.get_time());
}

WallTime SimulatedEventLoop::get_wall_time() const {
  return WallTime(wall_clock_origin_ + scheduler_.get_time());
}

void SimulatedEventLoop::post(Task task) {
  posted_tasks_.push_back(std::move(task));
  request_iteration(scheduler_.get_time());
}

void SimulatedEventLoop::defer(Task task) {
  deferred_tasks_.push_back(std::move(task));
  request_iteration(scheduler_.get_time());
}

void SimulatedEventLoop::schedule(Duration delay, Task task) {
  // The minimum keeps a zero-delay timer out of the current iteration.
  const Time due_time = scheduler_.get_time() + std::max(delay, 1us);
  timers_.push(due_time, std::move(task));
  request_iteration(due_time);
}

void SimulatedEventLoop::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  requested_time_ = Time::max();
  request_iteration(scheduler_.get_time());
}

void SimulatedEventLoop::request_iteration(Time due_time) {
  if (due_time >= requested_time_) return;
  requested_time_ = due_time;
  const Duration delay =
      due_time - scheduler_.get_time() + random_.draw_jitter(max_scheduling_delay_);
  scheduler_.schedule(delay, bind_to_lifetime([this, request = ++request_count_] {
                        if (request == request_count_ && !is_paused_) run_iteration();
                      }));
}

void SimulatedEventLoop::run_iteration() {
  requested_time_ = Time::min();
  run_posted_tasks();
  while (timers_.get_next_time() <= scheduler_.get_time()) {
    timers_.pop()();
  }
  run_posted_tasks();
  while (!deferred_tasks_.empty()) {
    pop_front(deferred_tasks_)();
    run_posted_tasks();
  }
  if (output_task_) output_task_();
  requested_time_ = Time::max();
  request_iteration(timers_.get_next_time());
}

void SimulatedEventLoop::run_posted_tasks() {
  while (!posted_tasks_.empty()) {
    pop_front(posted_tasks_)();
  }
}

}  // namespace quorate::simulation
