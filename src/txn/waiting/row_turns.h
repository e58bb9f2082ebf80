#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <bitset>
#include <memory>
#include <vector>

#include "txn/client_fiber.h"

namespace quorate {

// Claims rows for this writer's transactions at the replicas, and counts the grants. See "Row
// turns" in docs/protocol.md. Requires the writer's lock.
class RowTurns {
 public:
  using ClaimId = std::uint64_t;

  enum class Status : std::uint8_t {
    // The replicas have yet to answer.
    kRequested,
    // It waits for another transaction.
    kQueued,
    kHeld,
    // Its epoch has ended.
    kLost,
  };

  explicit RowTurns(Writer& writer);

  [[nodiscard]] std::uint64_t create_owner() { return ++last_id_; }
  [[nodiscard]] std::size_t get_claim_count() const { return tickets_.size(); }

  // Requires an available writer. waiters is notified when the status changes, and must outlive the
  // wait for the turn.
  ClaimId place_claim(RowClaim claim, WaitList& waiters);
  void release_claim(ClaimId id);
  // From now on, poll_held_rows omits the claim, so a conditional request waits for its release.
  void announce_release(ClaimId id);
  // Releases the claims once attempt is decided, so that the next holders see its outcome.
  void release_after(AttemptRef attempt, std::vector<ClaimId> ids);

  [[nodiscard]] Status get_status(ClaimId id) const;

  // For a queued claim. Returns none until a writer has confirmed that it holds the row, because
  // the replicas can lack the release of a transaction that has ended. Then returns the rows of
  // that relation which that writer holds against the claim. Call again when waiters is notified.
  std::vector<std::uint64_t> poll_held_rows(ClaimId id);

  // Waits until the writer has applied the commits of the previous holders of all its turns.
  Result<void> wait_for_previous_holders(ClientFiber& fiber);

  // Returns the claims of all writers, ordered by row and priority, as most replicas have them.
  // Concurrent callers share the messages.
  Result<std::shared_ptr<const std::vector<QueuedRowClaim>>> list_claims(ClientFiber& fiber,
                                                                         bool is_contended_only);

  // Returns the segment whose replicas grant the claims of row.
  [[nodiscard]] SegmentId get_row_segment(std::uint64_t row) const;

  void handle(NodeId sender, const RowTurnNotice& notice);
  void handle(NodeId sender, const RowClaimRequest& request);
  void handle(NodeId sender, RowQueueReply reply);
  void handle_page_changes() { apply_waiters_.notify_all(); }
  void tick();

 private:
  // The sets are indexed by replica, and describe the current revision.
  struct Ticket {
    RowClaim claim;
    WaitList* waiters = nullptr;
    std::bitset<kReplicaCount> grants;
    std::bitset<kReplicaCount> refusals;
    bool is_contested = false;
    bool is_queued = false;
    bool is_release_announced = false;
    // When the claim was last sent.
    std::uint64_t send_tick = 0;
    // See poll_held_rows.
    std::optional<std::uint64_t> poll_tick;
    std::vector<std::uint64_t> held_rows;
  };

  struct Listing {
    RowQueueRequest request;
    std::uint64_t start_tick = 0;
    absl::btree_map<NodeId, std::vector<QueuedRowClaim>> replies;
    std::shared_ptr<const std::vector<QueuedRowClaim>> claims;
  };

  [[nodiscard]] const ReplicaSet& get_replicas(std::uint64_t row) const;
  // Discards the claims of an ended epoch, and the grants of an earlier membership.
  void update_configuration();
  void send_claim(Ticket& ticket);
  // Gives up the grants of a claim that does not have the turn.
  void revise_claim(Ticket& ticket);
  void revise_waiting_claims();
  // Call when ticket cannot get the turn without a release.
  void handle_refusal(Ticket& ticket);
  void send_update(NodeId node, RowClaimUpdate update);
  void send_updates();
  // Returns the turns of this writer that conflict with claim, which is one of slot, on any row of
  // its relation. Returns none unless they include its row.
  [[nodiscard]] std::vector<QueuedRowClaim> list_conflicting_turns(Slot slot,
                                                                   const RowClaim& claim) const;
  [[nodiscard]] bool has_listing_quorums() const;
  void start_listing();
  void finish_listing();

  Writer& writer_;
  NodeContext& context_;
  BatchedCall send_updates_;
  // Of tickets_.
  Epoch epoch_ = 0;
  MembershipVersion membership_version_ = 0;
  std::uint64_t last_id_ = 0;
  absl::btree_map<ClaimId, Ticket> tickets_;
  // Those of tickets_ that do not have the turn.
  absl::btree_set<ClaimId> waiting_ids_;
  std::vector<std::pair<AttemptRef, std::vector<ClaimId>>> deferred_releases_;
  absl::btree_map<NodeId, RowClaimUpdate> unsent_updates_;
  // Of the last update to each node.
  absl::btree_map<NodeId, std::uint64_t> sequences_;
  // The union of RowTurnNotice::released.
  Snapshot released_;
  WaitList apply_waiters_;
  std::shared_ptr<Listing> current_listing_;
  std::shared_ptr<Listing> next_listing_;
  WaitList listing_waiters_;
};

}  // namespace quorate
