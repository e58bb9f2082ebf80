#pragma once

#include <map>
#include <memory>
#include <tuple>

#include "base/mutex.h"
#include "txn/locks/lock_table.h"
#include "txn/poll_timer.h"

namespace quorate {

// The waiting lock requests of one writer. Only the first of each queue has to poll the lock table,
// so that thousands of waiters leave the holder its processor time. Thread-safe.
class LockWaiters {
 public:
  class Registration;

 private:
  // The name, position and serial number of a request.
  using Key = std::tuple<LockName, std::uint64_t, std::uint64_t>;

  Mutex mutex_;
  std::map<Key, Registration*> registrations_ ABSL_GUARDED_BY(mutex_);
};

// Belongs to the fiber that waits. Its destruction wakes the next waiter, if that becomes the
// first.
class LockWaiters::Registration {
 public:
  Registration(LockWaiters& waiters, const LockRequest& request, PollTimer& timer);
  Registration(const Registration&) = delete;
  Registration& operator=(const Registration&) = delete;
  ~Registration();

  [[nodiscard]] bool is_first() const;

 private:
  LockWaiters& waiters_;
  Key key_;
  EventLoop& loop_ = *find_current_loop();
  // A wake-up that has been posted holds a weak reference.
  std::shared_ptr<PollTimer*> timer_;
};

}  // namespace quorate
