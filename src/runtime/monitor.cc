#include "runtime/monitor.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/probe.h"

namespace quorate {
namespace {

struct DelayedPosts {
  EventLoop* loop = nullptr;
  std::vector<Task> tasks;
};

thread_local std::vector<DelayedPosts> delayed_posts;

// Each loop gets one task, and so at most one wake-up.
void send_delayed_posts() {
  for (DelayedPosts& posts : delayed_posts) {
    posts.loop->post([tasks = std::move(posts.tasks)]() mutable {
      for (Task& task : tasks) {
        task();
      }
    });
  }
  delayed_posts.clear();
}

}  // namespace

void Monitor::post_task(EventLoop& loop, Task task) {
  if (held_monitor == nullptr || loop.is_current_thread()) {
    loop.post(std::move(task));
    return;
  }
  const auto posts = std::ranges::find(delayed_posts, &loop, &DelayedPosts::loop);
  (posts == delayed_posts.end() ? delayed_posts.emplace_back(&loop) : *posts)
      .tasks.push_back(std::move(task));
}

void Monitor::dispatch_task(Task task) {
  const MonitorScope restore_monitor(held_monitor);
  // In a simulation the monitor is always free, so every task takes the queue.
  if (!is_shared() || is_held() || (!options_.preempt_fiber && try_hold())) {
    hold();
    task();
    return;
  }
  PROBE("monitor.queued_task");
  bool is_full = false;
  {
    const MutexLock lock(queue_mutex_);
    queued_tasks_.push_back(std::move(task));
    is_full = queued_tasks_.size() >= kMaxQueuedTaskCount;
    has_queued_tasks_ = true;
  }
  allow_preemption();
  // The holder may have left before the task was queued. The end of restore_monitor then runs it.
  if (!try_hold() && is_full) hold();
}

void Monitor::flush_tasks() {
  const MonitorScope lock(this);
  run_queued_tasks();
}

void Monitor::run_queued_tasks() {
  if (!has_queued_tasks_) return;
  std::vector<Task> tasks;
  {
    const MutexLock lock(queue_mutex_);
    tasks.swap(queued_tasks_);
    has_queued_tasks_ = false;
  }
  for (Task& task : tasks) {
    task();
  }
}

// Which monitor a fiber holds is known only at run time, so check_held replaces the analysis.
bool Monitor::try_hold() ABSL_NO_THREAD_SAFETY_ANALYSIS {
  CHECK(held_monitor == nullptr);
  if (!mutex_.try_lock()) return false;
  held_monitor = this;
  return true;
}

// A task that is queued before the unlock is found by the test after it. The caller of a later one
// gets the mutex, or else another thread has it (model/writer_threads.pml).
void Monitor::release() ABSL_NO_THREAD_SAFETY_ANALYSIS {
  do {
    run_queued_tasks();
    if (options_.publish_state) options_.publish_state();
    held_monitor = nullptr;
    mutex_.unlock();
    send_delayed_posts();
  } while (has_queued_tasks_ && try_hold());
}

void Monitor::replace_held(Monitor* monitor) ABSL_NO_THREAD_SAFETY_ANALYSIS {
  if (held_monitor != nullptr && held_monitor->is_shared()) held_monitor->release();
  if (monitor != nullptr && monitor->is_shared()) monitor->mutex_.lock();
  held_monitor = monitor;
}

}  // namespace quorate
