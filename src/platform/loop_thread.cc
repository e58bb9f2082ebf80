#include "platform/loop_thread.h"

#include <pthread.h>

#include <future>

#include "platform/heap_prefaulter.h"

namespace quorate {

LoopThread::LoopThread(const char* name, std::size_t core_count) {
  std::promise<void> promise;
  const std::future<void> loop_creation = promise.get_future();
  thread_ = std::thread([this, name, core_count, promise = std::move(promise)]() mutable {
    pthread_setname_np(pthread_self(), name);
    enable_heap_prefaulting();
    loop_ = std::make_unique<EpollEventLoop>(core_count);
    promise.set_value();
    loop_->run_until([this] { return is_stopping_; });
  });
  loop_creation.wait();
}

void LoopThread::stop() {
  if (!thread_.joinable()) return;
  loop_->post([this] { is_stopping_ = true; });
  thread_.join();
}

}  // namespace quorate
