#pragma once

#include <atomic>
#include <thread>

#include "runtime/poller.h"

namespace quorate {

// A thread that serves one Poller.
class IoThread {
 public:
  IoThread() = default;

  // Finishes the queued tasks.
  ~IoThread();

  // Does nothing if the thread is running.
  void start();

  [[nodiscard]] Poller& get_poller() { return poller_; }

  // Takes effect after the current wait.
  void set_wait_strategy(WaitStrategy strategy) { wait_strategy_ = strategy; }

  // Returns the time not spent waiting since the previous call.
  std::chrono::nanoseconds take_busy_time() {
    return std::chrono::nanoseconds(busy_nanoseconds_.exchange(0));
  }

 private:
  void run();

  Poller poller_;
  std::atomic<WaitStrategy> wait_strategy_ = WaitStrategy::kBlock;
  std::atomic<std::int64_t> busy_nanoseconds_ = 0;
  bool is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace quorate
