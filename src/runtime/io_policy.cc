#include "runtime/io_policy.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr double kStartOffloadingBusyCores = 0.85;
constexpr double kStopOffloadingBusyCores = 0.7;
// Where other processes use more than the rest, such as the other nodes of a local cluster, more
// threads and busy waiting would only take CPU time from them.
constexpr double kMinAvailableShare = 2.0 / 3;

}  // namespace

IoPlan choose_io_plan(const IoPlan& current, const IoLoad& load, std::size_t core_count) {
  const double min_busy_cores =
      current.thread_count == 0 ? kStartOffloadingBusyCores : kStopOffloadingBusyCores;
  if (core_count < 2 || load.busy_cores < min_busy_cores) return {};
  const bool has_spare_cores =
      core_count >= 4 &&
      load.available_cores >= kMinAvailableShare * static_cast<double>(core_count);
  IoPlan plan{.thread_count = has_spare_cores ? std::min(core_count / 2, kMaxIoThreadCount) : 1};
  if (load.has_backlog) {
    // The loop has other requests to run while a thread sleeps.
    plan.wait_strategy = WaitStrategy::kPollPeriodically;
  } else if (has_spare_cores) {
    plan.wait_strategy = WaitStrategy::kSpin;
  }
  return plan;
}

}  // namespace quorate
