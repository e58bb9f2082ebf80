#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "protocol/row_turn_messages.h"
#include "txn/locks/lock_table.h"

namespace quorate {

struct SessionId {
  Slot slot = 0;
  std::int32_t process_id = 0;

  auto operator<=>(const SessionId&) const = default;
};

// Which sessions of all writers wait for which, for a row turn or a named lock.
class WaitGraph {
 public:
  // claims is ordered by row and priority, and must outlive the graph.
  WaitGraph(std::span<const QueuedRowClaim> claims, std::span<const LockQueue> queues);

  // Returns the holders for which session waits, and if includes_waiters the requests ahead of it.
  [[nodiscard]] std::vector<SessionId> list_blockers(SessionId session,
                                                     bool includes_waiters) const;

  // Returns the waits on a cycle through session on which its claim is the youngest, as ids of
  // claims or named requests. Returns none if there is no such cycle.
  [[nodiscard]] std::vector<std::uint64_t> find_deadlock(SessionId session) const;

 private:
  struct Wait {
    std::uint64_t id = 0;
    // Null for a named lock.
    const QueuedRowClaim* queued = nullptr;
    std::span<const QueuedRowClaim> row_claims;
    std::vector<SessionId> lock_blockers;
  };

  std::map<SessionId, Wait> waits_;
};

}  // namespace quorate
