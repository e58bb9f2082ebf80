#include "tests/promises/failover_benchmark.h"

#include <algorithm>
#include <span>

#include "cli/bench/invariant_checker.h"
#include "cli/bench/load_generator.h"
#include "cli/bench/loader.h"
#include "cli/bench/report.h"
#include "tests/promises/fault_injector.h"

namespace quorate::promises {
namespace {

constexpr int kCacheMb = 1024;
constexpr int kFaultSecond = 2;
constexpr int kRunSeconds = 7;

Result<void> fail_first_writer(FaultInjector& faults, std::string_view kind) {
  const NodeNames writer = {faults.get_writers().front()};
  if (kind == "SIGKILL") return faults.kill_nodes(writer);
  if (kind == "SIGSTOP") return faults.pause_nodes(writer);
  if (kind == "partition") return faults.inject_fault("partition", writer);
  return {};
}

// The longest time without a commit, and the longest latency, among regions.
std::pair<std::int64_t, std::int64_t> get_worst_delays_ms(std::span<const bench::Summary> regions) {
  constexpr std::chrono::milliseconds kUnit(1);
  std::pair<std::int64_t, std::int64_t> delays;
  for (const bench::Summary& region : regions) {
    delays.first = std::max(delays.first, region.longest_gap / kUnit);
    delays.second = std::max(delays.second, region.latencies.get_percentile(1) / kUnit);
  }
  return delays;
}

Result<void> measure_failover(FaultInjector& faults, std::string_view kind,
                              const bench::RunPlan& plan, bench::Ledger& ledger) {
  Result<void> injection;
  const bench::RunStatistics statistics =
      TRY(bench::run_workload(plan, ledger, [&](int second, const bench::Summary& /*summary*/) {
        if (second == kFaultSecond) injection = fail_first_writer(faults, kind);
        return injection.has_value();
      }));
  TRY(injection);
  TRY(bench::check_run_statistics(statistics));
  const std::span regions = statistics.regions;
  const auto [failed_gap, failed_latency] = get_worst_delays_ms(regions.first(1));
  const auto [other_gap, other_latency] = get_worst_delays_ms(regions.subspan(1));
  fmt::print("{:<10}{:>14}{:>18}{:>14}{:>18}{:>8}{:>8}\n", kind, failed_gap, failed_latency,
             other_gap, other_latency, statistics.total.failed_count, statistics.unsent_count);
  std::fflush(stdout);
  return faults.restore_cluster();
}

}  // namespace

Result<void> run_failover_benchmark(const FailoverOptions& options) {
  LocalCluster cluster;
  FaultInjector faults(cluster, 1);
  TRY(faults.start_cluster(bench::kDefaultRegionCount, options.zone_round_trip_ms, kCacheMb));
  const std::vector<std::string> dsns = faults.get_writer_dsns();
  bench::Ledger ledger = TRY(bench::load_database(dsns, {.scale = options.scale}));
  const bench::RunOptions run_options = {.client_count = options.client_count,
                                         .thread_count = bench::kDefaultRegionCount,
                                         .seconds = kRunSeconds,
                                         .rate = options.rate,
                                         .mix = "regional",
                                         .timeout_ms = options.timeout_ms};
  fmt::print("{:<10}{:>32}{:>32}\n", "", "failed writer's region", "worst other region");
  fmt::print("{0:<10}{1:>14}{2:>18}{1:>14}{2:>18}{3:>8}{4:>8}\n", "fault", "gap ms",
             "max latency ms", "failed", "unsent");
  for (int repeat = 0; repeat < options.repeat_count; ++repeat) {
    for (const std::string_view kind : {"none", "SIGKILL", "SIGSTOP", "partition"}) {
      TRY(measure_failover(faults, kind, TRY(bench::plan_run(dsns, run_options, ledger)), ledger));
    }
  }
  const bench::CheckReport report = TRY(bench::check_invariants(dsns, ledger));
  bench::print_check_json(report, ledger);
  return bench::check_invariant_report(report);
}

}  // namespace quorate::promises
