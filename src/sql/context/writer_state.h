#pragma once

#include <atomic>
#include <cstdint>

#include "sql/context/exported_snapshots.h"
#include "sql/context/lost_migrations.h"
#include "sql/context/notification_log.h"
#include "sql/context/outcome_log.h"
#include "sql/context/scan_registry.h"
#include "sql/context/session_registry.h"
#include "sql/context/spare_sequence_ranges.h"
#include "sql/plan_cache/statement_statistics.h"
#include "sql/spill/memory_pool.h"
#include "txn/locks/lock_manager.h"

namespace quorate {

struct SharedState;

// What the sessions on all threads of one writer share. Every member is thread-safe, and holds no
// Value, catalog or plan, because those belong to one thread.
struct WriterState {
  // Background work runs on loop.
  WriterState(EventLoop& loop, TransactionManager& transaction_manager)
      : outcomes(loop, transaction_manager),
        locks(loop, transaction_manager),
        notifications(loop, transaction_manager) {}

  MemoryPool memory_pool;
  OutcomeLog outcomes;
  LockManager locks;
  NotificationLog notifications;
  SessionRegistry sessions;
  ScanRegistry scans;
  ExportedSnapshots exported_snapshots;
  LostMigrations lost_migrations;
  SpareSequenceRanges spare_sequence_ranges;
  // In the order of their creation. Changes only while no statement runs.
  std::vector<SharedState*> threads;
  StatementStatistics statement_statistics;
  // The number of blocks of unique ids that sessions have taken.
  std::atomic<std::uint64_t> id_block_count = 0;
};

}  // namespace quorate
