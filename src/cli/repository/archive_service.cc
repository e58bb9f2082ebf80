#include "cli/repository/archive_service.h"

#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "cli/client/interrupt.h"
#include "cli/repository/archiver.h"
#include "cli/repository/repository_status.h"
#include "node/metrics_server.h"
#include "platform/tcp.h"

namespace quorate {
namespace {

constexpr Duration kRetryDelay = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(50);
constexpr Duration kReportInterval = std::chrono::seconds(2);
constexpr Duration kReportTimeout = std::chrono::seconds(5);
constexpr Duration kReportPollInterval = std::chrono::milliseconds(5);
constexpr Duration kWarningInterval = std::chrono::seconds(10);

Result<void> archive_with_retries(const std::filesystem::path& cluster_file,
                                  const Repository& repository, const std::stop_token& stop) {
  while (true) {
    Result<void> result = archive_logs(cluster_file, repository, stop);
    const bool is_transient = !result && (result.error()->code == ErrorCode::kDiskFull ||
                                          result.error()->code == ErrorCode::kIoError);
    if (!is_transient || stop.stop_requested()) return result;
    spdlog::error("{}; retrying", result.error()->message);
    std::this_thread::sleep_for(kRetryDelay);
  }
}

// Reads the repository on another thread, so that a stalled one does not block the event loop.
class ReportReader {
 public:
  ReportReader(const EventLoop& loop, const Repository& repository)
      : loop_(loop), repository_(repository) {}

  // Suspends for at most kReportTimeout.
  NodeReport read_report() {
    if (!pending_report_.valid() || is_ready(pending_report_)) {
      start_time_ = loop_.get_time();
      pending_report_ = std::async(std::launch::async, get_repository_report,
                                   std::cref(repository_), get_unix_time());
    }
    const std::shared_future<NodeReport> report = pending_report_;
    const MonotonicTime start_time = start_time_;
    while (!is_ready(report) && loop_.get_time() < start_time + kReportTimeout) {
      sleep_fiber(kReportPollInterval);
    }
    if (is_ready(report)) {
      last_metrics_ = report.get().metrics;
      last_metrics_time_ = start_time;
      return report.get();
    }
    NodeReport stalled{
        .detail = fmt::format("the archive is stalled: the repository has not answered for {} s",
                              (loop_.get_time() - start_time) / std::chrono::seconds(1)),
        .metrics = last_metrics_};
    for (Metric& metric : stalled.metrics) {
      if (metric.name == kArchiveLagMetricName)
        metric.value += (loop_.get_time() - last_metrics_time_) / std::chrono::milliseconds(1);
    }
    return stalled;
  }

 private:
  static bool is_ready(const std::shared_future<NodeReport>& report) {
    return report.wait_for(Duration()) == std::future_status::ready;
  }

  const EventLoop& loop_;
  const Repository& repository_;
  std::shared_future<NodeReport> pending_report_;
  // Of pending_report_.
  MonotonicTime start_time_;
  std::vector<Metric> last_metrics_;
  MonotonicTime last_metrics_time_;
};

// Reads the files as a restore would, so that it also notices an archiver thread that hangs.
void log_condition(const EventLoop& loop, ReportReader& reader) {
  MonotonicTime next_warning_time;
  for (bool was_ready = false;;) {
    sleep_fiber(kReportInterval);
    const NodeReport report = reader.read_report();
    const bool has_changed = std::exchange(was_ready, report.is_ready) != report.is_ready;
    if (report.is_ready) {
      if (has_changed) spdlog::info("the archive is up to date");
    } else if (has_changed || loop.get_time() >= next_warning_time) {
      next_warning_time = loop.get_time() + kWarningInterval;
      spdlog::error("{}", report.detail);
    }
  }
}

}  // namespace

Result<void> run_archive_service(const std::filesystem::path& cluster_file,
                                 const Repository& repository,
                                 const std::optional<SocketAddress>& metrics_address) {
  if (!TRY(repository.try_lock_archive())) {
    spdlog::info("another process is archiving; this one continues when that ends");
  }
  EpollEventLoop loop(/*core_count=*/1);
  ReportReader reader(loop, repository);
  std::optional<MetricsServer> metrics_server;
  if (metrics_address) {
    metrics_server.emplace(loop, create_tcp_listener(loop, *metrics_address, nullptr),
                           [&] { return reader.read_report(); });
    TRY(metrics_server->start());
  }
  FiberGroup fibers(loop, /*stack_bytes=*/std::size_t{1} << 20U);
  fibers.spawn([&] { log_condition(loop, reader); });

  std::stop_source stop;
  std::future<Result<void>> archiver = std::async(std::launch::async, archive_with_retries,
                                                  cluster_file, repository, stop.get_token());
  loop.run_on_fiber([&] {
    while (archiver.wait_for(Duration()) != std::future_status::ready) {
      if (!client::check_for_interrupt()) stop.request_stop();
      sleep_fiber(kPollInterval);
    }
  });
  return archiver.get();
}

}  // namespace quorate
