#include "cli/bench/demo.h"

#include <csignal>
#include <cstring>

#include "cli/bench/load_generator.h"
#include "cli/bench/loader.h"
#include "cli/bench/report.h"
#include "cli/client/interrupt.h"
#include "cli/cluster/launcher.h"
#include "cli/cluster/status.h"

namespace quorate::bench {
namespace {

void print_step(std::string_view description) {
  fmt::print("\n== {}\n", description);
  std::fflush(stdout);
}

Result<std::filesystem::path> create_temporary_directory() {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "quorate-demo-XXXXXX";
  if (!error && mkdtemp(path.data()) != nullptr) return path;
  return make_error(ErrorCode::kIoError, "cannot create {}: {}", path,
                    error ? error.message() : std::strerror(errno));
}

Result<void> kill_first_writer(const std::filesystem::path& data_directory) {
  const ClusterStatus cluster = TRY(get_cluster_status(data_directory));
  for (const NodeStatus& status : cluster.nodes) {
    if (!status.dsn.empty() && status.pid && kill(*status.pid, SIGKILL) == 0) {
      fmt::print("        Killed {} (pid {}) with SIGKILL. Its clients move to the next writer.\n",
                 status.node.name, *status.pid);
      return {};
    }
  }
  return make_error(ErrorCode::kUnavailable, "no writer is running");
}

Result<void> run_with_crash(const std::filesystem::path& data_directory, const DemoOptions& options,
                            Ledger& ledger) {
  const RunPlan plan =
      TRY(plan_run(TRY(get_running_writer_dsns(data_directory)),
                   {.client_count = options.client_count, .seconds = options.seconds}, ledger));
  Result<void> status;
  const RunStatistics statistics =
      TRY(run_workload(plan, ledger, [&](int second, const Summary& summary) {
        print_progress(second, summary);
        status = client::check_for_interrupt();
        if (status && second == options.seconds / 2) status = kill_first_writer(data_directory);
        return status.has_value();
      }));
  TRY(status);
  print_run_table(statistics);
  return check_run_statistics(statistics);
}

Result<void> run_steps(const std::filesystem::path& data_directory, const DemoOptions& options) {
  print_step(fmt::format("Starting {} writers and {} storage nodes in three zones, in {}",
                         options.writer_count, kDefaultNodeCount, data_directory.string()));
  TRY(start_cluster({.data_directory = data_directory,
                     .writer_count = options.writer_count,
                     .base_port = options.base_port}));
  TRY(client::check_for_interrupt());

  print_step(fmt::format("Loading {} shipments",
                         options.scale * kShipmentsPerScale * kDefaultRegionCount));
  Ledger ledger =
      TRY(load_database(TRY(get_running_writer_dsns(data_directory)), {.scale = options.scale}));

  print_step(fmt::format("Running the freight workload with {} clients for {} s",
                         options.client_count, options.seconds));
  TRY(run_with_crash(data_directory, options, ledger));

  print_step("Checking the data through the surviving writers");
  const CheckReport report =
      TRY(check_invariants(TRY(get_running_writer_dsns(data_directory)), ledger));
  print_check_list(report);
  TRY(check_invariant_report(report));
  std::int64_t commit_count = 0;
  for (const auto& [name, count] : ledger.acknowledged_counts) {
    commit_count += count;
  }
  fmt::print("\nAll invariants hold, and all {} acknowledged commits are stored.\n", commit_count);
  return {};
}

}  // namespace

DemoOptions choose_demo_options(int core_count) {
  if (core_count >= 16) return {};
  if (core_count >= 6) return {.client_count = 300, .scale = 4};
  return {.writer_count = 3, .client_count = 60, .scale = 1};
}

Result<void> run_demo(const DemoOptions& options) {
  client::install_interrupt_handler();
  const std::filesystem::path data_directory = TRY(create_temporary_directory());
  const Result<void> result = run_steps(data_directory, options);
  const Result<void> stop_result = stop_cluster(data_directory);
  std::error_code error;
  std::filesystem::remove_all(data_directory, error);
  TRY(result);
  TRY(stop_result);
  print_step(fmt::format("Stopped the cluster and removed {}", data_directory.string()));
  return {};
}

Result<std::vector<std::string>> get_running_writer_dsns(
    const std::filesystem::path& data_directory) {
  return wait_for_writer_dsns([&] { return get_cluster_status(data_directory); });
}

}  // namespace quorate::bench
