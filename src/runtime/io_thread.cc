#include "runtime/io_thread.h"

#include <pthread.h>

namespace quorate {

IoThread::IoThread() : thread_([this] { run(); }) {}

IoThread::~IoThread() {
  poller_.post([this] { is_stopping_ = true; });
  poller_.wake_up();
}

void IoThread::run() {
  pthread_setname_np(pthread_self(), "io");
  while (!is_stopping_) {
    if (const Duration nap = nap_time; nap > Duration::zero()) {
      std::this_thread::sleep_for(nap);
      if (poller_.poll()) continue;
    }
    poller_.wait(spin_time);
  }
}

}  // namespace quorate
