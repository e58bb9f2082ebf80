#include "platform/epoll_event_loop.h"

#include <sys/timerfd.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <deque>
#include <optional>
#include <random>
#include <thread>
#include <tuple>
#include <variant>
#include <vector>

#include "platform/io_scheduler.h"
#include "platform/signal_watch.h"
#include "runtime/fiber.h"
#include "runtime/hybrid_clock.h"

namespace quorate {
namespace {

constexpr std::size_t kFiberStackBytes = std::size_t{8} << 20U;

// See journal/decisions/commit-path.md.
constexpr Duration kRequestBudget = std::chrono::microseconds(150);
constexpr Duration kMaxIdleTaskDelay = std::chrono::milliseconds(1);
// Queued requests get this many times the duration of a time slice before the next one starts.
constexpr int kRequestTimePerSlice = 3;

struct Timer {
  MonotonicTime deadline;
  // Orders timers with equal deadlines, and tells which iteration scheduled this one.
  std::uint64_t sequence = 0;
  Task task;
};

constexpr auto kExpiresLater = [](const Timer& left, const Timer& right) {
  return std::tie(left.deadline, left.sequence) > std::tie(right.deadline, right.sequence);
};

MonotonicTime read_boot_clock() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return MonotonicTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000));
}

std::mt19937_64 create_random_generator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

// Returns false if queue is empty.
bool run_first_task(std::deque<Task>& queue) {
  if (queue.empty()) return false;
  Task task = std::move(queue.front());
  queue.pop_front();
  task();
  return true;
}

WallTime read_system_clock() {
  return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

HybridClock& get_process_clock() {
  static HybridClock clock;
  return clock;
}

}  // namespace

class EpollEventLoop::State {
 public:
  State(EpollEventLoop& loop, std::size_t core_count) : io_scheduler(loop, core_count) {
    CHECK(poller.add(alarm_.get_number(), EPOLLIN, nullptr).has_value());
  }

  void add_timer(MonotonicTime deadline, Task task) {
    timers_.push_back({deadline, next_timer_sequence_++, std::move(task)});
    std::ranges::push_heap(timers_, kExpiresLater);
  }

  void run_iteration() {
    const std::uint64_t sequence_limit = next_timer_sequence_;
    const bool has_continuation = !continuation_tasks.empty();
    const MonotonicTime now = collect_input();
    const auto run_ready_tasks = [&] {
      while (run_first_task(posted_tasks) || run_first_timer(now, sequence_limit) ||
             run_first_task(deferred_tasks) || run_first_task(output_tasks)) {
      }
    };
    // Without a backlog, one batch of output can serve messages and requests alike.
    if (is_saturated) run_ready_tasks();
    run_requests();
    if (!is_saturated || now >= idle_task_deadline_) {
      std::ranges::move(std::exchange(idle_tasks_, {}), std::back_inserter(deferred_tasks));
    }
    run_ready_tasks();
    if (has_continuation && run_continuation_if_due()) run_ready_tasks();
  }

  void add_idle_task(Task task) {
    if (!is_saturated && request_tasks.empty()) {
      deferred_tasks.push_back(std::move(task));
      return;
    }
    if (idle_tasks_.empty()) idle_task_deadline_ = read_boot_clock() + kMaxIdleTaskDelay;
    idle_tasks_.push_back(std::move(task));
  }

  Poller poller;
  std::optional<SignalWatch> signal_watch;
  const std::thread::id thread_id = std::this_thread::get_id();
  std::deque<Task> posted_tasks;
  std::deque<Task> continuation_tasks;
  std::deque<Task> deferred_tasks;
  std::deque<Task> output_tasks;
  std::deque<Task> request_tasks;
  std::atomic<bool> is_saturated = false;
  std::vector<const EpollEventLoop*> request_loops;
  // Declared after what its threads use.
  IoScheduler io_scheduler;

 private:
  // Returns a time such that all input that preceded it has been handled. Timers are compared with
  // it, so that a timeout does not overtake the reply that it waits for.
  MonotonicTime collect_input() {
    MonotonicTime now = read_boot_clock();
    if (is_idle(now)) {
      arm_alarm(now);
      poller.wait(io_scheduler.get_loop_wait_strategy());
      now = read_boot_clock();
      if (has_due_timer(now)) poller.poll();
    } else {
      poller.poll();
    }
    io_scheduler.record_iteration(now, is_saturated);
    return now;
  }

  void run_requests() {
    while (run_first_task(posted_tasks)) {
    }
    const MonotonicTime deadline = read_boot_clock() + kRequestBudget;
    while (run_first_task(request_tasks)) {
      while (run_first_task(posted_tasks)) {
      }
      if (read_boot_clock() >= deadline) break;
    }
    is_saturated = !request_tasks.empty();
  }

  bool run_continuation_if_due() {
    const MonotonicTime start_time = read_boot_clock();
    if (is_saturated && start_time < next_continuation_time_) return false;
    run_first_task(continuation_tasks);
    const MonotonicTime end_time = read_boot_clock();
    next_continuation_time_ = end_time + kRequestTimePerSlice * (end_time - start_time);
    return true;
  }

  [[nodiscard]] bool is_idle(MonotonicTime now) const {
    return posted_tasks.empty() && deferred_tasks.empty() && output_tasks.empty() &&
           request_tasks.empty() && idle_tasks_.empty() && continuation_tasks.empty() &&
           !has_due_timer(now);
  }

  [[nodiscard]] bool has_due_timer(MonotonicTime now) const {
    return !timers_.empty() && timers_.front().deadline <= now;
  }

  bool run_first_timer(MonotonicTime now, std::uint64_t sequence_limit) {
    if (!has_due_timer(now) || timers_.front().sequence >= sequence_limit) return false;
    std::ranges::pop_heap(timers_, kExpiresLater);
    Task task = std::move(timers_.back().task);
    timers_.pop_back();
    task();
    return true;
  }

  // Arming costs a system call, so it happens only before blocking, and only for an earlier time.
  void arm_alarm(MonotonicTime now) {
    if (timers_.empty()) return;
    if (alarm_deadline_ > now && alarm_deadline_ <= timers_.front().deadline) return;
    alarm_deadline_ = timers_.front().deadline;
    const std::int64_t microseconds = alarm_deadline_.time_since_epoch().count();
    const itimerspec setting{.it_value = {.tv_sec = microseconds / 1'000'000,
                                          .tv_nsec = microseconds % 1'000'000 * 1000}};
    timerfd_settime(alarm_.get_number(), TFD_TIMER_ABSTIME, &setting, nullptr);
  }

  std::vector<Task> idle_tasks_;
  MonotonicTime idle_task_deadline_;
  MonotonicTime next_continuation_time_;
  // A heap whose front expires first.
  std::vector<Timer> timers_;
  std::uint64_t next_timer_sequence_ = 0;
  FileDescriptor alarm_{timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)};
  MonotonicTime alarm_deadline_;
};

EpollEventLoop::EpollEventLoop(std::size_t core_count)
    : state_(std::make_unique<State>(*this, core_count)) {}

EpollEventLoop::~EpollEventLoop() = default;

MonotonicTime EpollEventLoop::get_time() const {
  return read_boot_clock();
}

WallTime EpollEventLoop::get_wall_time() const {
  const WallTime system_time = read_system_clock();
  return get_process_clock().get_time(system_time, get_time());
}

void EpollEventLoop::advance_wall_time(WallTime time) {
  get_process_clock().advance_to(time, read_system_clock(), get_time());
}

WallTime EpollEventLoop::get_system_time() const {
  return read_system_clock();
}

void EpollEventLoop::set_reference_time(WallTime time, MonotonicTime read_time) {
  get_process_clock().set_reference(time, read_time);
}

std::uint64_t EpollEventLoop::generate_random() {
  thread_local std::mt19937_64 generator = create_random_generator();
  return generator();
}

bool EpollEventLoop::is_current_thread() const {
  return std::this_thread::get_id() == state_->thread_id;
}

void EpollEventLoop::post(Task task) {
  if (is_current_thread()) {
    state_->posted_tasks.push_back(std::move(task));
  } else {
    post_from_any_thread(std::move(task));
  }
}

void EpollEventLoop::defer(Task task) {
  state_->deferred_tasks.push_back(std::move(task));
}

void EpollEventLoop::defer_until_idle(Task task) {
  if (std::ranges::any_of(state_->request_loops, &EpollEventLoop::is_saturated)) {
    schedule(kMaxIdleTaskDelay, std::move(task));
  } else {
    state_->add_idle_task(std::move(task));
  }
}

void EpollEventLoop::add_request_loop(const EpollEventLoop& other) {
  state_->request_loops.push_back(&other);
}

void EpollEventLoop::post_request(Task task) {
  state_->request_tasks.push_back(std::move(task));
}

bool EpollEventLoop::is_saturated() const {
  return state_->is_saturated;
}

void EpollEventLoop::schedule(Duration delay, Task task) {
  const MonotonicTime now = get_time();
  state_->add_timer(now + std::clamp(delay, Duration::zero(), MonotonicTime::max() - now),
                    std::move(task));
}

void EpollEventLoop::post_continuation(Task task) {
  state_->continuation_tasks.push_back(std::move(task));
}

void EpollEventLoop::run_in_background(Task job, Task completion) {
  get_io_scheduler()
      .get_worker_pool(IoScheduler::JobKind::kComputation)
      .submit(
          [job = std::move(job)]() mutable {
            job();
            return std::monostate();
          },
          [completion = std::move(completion)](std::monostate) mutable { completion(); });
}

void EpollEventLoop::defer_output(Task task) {
  state_->output_tasks.push_back(std::move(task));
}

void EpollEventLoop::post_from_any_thread(Task task) {
  state_->poller.post(std::move(task));
  state_->poller.wake_up();
}

void EpollEventLoop::handle_signals(std::initializer_list<int> signals, Task task) {
  state_->signal_watch.emplace(state_->poller, signals, [this, task = std::move(task)]() mutable {
    state_->signal_watch->unblock_signals();
    if (task) post(std::exchange(task, nullptr));
  });
}

void EpollEventLoop::run_until(absl::FunctionRef<bool()> is_finished) {
  while (!is_finished()) {
    state_->run_iteration();
  }
}

void EpollEventLoop::run_on_fiber(Task body) {
  bool has_returned = false;
  FiberGroup fibers(*this, kFiberStackBytes);
  fibers.spawn([&] {
    body();
    has_returned = true;
  });
  run_until([&] { return has_returned; });
}

Poller& EpollEventLoop::get_poller() {
  return state_->poller;
}

IoScheduler& EpollEventLoop::get_io_scheduler() {
  return state_->io_scheduler;
}

}  // namespace quorate
