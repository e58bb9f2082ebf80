#include "tests/promises/scenario_runner.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <future>
#include <map>
#include <numeric>

#include "cli/bench/invariant_checker.h"
#include "cli/bench/load_generator.h"
#include "cli/bench/loader.h"
#include "cli/bench/report.h"
#include "tests/promises/checker.h"
#include "tests/promises/constraint_load.h"
#include "tests/promises/membership_scenarios.h"
#include "tests/promises/recorder.h"
#include "tests/promises/scenarios.h"
#include "tests/support/wait.h"

namespace quorate::promises {
namespace {

// The rates include the seconds in which a fault stopped all commits.
std::string summarize_freight(std::span<const bench::SecondSummary> timeline) {
  std::vector<std::int64_t> rates;
  rates.reserve(timeline.size());
  for (const bench::SecondSummary& second : timeline) {
    rates.push_back(second.writes.commit_count);
  }
  std::ranges::sort(rates);
  const std::int64_t commit_count = std::reduce(rates.begin(), rates.end());
  return fmt::format("{} freight commits in {} s, mean {}/s, median {}/s", commit_count,
                     rates.size(), commit_count / std::ssize(rates), rates[rates.size() / 2]);
}

// The freight workload on a thread of its own.
class BackgroundLoad {
 public:
  // statistics_ then waits for the thread.
  ~BackgroundLoad() { is_stopping_ = true; }

  [[nodiscard]] std::size_t get_second_count() const { return second_count_; }

  // Returns once all clients have connected.
  Result<void> start_load(const std::vector<std::string>& dsns, const ScenarioOptions& options) {
    bench::LoadOptions load_options{.scale = options.freight_scale};
    bench::RunOptions run_options{.client_count = options.freight_client_count,
                                  .seconds = 1'000'000,
                                  .warmup_seconds = 0,
                                  .rate = options.freight_rate,
                                  .mix = options.freight_mix,
                                  .timeout_ms = 2000,
                                  .seed = options.seed};
    if (!options.uses_plain_freight) {
      load_options.features = {"tracking"};
      run_options.weights = {{"hot", 5}, {"track", 10}};
      run_options.interactive_percent = 20;
      run_options.routing = bench::Routing::kRandom;
    }
    ledger_ = TRY(bench::load_database(dsns, load_options));
    plan_ = TRY(bench::plan_run(dsns, run_options, ledger_));
    statistics_ = std::async(std::launch::async, [this] {
      return bench::run_workload(plan_, ledger_,
                                 [this](int /*second*/, const bench::Summary& summary) {
                                   last_commit_rate_ = summary.commit_count;
                                   ++second_count_;
                                   return !is_stopping_;
                                 });
    });
    while (second_count_ == 0) {
      if (statistics_.wait_for(std::chrono::milliseconds(10)) == std::future_status::ready) {
        return Failure(statistics_.get().error());
      }
    }
    return {};
  }

  // A rate that stays below min_rate is left to check_start_rates, so that the history is checked.
  void wait_for_commit_rate(int min_rate) {
    std::int64_t& rate = round_start_rates_.emplace_back();
    static_cast<void>(retry_until_success(std::chrono::minutes(1), [&]() -> Result<void> {
      rate = last_commit_rate_;
      if (rate >= min_rate) return {};
      return make_error(ErrorCode::kUnavailable, "rate {} is below min_rate {}", rate, min_rate);
    }));
  }

  [[nodiscard]] Result<void> check_start_rates(int min_rate) const {
    if (std::ranges::all_of(round_start_rates_, [&](auto rate) { return rate >= min_rate; }))
      return {};
    return make_error(ErrorCode::kUnavailable,
                      "no promise was broken, but the rounds started at {} freight commits/s, "
                      "expected at least {}",
                      fmt::join(round_start_rates_, ", "), min_rate);
  }

  // Returns a summary of the first second_count seconds, if all invariants hold.
  Result<std::string> stop_and_check(std::size_t second_count) {
    is_stopping_ = true;
    const bench::RunStatistics statistics = TRY(statistics_.get());
    const bench::CheckReport report = TRY(bench::check_invariants(plan_.dsns, ledger_));
    if (!report.violations.empty()) {
      return make_error(ErrorCode::kDataCorrupted, "{}", fmt::join(report.violations, "\n"));
    }
    TRY(bench::check_run_statistics(statistics));
    return fmt::format("{}, before each round {}",
                       summarize_freight(std::span(statistics.timeline).first(second_count)),
                       fmt::join(round_start_rates_, " "));
  }

 private:
  bench::Ledger ledger_;
  bench::RunPlan plan_;
  std::vector<std::int64_t> round_start_rates_;
  std::atomic<std::int64_t> last_commit_rate_ = 0;
  std::atomic<std::size_t> second_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::future<Result<bench::RunStatistics>> statistics_;
};

Result<void> inject_rounds(Scenario scenario, FaultInjector& faults, BackgroundLoad& load,
                           const ScenarioOptions& options) {
  for (int round = 0; round < options.round_count; ++round) {
    load.wait_for_commit_rate(options.min_freight_rate);
    TRY(scenario.inject_round(faults));
    TRY(faults.restore_cluster());
    faults.hold_faults(500, 1000);
  }
  return {};
}

// Shows that writes have resumed everywhere, with no step other than the restart.
Result<void> write_on_each_writer(const std::vector<std::string>& dsns) {
  for (const std::string& dsn : dsns) {
    TRY(retry_until_success(std::chrono::seconds(30), [&]() -> Result<void> {
      auto connection = TRY(client::Connection::open(dsn, std::chrono::seconds(30)));
      TRY(connection.execute("UPDATE depots SET name = name || '.' WHERE depot_id = 0"));
      return {};
    }));
  }
  return {};
}

// Shows whether the load reached the paths that need threads or contention. A writer counts from
// its last start.
Result<std::string> summarize_writer_counters(const std::vector<std::string>& dsns) {
  std::map<std::string, std::int64_t> counts;
  for (const std::string& dsn : dsns) {
    auto connection = TRY(client::Connection::open(dsn, std::chrono::seconds(30)));
    for (const client::Row& row : TRY(connection.execute(
             "SELECT name, value FROM quorate_counters WHERE name IN ('txn.rebased', "
             "'txn.applied_deferred_writes')"))) {
      counts[row.at(0)] += std::stoll(row.at(1));
    }
  }
  return fmt::format("{}", counts);
}

Result<std::string> record_and_check(Scenario scenario, const ScenarioOptions& options,
                                     LocalCluster& cluster, History& history) {
  FaultInjector faults(cluster, options.seed);
  std::vector<std::string> creation_options;
  if (scenario.has_spare_nodes) {
    creation_options = {"--storage-nodes", "9", "--replace-after-s", "3"};
  }
  creation_options.insert(creation_options.end(),
                          {"--writer-threads", std::to_string(options.writer_thread_count)});
  if (options.uses_tls) creation_options.emplace_back("--tls");
  TRY(faults.start_cluster(options.writer_count, options.zone_round_trip_ms, options.cache_mb,
                           creation_options));
  if (scenario.settings != nullptr) TRY(faults.add_settings(scenario.settings));
  const std::vector<std::string> dsns = faults.get_writer_dsns();
  const auto recorder =
      TRY(Recorder::start_recording(dsns, options.recording_client_count, options.seed));
  ConstraintLoad constraint_load;
  TRY(constraint_load.start_load(dsns, options.recording_client_count / 3, options.seed));
  BackgroundLoad load;
  TRY(load.start_load(dsns, options));

  const Result<void> injection = inject_rounds(scenario, faults, load, options);
  const std::size_t fault_second_count = load.get_second_count();
  history.events = faults.get_events();
  TRY(injection);
  TRY(write_on_each_writer(dsns));
  const Result<std::string> constraint_summary = constraint_load.stop_and_check();
  history.transactions = TRY(recorder->finish_recording()).transactions;
  if (const Violations violations = check_history(history); !violations.empty()) {
    return make_error(ErrorCode::kDataCorrupted, "{}", describe_violations(history, violations));
  }
  TRY(constraint_summary);
  const std::string freight_summary = TRY(load.stop_and_check(fault_second_count));
  TRY(faults.restore_cluster());
  if (scenario.has_spare_nodes) {
    TRY(wait_for_balance(faults));
    TRY(cluster.run_command("verify", {}));
  } else {
    TRY(faults.wait_for_equal_replicas());
  }
  TRY(cluster.run_command("verify", {"--tables"}));
  TRY(load.check_start_rates(options.min_freight_rate));
  return fmt::format("{}; {}; {}; {}", summarize_history(history), *constraint_summary,
                     freight_summary, TRY(summarize_writer_counters(dsns)));
}

}  // namespace

Result<std::string> run_scenario(const std::string& name, const ScenarioOptions& options) {
  LocalCluster cluster;
  History history;
  Result<std::string> result =
      record_and_check(get_scenarios().at(name), options, cluster, history);
  if (result) return result;

  const auto directory =
      absolute(options.output_directory / fmt::format("{}-{}", name, options.seed));
  std::error_code ignored_error;
  remove_all(directory, ignored_error);
  create_directories(directory, ignored_error);
  copy(cluster.get_directory() / "logs", directory, ignored_error);
  TRY(write_history(directory / "history.jsonl", history));
  std::string& message = result.error()->message;
  for (const Event& event : history.events) {
    message += fmt::format("\n{} to {}: {}", event.start_time, event.end_time, event.description);
  }
  message += fmt::format("\nThe history and the logs are in {}", directory.string());
  return result;
}

}  // namespace quorate::promises
