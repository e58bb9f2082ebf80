#pragma once

// FOR SHARE normally only validates its leaf, so a transaction that commits later cannot notice it.
// But of two conflicting lockers of a row with a named lock, the second to commit must fail. So if
// any session has a named lock on the row, its stamp records the lock too. Such a commit
// fails only the placements that write or exclusively lock that row.

#include <string>
#include <vector>

#include "txn/rows/key_read.h"
#include "txn/transaction_services.h"

namespace quorate {

struct SharedRowLock {
  TreeId tree = PageId::kNone;
  std::uint32_t relation_id = 0;
  std::string key;
};

// Returns the locks on rows that any session now holds by name. Takes a round trip.
Result<std::vector<SharedRowLock>> select_named_rows(Writer& writer, ClientFiber& fiber,
                                                     std::vector<SharedRowLock> locks);

// Returns whether a use of a row between its two stamps conflicts with a lock in lock_mode.
[[nodiscard]] bool has_conflicting_use(const EntryStamp& earlier, const EntryStamp& later,
                                       ReadMode lock_mode);

// Returns whether new_view differs from view in a leaf of read only by shared locks that do not
// conflict with read.
Result<bool> has_only_compatible_locks(ReadView& view, ReadView& new_view, const KeyRead& read,
                                       PageRead leaf);

// Makes write_set, which has read view, validate the newest version of each leaf that it does not
// write, if only shared locks have changed that. Requires the writer's lock. Can suspend.
Result<void> advance_past_shared_locks(Writer& writer, ClientFiber& fiber, ReadView& view,
                                       WriteSet& write_set);

}  // namespace quorate
