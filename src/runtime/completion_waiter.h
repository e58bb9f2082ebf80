#pragma once

#include <optional>

#include "runtime/disk.h"
#include "runtime/fiber.h"

namespace quorate {

// Calls start with a Completion<T>, and suspends the current fiber until that has its result.
template <typename T, typename Start>
Result<T> wait_for_completion(Start start) {
  std::optional<Result<T>> outcome;
  Waiter waiter;
  start(Completion<T>([&](Result<T> result) {
    outcome = std::move(result);
    waiter.notify();
  }));
  waiter.wait_until([&] { return outcome.has_value(); });
  return std::move(*outcome);
}

}  // namespace quorate
