#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include "protocol/node_context.h"
#include "storage/votes/voting_fence.h"

namespace quorate {

// The transactions that have or await the turn of each row (Q1 to Q3). Each writer bounds the
// number of its claims.
class RowClaimTable {
 public:
  RowClaimTable(NodeContext& context, const VotingFence& fence, const AppliedLogs& applied);

  void handle(NodeId sender, const RowClaimUpdate& update);
  void handle(NodeId sender, const RowQueueRequest& request);
  // Call when an entry of slot has been applied.
  void release_ended_epoch(Slot slot);
  void handle_membership_change();
  void tick();

 private:
  struct Claimant {
    QueuedRowClaim queued;
    // Of its revision.
    std::uint64_t arrival_tick = 0;
    // A grant ahead of older claims is not contested before this tick, so that it can be completed.
    std::uint64_t contest_tick = 0;
    bool is_contested = false;
    bool needs_notice = true;
  };

  // Oldest first.
  using Claimants = absl::InlinedVector<Claimant, 1>;

  // What the replica knows of the writer of one slot.
  struct Stream {
    NodeId node{};
    Epoch epoch = 0;
    std::uint64_t sequence = 0;
    // The table has every claim of the slot that this replica's predecessors may have granted.
    bool is_recovered = false;
    bool has_gap = false;
    std::uint64_t next_request_tick = 0;
    // By claim id.
    absl::btree_map<std::uint64_t, std::uint64_t> rows;
  };

  void place_claim(Slot slot, const RowClaim& claim);
  void remove_claim(Slot slot, std::uint64_t id);
  // Removes the claims of slot that kept_claims, which is sorted by id, does not list.
  void remove_other_claims(Slot slot, std::span<const RowClaim> kept_claims);
  // Returns whether the replica may grant, and asks for the claims that it lacks.
  bool recover_claims();
  void grant_claims(Claimants& claimants) const;
  void send_notices();

  NodeContext& context_;
  const VotingFence& fence_;
  const AppliedLogs& applied_;
  // Zero until a writer has placed a claim, so that a cluster without any sends no message.
  std::uint64_t nonce_ = 0;
  std::array<Stream, kSlotCount> streams_;
  // See RowTurnNotice.
  Snapshot released_;
  absl::btree_map<std::uint64_t, Claimants> rows_;
  absl::btree_set<std::uint64_t> changed_rows_;
  // Those with a claim that is not granted.
  absl::btree_set<std::uint64_t> contended_rows_;
  DeferredCall send_notices_;
};

}  // namespace quorate
