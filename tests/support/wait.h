#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <thread>

#include "base/result.h"

namespace quorate {

// Calls attempt until it succeeds or timeout has elapsed, and returns its last result.
inline Result<void> retry_until_success(std::chrono::duration<double> timeout,
                                        absl::FunctionRef<Result<void>()> attempt) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    Result<void> result = attempt();
    if (result || std::chrono::steady_clock::now() >= deadline) return result;
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

}  // namespace quorate
