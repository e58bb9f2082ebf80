#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <mutex>
#include <vector>

#include "platform/io_policy.h"
#include "runtime/event_loop.h"
#include "runtime/file.h"

namespace quorate {

class PollHandler {
 public:
  virtual ~PollHandler() = default;

  // events is an epoll mask. Must not destroy any handler.
  virtual void handle_events(std::uint32_t events) = 0;
};

// The input of one thread: edge-triggered descriptor events, and tasks from other threads. Only
// that thread may call poll and wait. The other functions are thread-safe.
class Poller {
 public:
  Poller();

  // Reports the current readiness of descriptor, and every later change. handler must outlive a
  // call of poll or wait that is running when descriptor is removed or closed. Fails if the kernel
  // lacks memory, or at the limit fs.epoll.max_user_watches.
  Result<void> add(int descriptor, std::uint32_t events, PollHandler* handler);
  // Has no effect after a failed add.
  void remove(int descriptor);

  // Queues task without waking the thread, so that a batch of tasks needs only one wake_up.
  void post(Task task);

  // Ends wait, if tasks are queued. Makes a system call only if the thread is blocked.
  void wake_up();

  // Handles the ready events, then runs the queued tasks.
  void poll() { dispatch(collect_events(/*timeout_ms=*/0)); }

  // Like poll, but first waits for an event or a task.
  void wait(WaitStrategy strategy) { dispatch(wait_for_events(strategy)); }

  // Returns the total time that wait has spent spinning.
  [[nodiscard]] std::chrono::nanoseconds get_spin_time() const {
    return std::chrono::nanoseconds(spin_nanoseconds_);
  }

 private:
  // These return the number of events that they have stored in events_.
  std::size_t wait_for_events(WaitStrategy strategy);
  std::size_t spin_for_events();
  std::size_t collect_events(int timeout_ms);

  void dispatch(std::size_t event_count);

  FileDescriptor epoll_;
  FileDescriptor wake_up_event_;
  std::array<epoll_event, 512> events_{};
  std::vector<Task> running_tasks_;
  std::atomic<std::int64_t> spin_nanoseconds_ = 0;

  std::mutex mutex_;
  // Guarded by mutex_.
  std::vector<Task> queued_tasks_;
  // wait sets is_blocked_ and then reads has_tasks_, and other threads do the reverse, so at least
  // one side sees the other's write.
  std::atomic<bool> has_tasks_ = false;
  std::atomic<bool> is_blocked_ = false;
};

// Calls callback on the thread of poller when descriptor becomes ready. Use only on that thread.
class DescriptorWatch final : private PollHandler {
 public:
  DescriptorWatch(Poller& poller, int descriptor, std::uint32_t events, Task callback)
      : poller_(poller),
        descriptor_(descriptor),
        callback_(std::move(callback)),
        status_(poller.add(descriptor, events, this)) {}
  DescriptorWatch(const DescriptorWatch&) = delete;
  DescriptorWatch& operator=(const DescriptorWatch&) = delete;
  ~DescriptorWatch() override { poller_.remove(descriptor_); }

  // After an error, callback is never called.
  [[nodiscard]] Result<void> get_status() const { return status_; }

 private:
  void handle_events(std::uint32_t /*events*/) override { callback_(); }

  Poller& poller_;
  int descriptor_;
  Task callback_;
  Result<void> status_;
};

}  // namespace quorate
