#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "runtime/asio_event_loop.h"

namespace quorate {

// Threads that run blocking jobs for one event loop. Jobs start in submission order.
class WorkerPool {
 public:
  // thread_name has at most 15 characters.
  WorkerPool(AsioEventLoop& loop, std::size_t thread_count, const std::string& thread_name);

  // Waits for running jobs and discards the others.
  ~WorkerPool();

  // Calls job on a worker thread, then completion(result of job) on the loop.
  template <typename Job, typename Handler>
  void submit(Job job, Handler completion) {
    enqueue([this, job = std::move(job), completion = std::move(completion)]() mutable {
      loop_.post_from_any_thread([result = job(), completion = std::move(completion)]() mutable {
        completion(std::move(result));
      });
    });
  }

 private:
  void enqueue(Task job);
  // Returns null once stop has been requested.
  Task wait_for_job();

  AsioEventLoop& loop_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  // Guarded by mutex_.
  std::deque<Task> jobs_;
  bool is_stopping_ = false;
  // Declared last, so that the threads are joined before the other members are destroyed.
  std::vector<std::jthread> threads_;
};

}  // namespace quorate
