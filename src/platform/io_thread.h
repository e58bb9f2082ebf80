#pragma once

#include <atomic>
#include <thread>

#include "platform/poller.h"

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

  // Returns the thread's total CPU time, without spinning.
  [[nodiscard]] std::chrono::nanoseconds get_work_time();

 private:
  void run();

  Poller poller_;
  std::atomic<WaitStrategy> wait_strategy_ = WaitStrategy::kBlock;
  bool is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace quorate
