#include "runtime/io_thread.h"

#include <pthread.h>

namespace quorate {

IoThread::~IoThread() {
  poller_.post([this] { is_stopping_ = true; });
  poller_.wake_up();
}

void IoThread::start() {
  if (!thread_.joinable()) thread_ = std::jthread([this] { run(); });
}

void IoThread::run() {
  pthread_setname_np(pthread_self(), "io");
  while (!is_stopping_) {
    const auto start = std::chrono::steady_clock::now();
    const std::chrono::nanoseconds wait_time = poller_.wait(wait_strategy_);
    busy_nanoseconds_ += (std::chrono::steady_clock::now() - start - wait_time).count();
  }
}

}  // namespace quorate
