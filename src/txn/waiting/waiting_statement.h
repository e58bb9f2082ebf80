#pragma once

#include <absl/functional/function_ref.h>

#include "txn/transaction.h"
#include "txn/waiting/row_waiter.h"

namespace quorate {

class RowTransaction;
struct KeyRead;

// A statement of an interactive transaction that waits for its rows. It is executed first, and then
// gets the turns of the rows that it has used. If it is *repeatable*, it is executed again at a
// newer snapshot until those rows have not changed in between.
class WaitingStatement {
 public:
  struct Options {
    // Its caller can undo it. The transaction may still be unable to move to another snapshot.
    bool is_repeatable = false;
    // Its kValidated searches check a constraint that other transactions do not know yet.
    bool validates_searches = false;
  };

  // Call before each Transaction::begin_statement. A repeatable statement then does not wait for a
  // current snapshot, because confirm_execution compares its reads with one.
  static void announce_statement(Transaction& transaction, bool is_repeatable);

  // Other waiting transactions pass a table lock, so no later read of its holder is protected (Q4).
  static void declare_table_lock(Transaction& transaction);

  // Returns whether the current query, which is no WaitingStatement, protects its reads (Q4).
  [[nodiscard]] static bool has_protected_snapshot(Transaction& transaction);
  // Calls read, which continues such a query after other statements, at the same snapshot. It must
  // not begin a statement.
  static Result<bool> resume_protected_query(Transaction& transaction,
                                             absl::FunctionRef<Result<bool>()> read);

  // Returns whether the current statement is known to have missed no earlier commit, and later
  // reads may be protected.
  [[nodiscard]] static bool has_current_snapshot(Transaction& transaction);

  // Call before the first execution.
  WaitingStatement(RowWaiter& waiter, Transaction& transaction, Options options);
  WaitingStatement(const WaitingStatement&) = delete;
  WaitingStatement& operator=(const WaitingStatement&) = delete;
  ~WaitingStatement();

  [[nodiscard]] bool is_repeatable() const;
  // Returns whether a routine has begun a statement during the current execution.
  [[nodiscard]] bool has_nested_statement() const;

  // Call after each execution, also one that has failed on the data. Returns whether its result
  // stands. If not, and the statement is not repeatable, fails with kSerializationFailure.
  Result<bool> confirm_execution();
  // Call instead if the execution has failed in a wait, which does not depend on the snapshot.
  void record_failed_wait();

  // Runs execute, which is a statement of a routine.
  Result<void> run_nested_statement(absl::FunctionRef<Result<void>()> execute);

  // See RowWaiter::prepare_side_effect. A restart needs confirm_execution and restart_execution.
  Result<void> prepare_side_effect();

  // Call if the query reads on after this statement. Fails with kRestartRequested if the snapshot
  // can lack an acknowledged commit, unless the statement is unrepeatable and so confirms nothing.
  [[nodiscard]] Result<void> require_current_snapshot() const;

  // Like prepare_side_effect, for a routine that may poll and so never end its execution. The later
  // reads are confirmed as they are made, and fail with kSerializationFailure if they miss a
  // commit.
  Result<void> suspend_repetition();
  // Call after that failure. Returns whether the statement is repeatable again, and then needs
  // restart_execution.
  bool try_resume_repetition();

  // Prepares another execution. undo_writes must roll the transaction back to a savepoint that was
  // created after the construction. Requires is_repeatable, and that no cursor is open.
  Result<void> restart_execution(absl::FunctionRef<void()> undo_writes);

 private:
  // The reads that are compared in addition to those of the rows with a turn.
  enum class ReadScope : std::uint8_t { kNone, kNested, kAll };

  void begin_execution();
  Result<void> disable_repetition();
  // Returns whether a nested statement may have missed the commit of the previous holder of a lock
  // or turn that this execution needs.
  [[nodiscard]] bool may_precede_holder() const;
  [[nodiscard]] std::span<KeyRead> get_reads() const;
  [[nodiscard]] bool has_turn(const KeyRead& read) const;
  Result<bool> is_missing_parent(const KeyRead& read) const;
  Result<bool> needs_current_snapshot() const;
  void compare_locks_by_row() const;
  Result<bool> has_changed_read(ReadScope scope) const;
  [[nodiscard]] Result<void> protect_reads() const;

  RowWaiter& waiter_;
  RowTransaction& rows_;
  Options options_;
  std::uint64_t first_read_number_;
  // That of rows_ at the start of the execution.
  std::size_t statement_count_ = 0;
  // The snapshot has every commit that was acknowledged before the statement.
  bool has_current_snapshot_;
  // Its reads may be protected even if it is not repeatable.
  bool is_protectable_;
  // Only suspend_repetition has made the execution unrepeatable.
  bool is_suspended_ = false;
  int nesting_depth_ = 0;
  // The numbers at which the reads of the execution's nested statements begin and end, alternately.
  std::vector<std::uint64_t> nested_read_bounds_;
};

}  // namespace quorate
