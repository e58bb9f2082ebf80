#include "cli/bench/load_generator.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <ctime>
#include <latch>
#include <map>
#include <thread>

#include "cli/bench/load_client.h"
#include "runtime/machine.h"

namespace quorate::bench {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

Clock::duration convert_seconds(double second_count) {
  return std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(second_count));
}

void poll_until(FiberWaiter& waiter, absl::FunctionRef<bool()> is_satisfied) {
  while (!is_satisfied()) {
    waiter.sleep_until(Clock::now() + milliseconds(20));
  }
}

// The Poisson arrivals of one region's clients on one thread. Whichever client is free takes the
// next one, so a stall makes later transactions late instead of removing them.
class ArrivalSchedule {
 public:
  void add_client(double rate, std::uint64_t seed) {
    rate_ += rate;
    random_.seed(seed);
  }

  // Returns the next arrival's time from the start of the run.
  Clock::duration take_arrival() {
    return offset_ += convert_seconds(std::exponential_distribution(rate_)(random_));
  }

 private:
  double rate_ = 0;
  std::mt19937_64 random_;
  Clock::duration offset_{};
};

class LoadGenerator {
 public:
  explicit LoadGenerator(const RunPlan& plan)
      : plan_(plan),
        statistics_(get_class_names(plan), plan.region_count, plan.dsns.size()),
        context_{.plan = plan, .statistics = statistics_},
        pending_connections_(std::ssize(plan.clients)),
        running_client_count_(plan.clients.size()),
        connection_results_(plan.clients.size()) {}

  Result<RunStatistics> run_clients(ProgressHandler handle_progress) {
    const std::size_t thread_count = choose_thread_count(plan_);
    std::vector<std::jthread> threads;
    threads.reserve(thread_count);
    for (std::size_t index = 0; index < thread_count; ++index) {
      // Contiguous ranges keep one region's reconnections from delaying the other regions.
      threads.emplace_back(&LoadGenerator::run_thread, this,
                           plan_.clients.size() * index / thread_count,
                           plan_.clients.size() * (index + 1) / thread_count);
    }
    pending_connections_.wait();
    start_time_ = Clock::now();
    for (const Result<void>& result : connection_results_) {
      if (result) continue;
      context_.end_time = start_time_;
      return Failure(result.error());
    }
    const std::clock_t initial_cpu_time = std::clock();
    supervise_run(handle_progress);
    threads.clear();
    RunStatistics statistics = statistics_.get_statistics();
    statistics.unsent_count = unsent_count_;
    statistics.client_cpu_seconds =
        static_cast<double>(std::clock() - initial_cpu_time) / CLOCKS_PER_SEC;
    return statistics;
  }

 private:
  static std::vector<std::string> get_class_names(const RunPlan& plan) {
    std::vector<std::string> names;
    std::ranges::transform(plan.classes, std::back_inserter(names), &PlannedClass::name);
    return names;
  }

  static std::size_t choose_thread_count(const RunPlan& plan) {
    const int requested_count = plan.options.thread_count;
    const int default_count =
        std::clamp(static_cast<int>(get_core_count()) / 4, 1, plan.region_count);
    return std::min(requested_count > 0 ? requested_count : default_count,
                    plan.options.client_count);
  }

  void supervise_run(ProgressHandler handle_progress) {
    const RunOptions& options = plan_.options;
    const Clock::time_point warmup_end = start_time_ + seconds(options.warmup_seconds);
    statistics_.set_measured_interval(warmup_end, warmup_end + seconds(options.seconds));
    context_.end_time = warmup_end + seconds(options.seconds);
    for (int second = 1 - options.warmup_seconds; second <= options.seconds; ++second) {
      std::this_thread::sleep_until(warmup_end + seconds(second));
      if (!handle_progress(second, statistics_.finish_second(second))) {
        context_.end_time = Clock::now();
        statistics_.set_measured_interval(std::min(warmup_end, Clock::now()), Clock::now());
        return;
      }
    }
  }

  void run_thread(std::size_t first_client_index, std::size_t end_client_index) {
    std::map<std::int64_t, ArrivalSchedule> region_schedules;
    std::vector<FiberBody> bodies;
    for (std::size_t index = first_client_index; index < end_client_index; ++index) {
      const PlannedClient& client = plan_.clients[index];
      ArrivalSchedule* schedule = nullptr;
      if (plan_.options.rate > 0 && std::cmp_less(index, plan_.options.client_count)) {
        schedule = &region_schedules[client.constants.region_id];
        schedule->add_client(plan_.options.rate / plan_.options.client_count, ~client.seed);
      }
      bodies.emplace_back(
          [this, index, schedule](FiberWaiter& waiter) { run_client(index, schedule, waiter); });
    }
    run_fibers(bodies);
    for (auto& [region, schedule] : region_schedules) {
      while (is_before_end(start_time_ + schedule.take_arrival())) {
        ++unsent_count_;
      }
    }
  }

  void run_client(std::size_t client_index, ArrivalSchedule* schedule, FiberWaiter& waiter) {
    LoadClient client(context_, plan_.clients[client_index], waiter);
    connection_results_[client_index] = client.open_connections();
    pending_connections_.count_down();
    poll_until(waiter, [&] { return context_.end_time.load() != Clock::time_point::max(); });
    const bool is_bulk_client = std::cmp_equal(client_index, plan_.options.client_count);
    while (is_before_end(Clock::now())) {
      Clock::time_point scheduled_time = Clock::now();
      if (is_bulk_client) {
        scheduled_time += convert_seconds(plan_.options.bulk_update_interval_seconds);
      } else if (schedule != nullptr) {
        scheduled_time = start_time_ + schedule->take_arrival();
      }
      if (!wait_for_send_time(scheduled_time, waiter)) break;
      client.run_transaction(is_bulk_client ? plan_.classes.size() - 1 : client.draw_class_index(),
                             scheduled_time);
    }
    // Disconnecting now would slow the transactions that other clients still have in progress.
    --running_client_count_;
    poll_until(waiter, [&] { return running_client_count_ == 0; });
  }

  // Returns false if the run ends before time.
  bool wait_for_send_time(Clock::time_point time, FiberWaiter& waiter) const {
    while (is_before_end(time) && Clock::now() < time) {
      // The run can end early.
      waiter.sleep_until(std::min(time, Clock::now() + seconds(1)));
    }
    return is_before_end(time);
  }

  [[nodiscard]] bool is_before_end(Clock::time_point time) const {
    return time < context_.end_time.load();
  }

  const RunPlan& plan_;
  StatisticsCollector statistics_;
  RunContext context_;
  std::latch pending_connections_;
  std::atomic<std::size_t> running_client_count_;
  std::vector<Result<void>> connection_results_;
  // Published by the first store to context_.end_time.
  Clock::time_point start_time_;
  std::atomic<std::int64_t> unsent_count_ = 0;
};

// Each client holds up to three descriptors, and the usual soft limit is 1024.
void raise_descriptor_limit() {
  rlimit limit = {};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

Result<RunStatistics> run_workload(const RunPlan& plan, Ledger& ledger,
                                   ProgressHandler handle_progress) {
  raise_descriptor_limit();
  const cpu_set_t affinity = choose_event_loop_affinity();
  sched_setaffinity(0, sizeof affinity, &affinity);
  Result<RunStatistics> statistics = LoadGenerator(plan).run_clients(handle_progress);
  ++ledger.started_run_count;
  ++ledger.finished_run_count;
  for (std::size_t index = 0; statistics && index < plan.classes.size(); ++index) {
    const std::string& name = plan.classes[index].commit_count_name;
    if (name.empty()) continue;
    ledger.acknowledged_counts[name] += statistics->classes[index].acknowledged_count;
    ledger.unresolved_counts[name] += statistics->classes[index].unresolved_count;
  }
  return statistics;
}

}  // namespace quorate::bench
