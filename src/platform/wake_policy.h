#pragma once

#include <algorithm>

#include "runtime/event_loop.h"

namespace quorate {

// Decides whether queued jobs need another thread. Waking one costs about as much as a short job,
// so a burst of those is left to the threads that are awake (journal/decisions/storage-cpu.md).
class WakePolicy {
 public:
  // With a max_delay of zero, every job gets a thread at once.
  explicit WakePolicy(Duration max_delay) : max_delay_(max_delay), mean_duration_(max_delay) {}

  // Call when a thread is woken, and when it starts a job.
  void record_start(MonotonicTime now) { last_start_time_ = now; }

  // A rare long job does not make the others count as long.
  void record_duration(Duration duration) {
    mean_duration_ = (7 * mean_duration_ + std::min(duration, 4 * max_delay_)) / 8;
  }

  [[nodiscard]] bool needs_thread(std::size_t queued_count, std::size_t awake_count,
                                  MonotonicTime now) const {
    return now - last_start_time_ >= max_delay_ ||
           queued_count * mean_duration_ >= awake_count * max_delay_;
  }

 private:
  Duration max_delay_;
  Duration mean_duration_;
  MonotonicTime last_start_time_;
};

}  // namespace quorate
