// The promise_check program; see docs/guarantees.md.

#include <gtest/gtest.h>

#include <CLI/CLI.hpp>

#include "cli/client/interrupt.h"
#include "cli/command_support.h"
#include "tests/promises/checker.h"
#include "tests/promises/failover_benchmark.h"
#include "tests/promises/recorder.h"
#include "tests/promises/scenario_runner.h"
#include "tests/promises/scenarios.h"

namespace quorate::promises {
namespace {

struct RecordOptions {
  std::vector<std::string> dsns;
  int seconds = 60;
  int client_count = 24;
  std::uint64_t seed = 1;
};

struct Arguments {
  std::vector<std::string> scenario_names;
  ScenarioOptions scenario = {.round_count = 8,
                              .writer_count = 6,
                              .recording_client_count = 24,
                              .freight_client_count = 60,
                              .freight_scale = 10,
                              .freight_rate = 3000};
  RecordOptions record;
  std::string history_path;
  FailoverOptions failover;
};

Result<void> run_scenarios(const Arguments& arguments) {
  int failure_count = 0;
  for (const auto& [name, scenario] : get_scenarios()) {
    const auto& selection = arguments.scenario_names;
    if (!selection.empty() && std::ranges::count(selection, name) == 0) continue;
    TRY(client::check_for_interrupt());
    const Result<std::string> summary = run_scenario(name, arguments.scenario);
    failure_count += summary ? 0 : 1;
    fmt::print("{} {}: {}\n", summary ? "PASSED" : "FAILED", name,
               summary ? *summary : summary.error()->message);
    std::fflush(stdout);
  }
  if (failure_count == 0) return {};
  return make_error(ErrorCode::kDataCorrupted, "{} scenarios failed", failure_count);
}

Result<void> check_history_file(const std::string& path) {
  const History history = TRY(read_history(path));
  const Violations violations = check_history(history);
  fmt::print("{}\n{}", summarize_history(history), describe_violations(history, violations));
  if (violations.empty()) return {};
  return make_error(ErrorCode::kDataCorrupted, "{} violations", violations.size());
}

Result<void> record_history(const RecordOptions& options, const std::string& path) {
  const auto recorder =
      TRY(Recorder::start_recording(options.dsns, options.client_count, options.seed));
  for (int second = 0; second < options.seconds && client::check_for_interrupt(); ++second) {
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
  TRY(write_history(path, TRY(recorder->finish_recording())));
  return check_history_file(path);
}

void add_run_command(CLI::App& application, Arguments& arguments) {
  CLI::App& command = *application.add_subcommand("run", "Run fault scenarios on local clusters");
  ScenarioOptions& options = arguments.scenario;
  command.add_option("scenarios", arguments.scenario_names, "Default: all")
      ->check(CLI::IsMember(get_scenarios()));
  command.add_option("--rounds", options.round_count, "Rounds of faults per scenario");
  command.add_option("--seed", options.seed, "Chooses faults and transactions, but not timing");
  command.add_option("--writers", options.writer_count)->check(CLI::Range(3, 16));
  command.add_option("--writer-threads", options.writer_thread_count)->check(CLI::Range(1, 64));
  command.add_option("--zone-rtt-ms", options.zone_round_trip_ms);
  command.add_flag("--tls", options.uses_tls);
  command.add_option("--clients", options.recording_client_count)->check(CLI::Range(8, 1000));
  command.add_option("--freight-clients", options.freight_client_count)->check(CLI::Range(1, 9000));
  command.add_option("--cache-mb", options.cache_mb);
  command.add_option("--freight-scale", options.freight_scale)->check(CLI::PositiveNumber);
  command.add_option("--freight-rate", options.freight_rate, "0 is a closed loop");
  command.add_option("--min-freight-rate", options.min_freight_rate,
                     "Each round must start after a second with this many freight commits");
  command.add_flag("--plain-freight", options.uses_plain_freight, "The default mix of bench run");
  command.add_option("--freight-mix", options.freight_mix)
      ->check(CLI::IsMember({"freight", "regional"}));
  command.add_option("--output-dir", options.output_directory, "For the evidence of failures");
  set_action(command, [&arguments] { return run_scenarios(arguments); });
}

void add_history_commands(CLI::App& application, Arguments& arguments) {
  CLI::App& record = *application.add_subcommand(
      "record",
      "Record and check a history of a running cluster; replaces the tables promise_*lists");
  RecordOptions& options = arguments.record;
  record.add_option("--dsn", options.dsns, "One per writer")->required();
  record.add_option("--seconds", options.seconds, "SIGINT ends the recording earlier");
  record.add_option("--clients", options.client_count)->check(CLI::Range(1, 1000));
  record.add_option("--seed", options.seed);
  record.add_option("--output", arguments.history_path, "History file")->required();
  set_action(record, [&] { return record_history(arguments.record, arguments.history_path); });

  CLI::App& check = *application.add_subcommand("check", "Check a history file");
  check.add_option("history", arguments.history_path)->required();
  set_action(check, [&arguments] { return check_history_file(arguments.history_path); });
}

void add_failover_command(CLI::App& application, FailoverOptions& options) {
  CLI::App& command = *application.add_subcommand("failover", "Measure failover at the client");
  command.add_option("--repeats", options.repeat_count);
  command.add_option("--clients", options.client_count)->check(CLI::Range(6, 9000));
  command.add_option("--rate", options.rate, "0 is a closed loop");
  command.add_option("--scale", options.scale)->check(CLI::PositiveNumber);
  command.add_option("--timeout-ms", options.timeout_ms, "When a client leaves a silent writer");
  command.add_option("--zone-rtt-ms", options.zone_round_trip_ms);
  set_action(command, [&options] { return run_failover_benchmark(options); });
}

}  // namespace
}  // namespace quorate::promises

int main(int argument_count, char** argument_values) {
  quorate::client::install_interrupt_handler();
  quorate::promises::Arguments arguments;
  CLI::App application("Checks Quorate's promises from the outside", "promise_check");
  application.require_subcommand(1)->option_defaults()->always_capture_default();
  add_run_command(application, arguments);
  add_history_commands(application, arguments);
  quorate::promises::add_failover_command(application, arguments.failover);
  CLI11_PARSE(application, argument_count, argument_values);
  // LocalCluster reports failed checks and sanitizer findings in the nodes' logs this way.
  return testing::Test::HasFailure() ? 1 : 0;
}
