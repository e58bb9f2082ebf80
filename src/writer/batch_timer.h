#pragma once

#include <vector>

#include "protocol/node_context.h"

namespace quorate {

// Decides when a writer's votes, log entries and notices leave. They leave together, so that they
// share frames, and at most a few times per vote round trip: a batch is a frame to most storage
// nodes, and on a congested network larger batches are faster. See
// journal/decisions/separate-machines.md.
class BatchTimer {
 public:
  explicit BatchTimer(EventLoop& loop) : loop_(loop) {}

  void set_round_trip(Duration round_trip);

  // Runs task when the current batch closes: once the loop is idle (EventLoop::defer_until_idle)
  // and a fraction of the round trip has passed since the previous batch.
  void defer_task(Task task);

  [[nodiscard]] EventLoop& get_loop() const { return loop_; }

 private:
  void close_batch_when_due();
  void close_batch();

  EventLoop& loop_;
  Duration interval_{};
  MonotonicTime last_close_time_;
  std::vector<Task> tasks_;
};

// Runs a function once however often it was requested: at the end of the event loop iteration if a
// request was urgent, and otherwise when the batch closes.
class BatchedCall {
 public:
  BatchedCall(BatchTimer& timer, Task function)
      : timer_(timer),
        function_(std::move(function)),
        urgent_call_(timer.get_loop(), [this] { function_(); }) {}

  void request(bool is_urgent);

 private:
  BatchTimer& timer_;
  Task function_;
  DeferredCall urgent_call_;
  bool is_in_batch_ = false;
};

}  // namespace quorate
