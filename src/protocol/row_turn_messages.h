#pragma once

// The messages of quorate.on_conflict = wait. See "Row turns" in docs/protocol.md.

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/log_entry.h"

namespace quorate {

// PostgreSQL's row lock modes, weakest first.
enum class RowMode : std::uint8_t { kKeyShare, kShare, kNoKeyUpdate, kUpdate };

// A transaction's request for the turn of a row, or of an entry of a unique index.
struct RowClaim {
  // Unique in its epoch.
  std::uint64_t id = 0;
  // A higher revision gives up the grants of the lower ones.
  std::uint32_t revision = 0;
  // A hash of the tree and the key.
  std::uint64_t row = 0;
  RowMode mode = RowMode::kUpdate;
  // One-shot transactions do not wait for each other, because a loser is executed again.
  bool is_one_shot = false;
  // The writer has counted four grants.
  bool is_held = false;
  Priority priority = 0;
  // Identifies the session in its epoch.
  std::uint64_t owner = 0;
  std::int32_t process_id = 0;
  std::uint32_t relation_id = 0;
};

constexpr bool are_in_conflict(RowMode left, RowMode right) {
  return static_cast<int>(left) + static_cast<int>(right) >= static_cast<int>(RowMode::kUpdate);
}

// Requires claims of different owners on one row.
constexpr bool are_in_conflict(const RowClaim& left, const RowClaim& right) {
  return are_in_conflict(left.mode, right.mode) && !(left.is_one_shot && right.is_one_shot);
}

// Places or repeats claims, then releases claims.
struct RowClaimUpdate {
  Slot slot = 0;
  Epoch epoch = 0;
  // Numbers the updates of the epoch to this receiver, from 1.
  std::uint64_t sequence = 0;
  // If set, it answers that RowClaimRequest, and the receiver has no claim that it does not list.
  std::optional<std::uint64_t> nonce;
  // The log has the commit of each transaction that has released a claim up to this index.
  LogIndex applied_index = 0;
  std::vector<RowClaim> claims;
  std::vector<std::uint64_t> released_ids;
};

// Asks the writer of slot for all its claims, after a start or a lost update.
struct RowClaimRequest {
  Slot slot = 0;
  std::uint64_t nonce = 0;
  // Set if the writer of slot asks the others instead. One that holds the row of this claim answers
  // with a RowQueueReply, which has its conflicting turns in that relation.
  std::optional<RowClaim> refused_claim;
};

struct RowClaimState {
  std::uint64_t id = 0;
  std::uint32_t revision = 0;
  bool is_granted = false;
  // An older claim waits for this grant, which the writer should give up unless it has the turn.
  bool is_contested = false;
};

struct RowTurnNotice {
  Epoch epoch = 0;
  // Includes the commits of the previous holders.
  Snapshot released;
  std::vector<RowClaimState> states;
};

struct RowQueueRequest {
  std::uint64_t nonce = 0;
  // Omits the rows for which no claim waits.
  bool is_contended_only = false;
};

struct QueuedRowClaim {
  Slot slot = 0;
  RowClaim claim;
  bool is_granted = false;
};

struct RowQueueReply {
  std::uint64_t nonce = 0;
  std::vector<QueuedRowClaim> claims;
};

}  // namespace quorate
