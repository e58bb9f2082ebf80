#include "cli/repository/segment_workers.h"

#include <atomic>

#include "cli/client/interrupt.h"
#include "cli/client/parallel.h"

namespace quorate {
namespace {

constexpr auto kMonitorInterval = std::chrono::milliseconds(250);
constexpr std::size_t kMaxThreadCount = 64;

}  // namespace

Result<void> process_segments(std::uint32_t segment_count, std::size_t thread_count,
                              SegmentTask task, ProgressMonitor monitor) {
  std::stop_source stop;
  // Only the call that requests the stop reports its failure, which caused any others.
  const auto stop_on_failure = [&](Result<void> result) {
    return !result && stop.request_stop() ? std::move(result) : Result<void>();
  };
  std::atomic<std::uint32_t> next_segment = 0;
  std::atomic<std::uint32_t> finished_count = 0;
  const auto run_tasks = [&]() -> Result<void> {
    for (auto segment = next_segment++; segment < segment_count; segment = next_segment++) {
      TRY(check_for_stop(stop.get_token()));
      TRY(task(static_cast<SegmentId>(segment), stop.get_token()));
      ++finished_count;
    }
    return {};
  };
  std::future<Result<void>> workers = std::async(std::launch::async, [&] {
    const std::size_t count = std::min({thread_count, kMaxThreadCount, std::size_t{segment_count}});
    return client::run_in_parallel(static_cast<int>(count),
                                   [&](int /*index*/) { return stop_on_failure(run_tasks()); });
  });
  for (auto status = std::future_status::timeout; status != std::future_status::ready;
       status = workers.wait_for(kMonitorInterval)) {
    TRY(stop_on_failure(monitor(finished_count)));
  }
  return workers.get();
}

Result<void> check_for_stop(const std::stop_token& stop) {
  if (stop.stop_requested()) return make_error(ErrorCode::kQueryCanceled, "stopped");
  return client::check_for_interrupt();
}

}  // namespace quorate
