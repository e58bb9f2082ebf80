#include "cli/bench/bench_command.h"

#include <CLI/CLI.hpp>

#include "cli/bench/demo.h"
#include "cli/bench/load_generator.h"
#include "cli/bench/loader.h"
#include "cli/bench/report.h"
#include "cli/bench/workload.h"
#include "cli/client/interrupt.h"
#include "cli/command_support.h"
#include "runtime/machine.h"

namespace quorate::bench {
namespace {

struct BenchArguments {
  std::vector<std::string> dsns;
  std::string data_directory;
  std::string ledger_path;
  LoadOptions load;
  RunOptions run;
  DemoOptions demo;
  CheckOptions check;
};

// The database that a subcommand works on.
struct Target {
  std::vector<std::string> dsns;
  std::filesystem::path ledger_path;
};

Result<Target> resolve_target(const BenchArguments& arguments) {
  Target target = {arguments.dsns, arguments.ledger_path};
  if (!arguments.data_directory.empty()) {
    target.dsns = TRY(get_running_writer_dsns(arguments.data_directory));
  }
  if (target.ledger_path.empty()) {
    target.ledger_path = std::filesystem::path(arguments.data_directory) / "bench-ledger.json";
  }
  return target;
}

Result<void> execute_load(const BenchArguments& arguments) {
  const Target target = TRY(resolve_target(arguments));
  const Clock::time_point start_time = Clock::now();
  LoadOptions options = arguments.load;
  std::ranges::copy(get_mixes().at(arguments.run.mix).features,
                    std::back_inserter(options.features));
  TRY(write_ledger(target.ledger_path, TRY(load_database(target.dsns, options))));
  fmt::print("{{\"scale\":{},\"seconds\":{:.1f}}}\n", arguments.load.scale,
             std::chrono::duration<double>(Clock::now() - start_time).count());
  return {};
}

Result<void> execute_run(const BenchArguments& arguments) {
  const Target target = TRY(resolve_target(arguments));
  Ledger ledger = TRY(read_ledger(target.ledger_path));
  const RunPlan plan = TRY(plan_run(target.dsns, arguments.run, ledger));
  // If this process dies, the next run must not reuse its request IDs.
  Ledger unfinished_ledger = ledger;
  ++unfinished_ledger.started_run_count;
  TRY(write_ledger(target.ledger_path, unfinished_ledger));
  client::install_interrupt_handler();
  const Result<RunStatistics> statistics =
      run_workload(plan, ledger, [](int second, const Summary& summary) {
        print_progress(second, summary);
        return client::check_for_interrupt().has_value();
      });
  TRY(write_ledger(target.ledger_path, ledger));
  print_run_table(TRY(statistics));
  print_run_json(plan, *statistics);
  TRY(client::check_for_interrupt());
  return check_run_statistics(*statistics);
}

Result<void> execute_check(const BenchArguments& arguments) {
  const Target target = TRY(resolve_target(arguments));
  const Ledger ledger = TRY(read_ledger(target.ledger_path));
  TRY(find_mix(arguments.run.mix, ledger.features));
  const CheckReport report = TRY(check_invariants(target.dsns, ledger, arguments.check));
  print_check_list(report);
  print_check_json(report, ledger);
  return check_invariant_report(report);
}

// Adds an option that selects value by name. The first of choices is the default.
template <typename Value>
void add_choice_option(CLI::App& command, const std::string& name, Value& value,
                       const std::vector<std::pair<std::string, Value>>& choices,
                       const std::string& description) {
  const std::map<std::string, Value> values(choices.begin(), choices.end());
  command
      .add_option_function<std::string>(
          name, [&value, values](const std::string& choice) { value = values.at(choice); },
          description)
      ->check(CLI::IsMember(values))
      ->default_str(choices.front().first);
}

CLI::App& add_target_command(CLI::App& bench, const std::string& name,
                             const std::string& description, BenchArguments& arguments) {
  CLI::App& command = *bench.add_subcommand(name, description);
  CLI::App& target = *command.add_option_group("Database")->require_option(1);
  target.add_option("--dsn", arguments.dsns, "Connection string; repeat it for each writer");
  target.add_option("--data-dir", arguments.data_directory,
                    "Use the running writers of this local cluster");
  command.add_option("--ledger", arguments.ledger_path,
                     "File of acknowledged counts [bench-ledger.json, in --data-dir if given]");
  command.add_option("--mix", arguments.run.mix, "The benchmark: its tables and its transactions")
      ->check(CLI::IsMember(get_mixes()));
  return command;
}

void add_load_options(CLI::App& command, LoadOptions& options) {
  command.add_option("--scale", options.scale, "10,000 shipments per region and unit")
      ->check(CLI::Range(1, 100'000));
  command.add_option("--regions,--warehouses", options.region_count, "Region or warehouse count")
      ->check(CLI::Range(1, 1000));
  command.add_option("--connections", options.connection_count, "Connections per region")
      ->check(CLI::Range(1, 256));
  add_choice_option(command, "--step", options.step,
                    {{"all", std::nullopt},
                     {"schema", LoadStep::kSchema},
                     {"rows", LoadStep::kRows},
                     {"constraints", LoadStep::kConstraints}},
                    "One step of a load from several machines");
  command.add_option("--parts", options.part_count, "Processes that share --step rows")
      ->check(CLI::Range(1, 1000));
  command.add_option("--part", options.part_index, "Index of this process among them, from 0")
      ->check(CLI::NonNegativeNumber);
  command.add_flag("--resume", options.is_resumed,
                   "Skip the batches that an interrupted --step rows has committed");
  command.add_flag_callback(
      "--not-valid", [&options] { options.validates_foreign_keys = false; },
      "Add foreign keys without scanning the loaded rows");
  std::string description = "Features to add, separated by commas:";
  for (const auto& [name, feature] : get_features()) {
    description += fmt::format("\n{}: {}", name, feature.description);
  }
  command.add_option("--with", options.features, description)->delimiter(',')->default_str("");
}

void add_load_shape_options(CLI::App& command, RunOptions& options) {
  constexpr int kMaxSeconds = 1'000'000;
  command.add_option("--clients", options.client_count, "Connections")
      ->check(CLI::Range(1, kMaxClientCount));
  command.add_option("--threads", options.thread_count, "Client threads; 0 chooses automatically")
      ->check(CLI::Range(0, 256));
  command.add_option("--seconds", options.seconds, "Measured interval")
      ->check(CLI::Range(1, kMaxSeconds));
  command.add_option("--warmup", options.warmup_seconds, "Seconds before the measured interval")
      ->check(CLI::Range(0, kMaxSeconds));
  command.add_option("--rate", options.rate, "Open loop: scheduled transactions per second")
      ->check(CLI::Range(0.01, 1e7))
      ->default_str("");
  command.add_option("--region-skew", options.region_skew, "Zipf exponent of clients per region")
      ->check(CLI::Range(0.0, 10.0));
  add_choice_option(command, "--routing", options.routing,
                    {{"default", std::nullopt},
                     {"regional", Routing::kRegional},
                     {"random", Routing::kRandom},
                     {"single", Routing::kSingle}},
                    "The writer of each client");
  command.add_flag("--random-regions,--random-warehouses", options.draws_regions,
                   "Draw the region of each transaction, instead of using the client's own");
  command.add_option("--seed", options.seed, "Random seed");
}

void add_transaction_options(CLI::App& command, RunOptions& options) {
  command
      .add_option_function<std::vector<std::pair<std::string, int>>>(
          "--weight",
          [&options](const auto& weights) { options.weights = {weights.begin(), weights.end()}; },
          "CLASS=N: change one weight of the mix")
      ->delimiter('=')
      ->default_str("");
  CLI::Option* share = command
                           .add_option("--interactive-percent", options.interactive_percent,
                                       "Share of interactive transactions")
                           ->check(CLI::Range(0.0, 100.0));
  command
      .add_option_function<std::string>(
          "--mode",
          [&options](const std::string& mode) {
            options.interactive_percent = mode == "interactive" ? 100 : 0;
          },
          "One round trip per transaction, or one per statement")
      ->check(CLI::IsMember({"one-shot", "interactive"}))
      ->default_str("one-shot")
      ->excludes(share);
  command
      .add_option("--one-shot-classes", options.one_shot_classes,
                  "Classes that are never interactive, separated by commas")
      ->delimiter(',')
      ->default_str("");
  add_choice_option(
      command, "--retry", options.retry_policy,
      {{"immediate", RetryPolicy::kImmediate},
       {"backoff", RetryPolicy::kBackoff},
       {"never", RetryPolicy::kNever}},
      "After 40001: retry at once, after exponential backoff on another connection, or not at all");
  command.add_option("--commit-pause-ms", options.commit_pause_ms, "Pause before each COMMIT")
      ->check(CLI::NonNegativeNumber);
  add_choice_option(command, "--isolation", options.isolation_level,
                    {{"default", ""},
                     {"read-committed", "read committed"},
                     {"repeatable-read", "repeatable read"},
                     {"serializable", "serializable"}},
                    "Isolation level");
  command.add_option("--set", options.settings, "NAME=VALUE: a session setting")->default_str("");
  command
      .add_option("--bulk-update-interval", options.bulk_update_interval_seconds,
                  "Seconds between bulk updates; 0 runs none")
      ->check(CLI::Range(0.0, 1e6));
  command.add_option("--bulk-update-rows", options.bulk_row_count, "Rows per bulk update")
      ->check(CLI::PositiveNumber);
  command.add_option("--timeout-ms", options.timeout_ms, "Leave a writer that is silent this long")
      ->check(CLI::PositiveNumber);
  command.add_flag("--standby-connections", options.opens_standby_connections,
                   "Give each client an idle connection to the writer that it would fail over to");
  command.add_option("--max-tries", options.max_tries, "Attempts per transaction on 40001")
      ->check(CLI::PositiveNumber);
  command.add_flag_callback(
      "--no-idempotency-keys", [&options] { options.adds_idempotency_keys = false; },
      "Add no key to classes that lack one; their unknown outcomes stay unresolved");
}

void add_services_options(CLI::App& command, RunOptions& options) {
  command
      .add_option("--application-pause-ms", options.application_pause_ms,
                  "services: pause of each transaction block between its reads and its writes")
      ->check(CLI::Range(0.0, 1e6));
  command.add_option("--customer-skew", options.customer_skew, "services: Zipf exponent")
      ->check(CLI::Range(0.0, 0.99));
  command
      .add_option("--named-percent", options.named_statement_percent,
                  "services: share of the clients that use named statements")
      ->check(CLI::Range(0.0, 100.0));
}

void add_demo_command(CLI::App& application, const std::shared_ptr<BenchArguments>& arguments) {
  CLI::App& demo = *application.add_subcommand(
      "demo", "Run the freight workload on a temporary cluster, kill a writer and check the data");
  DemoOptions& options = arguments->demo;
  options = choose_demo_options(static_cast<int>(get_core_count()));
  demo.option_defaults()->always_capture_default();
  demo.add_option("--seconds", options.seconds, "Length of the run")->check(CLI::Range(2, 3600));
  demo.add_option("--scale", options.scale, "60,000 shipments per unit")
      ->check(CLI::Range(1, 1000));
  demo.add_option("--clients", options.client_count, "Connections")
      ->check(CLI::Range(1, kMaxClientCount));
  demo.add_option("--writers", options.writer_count, "Writer count")->check(CLI::Range(2, 16));
  demo.add_option("--base-port", options.base_port, "First of the cluster's ports")
      ->check(CLI::Range(1024, 65'435));
  set_action(demo, [arguments] { return run_demo(arguments->demo); });
}

}  // namespace

void add_run_options(CLI::App& command, RunOptions& options) {
  add_load_shape_options(command, options);
  add_transaction_options(command, options);
  add_services_options(command, options);
}

}  // namespace quorate::bench

void quorate::add_bench_commands(CLI::App& application) {
  const auto arguments = std::make_shared<bench::BenchArguments>();
  CLI::App& command = *application.add_subcommand("bench", "Load generator and invariant checker");
  command.require_subcommand(1)->option_defaults()->always_capture_default();

  CLI::App& load = add_target_command(command, "load", "Create and fill the tables", *arguments);
  bench::add_load_options(load, arguments->load);
  set_action(load, [arguments] { return bench::execute_load(*arguments); });

  CLI::App& run = add_target_command(command, "run", "Run transactions", *arguments);
  bench::add_run_options(run, arguments->run);
  set_action(run, [arguments] { return bench::execute_run(*arguments); });

  CLI::App& check = add_target_command(command, "check", "Check every invariant", *arguments);
  check.add_option("--connections", arguments->check.connection_count, "Connections per DSN")
      ->check(CLI::Range(1, 256));
  set_action(check, [arguments] { return bench::execute_check(*arguments); });

  add_demo_command(application, arguments);
}
