#pragma once

#include <atomic>
#include <future>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"

namespace quorate::promises {

// Clients that race on a few unique and foreign keys. Later writes would remove the evidence of a
// violation, so the clients check each answer and many snapshots as they go.
class ConstraintLoad {
 public:
  // The number of transactions with each outcome.
  using OutcomeCounts = std::map<std::string, int>;

  // results_ then waits for the threads.
  ~ConstraintLoad() { is_stopping_ = true; }

  // Creates the tables and starts client_count clients.
  Result<void> start_load(const std::vector<std::string>& dsns, int client_count,
                          std::uint64_t seed);

  // Returns a summary of the outcomes, or the first violation.
  Result<std::string> stop_and_check();

 private:
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::future<Result<OutcomeCounts>>> results_;
};

}  // namespace quorate::promises
