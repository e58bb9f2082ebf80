#include "runtime/background.h"

#include <absl/cleanup/cleanup.h>

#include <memory>
#include <mutex>

#include "runtime/fiber.h"

namespace quorate {
namespace {

struct BackgroundCall {
  // Held while the job runs.
  std::mutex mutex;
  // Guarded by mutex.
  bool is_abandoned = false;
  // These two belong to the thread of the loop.
  bool is_finished = false;
  Waiter waiter;
};

}  // namespace

void call_in_background(absl::FunctionRef<void()> job) {
  EventLoop* const loop = find_current_loop();
  if (loop == nullptr) {
    job();
    return;
  }
  const auto call = std::make_shared<BackgroundCall>();
  const absl::Cleanup abandon_call = [&call] {
    const std::lock_guard lock(call->mutex);
    call->is_abandoned = true;
  };
  loop->run_in_background(
      [call, job] {
        const std::lock_guard lock(call->mutex);
        if (!call->is_abandoned) job();
      },
      [call] {
        call->is_finished = true;
        call->waiter.notify();
      });
  call->waiter.wait_until([&] { return call->is_finished; });
}

}  // namespace quorate
