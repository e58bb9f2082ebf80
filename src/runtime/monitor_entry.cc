#include "runtime/monitor_entry.h"

#include <deque>
#include <memory>
#include <utility>

#include "runtime/fiber.h"

namespace quorate {
namespace {

// An idle loop completes this many iterations in microseconds, and a busy one in a millisecond.
constexpr int kMaxPollCount = 8;
// The transactions that wait can overtake each other.
constexpr std::size_t kMaxWaiterCount = 4;

// The fibers of one thread that have found a monitor locked. Each fiber that gets it wakes the next
// one, and so does each iteration of the loop.
class EntryQueue {
 public:
  void enter(Monitor& monitor) {
    for (bool is_retry = false; !monitor.try_hold(); is_retry = true) {
      if (poll_count_ >= kMaxPollCount || waiters_.size() >= kMaxWaiterCount) {
        Monitor::exchange_held(&monitor);
        break;
      }
      const auto waiter = std::make_shared<Waiter>();
      waiters_.insert(is_retry ? waiters_.begin() : waiters_.end(), waiter);
      if (!std::exchange(is_polling_, true)) schedule_poll(*find_current_loop());
      waiter->wait();
    }
    poll_count_ = 0;
    wake_first_fiber();
  }

 private:
  void schedule_poll(EventLoop& loop) {
    loop.schedule(Duration::zero(), [this, &loop] {
      is_polling_ = !waiters_.empty();
      if (!is_polling_) return;
      ++poll_count_;
      wake_first_fiber();
      schedule_poll(loop);
    });
  }

  void wake_first_fiber() {
    if (waiters_.empty()) return;
    waiters_.front()->notify();
    waiters_.pop_front();
  }

  // Shared, because a waiting fiber can be unwound.
  std::deque<std::shared_ptr<Waiter>> waiters_;
  // Since a fiber last got the monitor.
  int poll_count_ = 0;
  bool is_polling_ = false;
};

}  // namespace

void enter_monitor(Monitor& monitor) {
  thread_local EntryQueue queue;
  if (!monitor.is_held()) queue.enter(monitor);
}

}  // namespace quorate
