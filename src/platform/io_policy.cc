#include "platform/io_policy.h"

#include <algorithm>

namespace quorate {
namespace {

// A thread is a bottleneck from this CPU use. The same work takes more CPU time when it is split
// between threads, so a steady load does not switch offloading on and off.
constexpr double kBusyCores = 0.85;
// Further I/O threads do not pay unless the loop waits for them.
constexpr double kMinIoToLoopRatio = 1.2;
// The shares of the cores that must be available. Below them, as in a local cluster under load,
// the CPU time would come from other processes.
constexpr double kMinShareForThreads = 1.0 / 2;
constexpr double kMinShareForSpinning = 2.0 / 3;

}  // namespace

IoPlan choose_io_plan(const IoLoad& load, std::size_t core_count) {
  const bool is_busy = load.has_backlog || load.loop_cores + load.io_cores >= kBusyCores;
  if (core_count < 2 || !is_busy) return {};
  const double min_share = load.has_backlog ? kMinShareForThreads : kMinShareForSpinning;
  const bool has_spare_cores =
      core_count >= 4 && load.available_cores >= min_share * static_cast<double>(core_count);
  const bool is_io_bound =
      load.io_cores >= std::max(kBusyCores, kMinIoToLoopRatio * load.loop_cores);
  IoPlan plan{.thread_count = 1};
  if (has_spare_cores || is_io_bound) {
    plan.thread_count = std::min(core_count / 2, kMaxIoThreadCount);
  }
  if (load.has_backlog) {
    // The loop has other requests to run while a thread sleeps.
    plan.wait_strategy = WaitStrategy::kPollPeriodically;
  } else if (has_spare_cores) {
    plan.wait_strategy = WaitStrategy::kSpin;
  }
  return plan;
}

bool lacks_cpu_time(const IoLoad& load, std::size_t core_count) {
  constexpr double kMaxUtilization = 0.7;
  const double idle_cores = load.available_cores - load.loop_cores - load.io_cores;
  return load.loop_cores >= kMaxUtilization ||
         idle_cores <= (1 - kMaxUtilization) * static_cast<double>(core_count);
}

}  // namespace quorate
