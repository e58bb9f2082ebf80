#pragma once

#include <memory>

#include "txn/feed/feed_state.h"

namespace quorate {

class PageTransaction;
struct TransactionServices;
struct WriteSet;

// Adds record to the writes of transaction. Keep the result until the attempt is decided. No page
// of transaction may be spilled afterwards.
Result<std::shared_ptr<const FeedState::LaneLease>> append_change_record(
    TransactionServices& services, PageTransaction& transaction, const ChangeRecord& record);

// Returns whether write_set may depend on a commit that its writer has not applied, and that no
// order key would therefore reflect (G2). Requires the writer's lock.
[[nodiscard]] bool may_follow_speculation(const TransactionServices& services,
                                          const WriteSet& write_set);

// Sets the order key of the record in write_set. Call directly before each submission, under the
// writer's lock.
void assign_order_key(TransactionServices& services, const FeedState::LaneLease& lease,
                      WriteSet& write_set);

}  // namespace quorate
