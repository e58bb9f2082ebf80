#include "platform/worker_pool.h"

#include <pthread.h>

namespace quorate {

WorkerPool::WorkerPool(EpollEventLoop& loop, std::size_t thread_count,
                       const std::string& thread_name)
    : loop_(loop) {
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, thread_name] {
      pthread_setname_np(pthread_self(), thread_name.c_str());
      while (Task job = wait_for_job()) {
        job();
      }
    });
  }
}

WorkerPool::~WorkerPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  state_changed_.notify_all();
}

void WorkerPool::enqueue(Task job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
  }
  state_changed_.notify_one();
}

Task WorkerPool::wait_for_job() {
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
  if (is_stopping_) return nullptr;
  Task job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

}  // namespace quorate
