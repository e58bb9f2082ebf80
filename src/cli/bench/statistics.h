#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cli/bench/histogram.h"
#include "cli/client/socket_waiter.h"

namespace quorate::bench {

using client::Clock;

enum class Outcome : std::uint8_t {
  kCommitted,
  // Rolled back by the client, as the workload requires.
  kRolledBack,
  // Known not to have committed, and no longer retried.
  kFailed,
  // May have committed.
  kUnresolved,
};

// One transaction with all its retries.
struct TransactionResult {
  Outcome outcome = Outcome::kFailed;
  std::size_t class_index = 0;
  bool is_read_only = false;
  std::size_t region = 0;
  std::size_t writer_index = 0;
  Clock::time_point scheduled_time;
  Clock::time_point finish_time;
  // Retries after 40001 or 40P01, and retries on a new connection.
  int conflict_count = 0;
  int failover_count = 0;
  // Results of get_conflict_cause.
  std::set<std::string> conflict_causes;
};

// Returns the object that the message of a conflict error names, such as `index "by_time"`, or else
// the reason that it gives.
std::string get_conflict_cause(std::string_view message);

// The transactions of one class, one region or the whole run that finished after the warm-up.
struct Summary {
  // Within the measured interval. latencies also covers those in progress at its end.
  std::int64_t commit_count = 0;
  Histogram latencies;
  std::int64_t retried_count = 0;
  std::int64_t conflict_count = 0;
  std::int64_t failover_count = 0;
  std::int64_t failed_count = 0;
  std::int64_t rolled_back_count = 0;
  // The longest part of the measured interval without a commit.
  Clock::duration longest_gap{};
  Clock::time_point last_commit_time;
};

// The transactions that finished in one second of a run.
struct SecondSummary {
  // 1 for the first second after the warm-up.
  int second = 0;
  Summary writes;
  Summary reads;
};

struct ClassStatistics {
  std::string name;
  Summary summary;
  // By cause, the transactions of summary that had such a conflict at least once.
  std::map<std::string, std::int64_t> conflict_cause_counts;
  // Warm-up included.
  std::int64_t acknowledged_count = 0;
  std::int64_t unresolved_count = 0;
};

struct ErrorStatistics {
  std::int64_t count = 0;
  std::string first_message;
};

struct RunStatistics {
  Clock::time_point start_time = Clock::time_point::max();
  Clock::time_point end_time = Clock::time_point::max();
  // Read-only classes count in reads, and not in total, regions or writer_commit_counts.
  Summary total;
  Summary reads;
  std::vector<SecondSummary> timeline;
  std::vector<ClassStatistics> classes;
  std::vector<Summary> regions;
  std::vector<std::int64_t> writer_commit_counts;
  // Every error that a client received, retried or not, by SQLSTATE.
  std::map<std::string, ErrorStatistics> errors;
  // Wrong answers, and errors that a correct server does not give to this workload.
  ErrorStatistics unexpected_results;
  // Open loop: transactions that were due before end_time and never sent.
  std::int64_t unsent_count = 0;
  double client_cpu_seconds = 0;
};

// Collects the results of all clients. Thread-safe.
class StatisticsCollector {
 public:
  StatisticsCollector(const std::vector<std::string>& class_names, std::size_t region_count,
                      std::size_t writer_count);

  void set_measured_interval(Clock::time_point start_time, Clock::time_point end_time);

  void record_transaction(const TransactionResult& result);
  void record_error(const std::string& sqlstate, const std::string& message);
  void record_unexpected_result(const std::string& message);

  // Adds the transactions that finished since the last call to the timeline, also during the
  // warm-up, and returns those that wrote.
  Summary finish_second(int second);

  RunStatistics get_statistics();

 private:
  std::mutex mutex_;
  RunStatistics statistics_;
  SecondSummary current_second_;
};

}  // namespace quorate::bench
