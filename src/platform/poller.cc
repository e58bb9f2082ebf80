#include "platform/poller.h"

#include <sys/eventfd.h>

#include <span>
#include <system_error>
#include <thread>

#include "base/check.h"

namespace quorate {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kSpinTime = std::chrono::microseconds(50);
// The kernel adds its timer slack, by default another 50 microseconds.
constexpr Duration kPollInterval = std::chrono::microseconds(50);

}  // namespace

Poller::Poller()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)), wake_up_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  // Each write is a new edge, so the counter need not be read.
  CHECK(add(wake_up_event_.get_number(), EPOLLIN, nullptr).has_value());
}

Result<void> Poller::add(int descriptor, std::uint32_t events, PollHandler* handler) {
  epoll_event event{.events = events | EPOLLET, .data = {.ptr = handler}};
  if (epoll_ctl(epoll_.get_number(), EPOLL_CTL_ADD, descriptor, &event) == 0) return {};
  CHECK(errno == ENOSPC || errno == ENOMEM, "errno {}", errno);
  return make_error(ErrorCode::kConnectionFailure, "epoll_ctl failed: {}",
                    std::generic_category().message(errno));
}

void Poller::remove(int descriptor) {
  CHECK(epoll_ctl(epoll_.get_number(), EPOLL_CTL_DEL, descriptor, nullptr) == 0 || errno == ENOENT,
        "errno {}", errno);
}

void Poller::post(Task task) {
  const std::lock_guard lock(mutex_);
  if (queued_tasks_.empty()) has_tasks_ = true;
  queued_tasks_.push_back(std::move(task));
}

void Poller::wake_up() {
  if (is_blocked_ && has_tasks_ && is_blocked_.exchange(false)) {
    eventfd_write(wake_up_event_.get_number(), 1);
  }
}

std::size_t Poller::wait_for_events(WaitStrategy strategy) {
  if (strategy == WaitStrategy::kPollPeriodically && !has_tasks_) {
    std::this_thread::sleep_for(kPollInterval);
  } else if (strategy == WaitStrategy::kSpin) {
    if (const std::size_t event_count = spin_for_events()) return event_count;
  }
  if (has_tasks_) return collect_events(/*timeout_ms=*/0);
  is_blocked_ = true;
  const std::size_t event_count = collect_events(has_tasks_ ? 0 : -1);
  is_blocked_ = false;
  return event_count;
}

std::size_t Poller::spin_for_events() {
  const Clock::time_point start = Clock::now();
  std::chrono::nanoseconds spin_time{};
  std::size_t event_count = 0;
  while (!has_tasks_ && spin_time < kSpinTime) {
    event_count = collect_events(/*timeout_ms=*/0);
    if (event_count > 0) break;
    std::this_thread::yield();
    spin_time = Clock::now() - start;
  }
  spin_nanoseconds_ += spin_time.count();
  return event_count;
}

std::size_t Poller::collect_events(int timeout_ms) {
  // A stopped process gets EINTR when it continues, and must then see the input that has arrived.
  return TEMP_FAILURE_RETRY(epoll_wait(epoll_.get_number(), events_.data(),
                                       static_cast<int>(events_.size()), timeout_ms));
}

void Poller::dispatch(std::size_t event_count) {
  while (event_count > 0) {
    for (const epoll_event& event : std::span(events_).first(event_count)) {
      auto* const handler = static_cast<PollHandler*>(event.data.ptr);
      if (handler != nullptr) handler->handle_events(event.events);
    }
    event_count = event_count == events_.size() ? collect_events(/*timeout_ms=*/0) : 0;
  }
  if (!has_tasks_) return;
  {
    const std::lock_guard lock(mutex_);
    std::swap(running_tasks_, queued_tasks_);
    has_tasks_ = false;
  }
  for (Task& task : running_tasks_) {
    task();
  }
  running_tasks_.clear();
}

}  // namespace quorate
