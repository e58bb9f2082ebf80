#include "cli/bench/report.h"

#include <fmt/format.h>

#include <algorithm>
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

// Returns count as a percentage of the transactions of summary, committed or not.
double get_percentage(std::int64_t count, const Summary& summary) {
  const double total_count = static_cast<double>(summary.latencies.get_count()) +
                             summary.failed_count + summary.rolled_back_count;
  return total_count > 0 ? std::round(count * 1e6 / total_count) / 1e4 : 0;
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
  fmt::print("{:<18}{:>10.1f}{:>9.2f}{:>9.2f}{:>9.2f}{:>9.1f}{:>9.2f}{:>9}{:>10}{:>8}{:>9.1f}\n",
             name, get_commit_rate(summary, statistics), get_latency_ms(summary, 0.5),
             get_latency_ms(summary, 0.99), get_latency_ms(summary, 0.999),
             get_latency_ms(summary, 1), get_percentage(summary.retried_count, summary),
             summary.conflict_count, summary.failover_count, summary.failed_count,
             get_milliseconds(summary.longest_gap));
}

Json convert_summary(const Summary& summary, const RunStatistics& statistics) {
  return {{"commits_per_second", get_commit_rate(summary, statistics)},
          {"p50_ms", get_latency_ms(summary, 0.5)},
          {"p99_ms", get_latency_ms(summary, 0.99)},
          {"p999_ms", get_latency_ms(summary, 0.999)},
          {"max_ms", get_latency_ms(summary, 1)},
          {"retried", summary.retried_count},
          {"retried_percent", get_percentage(summary.retried_count, summary)},
          {"retries", summary.conflict_count},
          {"failovers", summary.failover_count},
          {"failed", summary.failed_count},
          {"failed_percent", get_percentage(summary.failed_count, summary)},
          {"rolled_back", summary.rolled_back_count},
          {"longest_gap_ms", get_milliseconds(summary.longest_gap)}};
}

void print_conflict_causes(const RunStatistics& statistics) {
  for (const ClassStatistics& class_statistics : statistics.classes) {
    for (const auto& [cause, count] : class_statistics.conflict_cause_counts) {
      fmt::print("Conflicts: {:>7.3f}% of {} on {}\n",
                 get_percentage(count, class_statistics.summary), class_statistics.name, cause);
    }
  }
}

Json convert_conflict_causes(const std::map<std::string, std::int64_t>& counts,
                             const Summary& summary) {
  Json percentages = Json::object();
  for (const auto& [cause, count] : counts) {
    percentages[cause] = get_percentage(count, summary);
  }
  return percentages;
}

Json convert_timeline(const RunStatistics& statistics) {
  Json timeline = Json::array();
  for (const SecondSummary& entry : statistics.timeline) {
    timeline.push_back({{"second", entry.second},
                        {"commits", entry.writes.commit_count},
                        {"p99_ms", get_latency_ms(entry.writes, 0.99)},
                        {"reads", entry.reads.commit_count},
                        {"read_p99_ms", get_latency_ms(entry.reads, 0.99)}});
  }
  return timeline;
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
  fmt::print("\n{:<18}{:>10}{:>9}{:>9}{:>9}{:>9}{:>9}{:>9}{:>10}{:>8}{:>9}\n", "class", "commits/s",
             "p50 ms", "p99 ms", "p99.9 ms", "max ms", "40001 %", "retries", "failovers", "failed",
             "gap ms");
  for (const ClassStatistics& class_statistics : statistics.classes) {
    print_table_row(class_statistics.name, class_statistics.summary, statistics);
  }
  print_table_row("all writes", statistics.total, statistics);
  if (statistics.reads.commit_count > 0) print_table_row("all reads", statistics.reads, statistics);
  fmt::print("\nCommits per writer: {}\n", fmt::join(statistics.writer_commit_counts, ", "));
  const auto new_orders =
      std::ranges::find(statistics.classes, kNewOrderClass, &ClassStatistics::name);
  if (new_orders != statistics.classes.end()) {
    fmt::print("New orders/s: {:.1f}\n", get_commit_rate(new_orders->summary, statistics));
  }
  if (statistics.unsent_count > 0) {
    fmt::print("Scheduled but never sent: {}\n", statistics.unsent_count);
  }
  print_conflict_causes(statistics);
  for (const auto& [sqlstate, errors] : statistics.errors) {
    fmt::print("SQLSTATE {} occurred {} times, first as: {}\n", sqlstate, errors.count,
               errors.first_message.substr(0, errors.first_message.find('\n')));
  }
}

void print_run_json(const RunPlan& plan, const RunStatistics& statistics) {
  const RunOptions& options = plan.options;
  Json document = {{"mix", options.mix},
                   {"interactive_percent", plan.mix.interactive_percent},
                   {"clients", options.client_count},
                   {"seconds", options.seconds},
                   {"rate", options.rate}};
  document.update(convert_summary(statistics.total, statistics));
  document["reads"] = convert_summary(statistics.reads, statistics);
  document["unsent"] = statistics.unsent_count;
  document["unexpected_results"] = statistics.unexpected_results.count;
  document["errors"] = Json::object();
  for (const auto& [sqlstate, errors] : statistics.errors) {
    document["errors"][sqlstate] = errors.count;
  }
  document["writer_commits"] = statistics.writer_commit_counts;
  document["client_cpu_us_per_commit"] = get_client_cpu_us_per_commit(statistics);
  std::map<std::string, std::int64_t> conflict_cause_counts;
  for (const ClassStatistics& class_statistics : statistics.classes) {
    Json& entry = document["classes"][class_statistics.name];
    entry = convert_summary(class_statistics.summary, statistics);
    entry["unresolved"] = class_statistics.unresolved_count;
    entry["conflict_percent"] =
        convert_conflict_causes(class_statistics.conflict_cause_counts, class_statistics.summary);
    for (const auto& [cause, count] : class_statistics.conflict_cause_counts) {
      conflict_cause_counts[cause] += count;
    }
  }
  document["conflict_percent"] = convert_conflict_causes(conflict_cause_counts, statistics.total);
  for (const Summary& region : statistics.regions) {
    document["regions"].push_back(convert_summary(region, statistics));
  }
  document["timeline"] = convert_timeline(statistics);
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

Result<void> check_run_statistics(const RunStatistics& statistics) {
  if (const ErrorStatistics& unexpected = statistics.unexpected_results; unexpected.count > 0) {
    return make_error(ErrorCode::kInternalError, "{} unexpected results; the first was: {}",
                      unexpected.count, unexpected.first_message);
  }
  if (statistics.total.latencies.get_count() == 0) {
    return make_error(ErrorCode::kUnavailable, "no transaction committed");
  }
  return {};
}

Result<void> check_invariant_report(const CheckReport& report) {
  if (report.violations.empty()) return {};
  return make_error(ErrorCode::kDataCorrupted, "{} invariant violations", report.violations.size());
}

}  // namespace quorate::bench
