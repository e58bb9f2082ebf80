#include "tests/simulation/runtime/scheduler.h"

#include "base/checksum.h"

namespace quorate::simulation {

bool Scheduler::run_until(absl::FunctionRef<bool()> is_satisfied, Duration timeout) {
  const Time deadline = time_ + timeout;
  while (!is_satisfied()) {
    if (events_.get_next_time() > deadline) {
      time_ = deadline;
      return false;
    }
    time_ = events_.get_next_time();
    events_.pop()();
  }
  return true;
}

void Scheduler::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void Scheduler::add_to_trace_hash(std::string_view data) {
  trace_hash_ = compute_checksum(data, trace_hash_ + static_cast<std::uint32_t>(time_.count()));
}

}  // namespace quorate::simulation
