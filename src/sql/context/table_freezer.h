#pragma once

// A freeze is a schema proposal that every write to a table vetoes (sql/ddl/schema_proposal.h). One
// that the commit publishes requires a comparison of all rows, and always loses on a busy table. So
// a session publishes it earlier where it can:
//
//   - before an interactive TRUNCATE returns, because earlier writes are discarded in any case;
//   - before the snapshot of a loser's retry or re-execution.
//
// These freezes have a timeout, for which a write waits before its veto. The wait affects only
// liveness: the commit still conflicts with every veto.

#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "runtime/event_loop.h"
#include "sql/catalog/catalog.h"

namespace quorate {

class SessionContext;

// Publishes and erases the early freezes of one session, and waits for those of others.
class TableFreezer {
 public:
  explicit TableFreezer(SessionContext& context) : context_(context) {}
  TableFreezer(const TableFreezer&) = delete;
  TableFreezer& operator=(const TableFreezer&) = delete;
  // Erases the freezes without suspending.
  ~TableFreezer();

  // Call when a statement or Query message starts. The first that takes a snapshot identifies a
  // retry that is late or has another connection.
  void record_statement_text(std::string_view sql);
  // Call before each snapshot of an interactive transaction.
  Result<void> freeze_for_retry();
  // See TransactionRunner.
  void extend_retry_window(Duration wait_duration) { retry_deadline_ += wait_duration; }
  // Ends the freeze of a transaction that has turned out not to be a retry.
  void withdraw_retry_freeze();
  // Call after cover_concurrent_writes.
  Result<void> freeze_for_reexecution();
  // Call when a statement has failed, before its transaction is discarded.
  void record_statement_failure();
  // Call when a schema change has lost. Its late retry then freezes the tables of LOCK TABLE.
  void record_table_locks();
  // If the transaction has an implicit lock and loses, its retry freezes the tables that it used.
  void record_implicit_locks();
  // Call once the transaction has committed or was discarded. Further calls do nothing.
  void end_transaction();

  // See StatementContext for both.
  Result<void> freeze_for_truncation(std::span<const TableSchema* const> tables);
  Result<bool> wait_for_freeze(const SchemaProposal& proposal, Duration timeout);

 private:
  struct Retry {
    std::set<ObjectId> table_ids;
    Duration timeout;
    bool is_repetition;
  };

  // A freeze fails the holder of an earlier one, so concurrent retries would fail each other.
  Result<void> wait_for_other_freezes(const std::set<ObjectId>& table_ids, Duration timeout);
  Result<void> freeze_tables(const std::set<ObjectId>& table_ids, Duration timeout,
                             bool follows_snapshot);
  // Returns the timeout for the successor of the current execution.
  Duration choose_timeout();
  Result<std::shared_ptr<const Catalog>> read_newest_catalog() const;
  // Reads the newest catalog. Even the freeze of no table is a schema change, which can fail the
  // open transactions of waiting sessions.
  Result<bool> has_any_table(const std::set<ObjectId>& table_ids) const;
  Result<bool> is_too_large_to_lock(const TableSchema& table) const;
  Result<bool> is_undecided(const SchemaProposal& proposal) const;

  SessionContext& context_;
  // Of the current transaction, including those whose publication failed.
  std::vector<std::string> proposal_ids_;
  std::optional<Retry> retry_;
  // A transaction that begins later uses neither retry_ nor the reservation of the last loser.
  MonotonicTime retry_deadline_;
  std::uint64_t first_statement_hash_ = 0;
  // Set by the first of a series of losses.
  std::optional<Duration> max_timeout_;
  // When the previous execution ended, as SessionContext::read_clock returns it.
  std::int64_t execution_end_timestamp_ = 0;
};

}  // namespace quorate
