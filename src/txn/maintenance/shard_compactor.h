#pragma once

#include <absl/container/btree_map.h>

#include "txn/runner.h"

namespace quorate {

// Background transactions that remove the markers of sharded trees (see sharded_trees.h), each
// together with an entry of its key. A writer compacts its own markers, and those that another has
// left for long. No key enters or leaves the set, so safety depends on none of the timing.
class ShardCompactor {
 public:
  // Makes about ten passes in each merge_delay.
  ShardCompactor(TransactionServices& services, Duration merge_delay);

  void start();

 private:
  // The lowest marker of a shard. Its stamp is unique, so it shows how long the shard has waited.
  struct FirstMarker {
    std::string stored_key;
    std::uint64_t first_pass_number = 0;
  };

  [[noreturn]] void run_passes();
  Result<void> compact_tree(Runner& runner, TreeId tree);
  // If is_overdue, also writes leaves that other writers are using.
  Result<void> compact_markers(Runner& runner, TreeId tree, std::span<const std::string> markers,
                               bool is_overdue);
  Result<void> compact_batch(Runner& runner, TreeId tree, std::span<const std::string> markers,
                             bool is_overdue);
  // Renews earlier_snapshot_ unless it is recent.
  void observe_idle_period();
  [[nodiscard]] bool is_used_by_other_writer(PageId leaf) const;

  TransactionServices& services_;
  Duration pass_interval_;
  std::uint64_t pass_number_ = 0;
  // For open transactions, in the current pass.
  Duration total_wait_{};
  // A leaf that was written after this snapshot is in use.
  Snapshot earlier_snapshot_;
  MonotonicTime idle_period_expiry_ = MonotonicTime::min();
  absl::btree_map<TreeId, absl::btree_map<Shard, FirstMarker>> first_markers_;
  FiberGroup fibers_;
};

}  // namespace quorate
