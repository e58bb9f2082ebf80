#pragma once

#include <thread>

#include "runtime/poller.h"

namespace quorate {

// A thread that serves one Poller.
class IoThread {
 public:
  IoThread();

  // Discards queued tasks.
  ~IoThread();

  [[nodiscard]] Poller& get_poller() { return poller_; }

  // Experiment: see journal/io-threads.md.
  std::atomic<Duration> spin_time{};
  std::atomic<Duration> nap_time{};

 private:
  void run();

  Poller poller_;
  bool is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace quorate
