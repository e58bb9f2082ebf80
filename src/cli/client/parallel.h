#pragma once

#include <absl/functional/function_ref.h>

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

}  // namespace quorate::client
