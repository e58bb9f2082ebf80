#include "base/mutex.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <boost/smart_ptr/detail/sp_thread_pause.hpp>
#include <chrono>
#include <climits>

namespace quorate {
namespace {

// About what it costs to block a thread and wake it.
constexpr std::chrono::microseconds kSpinTime{30};

}  // namespace

void Mutex::wait_and_lock() {
  using Clock = std::chrono::steady_clock;
  while (true) {
    for (const auto deadline = Clock::now() + kSpinTime; Clock::now() < deadline;) {
      if (state_.load(std::memory_order_relaxed) == kUnlocked && try_lock()) return;
      boost::detail::sp_thread_pause();
    }
    if (state_.exchange(kContended, std::memory_order_acquire) == kUnlocked) return;
    syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, kContended, nullptr);
  }
}

void Mutex::wake_waiters() {
  syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, INT_MAX);
}

}  // namespace quorate
