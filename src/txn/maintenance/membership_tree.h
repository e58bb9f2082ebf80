#pragma once

#include <optional>

#include "protocol/membership.h"
#include "txn/transaction.h"

namespace quorate {

// Returns the last committed membership, or nothing if the volume still has its initial one.
Result<std::optional<Membership>> read_membership(Transaction& transaction);

// Conflicts with every concurrent call.
Result<void> write_membership(Transaction& transaction, const Membership& membership);

}  // namespace quorate
