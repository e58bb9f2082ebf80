#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "runtime/event_loop.h"

namespace quorate {

// A timer that is restarted far more often than it expires. Tasks of the event loop cannot be
// cancelled, so it keeps one task that reschedules itself, rather than one for each start.
class StatementTimer {
 public:
  StatementTimer(EventLoop& loop, std::function<void()> on_expiry);

  // Replaces the deadline. A zero timeout stops the timer.
  void start(Duration timeout);
  void stop() {
    if (std::exchange(is_started_, false)) state_->deadline.reset();
  }

 private:
  struct State {
    EventLoop& loop;
    std::function<void()> on_expiry;
    std::optional<MonotonicTime> deadline;
    // When the current task is due. Earlier tasks, which a shorter timeout replaced, do nothing.
    std::optional<MonotonicTime> wake_time;
  };

  static void schedule_task(const std::shared_ptr<State>& state);

  std::shared_ptr<State> state_;
  // Saves a session without a timeout the cache miss on state_.
  bool is_started_ = false;
};

}  // namespace quorate
