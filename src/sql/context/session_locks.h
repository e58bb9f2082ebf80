#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "sql/catalog/row_lock.h"
#include "sql/catalog/schema.h"
#include "sql/context/retry_lock.h"
#include "txn/locks/lock_manager.h"

namespace quorate {

class SessionContext;

enum class LockScope : std::uint8_t { kSession, kTransaction };

// The named locks of one session. Each stored request stands for any number of acquisitions.
//
// A one-shot transaction keeps the requests of all its executions until it has ended, so a
// re-execution only has to restore the counts. A statement that waits for rows likewise keeps
// the requests that the session had before it, and the advisory ones of its undone executions.
class SessionLocks {
 public:
  static constexpr std::size_t kMaxLockCount = 65'536;

  explicit SessionLocks(SessionContext& context);
  SessionLocks(const SessionLocks&) = delete;
  SessionLocks& operator=(const SessionLocks&) = delete;
  // Releases all locks without suspending.
  ~SessionLocks();
  // callback is called once the destruction has released all locks.
  void set_release_callback(std::function<void()> callback) { on_release_ = std::move(callback); }

  // Returns false only if is_conditional is set and the lock is not available at once.
  Result<bool> acquire_advisory_lock(const LockName& name, LockMode mode, LockScope scope,
                                     bool is_conditional);
  // Undoes one acquisition in LockScope::kSession. Returns false if there is none.
  bool release_session_lock(const LockName& name, LockMode mode);
  void release_session_locks();

  // See StatementContext::try_lock_row.
  Result<RowLockOutcome> try_lock_row(const TableSchema& table, std::string_view row_key,
                                      LockMode mode);

  // Declares that a SKIP LOCKED of this transaction may miss a row that it must find.
  void record_outdated_search() { has_outdated_search_ = true; }

  [[nodiscard]] std::size_t get_transaction_lock_count() const { return transaction_locks_.size(); }
  [[nodiscard]] bool has_locks() const { return !locks_.empty(); }
  // Releases all locks of the transaction but the first lock_count.
  void roll_back_to(std::size_t lock_count);
  // Undoes what the last execution of a one-shot transaction, or of a statement that waits for
  // rows, did in LockScope::kSession.
  void discard_execution();
  // Calls that before the repetition of such a statement, whose new snapshot then follows the
  // previous holders of its advisory locks.
  void restart_waiting_statement();
  // Call after the last execution of such a statement.
  void end_waiting_statement();
  void end_transaction();
  [[nodiscard]] bool is_unused() const {
    return locks_.empty() && !loss_ && retry_lock_.is_unused();
  }

  // Call before the first snapshot of an interactive transaction that may be a retry.
  Result<void> acquire_retry_lock();
  [[nodiscard]] RetryLock& get_retry_lock() { return retry_lock_; }

  // Call after interrupting the session's runners.
  void wake_waiter() { poll_timer_.end_sleep(); }

  // Fails with kAdminShutdown, and closes the connection, if another session may have been granted
  // a lock that this one holds. Otherwise the current transaction can commit only before that.
  Result<void> validate_locks();

 private:
  struct HeldLock {
    LockRequest request;
    std::uint64_t session_count = 0;
    bool is_held_by_transaction = false;
  };

  // Returns nullptr if the request is refused.
  Result<HeldLock*> acquire_lock(const LockKey& key, LockOptions options);
  void add_transaction_lock(const LockKey& key, HeldLock& lock);
  void set_session_count(const LockKey& key, HeldLock& lock, std::uint64_t count);
  void finish_session_release();
  // Erases the requests in unused_keys_ that no scope holds.
  void release_unused_locks();
  void record_loss(const Error& error);
  void schedule_validation();
  void run_validation();

  SessionContext& context_;
  LockManager& manager_;
  LockOwner owner_;
  PollTimer poll_timer_;
  RetryLock retry_lock_;
  std::map<LockKey, HeldLock> locks_;
  // In the order of acquisition.
  std::vector<LockKey> transaction_locks_;
  // The previous values of session_count that the current execution has replaced.
  std::map<LockKey, std::uint64_t> initial_counts_;
  std::vector<LockKey> unused_keys_;
  // Not released before the end of the waiting statement.
  std::set<LockKey> retained_keys_;
  std::function<void()> on_release_;
  bool has_outdated_search_ = false;
  // Set once the locks are lost.
  std::optional<Error> loss_;
  MonotonicTime last_available_time_;
  // Set while a validation is scheduled, which holds a weak reference.
  std::shared_ptr<SessionLocks*> validation_target_;
};

}  // namespace quorate
