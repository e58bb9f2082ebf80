#include "platform/io_thread.h"

#include <pthread.h>

#include "runtime/machine.h"

namespace quorate {

IoThread::~IoThread() {
  poller_.post([this] { is_stopping_ = true; });
  poller_.wake_up();
}

void IoThread::start() {
  if (!thread_.joinable()) thread_ = std::jthread([this] { run(); });
}

std::chrono::nanoseconds IoThread::get_work_time() {
  if (!thread_.joinable()) return {};
  return read_cpu_time(thread_.native_handle()) - poller_.get_spin_time();
}

void IoThread::run() {
  pthread_setname_np(pthread_self(), "io");
  while (!is_stopping_) {
    poller_.wait(wait_strategy_);
  }
}

}  // namespace quorate
