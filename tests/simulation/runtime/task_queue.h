#pragma once

#include <absl/container/btree_map.h>

#include <utility>

#include "runtime/event_loop.h"

namespace quorate::simulation {

// Virtual time since the start of the simulation.
using Time = Duration;

// Tasks ordered by due time, and by insertion among equal times.
class TaskQueue {
 public:
  void push(Time due_time, Task task) { tasks_.emplace(due_time, std::move(task)); }

  // Returns Time::max() if the queue is empty.
  [[nodiscard]] Time get_next_time() const {
    return tasks_.empty() ? Time::max() : tasks_.begin()->first;
  }

  // Requires a non-empty queue.
  Task pop() {
    Task task = std::move(tasks_.begin()->second);
    tasks_.erase(tasks_.begin());
    return task;
  }

 private:
  absl::btree_multimap<Time, Task> tasks_;
};

}  // namespace quorate::simulation
