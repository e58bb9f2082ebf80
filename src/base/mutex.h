#pragma once

#include <absl/base/thread_annotations.h>

#include <atomic>
#include <cstdint>

// Every file that uses a Mutex has its lock annotations checked.
#pragma clang diagnostic error "-Wthread-safety"

namespace quorate {

// A mutex for short critical sections. Unlike std::mutex, it polls before it blocks, and wakes all
// blocked threads together instead of one after the other. See journal/decisions/writer-threads.md.
class ABSL_LOCKABLE Mutex {
 public:
  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() {
    std::uint32_t expected = kUnlocked;
    if (!state_.compare_exchange_strong(expected, kLocked)) [[unlikely]] {
      wait_and_lock();
    }
  }

  // This and unlock are sequentially consistent, so a thread that has unlocked sees every atomic
  // store that preceded a failed try_lock.
  bool try_lock() ABSL_EXCLUSIVE_TRYLOCK_FUNCTION(true) {
    std::uint32_t expected = kUnlocked;
    return state_.compare_exchange_strong(expected, kLocked);
  }

  void unlock() ABSL_UNLOCK_FUNCTION() {
    if (state_.exchange(kUnlocked) == kContended) [[unlikely]] {
      wake_waiters();
    }
  }

 private:
  static constexpr std::uint32_t kUnlocked = 0;
  static constexpr std::uint32_t kLocked = 1;
  // Locked, and a thread may be blocked.
  static constexpr std::uint32_t kContended = 2;

  void wait_and_lock();
  void wake_waiters();

  std::atomic<std::uint32_t> state_ = kUnlocked;
};

// The holder must not suspend its fiber.
class ABSL_SCOPED_LOCKABLE MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : mutex_(mutex) {
    mutex.lock();
  }
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;
  ~MutexLock() ABSL_UNLOCK_FUNCTION() { mutex_.unlock(); }

 private:
  Mutex& mutex_;
};

}  // namespace quorate
