#include "base/mutex.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <boost/smart_ptr/detail/sp_thread_pause.hpp>
#include <chrono>
#include <climits>
#include <thread>

namespace quorate {
namespace {

// Covers the critical section of one transaction.
constexpr std::chrono::microseconds kSpinTime{10};
// Covers that of a batch. Until then a waiter polls, but offers its core to any runnable thread.
constexpr std::chrono::microseconds kPollTime{1000};

}  // namespace

void Mutex::wait_and_lock() ABSL_NO_THREAD_SAFETY_ANALYSIS {
  using Clock = std::chrono::steady_clock;
  while (true) {
    const Clock::time_point start = Clock::now();
    for (Clock::duration elapsed{}; elapsed < kPollTime; elapsed = Clock::now() - start) {
      if (state_.load(std::memory_order_relaxed) == kUnlocked && try_lock()) return;
      elapsed < kSpinTime ? boost::detail::sp_thread_pause() : std::this_thread::yield();
    }
    if (state_.exchange(kContended, std::memory_order_acquire) == kUnlocked) return;
    syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, kContended, nullptr);
  }
}

void Mutex::wake_waiters() {
  syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, INT_MAX);
}

}  // namespace quorate
