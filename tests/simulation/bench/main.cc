// Runs a mix of `quorate bench` on the simulated cluster, which charges no time for computation.
// See "Simulated benchmarks" in docs/testing.md.

#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "base/probe.h"
#include "cli/bench/bench_command.h"
#include "cli/bench/report.h"
#include "tests/simulation/bench/bench_session.h"
#include "tests/simulation/cluster/simulated_cluster.h"
#include "tests/simulation/sql/sql_writer.h"

namespace quorate::simulation {
namespace {

constexpr Duration kPhaseTimeout = std::chrono::hours(1);
constexpr std::size_t kLoadBatchBytes = 200'000;

struct BenchOptions {
  bench::RunOptions run = {.seconds = 2};
  bench::Ledger ledger = {.scale = 5};
  std::size_t writer_count = 6;
  int node_round_trip_us = 1'100;
  int client_round_trip_us = 150;
  int cache_lag_ms = 0;
  bool prints_counters = false;
};

// Converts lines of COPY text without escape sequences.
std::string format_insert(std::string_view table, std::string lines) {
  lines.pop_back();
  const std::string rows = fmt::format(
      "('{}')", absl::StrReplaceAll(lines, {{"'", "''"}, {"\t", "','"}, {"\n", "'),('"}}));
  return fmt::format("INSERT INTO {} VALUES {}", table,
                     absl::StrReplaceAll(rows, {{R"('\N')", "NULL"}}));
}

class BenchRun {
 public:
  BenchRun(const BenchOptions& options, bench::RunPlan plan)
      : options_(options),
        plan_(std::move(plan)),
        statistics_(list_class_members(&bench::PlannedClass::name), plan_.region_count,
                    options.writer_count),
        random_(options.run.seed),
        cluster_({.seed = options.run.seed, .writer_count = options.writer_count}) {
    cluster_.set_observing(false);
    cluster_.get_network().get_conditions() = {.latency = Duration(options.node_round_trip_us / 2),
                                               .jitter = Duration(options.node_round_trip_us / 10)};
    CHECK(scheduler_.run_until([&] { return cluster_.is_healthy(); }, kPhaseTimeout));
  }

  void load_database(const bench::Workload& workload) {
    run_statements(workload.schema);
    for (int region = 0; region < plan_.region_count; ++region) {
      run_session(region % options_.writer_count, [&](TestSession& session) {
        for (const bench::TableData& table : workload.tables) {
          if (region == 0 || table.is_regional) load_table(session, table, region);
        }
      });
    }
    run_statements(workload.constraints);
  }

  Result<void> run_clients() {
    const bench::RunOptions& run = plan_.options;
    cluster_.add_filter(std::bind_front(&BenchRun::filter_message, this));
    const Time start_time = scheduler_.get_time() + std::chrono::seconds(run.warmup_seconds);
    end_time_ = start_time + std::chrono::seconds(run.seconds);
    statistics_.set_measured_interval(bench::Clock::time_point(start_time),
                                      bench::Clock::time_point(end_time_));
    for (const bench::PlannedClient& client : plan_.clients) {
      Arrivals& arrivals = arrivals_[client.constants.region_id];
      arrivals.rate += run.rate / run.client_count;
      arrivals.last_time = scheduler_.get_time();
      start_fiber(client.writer_index, std::bind_front(&BenchRun::run_client, this, client));
    }
    std::map<std::string, std::uint64_t> initial_counts;
    for (int second = 1 - run.warmup_seconds; second <= run.seconds; ++second) {
      if (second == 1) initial_counts = read_counters();
      scheduler_.run_for(1s);
      bench::print_progress(second, statistics_.finish_second(second));
    }
    if (options_.prints_counters) {
      print_counters(std::move(initial_counts));
      print_hot_pages();
    }
    wait_for_fibers();
    const bench::RunStatistics statistics = statistics_.get_statistics();
    bench::print_run_table(statistics);
    return bench::check_run_statistics(statistics);
  }

 private:
  // The Poisson process of one region. Whichever client is free takes the next arrival.
  struct Arrivals {
    double rate = 0;
    Time last_time{};
  };

  template <typename Value>
  std::vector<Value> list_class_members(Value bench::PlannedClass::* member) const {
    std::vector<Value> values;
    std::ranges::transform(plan_.classes, std::back_inserter(values), member);
    return values;
  }

  void start_fiber(std::size_t writer_index, std::function<void(Database&)> body) {
    SqlWriter& writer = get_sql_writer(*cluster_.find_writer(cluster_.get_writers()[writer_index]));
    ++fiber_count_;
    writer.sessions.spawn([this, &writer, body = std::move(body)] {
      body(writer.database);
      --fiber_count_;
    });
  }

  void wait_for_fibers() {
    CHECK(scheduler_.run_until([&] { return fiber_count_ == 0; }, kPhaseTimeout));
  }

  // Returns once every fiber has ended.
  void run_session(std::size_t writer_index, absl::FunctionRef<void(TestSession&)> body) {
    start_fiber(writer_index, [&](Database& database) {
      TestSession session(database);
      body(session);
    });
    wait_for_fibers();
  }

  void run_statements(const std::vector<std::string>& statements) {
    for (const std::string& statement : statements) {
      run_session(0, [&](TestSession& session) { session.run_statements(statement); });
    }
  }

  void load_table(TestSession& session, const bench::TableData& table, int region) const {
    const std::int64_t row_count = table.row_count + table.row_count_per_scale * plan_.scale;
    const std::int64_t request_id = region * bench::kRequestIdsPerClient;
    bench::VariableGenerator generator(
        {.region_count = plan_.region_count, .region_id = region, .request_id = request_id},
        plan_.scale, request_id);
    std::string lines;
    for (std::int64_t row_index = 0; row_index < row_count; ++row_index) {
      lines += table.format_row(row_index, generator.draw_variables());
      if (lines.size() < (row_index + 1 < row_count ? kLoadBatchBytes : 1)) continue;
      session.run_statements(format_insert(table.table_name, std::exchange(lines, {})));
    }
  }

  Time take_send_time(std::int64_t region) {
    Arrivals& arrivals = arrivals_.at(region);
    if (arrivals.rate == 0) return scheduler_.get_time();
    const std::chrono::duration<double> interval(
        std::exponential_distribution(arrivals.rate)(random_));
    return arrivals.last_time += std::chrono::round<Duration>(interval);
  }

  void run_client(const bench::PlannedClient& client, Database& database) {
    const bench::RunOptions& run = plan_.options;
    // With backoff, each retry uses the other connection.
    std::deque<BenchSession> sessions;
    while (sessions.size() < (run.retry_policy == bench::RetryPolicy::kBackoff ? 2 : 1)) {
      sessions.emplace_back(database, plan_, Duration(options_.client_round_trip_us));
    }
    bench::VariableGenerator generator(client.constants, plan_.scale, client.seed);
    const std::vector<int> weights = list_class_members(&bench::PlannedClass::weight);
    std::discrete_distribution<std::size_t> class_distribution(weights.begin(), weights.end());
    while (scheduler_.get_time() < end_time_) {
      const Time send_time = take_send_time(client.constants.region_id);
      if (send_time >= end_time_) return;
      sleep_fiber(std::max(send_time - scheduler_.get_time(), 1us));
      if (run.draws_regions) generator.draw_region();
      bench::TransactionResult result = {
          .class_index = class_distribution(random_),
          .region = static_cast<std::size_t>(client.constants.region_id),
          .writer_index = client.writer_index,
          .scheduled_time = bench::Clock::time_point(send_time)};
      result.is_read_only = plan_.classes[result.class_index].commit_count_name.empty();
      result.outcome = run_transaction(sessions, generator.draw_variables(), result);
      result.finish_time = bench::Clock::time_point(scheduler_.get_time());
      statistics_.record_transaction(result);
    }
  }

  bench::Outcome run_transaction(std::deque<BenchSession>& sessions,
                                 const bench::Variables& variables,
                                 bench::TransactionResult& result) {
    const bench::RunOptions& run = plan_.options;
    const bench::PlannedClass& transaction = plan_.classes[result.class_index];
    const bool is_interactive =
        std::bernoulli_distribution(transaction.interactive_probability)(random_);
    const int max_tries = run.retry_policy == bench::RetryPolicy::kNever ? 1 : run.max_tries;
    for (Duration backoff = 2ms; result.conflict_count < max_tries; ++result.conflict_count) {
      BenchSession& session = sessions[result.conflict_count % sessions.size()];
      const Result<bench::Completion> attempt =
          session.run_attempt(transaction, variables, is_interactive);
      if (attempt == bench::Completion::kCommit) return bench::Outcome::kCommitted;
      if (attempt) return bench::Outcome::kRolledBack;
      if (attempt.error()->code != ErrorCode::kSerializationFailure) {
        statistics_.record_unexpected_result(client::describe_error(attempt.error()));
        break;
      }
      result.conflict_causes.insert(bench::get_conflict_cause(attempt.error()->message));
      if (run.retry_policy != bench::RetryPolicy::kBackoff) continue;
      sleep_fiber(backoff * std::uniform_int_distribution(50, 100)(random_) / 100);
      backoff = std::min<Duration>(2 * backoff, 512ms);
    }
    return bench::Outcome::kFailed;
  }

  bool filter_message(const Envelope& envelope) {
    ++message_counts_.at(envelope.message.index());
    if (options_.cache_lag_ms == 0 || is_storage_node(envelope.sender) ||
        is_storage_node(envelope.destination)) {
      return true;
    }
    cluster_.get_network().inject(envelope.sender, envelope.destination,
                                  std::string(envelope.encoded),
                                  std::chrono::milliseconds(options_.cache_lag_ms));
    return false;
  }

  [[nodiscard]] std::map<std::string, std::uint64_t> read_counters() const {
    std::map<std::string, std::uint64_t> counts;
    for (const auto& [name, count] : Probe::get_counts()) {
      counts.emplace(name, count);
    }
    for (std::size_t index = 0; index < message_counts_.size(); ++index) {
      counts.emplace("message." + get_message_type_name(index), message_counts_.at(index));
    }
    return counts;
  }

  void print_counters(std::map<std::string, std::uint64_t> initial_counts) {
    const auto commit_count = static_cast<double>(statistics_.get_statistics().total.commit_count);
    for (const auto& [name, count] : read_counters()) {
      const auto increase = static_cast<double>(count - initial_counts[name]);
      if (increase > 0) fmt::print("{:<48} {:9.4f} per commit\n", name, increase / commit_count);
    }
  }

  void print_hot_pages() {
    run_session(0, [](TestSession& session) {
      for (const std::string& row :
           session.select_rows("SELECT * FROM quorate_hot_pages LIMIT 16")) {
        fmt::print("hot page: {:.200}\n", row);
      }
    });
  }

  const BenchOptions& options_;
  bench::RunPlan plan_;
  bench::StatisticsCollector statistics_;
  std::mt19937_64 random_;
  std::map<std::int64_t, Arrivals> arrivals_;
  std::array<std::uint64_t, std::variant_size_v<Message>> message_counts_{};
  std::size_t fiber_count_ = 0;
  Time end_time_{};
  // After what its fibers refer to.
  SimulatedCluster cluster_;
  Scheduler& scheduler_ = cluster_.get_scheduler();
};

Result<void> run_bench(BenchOptions options) {
  if (options.run.bulk_update_interval_seconds > 0) {
    return make_error(ErrorCode::kFeatureNotSupported, "--bulk-update-interval is not simulated");
  }
  std::ranges::copy(bench::get_mixes().at(options.run.mix).features,
                    std::back_inserter(options.ledger.features));
  const std::vector<std::string> writer_names(options.writer_count, "simulated");
  BenchRun run(options, TRY(bench::plan_run(writer_names, options.run, options.ledger)));
  run.load_database(TRY(bench::build_workload(options.ledger.features)));
  return run.run_clients();
}

}  // namespace
}  // namespace quorate::simulation

int main(int argument_count, char** arguments) try {
  quorate::simulation::BenchOptions options;
  CLI::App application("Runs a mix of quorate bench in simulated time");
  application.option_defaults()->always_capture_default();
  application.add_option("--mix", options.run.mix, "The benchmark")
      ->check(CLI::IsMember(quorate::bench::get_mixes()));
  application.add_option("--scale", options.ledger.scale, "As in bench load")
      ->check(CLI::PositiveNumber);
  application.add_option("--regions,--warehouses", options.ledger.region_count, "As in bench load")
      ->check(CLI::PositiveNumber);
  application.add_option("--with", options.ledger.features, "As in bench load")->delimiter(',');
  application.add_option("--writers", options.writer_count, "Writer count")
      ->check(CLI::Range(std::size_t{1}, quorate::simulation::kMaxWriterCount));
  application.add_option("--node-rtt-us", options.node_round_trip_us,
                         "Minimum round trip between nodes");
  application.add_option("--client-rtt-us", options.client_round_trip_us,
                         "Round trip of a client's request");
  application.add_option("--cache-lag-ms", options.cache_lag_ms,
                         "Delay of the stream between writers");
  application.add_flag("--counters", options.prints_counters,
                       "Print probes, message counts and hot pages");
  quorate::bench::add_run_options(application, options.run);
  CLI11_PARSE(application, argument_count, arguments);
  spdlog::set_level(spdlog::level::off);
  const quorate::Result<void> result = quorate::simulation::run_bench(options);
  if (!result) fmt::print(stderr, "{}\n", result.error()->message);
  return result ? 0 : 1;
} catch (const std::exception& exception) {
  spdlog::critical("{}", exception.what());
  return 1;
}
