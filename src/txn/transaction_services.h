#pragma once

#include "txn/contention/conflict_tracker.h"
#include "txn/contention/contention_scheduler.h"
#include "txn/contention/lost_searches.h"
#include "txn/contention/recent_losses.h"
#include "txn/feed/feed_state.h"
#include "txn/maintenance/merge_scheduler.h"
#include "txn/pages/spill_registry.h"
#include "txn/pages/stamp_generator.h"
#include "txn/sharded_trees.h"
#include "txn/sync_policy.h"
#include "txn/transaction_limits.h"
#include "txn/waiting/row_turns.h"

namespace quorate {

// What the transactions of one writer share. Guarded by the writer's lock, except for what is
// marked as thread-safe.
struct TransactionServices {
  TransactionServices(Writer& page_writer, std::size_t pages_per_spill)
      : writer(page_writer),
        spills(*this, pages_per_spill),
        sync_points(page_writer.get_sync_points()),
        sync_policy(page_writer.get_context()),
        scheduler(page_writer),
        merges(page_writer),
        conflicts(page_writer, maintenance),
        stamps(page_writer) {}

  Writer& writer;
  TransactionLimits limits;
  SpillRegistry spills;
  SyncPoints& sync_points;
  SyncPolicy sync_policy;
  ContentionScheduler scheduler;
  RowTurns row_turns{writer};
  LostSearches lost_searches;
  RecentLosses recent_losses;
  MaintenanceQueue maintenance;
  MergeScheduler merges;
  ConflictTracker conflicts;
  StampGenerator stamps;
  ShardedTreeRegistry sharded_trees;
  FeedState feed;
  // See LockGuards::make_unique_value.
  std::atomic<std::uint64_t> guard_value_count = 0;
};

}  // namespace quorate
