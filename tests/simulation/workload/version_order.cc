#include "tests/simulation/workload/version_order.h"

#include <algorithm>

namespace quorate::simulation {

VersionOrder::VersionOrder(const Dataset& dataset, const History& history, ExecutionId final_read)
    : history_(history),
      versions_(dataset.registers.size()),
      ranks_(history.versions.size()),
      has_committed_write_(history.executions.size()) {
  for (const Read& read : history.executions[final_read].reads) {
    std::vector<VersionId>& versions = versions_[read.register_id];
    versions = {read.version};
    while (versions.back() != kInitialVersion) {
      has_committed_write_[history.versions[versions.back()].writer] = true;
      versions.push_back(history.versions[versions.back()].predecessor);
    }
    std::ranges::reverse(versions);
    for (std::size_t rank = 0; rank < versions.size(); ++rank) {
      ranks_[versions[rank]] = rank;
    }
  }
}

bool VersionOrder::is_committed(ExecutionId id) const {
  const TransactionRecord& transaction = history_.transactions[history_.executions[id].transaction];
  return has_committed_write_[id] ||
         (transaction.last_execution == id && transaction.outcome == Outcome::kCommitted);
}

bool VersionOrder::is_observable(ExecutionId id) const {
  const TransactionRecord& transaction = history_.transactions[history_.executions[id].transaction];
  return is_committed(id) || !transaction.is_one_shot ||
         (transaction.last_execution == id && transaction.outcome == Outcome::kRolledBack);
}

}  // namespace quorate::simulation
