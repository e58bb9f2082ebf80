#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "platform/epoll_event_loop.h"
#include "runtime/fiber.h"

namespace quorate {

// Threads that run blocking jobs for one event loop. Jobs start in submission order.
class WorkerPool {
 public:
  // thread_name has at most 15 characters.
  WorkerPool(EpollEventLoop& loop, std::size_t thread_count, const std::string& thread_name);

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

  // Calls job on a worker thread, and suspends the calling fiber until it has the result. job must
  // own its arguments, because the fiber can be unwound meanwhile.
  template <typename Job>
  auto call(Job job) {
    struct Outcome {
      Waiter waiter;
      std::optional<std::invoke_result_t<Job>> result;
    };
    const auto outcome = std::make_shared<Outcome>();
    submit(std::move(job), [outcome](auto result) {
      outcome->result = std::move(result);
      outcome->waiter.notify();
    });
    outcome->waiter.wait_until([&] { return outcome->result.has_value(); });
    return std::move(*outcome->result);
  }

 private:
  void enqueue(Task job);
  // Returns null once stop has been requested.
  Task wait_for_job();

  EpollEventLoop& loop_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  // Guarded by mutex_.
  std::deque<Task> jobs_;
  bool is_stopping_ = false;
  // Declared last, so that the threads are joined before the other members are destroyed.
  std::vector<std::jthread> threads_;
};

}  // namespace quorate
