#pragma once

#include <string>
#include <vector>

#include "tests/promises/history.h"

namespace quorate::promises {

// docs/guarantees.md states each of these.
enum class Promise : std::uint8_t {
  kDurability,
  kAtomicVisibility,
  kOneWinner,
  kNoLostUpdate,
  kNoDoubledCommit,
  kNoAbortedRead,
  kRepeatableRead,
  kCausalConsistency,
  kReadYourWrites,
  kStrongRead,
  kStalenessBound,
  kCurrentWrite,
  kTransactionStatus,
  kForUpdate,
  kSerializability,
  kFailover,
  kAvailability,
  kNoCommitWithoutQuorum,
  kDocumentedErrors,
};

struct Violation {
  Promise promise;
  std::string message;
  // The transactions whose records prove it.
  std::vector<TransactionId> evidence;
};

using Violations = std::vector<Violation>;

}  // namespace quorate::promises
