#include "cli/bench/report.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

namespace quorate::bench {
namespace {

using Json = nlohmann::ordered_json;

double get_milliseconds(Clock::duration duration) {
  return static_cast<double>(duration / std::chrono::microseconds(1)) / 1000;
}

double get_latency_ms(const Summary& summary, double fraction) {
  return get_milliseconds(summary.latencies.get_percentile(fraction));
}

double get_commit_rate(const Summary& summary, const RunStatistics& statistics) {
  const double interval_ms = get_milliseconds(statistics.end_time - statistics.start_time);
  return interval_ms > 0 ? std::round(summary.commit_count * 10'000 / interval_ms) / 10 : 0;
}

double get_client_cpu_us_per_commit(const RunStatistics& statistics) {
  std::int64_t commit_count = 0;
  for (const ClassStatistics& class_statistics : statistics.classes) {
    commit_count += class_statistics.acknowledged_count;
  }
  return commit_count > 0 ? std::round(statistics.client_cpu_seconds * 1e7 / commit_count) / 10 : 0;
}

void print_table_row(std::string_view name, const Summary& summary,
                     const RunStatistics& statistics) {
  fmt::print("{:<18}{:>10.1f}{:>9.2f}{:>9.2f}{:>9.2f}{:>9.1f}{:>9}{:>10}{:>8}{:>9.1f}\n", name,
             get_commit_rate(summary, statistics), get_latency_ms(summary, 0.5),
             get_latency_ms(summary, 0.99), get_latency_ms(summary, 0.999),
             get_latency_ms(summary, 1), summary.conflict_count, summary.failover_count,
             summary.failed_count, get_milliseconds(summary.longest_gap));
}

Json convert_summary(const Summary& summary, const RunStatistics& statistics) {
  return {{"commits_per_second", get_commit_rate(summary, statistics)},
          {"p50_ms", get_latency_ms(summary, 0.5)},
          {"p99_ms", get_latency_ms(summary, 0.99)},
          {"p999_ms", get_latency_ms(summary, 0.999)},
          {"max_ms", get_latency_ms(summary, 1)},
          {"retried", summary.retried_count},
          {"retries", summary.conflict_count},
          {"failovers", summary.failover_count},
          {"failed", summary.failed_count},
          {"longest_gap_ms", get_milliseconds(summary.longest_gap)}};
}

void print_json(const Json& document) {
  fmt::print("{}\n", document.dump(-1, ' ', false, Json::error_handler_t::replace));
}

}  // namespace

void print_progress(int second, const Summary& summary) {
  fmt::print(
      "{:>7} {:>8} commits/s   p50 {:>7.2f} ms   p99 {:>7.2f} ms   {} retries, {} failovers, {} "
      "failed\n",
      second > 0 ? fmt::format("{} s", second) : "warm-up", summary.commit_count,
      get_latency_ms(summary, 0.5), get_latency_ms(summary, 0.99), summary.conflict_count,
      summary.failover_count, summary.failed_count);
  std::fflush(stdout);
}

void print_run_table(const RunStatistics& statistics) {
  fmt::print("\n{:<18}{:>10}{:>9}{:>9}{:>9}{:>9}{:>9}{:>10}{:>8}{:>9}\n", "class", "commits/s",
             "p50 ms", "p99 ms", "p99.9 ms", "max ms", "retries", "failovers", "failed", "gap ms");
  for (const ClassStatistics& class_statistics : statistics.classes) {
    print_table_row(class_statistics.name, class_statistics.summary, statistics);
  }
  print_table_row("all", statistics.total, statistics);
  fmt::print("\nCommits per writer: {}\n", fmt::join(statistics.writer_commit_counts, ", "));
  if (statistics.unsent_count > 0) {
    fmt::print("Scheduled but never sent: {}\n", statistics.unsent_count);
  }
  for (const auto& [sqlstate, errors] : statistics.errors) {
    fmt::print("SQLSTATE {} occurred {} times, first as: {}\n", sqlstate, errors.count,
               errors.first_message.substr(0, errors.first_message.find('\n')));
  }
}

void print_run_json(const RunOptions& options, const RunStatistics& statistics) {
  Json document = {{"mix", options.mix},
                   {"interactive_percent", options.interactive_percent},
                   {"clients", options.client_count},
                   {"seconds", options.seconds},
                   {"rate", options.rate}};
  document.update(convert_summary(statistics.total, statistics));
  document["unsent"] = statistics.unsent_count;
  document["unexpected_results"] = statistics.unexpected_results.count;
  document["errors"] = Json::object();
  for (const auto& [sqlstate, errors] : statistics.errors) {
    document["errors"][sqlstate] = errors.count;
  }
  document["writer_commits"] = statistics.writer_commit_counts;
  document["client_cpu_us_per_commit"] = get_client_cpu_us_per_commit(statistics);
  for (const ClassStatistics& class_statistics : statistics.classes) {
    Json& entry = document["classes"][class_statistics.name];
    entry = convert_summary(class_statistics.summary, statistics);
    entry["unresolved"] = class_statistics.unresolved_count;
  }
  for (const Summary& region : statistics.regions) {
    document["regions"].push_back(convert_summary(region, statistics));
  }
  print_json(document);
}

void print_check_list(const CheckReport& report) {
  for (const std::string& invariant : report.invariants) {
    fmt::print("checked: {}\n", invariant);
  }
  for (const std::string& violation : report.violations) {
    fmt::print("VIOLATION: {}\n", violation);
  }
}

void print_check_json(const CheckReport& report, const Ledger& ledger) {
  print_json({{"violations", report.violations},
              {"stored", report.stored_counts},
              {"acknowledged", ledger.acknowledged_counts},
              {"unresolved", ledger.unresolved_counts},
              {"unfinished_runs", ledger.started_run_count - ledger.finished_run_count}});
}

Result<void> judge_run(const RunStatistics& statistics) {
  if (const ErrorStatistics& unexpected = statistics.unexpected_results; unexpected.count > 0) {
    return make_error(ErrorCode::kInternalError, "{} unexpected results; the first was: {}",
                      unexpected.count, unexpected.first_message);
  }
  if (statistics.total.latencies.get_count() == 0) {
    return make_error(ErrorCode::kUnavailable, "no transaction committed");
  }
  return {};
}

Result<void> judge_check(const CheckReport& report) {
  if (report.violations.empty()) return {};
  return make_error(ErrorCode::kDataCorrupted, "{} invariant violations", report.violations.size());
}

}  // namespace quorate::bench
