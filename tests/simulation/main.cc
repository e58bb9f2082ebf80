// Runs simulator seeds, each in a child process so that a failed CHECK is reported with its seed.

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <map>

#include "base/check.h"
#include "base/codec.h"
#include "base/probe.h"
#include "tests/simulation/chain_run.h"
#include "tests/simulation/random_run.h"
#include "tests/simulation/simulation.h"
#include "tests/simulation/sql/lock_programs.h"
#include "tests/simulation/sql/mixed_programs.h"
#include "tests/simulation/sql/partition_programs.h"
#include "tests/simulation/sql/plpgsql_programs.h"
#include "tests/simulation/sql/sql_run.h"
#include "tests/simulation/sql/wait_programs.h"

namespace quorate::simulation {
namespace {

// A seed takes a fraction of a second, so only an endless loop reaches this.
constexpr unsigned kSeedTimeoutSeconds = 120;

struct Arguments {
  std::uint64_t first_seed = 0;
  std::uint64_t seed_count = 1;
  std::size_t job_count = 1;
  std::size_t max_failure_count = 20;
  bool prints_trace = false;
  bool runs_sql = false;
  bool runs_locks = false;
  bool runs_mixed = false;
  bool runs_chains = false;
  bool follows_feed = false;
  bool runs_waits = false;

  [[nodiscard]] Result<RunSummary> run_workload(std::uint64_t seed) const {
    if (runs_chains) return run_chain_seed(seed, prints_trace);
    if (follows_feed) {
      SqlWorkload workload = seed % 2 == 0 ? get_mixed_workload() : get_plpgsql_workload();
      workload.follows_change_feed = true;
      return run_sql_seed(seed, prints_trace, workload);
    }
    if (runs_waits) return run_sql_seed(seed, prints_trace, get_wait_workload(seed % 3 == 0));
    if (runs_mixed) return run_sql_seed(seed, prints_trace, get_mixed_workload());
    if (!runs_sql && !runs_locks) return run_seed(seed, prints_trace);
    return run_sql_seed(seed, prints_trace,
                        runs_locks ? get_lock_workload() : get_partition_workload());
  }
};

struct Counter {
  std::string name;
  std::uint64_t value = 0;
};

// What a child writes if its seed passes. Otherwise it writes the violation as text.
struct SeedReport {
  std::vector<Counter> counters;
  std::vector<Counter> probes;
};

template <typename Map>
std::vector<Counter> list_counters(const Map& values) {
  std::vector<Counter> counters;
  counters.reserve(values.size());
  for (const auto& [name, value] : values) {
    counters.push_back({std::string(name), value});
  }
  return counters;
}

int run_single_seed(const Arguments& arguments) {
  const Result<RunSummary> summary = arguments.run_workload(arguments.first_seed);
  if (!summary) {
    fmt::print(stderr, "seed {} failed: {}\n", arguments.first_seed, summary.error()->message);
    return EXIT_FAILURE;
  }
  fmt::print("seed {} passed with trace hash {:08x}\n", arguments.first_seed, summary->trace_hash);
  return EXIT_SUCCESS;
}

class SeedRunner {
 public:
  explicit SeedRunner(const Arguments& arguments) : arguments_(arguments) {}

  int run() {
    for (std::uint64_t offset = 0;
         offset < arguments_.seed_count && failure_count_ < arguments_.max_failure_count;
         ++offset) {
      start_child(arguments_.first_seed + offset);
      if (children_.size() == arguments_.job_count) wait_for_child();
    }
    while (!children_.empty()) {
      wait_for_child();
    }
    print_totals();
    return failure_count_ == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
  }

 private:
  struct Child {
    std::uint64_t seed = 0;
    int output_descriptor = -1;
  };

  [[noreturn]] void run_child(const Child& child) const {
    alarm(kSeedTimeoutSeconds);
    dup2(child.output_descriptor, STDERR_FILENO);
    const Result<RunSummary> summary = arguments_.run_workload(child.seed);
    const std::string output = summary ? encode(SeedReport{list_counters(summary->counters),
                                                           list_counters(Probe::get_counts())})
                                       : summary.error()->message + "\n";
    std::fwrite(output.data(), 1, output.size(), stderr);
    _exit(summary ? EXIT_SUCCESS : EXIT_FAILURE);
  }

  void start_child(std::uint64_t seed) {
    const Child child = {seed, memfd_create("seed output", 0)};
    const pid_t pid = fork();
    CHECK(child.output_descriptor >= 0 && pid >= 0, "{}", std::strerror(errno));
    if (pid == 0) run_child(child);
    children_[pid] = child;
  }

  void wait_for_child() {
    int status = 0;
    const Child child = children_.extract(wait(&status)).mapped();
    std::string output(lseek(child.output_descriptor, 0, SEEK_END), '\0');
    CHECK(pread(child.output_descriptor, output.data(), output.size(), 0) == std::ssize(output));
    close(child.output_descriptor);
    if (const Result<SeedReport> report = decode<SeedReport>(output); status == 0 && report) {
      add_report(*report);
      return;
    }
    ++failure_count_;
    if (output.empty() && WIFSIGNALED(status)) {
      output = fmt::format("{}\n", strsignal(WTERMSIG(status)));
    }
    fmt::print("seed {} failed: {}", child.seed, output);
    std::fflush(stdout);
  }

  void add_report(const SeedReport& report) {
    ++pass_count_;
    for (const Counter& counter : report.counters) {
      counters_[counter.name] += counter.value;
    }
    for (const Counter& probe : report.probes) {
      probe_seed_counts_[probe.name] += probe.value > 0 ? 1 : 0;
    }
  }

  void print_totals() const {
    for (const auto& [name, value] : counters_) {
      fmt::print("{:>12} {}\n", value, name);
    }
    for (const auto& [name, seed_count] : probe_seed_counts_) {
      if (seed_count > 0) fmt::print("{:>12} seeds reached probe {}\n", seed_count, name);
    }
    for (const auto& [name, seed_count] : probe_seed_counts_) {
      if (seed_count == 0) fmt::print("probe never fired: {}\n", name);
    }
    fmt::print("{} seeds passed, {} failed\n", pass_count_, failure_count_);
  }

  Arguments arguments_;
  std::map<pid_t, Child> children_;
  std::uint64_t pass_count_ = 0;
  std::uint64_t failure_count_ = 0;
  std::map<std::string, std::uint64_t> counters_;
  std::map<std::string, std::uint64_t> probe_seed_counts_;
};

}  // namespace
}  // namespace quorate::simulation

int main(int argc, char** argv) {
  quorate::simulation::Arguments arguments;
  CLI::App app("Runs writers and storage nodes under seeded faults and checks their promises");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", arguments.first_seed, "The first seed");
  CLI::Option* const seeds = app.add_option("--seeds", arguments.seed_count, "The number of seeds")
                                 ->check(CLI::PositiveNumber);
  app.add_option("--jobs", arguments.job_count, "The number of seeds run at once")
      ->check(CLI::PositiveNumber);
  app.add_option("--max-failures", arguments.max_failure_count,
                 "Start no seed after this many have failed")
      ->check(CLI::PositiveNumber);
  app.add_flag("--sql", arguments.runs_sql, "Run the SQL workload instead of the key-value one");
  app.add_flag("--locks", arguments.runs_locks, "Run the SQL workload of named locks");
  app.add_flag("--mixed", arguments.runs_mixed,
               "Run the SQL workload with savepoints, queues, migrations and random limits");
  app.add_flag("--feed", arguments.follows_feed,
               "Run the SQL or the mixed workload, and follow its change feed");
  app.add_flag("--chains", arguments.runs_chains,
               "Run bursts of key-value transactions that share leaves, but rarely keys");
  app.add_flag("--waits", arguments.runs_waits, "Send SQL that waits for row locks");
  app.add_flag("--trace", arguments.prints_trace,
               "Print every fault, message and transaction of one seed")
      ->excludes(seeds);
  CLI11_PARSE(app, argc, argv);

  quorate::simulation::configure_logging(arguments.prints_trace);
  if (seeds->empty()) return quorate::simulation::run_single_seed(arguments);
  return quorate::simulation::SeedRunner(arguments).run();
}
