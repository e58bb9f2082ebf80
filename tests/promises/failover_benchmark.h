#pragma once

#include "base/result.h"

namespace quorate::promises {

struct FailoverOptions {
  int repeat_count = 3;
  int client_count = 300;
  double rate = 10'000;
  int scale = 5;
  int timeout_ms = 500;
  int zone_round_trip_ms = 1;
};

// Runs the regional mix on six writers, fails the writer of region 0 in each of three ways, and
// prints the delays that the clients of that region and of the others saw.
Result<void> run_failover_benchmark(const FailoverOptions& options);

}  // namespace quorate::promises
