#pragma once

#include "tests/promises/history_index.h"
#include "tests/promises/violation.h"

namespace quorate::promises {

// Builds the graph of "must precede" relations between transactions and reports these cycles:
//
//   kCausalConsistency  at most one edge is an anti-dependency
//   kForUpdate          every anti-dependency comes from a FOR UPDATE read
//   kSerializability    every transaction is SERIALIZABLE
//
// A dependency leads from an append to whoever read or extended it. An anti-dependency leads from
// a read to the first append that it missed.
void check_dependency_cycles(const HistoryIndex& index, Violations& violations);

}  // namespace quorate::promises
