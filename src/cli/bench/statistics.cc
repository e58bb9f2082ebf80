#include "cli/bench/statistics.h"

#include <algorithm>
#include <utility>

namespace quorate::bench {
namespace {

void add_transaction(Summary& summary, const TransactionResult& result, bool is_in_interval) {
  summary.retried_count += result.conflict_count > 0 ? 1 : 0;
  summary.conflict_count += result.conflict_count;
  summary.failover_count += result.failover_count;
  if (result.outcome != Outcome::kCommitted) {
    ++(result.outcome == Outcome::kRolledBack ? summary.rolled_back_count : summary.failed_count);
    return;
  }
  summary.commit_count += is_in_interval ? 1 : 0;
  summary.latencies.record_value(std::chrono::duration_cast<std::chrono::microseconds>(
      result.finish_time - result.scheduled_time));
}

void end_gap(Summary& summary, Clock::time_point time, const RunStatistics& statistics) {
  const Clock::time_point gap_start = std::max(summary.last_commit_time, statistics.start_time);
  summary.last_commit_time = std::max(gap_start, std::min(time, statistics.end_time));
  summary.longest_gap = std::max(summary.longest_gap, summary.last_commit_time - gap_start);
}

void add_error(ErrorStatistics& errors, const std::string& message) {
  if (errors.count++ == 0) errors.first_message = message;
}

}  // namespace

std::string get_conflict_cause(std::string_view message) {
  const std::size_t name_start = message.find(" \"");
  if (name_start != std::string_view::npos) {
    const std::size_t kind_start = message.substr(0, name_start).rfind(' ') + 1;
    const std::size_t name_end = message.find('"', name_start + 2);
    return std::string(message.substr(kind_start, name_end + 1 - kind_start));
  }
  constexpr std::string_view kPrefix = "could not serialize access due to ";
  return std::string(message.substr(message.starts_with(kPrefix) ? kPrefix.size() : 0));
}

StatisticsCollector::StatisticsCollector(const std::vector<std::string>& class_names,
                                         std::size_t region_count, std::size_t writer_count) {
  for (const std::string& name : class_names) {
    statistics_.classes.push_back({.name = name});
  }
  statistics_.regions.resize(region_count);
  statistics_.writer_commit_counts.resize(writer_count);
}

void StatisticsCollector::set_measured_interval(Clock::time_point start_time,
                                                Clock::time_point end_time) {
  const std::scoped_lock lock(mutex_);
  statistics_.start_time = start_time;
  statistics_.end_time = end_time;
}

void StatisticsCollector::record_transaction(const TransactionResult& result) {
  const std::scoped_lock lock(mutex_);
  const bool is_committed = result.outcome == Outcome::kCommitted;
  ClassStatistics& class_statistics = statistics_.classes[result.class_index];
  class_statistics.acknowledged_count += is_committed ? 1 : 0;
  class_statistics.unresolved_count += result.outcome == Outcome::kUnresolved ? 1 : 0;
  add_transaction(result.is_read_only ? current_second_.reads : current_second_.writes, result,
                  true);
  if (result.finish_time < statistics_.start_time) return;

  const bool is_in_interval = result.finish_time < statistics_.end_time;
  const auto add_to_summary = [&](Summary& summary) {
    add_transaction(summary, result, is_in_interval);
    if (is_committed) end_gap(summary, result.finish_time, statistics_);
  };
  add_to_summary(class_statistics.summary);
  for (const std::string& cause : result.conflict_causes) {
    ++class_statistics.conflict_cause_counts[cause];
  }
  if (result.is_read_only) {
    add_to_summary(statistics_.reads);
    return;
  }
  add_to_summary(statistics_.total);
  add_to_summary(statistics_.regions[result.region]);
  if (is_committed && is_in_interval) ++statistics_.writer_commit_counts[result.writer_index];
}

void StatisticsCollector::record_error(const std::string& sqlstate, const std::string& message) {
  const std::scoped_lock lock(mutex_);
  add_error(statistics_.errors[sqlstate], message);
}

void StatisticsCollector::record_unexpected_result(const std::string& message) {
  const std::scoped_lock lock(mutex_);
  add_error(statistics_.unexpected_results, message);
}

Summary StatisticsCollector::finish_second(int second) {
  const std::scoped_lock lock(mutex_);
  current_second_.second = second;
  return statistics_.timeline.emplace_back(std::exchange(current_second_, {})).writes;
}

RunStatistics StatisticsCollector::get_statistics() {
  const std::scoped_lock lock(mutex_);
  RunStatistics statistics = statistics_;
  end_gap(statistics.total, statistics.end_time, statistics);
  end_gap(statistics.reads, statistics.end_time, statistics);
  for (ClassStatistics& class_statistics : statistics.classes) {
    end_gap(class_statistics.summary, statistics.end_time, statistics);
  }
  for (Summary& region : statistics.regions) {
    end_gap(region, statistics.end_time, statistics);
  }
  return statistics;
}

}  // namespace quorate::bench
