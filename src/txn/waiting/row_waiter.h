#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "protocol/row_turn_messages.h"
#include "txn/locks/lock_table.h"
#include "writer/wait_list.h"

namespace quorate {

class Attempt;
class ClientFiber;
class WaitingStatement;
struct TransactionServices;

enum class RowRequestKind : std::uint8_t {
  kHeld,
  // The same for a key that the statement inserts.
  kNewKey,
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
  bool has_named_locks = false;
  // For deadlocks that include named locks.
  std::function<Result<std::vector<LockQueue>>()> list_lock_queues;
};

// The row turns of one runner's transaction. An execution records the rows that it uses. They are
// claimed together afterwards, and the execution is repeated if one has changed. Only where its
// next step depends on the outcome of a wait, an execution claims the rows so far.
class RowWaiter {
 public:
  RowWaiter(TransactionServices& services, ClientFiber& fiber, TransactionRunner& runner);
  RowWaiter(const RowWaiter&) = delete;
  RowWaiter& operator=(const RowWaiter&) = delete;
  ~RowWaiter();

  // Call before the first request. get_options returns the current options of the session.
  void set_option_source(std::function<RowWaitOptions()> get_options) {
    get_options_ = std::move(get_options);
  }

  // Call wherever PostgreSQL would take, or wait for, a lock on the entry of key.
  void request_row(std::uint32_t relation_id, TreeId tree, std::string_view key, RowMode mode,
                   RowRequestKind kind = RowRequestKind::kHeld);
  // The same for SKIP LOCKED and NOWAIT. Returns false if another transaction holds the entry. A
  // one-shot execution gets true until a refusal has restarted it. Fails like acquire_turns.
  Result<bool> try_request_row(std::uint32_t relation_id, TreeId tree, std::string_view key,
                               RowMode mode);
  [[nodiscard]] std::size_t get_request_count() const { return requests_.size(); }
  // Keeps the first request_count requests, and releases the turns of the others. The execution
  // must not depend on their rows.
  void withdraw_requests(std::size_t request_count);

  // A statement, or a whole one-shot transaction, keeps its turns between its executions.
  // statement is null for the latter.
  void begin_statement(WaitingStatement* statement = nullptr);
  void end_statement();
  [[nodiscard]] bool is_in_statement() const { return is_in_statement_; }
  // Call before each further execution of the statement.
  void discard_requests();
  [[nodiscard]] bool has_requests() const { return !requests_.empty(); }
  // Returns whether the execution has requested a kHeld or kConditional lock other than KEY SHARE.
  [[nodiscard]] bool has_row_lock() const { return has_row_lock_; }

  // Runs execute, which is a statement of a routine. Inside a wait handler, then claims its rows.
  Result<void> run_nested_statement(absl::FunctionRef<Result<void>()> execute);
  // Runs execute, which is a block of a routine with a handler for the errors of a wait.
  Result<void> run_with_wait_handler(absl::FunctionRef<Result<void>()> execute);

  // Returns whether the execution has used a row of which it did not have the turn at its start.
  [[nodiscard]] bool has_unconfirmed_turns() const {
    return has_new_turn() || lacks_turns(!has_volatile_keys_);
  }
  // Returns whether it lacks the turn of a request other than kNewKey.
  [[nodiscard]] bool lacks_row_turns() const { return lacks_turns(/*includes_new_keys=*/false); }
  // Declares that the statement inserts other keys in each execution. For the rest of it,
  // has_unconfirmed_turns and has_all_turns ignore kNewKey requests, as they do generated keys.
  void declare_volatile_keys() { has_volatile_keys_ = true; }
  [[nodiscard]] bool has_volatile_keys() const { return has_volatile_keys_; }
  // Declares that the transaction has used a CYCLE sequence, so its generated keys need turns too.
  void declare_cyclic_keys() { has_cyclic_keys_ = true; }
  [[nodiscard]] bool has_cyclic_keys() const { return has_cyclic_keys_; }
  // Returns whether a wait of the execution has failed, and no rollback has followed.
  [[nodiscard]] bool has_failed_wait() const { return has_failed_wait_; }
  // Waits for the turn of each request, in order, and until the writer has applied the commits of
  // their previous holders. Releases the statement's other turns. Returns false if a request was
  // refused. Fails with kLockNotAvailable, kDeadlockDetected, kUnavailable or the interrupt. The
  // caller then has to compare or repeat the execution.
  Result<bool> acquire_turns();
  // Waits for those turns during the execution, which they leave unconfirmed. Has no effect outside
  // a statement. Also fails with kRestartRequested, instead of a refusal.
  Result<void> acquire_requested_turns();

  // Call before an effect that no rollback undoes. Fails with kRestartRequested if the execution
  // first needs turns or a newer snapshot. Afterwards, an interactive statement is not repeated.
  Result<void> prepare_side_effect();
  // See WaitingStatement for both. They have no effect outside an interactive statement.
  Result<void> suspend_repetition();
  [[nodiscard]] Result<void> require_current_snapshot() const;

  // Returns the strongest turn that the transaction has or has requested for key.
  [[nodiscard]] std::optional<RowMode> find_mode(TreeId tree, std::string_view key) const;

  // Makes the rest of the transaction optimistic. It keeps the turns that it has.
  void stop_requests();
  // Returns whether the transaction has the turn of every row that it has used (Q4).
  [[nodiscard]] bool has_all_turns() const {
    return !is_stopped_ && !lacks_turns(!has_volatile_keys_);
  }

  // Includes the requests of the current statement.
  [[nodiscard]] std::size_t get_turn_count() const {
    return turns_.size() + (is_in_statement_ ? requests_.size() : 0);
  }
  // Keeps the first turn_count turns. Inside a statement, whose result depends on the rows of the
  // others, those end with it, unless a wait has failed or was refused.
  void roll_back_to(std::size_t turn_count);
  // Call for each attempt of the transaction. Its turns last until the last one is decided.
  void record_attempt(std::shared_ptr<const Attempt> attempt) { attempt_ = std::move(attempt); }
  void end_transaction() { detach_turns()(); }
  // Ends the transaction, but keeps its turns until the result is called, on any thread. That may
  // follow the destruction of this object.
  [[nodiscard]] std::function<void()> detach_turns();
  // Call before releasing the named locks that end with the turns after the first turn_count. A
  // session that gets one of those locks then finds no such row held.
  void announce_release(std::size_t turn_count);

 private:
  using ClaimId = std::uint64_t;
  // Indexed by RowMode. Zero stands for no claim.
  using RowClaims = std::array<ClaimId, static_cast<std::size_t>(RowMode::kUpdate) + 1>;

  struct Request {
    std::uint64_t row = 0;
    RowMode mode = RowMode::kUpdate;
    RowRequestKind kind = RowRequestKind::kHeld;
    // The execution has claimed the row for this request.
    bool has_new_claim = false;
    std::uint32_t relation_id = 0;
    Duration lock_timeout{};
    // Of the last request for row before this one, which has a weaker mode.
    std::optional<std::size_t> previous_index;
  };

  struct Turn {
    std::uint64_t row = 0;
    ClaimId claim_id = 0;
    // The strongest mode of the earlier turns of row.
    std::optional<RowMode> earlier_mode;
  };

  enum class WaitOutcome : std::uint8_t { kImmediate, kDelayed, kRefused };

  [[nodiscard]] bool has_lost_epoch() const;
  [[nodiscard]] bool has_new_turn() const { return new_claim_count_ > 0; }
  [[nodiscard]] bool lacks_turns(bool includes_new_keys = true) const;
  [[nodiscard]] bool is_refused(const Request& request) const;
  // Returns the weakest claim of the statement that suffices for request, or zero.
  [[nodiscard]] ClaimId find_claim(const Request& request) const;
  // Returns false if the request at granted_count_ is refused.
  Result<bool> claim_requested_rows();
  Result<bool> wait_for_turns(const RowWaitOptions& options);
  Result<WaitOutcome> wait_for_turn(const RowWaitOptions& options);
  Result<bool> is_deadlock_victim(const RowWaitOptions& options);
  // Releases the claims of the statement that its first request_count requests do not need.
  void retain_claims(std::size_t request_count);
  void release_claims(std::span<const ClaimId> ids);
  // Returns the claims of the current statement, and of the turns after the first turn_count.
  [[nodiscard]] std::vector<ClaimId> list_claim_ids(std::size_t turn_count) const;

  TransactionServices& services_;
  ClientFiber& fiber_;
  TransactionRunner& runner_;
  std::function<RowWaitOptions()> get_options_;
  std::uint64_t owner_;
  // Of turns_ and claims_.
  Epoch epoch_ = 0;
  // Those of the earlier statements, in the order of acquisition. earlier_modes_ has their rows.
  std::vector<Turn> turns_;
  absl::flat_hash_map<std::uint64_t, RowMode> earlier_modes_;
  // Those of the current statement, by row. Except during a wait, each has the turn.
  absl::btree_map<std::uint64_t, RowClaims> claims_;
  // In the order of use, without those that earlier_modes_ or an earlier request covers.
  std::vector<Request> requests_;
  // Of the last request for each row.
  absl::flat_hash_map<std::uint64_t, std::size_t> request_indexes_;
  // This many leading requests are known to have their turns.
  std::size_t granted_count_ = 0;
  // The number of requests with has_new_claim, including those that a rollback has removed.
  std::size_t new_claim_count_ = 0;
  // The weakest mode that conflicts with the holder of each row that is known to be held.
  absl::flat_hash_map<std::uint64_t, RowMode> refused_modes_;
  std::shared_ptr<const Attempt> attempt_;
  WaitingStatement* statement_ = nullptr;
  WaitList waiters_;
  int wait_handler_count_ = 0;
  bool is_in_statement_ = false;
  bool is_stopped_ = false;
  bool has_row_lock_ = false;
  bool has_volatile_keys_ = false;
  bool has_cyclic_keys_ = false;
  bool has_failed_wait_ = false;
  // A request of the statement has been refused, and one of the execution since its last rollback.
  bool has_refusal_ = false;
  bool has_recent_refusal_ = false;
};

}  // namespace quorate
