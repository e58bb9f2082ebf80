#pragma once

#include <cstdint>

#include "txn/transaction.h"

namespace quorate {

// What a locking clause does about a row that another transaction has locked. Of several clauses,
// the greatest applies.
enum class RowLockPolicy : std::uint8_t {
  // Neither takes nor tests a named lock. A conflict fails the commit.
  kOptimistic,
  kSkipLocked,
  kNoWait,
};

struct RowLock {
  ReadMode mode = ReadMode::kExclusive;
  RowLockPolicy policy = RowLockPolicy::kOptimistic;
  // Set for FOR UPDATE, which also conflicts with the foreign key checks that find the row.
  bool locks_keys = false;
  bool is_key_share = false;
};

enum class RowLockOutcome : std::uint8_t {
  kAcquired,
  kLockedByOther,
  // A commit after the snapshot has updated or deleted the row.
  kRowChanged,
};

}  // namespace quorate
