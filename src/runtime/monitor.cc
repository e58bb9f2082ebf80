#include "runtime/monitor.h"

#include <utility>
#include <vector>

namespace quorate {
namespace {

thread_local std::vector<std::pair<EventLoop*, Task>> delayed_posts;

}  // namespace

void Monitor::post_task(EventLoop& loop, Task task) {
  if (held_monitor == nullptr || loop.is_current_thread()) {
    loop.post(std::move(task));
  } else {
    delayed_posts.emplace_back(&loop, std::move(task));
  }
}

// Which monitor a fiber holds is known only at run time, so check_held replaces the analysis.
void Monitor::replace_held(Monitor* monitor) ABSL_NO_THREAD_SAFETY_ANALYSIS {
  if (held_monitor != nullptr && held_monitor->is_shared()) {
    if (held_monitor->options_.publish_state) held_monitor->options_.publish_state();
    std::exchange(held_monitor, nullptr)->mutex_.unlock();
    for (auto& [loop, task] : delayed_posts) {
      loop->post(std::move(task));
    }
    delayed_posts.clear();
  }
  if (monitor != nullptr && monitor->is_shared()) monitor->mutex_.lock();
  held_monitor = monitor;
}

}  // namespace quorate
