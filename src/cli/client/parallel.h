#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <future>
#include <vector>

#include "base/result.h"

namespace quorate::client {

// Calls task with each index below task_count, each on its own thread. Returns the error of the
// lowest failed index, after all calls have finished.
inline Result<void> run_in_parallel(int task_count, absl::FunctionRef<Result<void>(int)> task) {
  std::vector<std::future<Result<void>>> futures;
  futures.reserve(task_count);
  for (int index = 0; index < task_count; ++index) {
    futures.push_back(std::async(std::launch::async, task, index));
  }
  for (auto& future : futures) {
    TRY(future.get());
  }
  return {};
}

// Calls task(worker_index, task_index) for each index below task_count, on up to worker_count
// threads. Starts no task after one has failed.
inline Result<void> run_on_workers(int worker_count, std::int64_t task_count,
                                   absl::FunctionRef<Result<void>(int, std::int64_t)> task) {
  std::atomic<std::int64_t> next_index = 0;
  const auto run_worker = [&](int worker_index) -> Result<void> {
    for (std::int64_t index = next_index++; index < task_count; index = next_index++) {
      if (Result<void> result = task(worker_index, index); !result) {
        next_index = task_count;
        return result;
      }
    }
    return {};
  };
  return run_in_parallel(static_cast<int>(std::min<std::int64_t>(worker_count, task_count)),
                         run_worker);
}

}  // namespace quorate::client
