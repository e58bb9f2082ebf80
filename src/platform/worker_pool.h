#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "platform/epoll_event_loop.h"
#include "platform/wake_policy.h"
#include "runtime/fiber.h"

namespace quorate {

// Threads that run blocking jobs for one event loop. Jobs start in submission order.
class WorkerPool {
 public:
  // thread_name has at most 15 characters. See WakePolicy for max_delay.
  WorkerPool(EpollEventLoop& loop, std::size_t thread_count, const std::string& thread_name,
             Duration max_delay = {});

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

  template <typename T>
  class Future {
   public:
    // Suspends the calling fiber until the job has ended.
    T take_result() {
      waiter_.wait_until([this] { return result_.has_value(); });
      return std::move(*result_);
    }

   private:
    friend WorkerPool;

    Waiter waiter_;
    std::optional<T> result_;
  };

  // Calls job on a worker thread. job must own its arguments, because it can outlive the caller.
  template <typename Job>
  auto start_job(Job job) {
    auto future = std::make_shared<Future<std::invoke_result_t<Job>>>();
    submit(std::move(job), [future](auto result) {
      future->result_ = std::move(result);
      future->waiter_.notify();
    });
    return future;
  }

  // Like start_job, but suspends the calling fiber until it has the result.
  template <typename Job>
  auto call(Job job) {
    return start_job(std::move(job))->take_result();
  }

 private:
  void enqueue(Task job);
  void wake_worker_if_needed(std::unique_lock<std::mutex> lock);
  void run_worker(std::condition_variable& wake_up);

  EpollEventLoop& loop_;
  // One for each thread.
  std::vector<std::condition_variable> wake_ups_;
  std::mutex mutex_;
  // Guarded by mutex_.
  std::deque<Task> jobs_;
  WakePolicy policy_;
  // A stack, because the thread that ran last has the most of its memory in the processor's cache.
  std::vector<std::condition_variable*> idle_workers_;
  bool is_stopping_ = false;
  // Declared last, so that the threads are joined before the other members are destroyed.
  std::vector<std::jthread> threads_;
};

}  // namespace quorate
