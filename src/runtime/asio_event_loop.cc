#include "runtime/asio_event_loop.h"

#include <algorithm>
#include <array>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <ctime>
#include <deque>
#include <optional>
#include <random>
#include <tuple>
#include <vector>

#include "runtime/fiber.h"
#include "runtime/send_thread.h"

namespace quorate {
namespace {

namespace asio = boost::asio;

constexpr std::size_t kFiberStackBytes = std::size_t{8} << 20U;

// See journal/commit-path.md.
constexpr Duration kRequestBudget = std::chrono::microseconds(150);
constexpr Duration kSaturationHoldTime = std::chrono::milliseconds(2);
constexpr Duration kMaxIdleTaskDelay = std::chrono::milliseconds(1);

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

}  // namespace

class AsioEventLoop::State {
 public:
  void add_timer(MonotonicTime deadline, Task task) {
    timers_.push_back({deadline, next_timer_sequence_++, std::move(task)});
    std::ranges::push_heap(timers_, kExpiresLater);
  }

  void run_iteration() {
    const std::uint64_t sequence_limit = next_timer_sequence_;
    if (is_idle()) {
      arm_alarm();
      io_context.run_one();
    }
    // Read first, so that all input that precedes a timeout is handled before that timeout.
    const MonotonicTime now = read_boot_clock();
    io_context.poll();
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
  }

  void add_idle_task(Task task) {
    if (!is_saturated && request_tasks.empty()) {
      deferred_tasks.push_back(std::move(task));
      return;
    }
    if (idle_tasks_.empty()) idle_task_deadline_ = read_boot_clock() + kMaxIdleTaskDelay;
    idle_tasks_.push_back(std::move(task));
  }

  // Other threads only post, so sockets need no locks.
  asio::io_context io_context{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO};
  std::mt19937_64 random = create_random_generator();
  std::deque<Task> posted_tasks;
  std::deque<Task> deferred_tasks;
  std::deque<Task> output_tasks;
  std::deque<Task> request_tasks;
  bool is_saturated = false;
  bool was_recently_saturated = false;
  // By PeerKind, so that frames to nodes do not wait behind replies to clients.
  std::array<std::optional<SendThread>, 2> send_threads;

 private:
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
    if (is_saturated) saturation_end_ = deadline + kSaturationHoldTime;
    was_recently_saturated = deadline < saturation_end_;
  }

  [[nodiscard]] bool is_idle() const {
    return posted_tasks.empty() && deferred_tasks.empty() && output_tasks.empty() &&
           request_tasks.empty() && idle_tasks_.empty() &&
           (timers_.empty() || timers_.front().deadline > read_boot_clock());
  }

  bool run_first_timer(MonotonicTime now, std::uint64_t sequence_limit) {
    if (timers_.empty() || timers_.front().deadline > now ||
        timers_.front().sequence >= sequence_limit) {
      return false;
    }
    std::ranges::pop_heap(timers_, kExpiresLater);
    Task task = std::move(timers_.back().task);
    timers_.pop_back();
    task();
    return true;
  }

  // Arming costs a system call, so it happens only before blocking, and only for an earlier time.
  void arm_alarm() {
    if (timers_.empty() || timers_.front().deadline >= alarm_deadline_) return;
    alarm_deadline_ = timers_.front().deadline;
    alarm_.expires_after(alarm_deadline_ - read_boot_clock());
    alarm_.async_wait([this](boost::system::error_code error) {
      if (!error) alarm_deadline_ = MonotonicTime::max();
    });
  }

  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{io_context.get_executor()};
  std::vector<Task> idle_tasks_;
  MonotonicTime idle_task_deadline_;
  MonotonicTime saturation_end_;
  // A heap whose front expires first.
  std::vector<Timer> timers_;
  std::uint64_t next_timer_sequence_ = 0;
  asio::steady_timer alarm_{io_context};
  MonotonicTime alarm_deadline_ = MonotonicTime::max();
};

AsioEventLoop::AsioEventLoop() : state_(std::make_unique<State>()) {}

AsioEventLoop::~AsioEventLoop() = default;

MonotonicTime AsioEventLoop::get_time() const {
  return read_boot_clock();
}

WallTime AsioEventLoop::get_wall_time() const {
  return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

std::uint64_t AsioEventLoop::generate_random() {
  return state_->random();
}

void AsioEventLoop::post(Task task) {
  state_->posted_tasks.push_back(std::move(task));
}

void AsioEventLoop::defer(Task task) {
  state_->deferred_tasks.push_back(std::move(task));
}

void AsioEventLoop::defer_until_idle(Task task) {
  state_->add_idle_task(std::move(task));
}

void AsioEventLoop::post_request(Task task) {
  state_->request_tasks.push_back(std::move(task));
}

bool AsioEventLoop::is_saturated() const {
  return state_->is_saturated;
}

SendThread* AsioEventLoop::find_send_thread(PeerKind peer_kind) {
  if (!state_->was_recently_saturated) return nullptr;
  std::optional<SendThread>& thread = state_->send_threads.at(static_cast<std::size_t>(peer_kind));
  return thread ? &*thread : &thread.emplace(*this);
}

void AsioEventLoop::schedule(Duration delay, Task task) {
  const MonotonicTime now = get_time();
  state_->add_timer(now + std::clamp(delay, Duration::zero(), MonotonicTime::max() - now),
                    std::move(task));
}

void AsioEventLoop::defer_output(Task task) {
  state_->output_tasks.push_back(std::move(task));
}

void AsioEventLoop::post_from_any_thread(Task task) {
  asio::post(state_->io_context,
             [this, task = std::move(task)]() mutable { post(std::move(task)); });
}

void AsioEventLoop::handle_signals(std::initializer_list<int> signals, Task task) {
  auto signal_set = std::make_shared<asio::signal_set>(state_->io_context);
  for (const int signal_number : signals) {
    signal_set->add(signal_number);
  }
  // The handler owns signal_set, so a second signal has its default action.
  signal_set->async_wait(
      [this, signal_set, task = std::move(task)](boost::system::error_code error, int) mutable {
        if (!error) post(std::move(task));
      });
}

void AsioEventLoop::run_until(absl::FunctionRef<bool()> is_finished) {
  while (!is_finished()) {
    state_->run_iteration();
  }
}

void AsioEventLoop::run_on_fiber(Task body) {
  bool has_returned = false;
  FiberGroup fibers(*this, kFiberStackBytes);
  fibers.spawn([&] {
    body();
    has_returned = true;
  });
  run_until([&] { return has_returned; });
}

asio::io_context& AsioEventLoop::get_io_context() {
  return state_->io_context;
}

}  // namespace quorate
