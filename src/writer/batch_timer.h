#pragma once

#include <functional>
#include <vector>

#include "protocol/node_context.h"

namespace quorate {

// Decides when a writer's votes, log entries, notices, claims and sync_logs requests leave. They
// leave together, in one frame per storage node. A lightly loaded writer closes up to four batches
// per vote round trip. A loaded one closes a batch when the votes of the previous one arrive, so
// that their log entry does not wait. See journal/decisions/batch-pacing.md.
class BatchTimer {
 public:
  // A longer interval saves CPU time and costs latency, so a writer is loaded only while both
  // conditions hold.
  struct LoadConditions {
    // This many attempts win per round trip, or per 2 ms if that is shorter.
    double min_attempt_count = 4;
    // Must be thread-safe.
    std::function<bool()> is_cpu_bound = [] { return true; };
  };

  explicit BatchTimer(EventLoop& loop) : loop_(loop) {}

  void set_load_conditions(LoadConditions conditions) { load_conditions_ = std::move(conditions); }

  // Call for each attempt that reaches a quorum, with the mean duration of a vote round.
  void set_round_trip(Duration round_trip);

  [[nodiscard]] bool is_loaded() const;

  // Runs task when the current batch closes: once the loop is idle (EventLoop::defer_until_idle)
  // and the batch interval has passed since the previous batch.
  void defer_task(Task task);

  // Closes the current batch at the end of the event loop iteration.
  void expedite_batch() { close_batch_.request(); }

 private:
  [[nodiscard]] double get_recent_attempt_count(MonotonicTime now) const;
  [[nodiscard]] MonotonicTime get_close_time() const;
  void request_check();
  void close_batch_when_due();
  void close_batch();

  EventLoop& loop_;
  DeferredCall close_batch_{loop_, [this] { close_batch(); }};
  std::vector<Task> tasks_;
  LoadConditions load_conditions_;
  Duration round_trip_{};
  // The attempts that have reached a quorum, decayed until last_quorum_time_.
  double recent_attempt_count_ = 0;
  MonotonicTime last_quorum_time_;
  MonotonicTime last_close_time_;
  // The earliest pending timer.
  MonotonicTime timer_deadline_ = MonotonicTime::max();
  // An attempt has reached a quorum since last_close_time_.
  bool has_accepted_attempt_ = false;
  bool is_check_requested_ = false;
};

// Runs a function when the batch closes, once however often it was requested.
class BatchedCall {
 public:
  BatchedCall(BatchTimer& timer, Task function) : timer_(timer), function_(std::move(function)) {}

  // An urgent request closes the batch at the end of the event loop iteration.
  void request(bool is_urgent);

  // Like request, but is urgent only on a writer that is not loaded.
  void request_soon() { request(/*is_urgent=*/!timer_.is_loaded()); }

 private:
  BatchTimer& timer_;
  Task function_;
  bool is_in_batch_ = false;
};

}  // namespace quorate
