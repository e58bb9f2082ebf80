#pragma once

// What a session keeps for one transaction. Each struct is reset as a whole, so a new field needs
// only the right struct.

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sql/catalog/trigger_queue.h"
#include "sql/context/deferred_checks.h"
#include "sql/context/deferred_constraints.h"
#include "sql/context/described_relations.h"
#include "sql/context/notification_log.h"
#include "sql/context/outcome_log.h"
#include "sql/context/pending_notifications.h"
#include "sql/context/replay_log.h"
#include "sql/context/sequence_log.h"
#include "sql/context/transaction_status.h"
#include "sql/ddl/ddl.h"
#include "sql/settings/settings.h"

namespace quorate {

// A committed catalog, with the Transaction::get_schema_version at which it was read.
struct VersionedCatalog {
  std::shared_ptr<const Catalog> catalog;
  std::uint64_t schema_version = 0;
};

enum class ExecutionKind : std::uint8_t { kInteractive, kOneShot, kReplay };

// Starts empty in each execution: the first, a re-execution or a replay.
struct ExecutionState {
  // Without the transaction's own schema changes. Null until it has a snapshot.
  std::shared_ptr<const Catalog> snapshot_catalog;
  std::uint64_t snapshot_schema_version = 0;
  // Includes each schema change acknowledged before the current statement arrived, unless absent.
  std::optional<VersionedCatalog> newest_catalog;
  // Kept even once checked, so that a savepoint needs only a count.
  DeferredChecks deferred_checks;
  // Null until a constraint trigger is deferred.
  std::unique_ptr<TriggerQueue> deferred_triggers;
  // Null until the first pg_notify.
  std::unique_ptr<PendingNotifications> notifications;
  std::vector<PostCommitTask> post_commit_tasks;
  // See DdlResult. Those of statements that were rolled back are harmless.
  std::vector<ObjectId> unlocked_table_ids;
  // The tables whose writes LOCK TABLE has excluded, and whether only in SHARE mode.
  std::map<ObjectId, bool> is_shared_by_locked_table;
  // Those of them that it has locked in ACCESS EXCLUSIVE mode.
  std::set<ObjectId> access_exclusive_table_ids;
  // The tables that such a LOCK TABLE has named without ONLY.
  std::set<ObjectId> locked_hierarchy_ids;
  ExecutionKind kind = ExecutionKind::kInteractive;
  // Maintained by UndoLog.
  bool has_savepoint = false;
  // Also if it has been released.
  bool has_used_savepoint = false;
  // It had a snapshot before the current batch arrived.
  bool has_earlier_snapshot = false;
  bool has_read_tables = false;
  bool has_writing_statement = false;
  // The snapshot can lack acknowledged commits, and nothing confirms the reads.
  bool has_lagging_snapshot = false;
  // A query of the current batch has requested one. See QueryOptions::shares_sync_point.
  bool has_sync_point = false;
  // The current statement has acquired an advisory lock, so the snapshot can lack the commits of
  // its previous holder.
  bool has_new_lock = false;
  // See TransactionRunner::postpone_turn.
  bool has_postponed_turn = false;
  // The current statement has found a row locked, on current data.
  bool has_lock_refusal = false;
  bool has_slept = false;
  // A one-shot execution has ended because its nested statements need snapshots of their own.
  bool needs_statement_snapshots = false;
  // That of the first nested query that reads a table.
  std::optional<MonotonicTime> nested_read_time;
  // The newest catalog with which a routine's query has run at a snapshot of its own, or null.
  std::shared_ptr<const Catalog> nested_catalog;
  bool has_requested_id = false;
  // A sequence of the snapshot was needed after another transaction had dropped it, or a setval
  // has followed a cached value that was not the newest.
  bool has_outdated_sequence = false;
};

// Lasts from the first statement to the commit or rollback.
struct TransactionState {
  TransactionStatus status = TransactionStatus::kIdle;
  bool has_timestamp = false;
  bool has_statement = false;
  // A statement precedes the current one, or shares its Query message.
  bool has_other_statement = false;
  // The current batch has ended without a Sync.
  bool may_have_later_statement = false;
  // The current statement is the whole transaction: no other precedes it or can follow.
  bool is_only_statement = false;
  // All its statements have arrived, and neither their syntax nor a plan so far shows a write.
  bool has_only_queries = false;
  // Likewise, and there is only one. Its snapshot is then neither confirmed (W10) nor renewed.
  bool is_single_query = false;
  // It is interactive and not a single query, so it inherits the reservation of a loser.
  bool may_be_retry = false;
  // It is one-shot, but its requests can still be executed interactively instead.
  bool may_become_interactive = false;
  // A statement or the commit has failed with kSerializationFailure.
  bool has_lost = false;
  // How often it has started over as a one-shot transaction, for a snapshot that follows a lock.
  std::uint8_t lock_restart_count = 0;
  ConstraintModes constraint_modes;
  // See TransactionController::import_snapshot.
  std::shared_ptr<const OpenSnapshot> imported_snapshot;
  // Set once any execution has asked for it.
  std::optional<TransactionId> id;
  // Set once any execution has tried to commit notifications.
  std::optional<NotificationLane> notification_lane;
  // OutcomeLog::get_release_count before the snapshot.
  std::uint64_t release_count_at_start = 0;
  // When an execution with a writing statement first tried to commit.
  std::optional<MonotonicTime> commit_start;
  // The schema proposals of all executions.
  std::vector<std::string> proposal_ids;
  // The committed catalogs that the transaction block has seen, if only in a Parse.
  std::vector<std::shared_ptr<const Catalog>> seen_catalogs;
  // seen_catalogs has reached its limit, and is incomplete.
  bool has_unrecorded_catalog = false;
  DescribedRelations described_relations;
  SequenceLog sequence_log;
  ReplayLog replay_log;
  ExecutionState execution;
};

}  // namespace quorate
