#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace quorate::bench {

inline constexpr int kMaxClientCount = 9'000;

// The writer that a client connects to first.
enum class Routing : std::uint8_t { kRegional, kRandom, kSingle };

// What a client does after 40001 or 40P01.
enum class RetryPolicy : std::uint8_t { kImmediate, kBackoff, kNever };

// docs/bench.md describes each option.
struct RunOptions {
  int client_count = 900;
  // 0 chooses from the core count.
  int thread_count = 0;
  int seconds = 20;
  int warmup_seconds = 2;
  // Scheduled transactions per second. 0 is a closed loop.
  double rate = 0;
  std::string mix = "freight";
  // Replace or add to the weights of mix.
  std::map<std::string, int> weights;
  // These two replace the values of mix.
  std::optional<double> interactive_percent;
  std::optional<double> region_skew;
  // Classes that are never interactive.
  std::vector<std::string> one_shot_classes;
  // The pause of an interactive transaction before its COMMIT.
  int commit_pause_ms = 0;
  // These three apply to the services mixes.
  double application_pause_ms = 1;
  double customer_skew = 0.8;
  double named_statement_percent = 50;
  // As in SQL. Empty keeps the default of mix.
  std::string isolation_level;
  // Each is "name=value".
  std::vector<std::string> settings;
  // Replaces the value of mix.
  std::optional<Routing> routing;
  // Whether each transaction draws its region. A client's writer stays the same.
  bool draws_regions = false;
  // 0 runs no bulk update.
  double bulk_update_interval_seconds = 0;
  std::int64_t bulk_row_count = 100'000;
  int timeout_ms = 5'000;
  bool opens_standby_connections = false;
  RetryPolicy retry_policy = RetryPolicy::kImmediate;
  int max_tries = 100;
  bool adds_idempotency_keys = true;
  std::uint64_t seed = 1;
};

}  // namespace quorate::bench
