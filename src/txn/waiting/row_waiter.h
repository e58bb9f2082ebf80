#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "protocol/row_turn_messages.h"
#include "txn/locks/lock_table.h"
#include "writer/wait_list.h"

namespace quorate {

class Attempt;
class ClientFiber;
struct TransactionServices;

enum class RowRequestKind : std::uint8_t {
  kHeld,
  // Ends with the statement, like the wait of ON CONFLICT DO NOTHING.
  kTransient,
  // Is refused instead of waiting, for SKIP LOCKED and NOWAIT.
  kConditional,
};

struct RowWaitOptions {
  std::int32_t process_id = 0;
  // Zero disables it.
  Duration lock_timeout{};
  Duration deadlock_timeout{};
  bool is_one_shot = false;
  // Otherwise a kConditional request waits too.
  bool may_refuse = true;
  // For deadlocks that include named locks.
  absl::FunctionRef<Result<std::vector<LockQueue>>()> list_lock_queues;
};

// The row turns of one runner's transaction. An execution only records the rows that it uses. They
// are claimed together afterwards, and the execution is repeated if one has changed.
class RowWaiter {
 public:
  RowWaiter(TransactionServices& services, ClientFiber& fiber, TransactionRunner& runner);
  RowWaiter(const RowWaiter&) = delete;
  RowWaiter& operator=(const RowWaiter&) = delete;
  ~RowWaiter();

  // Call wherever PostgreSQL would take, or wait for, a lock on the entry of key.
  void request_row(std::uint32_t relation_id, TreeId tree, std::string_view key, RowMode mode,
                   RowRequestKind kind = RowRequestKind::kHeld);
  // Returns whether a kConditional request of the current statement has been refused.
  [[nodiscard]] bool is_refused(TreeId tree, std::string_view key) const;

  // A statement, or a whole one-shot transaction, keeps its turns between its executions.
  void begin_statement();
  void end_statement();
  [[nodiscard]] bool is_in_statement() const { return is_in_statement_; }
  // Call before each further execution of the statement.
  void discard_requests();
  [[nodiscard]] bool has_requests() const { return !requests_.empty(); }

  // Returns whether acquire_turns has to claim a row.
  [[nodiscard]] bool lacks_turns() const;
  // Waits for the turn of each request, in order, and until the writer has applied the commits of
  // their previous holders. Releases the statement's other turns. Returns false if a request was
  // refused. Fails with kLockNotAvailable, kDeadlockDetected, kUnavailable or the interrupt.
  Result<bool> acquire_turns(const RowWaitOptions& options);

  // Call before an effect that no rollback undoes. Fails with kRestartRequested if the execution
  // first needs turns or a newer snapshot. Afterwards, an interactive statement is not repeated.
  Result<void> prepare_side_effect();
  // Makes prepare_side_effect call handler until the end of the statement, which is interactive.
  void set_side_effect_handler(absl::FunctionRef<Result<void>()> handler) {
    side_effect_handler_.emplace(handler);
  }

  // Returns the strongest turn that the transaction has or has requested for key.
  [[nodiscard]] std::optional<RowMode> find_mode(TreeId tree, std::string_view key) const;

  // Makes the rest of the transaction optimistic. It keeps the turns that it has.
  void stop_requests();
  // Returns whether the transaction has the turn of every row that it has used (Q4).
  [[nodiscard]] bool has_all_turns() const { return !is_stopped_ && !lacks_turns(); }

  [[nodiscard]] std::size_t get_turn_count() const { return turns_.size(); }
  // Keeps the first turn_count turns. Has no effect inside a statement.
  void roll_back_to(std::size_t turn_count);
  // Call for each attempt of the transaction. Its turns last until the last one is decided.
  void record_attempt(std::shared_ptr<const Attempt> attempt) { attempt_ = std::move(attempt); }
  void end_transaction();

 private:
  struct Turn {
    std::uint64_t row = 0;
    RowMode mode = RowMode::kUpdate;
    RowRequestKind kind = RowRequestKind::kHeld;
    std::uint32_t relation_id = 0;
    // Zero while the row is not claimed.
    std::uint64_t claim_id = 0;
    // The mode in which an earlier statement holds the row.
    std::optional<RowMode> earlier_mode;
  };

  enum class WaitOutcome : std::uint8_t { kImmediate, kDelayed, kRefused };

  [[nodiscard]] std::span<Turn> get_statement_turns() {
    return std::span(turns_).subspan(earlier_turn_count_);
  }
  [[nodiscard]] bool has_lost_epoch() const;
  // Replaces the turns of the statement by its requests, which inherit the claims that suffice.
  void adopt_requests();
  Result<bool> wait_for_turns(const RowWaitOptions& options);
  Result<WaitOutcome> wait_for_turn(std::span<Turn> turns, const RowWaitOptions& options);
  Result<bool> is_deadlock_victim(const RowWaitOptions& options);
  void release_claims(std::span<Turn> turns);

  TransactionServices& services_;
  ClientFiber& fiber_;
  TransactionRunner& runner_;
  std::uint64_t owner_;
  // Of turns_.
  Epoch epoch_ = 0;
  // In the order of acquisition. The first earlier_turn_count_ precede the current statement, and
  // earlier_modes_ has their rows.
  std::vector<Turn> turns_;
  std::size_t earlier_turn_count_ = 0;
  absl::flat_hash_map<std::uint64_t, RowMode> earlier_modes_;
  absl::flat_hash_map<std::uint64_t, RowMode> statement_modes_;
  // One for each row, in the order of first use, except those that earlier_modes_ covers.
  std::vector<Turn> requests_;
  absl::flat_hash_map<std::uint64_t, std::size_t> request_indexes_;
  absl::flat_hash_set<std::uint64_t> refused_rows_;
  std::shared_ptr<const Attempt> attempt_;
  std::optional<absl::FunctionRef<Result<void>()>> side_effect_handler_;
  WaitList waiters_;
  bool is_in_statement_ = false;
  bool is_stopped_ = false;
};

}  // namespace quorate
