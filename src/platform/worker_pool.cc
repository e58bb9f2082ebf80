#include "platform/worker_pool.h"

#include <pthread.h>

namespace quorate {

WorkerPool::WorkerPool(EpollEventLoop& loop, std::size_t thread_count,
                       const std::string& thread_name, Duration max_delay)
    : loop_(loop), wake_ups_(thread_count), policy_(max_delay) {
  for (std::condition_variable& wake_up : wake_ups_) {
    threads_.emplace_back([this, thread_name, &wake_up] {
      pthread_setname_np(pthread_self(), thread_name.c_str());
      run_worker(wake_up);
    });
  }
}

WorkerPool::~WorkerPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  for (std::condition_variable* const worker : idle_workers_) {
    worker->notify_one();
  }
}

void WorkerPool::enqueue(Task job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  wake_worker_if_needed(std::move(lock));
}

void WorkerPool::wake_worker_if_needed(std::unique_lock<std::mutex> lock) {
  if (jobs_.empty() || idle_workers_.empty()) return;
  const MonotonicTime now = loop_.get_time();
  if (!policy_.needs_thread(jobs_.size(), wake_ups_.size() - idle_workers_.size(), now)) return;
  policy_.record_start(now);
  std::condition_variable* const worker = idle_workers_.back();
  idle_workers_.pop_back();
  lock.unlock();
  worker->notify_one();
}

void WorkerPool::run_worker(std::condition_variable& wake_up) {
  for (std::unique_lock lock(mutex_); !is_stopping_;) {
    if (jobs_.empty()) {
      idle_workers_.push_back(&wake_up);
      wake_up.wait(
          lock, [&] { return is_stopping_ || std::ranges::count(idle_workers_, &wake_up) == 0; });
      continue;
    }
    Task job = std::move(jobs_.front());
    jobs_.pop_front();
    const MonotonicTime start_time = loop_.get_time();
    policy_.record_start(start_time);
    wake_worker_if_needed(std::move(lock));
    std::exchange(job, nullptr)();
    lock = std::unique_lock(mutex_);
    policy_.record_duration(loop_.get_time() - start_time);
  }
}

}  // namespace quorate
