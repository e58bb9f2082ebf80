#pragma once

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include <chrono>
#include <cstdint>
#include <string_view>

#include "tests/simulation/runtime/task_queue.h"

namespace quorate::simulation {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

inline double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// The virtual clock and the only event queue of a simulation.
class Scheduler {
 public:
  explicit Scheduler(bool prints_trace = false) : prints_trace_(prints_trace) {}

  [[nodiscard]] Time get_time() const { return time_; }

  void schedule(Duration delay, Task task) { events_.push(time_ + delay, std::move(task)); }

  // Runs events until is_satisfied returns true, and returns false if timeout elapses first.
  bool run_until(absl::FunctionRef<bool()> is_satisfied, Duration timeout);
  void run_for(Duration duration);

  // Mixes the current time and data into the hash that identifies this execution.
  void add_to_trace_hash(std::string_view data);
  [[nodiscard]] std::uint32_t get_trace_hash() const { return trace_hash_; }

  [[nodiscard]] bool prints_trace() const { return prints_trace_; }

  template <typename... Arguments>
  void print_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!prints_trace_) return;
    fmt::print(stderr, "{:10.6f} {}\n", convert_to_seconds(time_),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  bool prints_trace_;
  Time time_{};
  TaskQueue events_;
  std::uint32_t trace_hash_ = 0;
};

}  // namespace quorate::simulation
