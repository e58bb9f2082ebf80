#pragma once

#include <memory>
#include <optional>

#include "base/check.h"
#include "platform/epoll_event_loop.h"
#include "runtime/disk.h"

namespace quorate {

// Runs loop until is_satisfied returns true. Returns false if timeout elapses first.
[[nodiscard]] inline bool run_with_timeout(EpollEventLoop& loop,
                                           absl::FunctionRef<bool()> is_satisfied,
                                           Duration timeout = std::chrono::seconds(60)) {
  const auto is_timed_out = std::make_shared<bool>(false);
  loop.schedule(timeout, [is_timed_out] { *is_timed_out = true; });
  loop.run_until([&] { return *is_timed_out || is_satisfied(); });
  return !*is_timed_out;
}

// Keeps a request queued for the remaining lifetime of loop.
inline void saturate_loop(EpollEventLoop& loop) {
  loop.post_request([&loop] { saturate_loop(loop); });
}

// Calls start with a completion, and runs loop until that has been called.
template <typename T>
Result<T> await_completion(EpollEventLoop& loop, absl::FunctionRef<void(Completion<T>)> start) {
  std::optional<Result<T>> outcome;
  start([&](Result<T> result) { outcome.emplace(std::move(result)); });
  CHECK(!outcome, "the completion was called synchronously");
  CHECK(run_with_timeout(loop, [&] { return outcome.has_value(); }));
  return std::move(*outcome);
}

}  // namespace quorate
