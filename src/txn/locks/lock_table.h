#pragma once

// The locks that applications ask for by name, as committed entries of internal trees.
//
// Each name has a queue of requests. A request is granted when no earlier one of another owner
// conflicts with it. No request is inserted ahead of a granted one, so a grant that any snapshot
// shows lasts until the request is erased. See journal/decisions/named-locks.md.

#include <cstdint>
#include <span>
#include <vector>

#include "btree/page_source.h"
#include "txn/transaction_manager.h"

namespace quorate {

// The values of the advisory kinds are those of pg_locks.objsubid.
enum class LockKind : std::uint8_t { kRow = 0, kAdvisoryBigint = 1, kAdvisoryPair = 2, kTable = 3 };

// The last two are only for the rows of sessions that wait. They are compatible with each other,
// and otherwise count as the first two.
enum class LockMode : std::uint8_t { kShared, kExclusive, kKeyShare, kNoKeyUpdate };

[[nodiscard]] constexpr bool is_shared_mode(LockMode mode) {
  return mode == LockMode::kShared || mode == LockMode::kKeyShare;
}

struct LockName {
  LockKind kind = LockKind::kRow;
  // For kRow and kTable.
  std::uint32_t relation_id = 0;
  // For a row, a hash of its key.
  std::uint64_t key = 0;

  auto operator<=>(const LockName&) const = default;
};

struct LockOwner {
  WriterEpoch writer_epoch;
  // Unique in the writer's process.
  std::uint64_t session_number = 0;
  std::int32_t process_id = 0;

  auto operator<=>(const LockOwner&) const = default;
};

// The stored value of an entry.
struct LockRequest {
  LockName name;
  LockMode mode = LockMode::kExclusive;
  LockOwner owner;
  // Unique in the writer's process, so that a delayed release cannot erase a later request.
  std::uint64_t serial_number = 0;
  // Orders the queue.
  std::uint64_t position = 0;

  [[nodiscard]] bool conflicts_with(const LockRequest& other) const {
    if (owner == other.owner) return false;
    if (mode == LockMode::kKeyShare || other.mode == LockMode::kKeyShare)
      return mode == LockMode::kExclusive || other.mode == LockMode::kExclusive;
    return mode != LockMode::kShared || other.mode != LockMode::kShared;
  }
};

// The requests for one name, in order.
using LockQueue = std::vector<LockRequest>;

[[nodiscard]] LockName make_row_lock_name(std::uint32_t relation_id, std::string_view row_key);

// Returns whether view has a request for name, even an expired one.
Result<bool> has_lock_request(TreeReader& view, const LockName& name,
                              absl::FunctionRef<void(TreeId, const PageHandle&)> observe_leaf);
Result<LockQueue> read_lock_queue(Transaction& transaction, const LockName& name, ReadMode mode);
// The commit validates the result.
Result<std::optional<LockRequest>> read_last_request(Transaction& transaction,
                                                     const LockName& name);
Result<void> validate_lock_queue(Transaction& transaction, const LockName& name);
Result<std::vector<LockQueue>> read_all_lock_queues(Transaction& transaction);

// Returns the first max_count requests for which the stored request waits.
Result<std::vector<LockRequest>> read_blockers(Transaction& transaction, const LockRequest& request,
                                               std::size_t max_count);

// Returns whether a request in earlier_requests conflicts with request.
[[nodiscard]] bool is_blocked(const LockRequest& request,
                              std::span<const LockRequest> earlier_requests);

// Sets the position of a new request, and returns the part of queue that it follows. As in
// PostgreSQL, an owner that holds the lock goes ahead of the requests that wait.
std::span<const LockRequest> assign_position(LockRequest& request,
                                             std::span<const LockRequest> queue);

// Requires that transaction validates the queue from which request has its position.
Result<void> insert_lock_request(Transaction& transaction, const LockRequest& request);
Result<void> erase_lock_request(Transaction& transaction, const LockRequest& request);

// Returns whether owner must give up its request to end a deadlock. Of the owners on a cycle of
// waits, that is the greatest that holds a lock.
[[nodiscard]] bool is_deadlock_victim(std::span<const LockQueue> queues, const LockOwner& owner);

}  // namespace quorate
