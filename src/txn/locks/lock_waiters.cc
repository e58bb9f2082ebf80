#include "txn/locks/lock_waiters.h"

namespace quorate {

LockWaiters::Registration::Registration(LockWaiters& waiters, const LockRequest& request,
                                        PollTimer& timer)
    : waiters_(waiters),
      key_(request.name, request.position, request.serial_number),
      timer_(std::make_shared<PollTimer*>(&timer)) {
  const MutexLock lock(waiters_.mutex_);
  waiters_.registrations_.emplace(key_, this);
}

LockWaiters::Registration::~Registration() {
  const MutexLock lock(waiters_.mutex_);
  waiters_.registrations_.erase(key_);
  const LockName& name = std::get<LockName>(key_);
  const auto first = waiters_.registrations_.lower_bound({name, 0, 0});
  if (first == waiters_.registrations_.end() || first->first < key_ ||
      std::get<LockName>(first->first) != name)
    return;
  first->second->loop_.post([weak_timer = std::weak_ptr(first->second->timer_)] {
    if (const std::shared_ptr<PollTimer*> timer = weak_timer.lock()) (*timer)->end_sleep();
  });
}

bool LockWaiters::Registration::is_first() const {
  const MutexLock lock(waiters_.mutex_);
  return waiters_.registrations_.lower_bound({std::get<LockName>(key_), 0, 0})->second == this;
}

}  // namespace quorate
