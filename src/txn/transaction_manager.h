#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "txn/transaction.h"

namespace quorate {

class RowWaiter;
struct QueuedRowClaim;

// A transaction that begins within this time after an interactive loser may be its retry.
inline constexpr std::chrono::seconds kRetryWindow{1};

struct TransactionOptions {
  bool is_serializable = false;
  // See Transaction::begin_statement.
  bool is_read_committed = false;
  // If the transaction writes or tries to, it ends as if its snapshot had been strong, or fails
  // with kSerializationFailure (W10). Unlike is_strong, that normally costs no round trip. An
  // interactive one also keeps its reads and writes by key, so that it can be placed on newer pages
  // (W11).
  bool requires_current_data = false;
  // The snapshot includes every commit acknowledged, by any writer, before the transaction began.
  bool is_strong = false;
  // The snapshot of an interactive transaction includes this writer's commits that are in progress,
  // so it does not lose to them, but a read may wait for one. Set this if it is likely to write.
  bool includes_pending_commits = false;
  // Re-executions of a one-shot transaction, or placements of an interactive one, after lost votes.
  std::uint32_t max_retries = 100;
  // The caller executes an interactive loser again, at once. So if all that it read is unchanged,
  // it commits even if concurrent transactions have written other rows of its leaves.
  bool is_replayed = false;
  // The caller gets the turns of its rows from TransactionRunner::get_row_waiter.
  bool waits_for_rows = false;
  // It replaces the snapshot of the runner's last interactive transaction, or replays that one, and
  // so keeps its priority and its right to a reservation.
  bool continues_transaction = false;
  // It is one query that cannot lose. It leaves a loser's reservation to the next transaction.
  bool is_single_query = false;
  // Replaces the writer's newest snapshot, for a transaction that only reads. It is a result of
  // Transaction::export_snapshot on any thread of this writer.
  const OpenSnapshot* imported_snapshot = nullptr;
};

// Runs the transactions of one client, one at a time, on the calling fiber. Failures:
//
//   kSerializationFailure   lost a conflict; nothing was written
//   kUnavailable            no quorum, or the staleness bound cannot be met; nothing was written
//   kOutcomeUnknown         the transaction may or may not commit
//   kSnapshotTooOld         a page version of the snapshot was collected
class TransactionRunner {
 public:
  using Body = absl::FunctionRef<Result<void>(Transaction&)>;

  virtual ~TransactionRunner() = default;

  // Returns a runner for the independent transactions that those of this one wait for. They have
  // the priority of this one while it has reserved pages. The result must not outlive this.
  virtual std::unique_ptr<TransactionRunner> create_nested_runner() = 0;

  // Starts an interactive transaction. It sees committed data only, so its results may be sent at
  // once. Without writes or validated reads, its commit is immediate and cannot fail.
  virtual Result<std::unique_ptr<Transaction>> begin(const TransactionOptions& options) = 0;
  virtual Result<void> commit(std::unique_ptr<Transaction> transaction) = 0;

  // Returns whether this writer has applied a commit that marks tree after schema_version.
  [[nodiscard]] virtual bool has_tree_changed_since(TreeId tree, std::uint64_t schema_version) = 0;

  // Returns a read-only transaction at a snapshot of any thread of this writer. It must not outlive
  // the runner, and needs no commit.
  virtual std::unique_ptr<Transaction> import_snapshot(const OpenSnapshot& snapshot) = 0;

  // Call after Transaction::begin_statement of an interactive transaction, with the fingerprint of
  // the query. The one from which page conflicts count may wait for a turn, and then continues at a
  // later snapshot of the same schema. With may_wait, that can also happen in its lookups.
  virtual Result<void> begin_query(Transaction& transaction, std::uint64_t fingerprint,
                                   bool may_wait) = 0;
  // Ends that. Call before the client can observe that the query has started.
  virtual void fix_snapshot() = 0;

  // Ends the reservation of pages that begin makes for the retry of a loser. Call when such a
  // transaction ends without a commit.
  virtual void release_turn() = 0;
  // Undoes release_turn for the open transaction. Call before it takes another snapshot.
  virtual Result<void> renew_turn() = 0;
  // Calls release_turn, and returns true, if transaction has yet to use the page that was lost and
  // can call advance_snapshot after renew_turn.
  virtual bool postpone_turn(Transaction& /*transaction*/) { return false; }
  // Calls release_turn if transaction has written only other rows of the table that was lost.
  virtual void release_unused_turn(Transaction& transaction) = 0;
  // Call before Transaction::advance_snapshot, with the fingerprint of the statement. If that
  // statement's search has just failed a transaction of any runner, reserves the loser's pages.
  virtual Result<void> reserve_search(Transaction& transaction, std::uint64_t fingerprint) = 0;
  // Like release_turn, for a transaction that has turned out not to be a retry.
  virtual void discard_retry_state() = 0;
  // Excludes a wait that a possible retry has made before begin from its kRetryWindow.
  virtual void extend_retry_window(std::chrono::microseconds wait_duration) = 0;
  // Declares a wait of the open transaction for a named lock. Its holder may have been waiting for
  // the reserved pages, so only a bounded part of wait_duration lengthens the next reservation.
  virtual void record_lock_wait(std::chrono::microseconds /*wait_duration*/) {}
  // Call before discarding an interactive transaction that has failed with kSerializationFailure.
  virtual void record_loss(Transaction& transaction) = 0;
  // Declares that a retry of the current transaction would not use tree, and must not reserve it.
  virtual void exclude_from_reservation(TreeId tree) = 0;

  // Call before an effect that outlasts transaction, which is the open one or that of a running
  // body. Fails with kSerializationFailure unless what it has read is committed
  // and as current as the options require.
  virtual Result<void> confirm_reads(Transaction& transaction) = 0;

  // Executes body and commits it, or returns the failure of body. body may see undecided data and
  // may be executed many times, so it must withhold its output and discard that of earlier
  // executions. After a failure, it must also discard that of the last, unless
  // has_confirmed_failure.
  virtual Result<void> run_one_shot(const TransactionOptions& options, Body body) = 0;

  // Returns whether the last run_one_shot returned the failure of its last execution, and all that
  // this execution read is committed and as current as its options require.
  [[nodiscard]] virtual bool has_confirmed_failure() const = 0;

  // Call before the start of a transaction with TransactionOptions::waits_for_rows.
  virtual RowWaiter& get_row_waiter() = 0;
  // See RowTurns::list_claims.
  virtual Result<std::shared_ptr<const std::vector<QueuedRowClaim>>> list_row_claims(
      bool is_contended_only) = 0;

  // Waits until this writer has applied every commit acknowledged before the call.
  virtual Result<void> synchronize() = 0;

  // Makes the current and later operations fail with error, until called with nullopt. A commit
  // is interrupted only if it has stalled and cannot have happened. Callable from any fiber or task
  // on the loop.
  virtual void set_interrupt(std::optional<Error> error) = 0;

  // Sets the function that names a tree in conflict errors, such as `table "accounts"`. It must
  // not suspend.
  virtual void set_tree_describer(std::function<std::string(TreeId)> describe) = 0;
};

// The period in which one process owns a writer slot. No two processes ever have the same one.
struct WriterEpoch {
  std::uint8_t slot = 0;
  std::uint32_t epoch = 0;

  auto operator<=>(const WriterEpoch&) const = default;
};

// A page on which this writer's transactions have recently lost or had to wait.
struct HotPage {
  PageId page = PageId::kNone;
  TreeId tree = PageId::kNone;
  std::string first_key;
  std::string last_key;
  // The writer that last won the page, or empty.
  std::string rival_writer;
  double conflicts_per_second = 0;
};

// The transaction layer of one writer. Thread-safe, but a runner and its transactions belong to one
// thread.
class TransactionManager {
 public:
  virtual ~TransactionManager() = default;

  // A runner may be used inside another runner's transaction, as an independent transaction.
  virtual std::unique_ptr<TransactionRunner> create_runner() = 0;

  // Returns whether transactions can start now.
  [[nodiscard]] virtual bool is_available() const = 0;
  // Like is_available, but also false while storage serves reads and refuses every write.
  [[nodiscard]] virtual bool can_commit() const = 0;
  // Returns false while the root of tree, the log of slot or this writer's log lacks a write
  // quorum.
  [[nodiscard]] virtual bool has_write_quorums(std::uint8_t slot, TreeId tree) const = 0;

  // A transaction can commit only in the epoch in which its execution began.
  [[nodiscard]] virtual WriterEpoch get_writer_epoch() const = 0;

  // Returns true if writer_epoch has ended and all its commits are in every later snapshot.
  [[nodiscard]] virtual bool has_ended(WriterEpoch writer_epoch) const = 0;

  // Returns the pages with the highest conflict rates, highest first.
  [[nodiscard]] virtual std::vector<HotPage> get_hot_pages(std::size_t max_count) const = 0;

  // Returns how long the last sync_logs round took, which bounds how late this writer applies the
  // commits of others.
  [[nodiscard]] virtual std::chrono::microseconds get_cache_lag() const = 0;
};

// Returns one of the trees that exist, empty, in a new volume. Requires index < 2^32.
constexpr TreeId get_system_tree(std::uint64_t index) {
  return TreeId{index + 1};
}

}  // namespace quorate
