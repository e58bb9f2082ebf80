#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <numeric>

#include "page/page_map.h"
#include "protocol/node_context.h"
#include "storage/checkpoint.h"
#include "storage/pages/page_store.h"
#include "storage/votes/claim_table.h"
#include "storage/votes/voting_fence.h"

namespace quorate {

// The undecided attempts that a storage node has received, and its votes on them (V1 to V5). All of
// it is in memory only; see VotingFence for what a restart does about that.
class VoteTable {
 public:
  VoteTable(NodeContext& context, const PageStore& pages, const VotingFence& fence);

  [[nodiscard]] ClaimTable& get_claims() { return claims_; }

  // Holds the attempts of request, and votes on them if may_vote. applied is the progress of the
  // request's log.
  VoteReply receive(const VoteRequest& request, const LogProgress& applied, bool may_vote);

  // Returns nullptr unless the attempt is held. The result is valid until the table changes.
  [[nodiscard]] const AttemptRecords* find_attempt(Slot slot, Epoch epoch,
                                                   AttemptSequence sequence) const;

  // Starts loading what voting on the attempt, applying it and releasing it will read.
  void prefetch(const AttemptRecords& attempt) const;

  // Requires that the attempt's records are in the page store.
  void release(Slot slot, Epoch epoch, AttemptSequence sequence);

  // Releases the attempts, and warns the writers that may be building on them.
  void handle(const AbortNotice& notice);

  // Releases the attempts that are decided according to applied.
  void release_decided(Slot slot, const LogProgress& applied);

  [[nodiscard]] std::size_t get_held_bytes() const {
    return std::reduce(held_bytes_.begin(), held_bytes_.end());
  }
  [[nodiscard]] std::size_t get_held_bytes(Slot slot) const { return held_bytes_.at(slot); }

 private:
  static constexpr std::size_t kReservedPageCount = 1024;

  struct HeldAttempt : AttemptRecords {
    Epoch epoch = 0;
    bool is_accepted = false;
    // The records point into this.
    std::string encoded;
  };
  using HeldAttempts = absl::btree_map<AttemptId, std::unique_ptr<HeldAttempt>>;

  struct Vote {
    const HeldAttempt* attempt = nullptr;
    PageVersion base_version = 0;
    std::uint32_t record_index = 0;
    Slot slot = 0;
    RecordKind kind = RecordKind::kWrite;
    // A turn notice has had its redo, so a writer may have speculated on it.
    mutable bool is_announced = false;
  };

  // V4: the pages of the accepted attempts that the markers of one log have aborted.
  struct AbortedPages {
    // The last of those markers.
    LogIndex marker_index = 0;
    absl::flat_hash_set<PageId> pages;
  };

  // Returns whether snapshot lacks a marker that has released a vote on a page of attempt.
  [[nodiscard]] bool lacks_marker(const Snapshot& snapshot, const AttemptRecords& attempt) const;
  static std::unique_ptr<HeldAttempt> decode_attempt(Decoder& decoder, Epoch epoch);
  void add_votes(Slot slot, HeldAttempt& attempt);
  [[nodiscard]] std::span<const Vote> find_votes(PageId page) const;
  [[nodiscard]] std::optional<Rejection> validate_attempt(const VoteRequest& request,
                                                          const AttemptRecords& attempt) const;
  [[nodiscard]] std::optional<Rejection> validate_record(const VoteRequest& request,
                                                         Priority priority,
                                                         const Record& record) const;
  HeldAttempts::iterator release(Slot slot, HeldAttempts::iterator attempt);
  [[nodiscard]] std::optional<TurnNotice> build_notice(const Claim& claim, Slot claimant) const;
  // Returns the version of page once its votes and reservations have committed.
  [[nodiscard]] VersionAnnouncer::Prediction predict_version(PageId page) const;

  NodeContext& context_;
  const PageStore& pages_;
  const VotingFence& fence_;
  VersionAnnouncer announcer_;
  ClaimTable claims_;
  std::array<HeldAttempts, kSlotCount> attempts_;
  PageMap<absl::InlinedVector<Vote, 1>> votes_{kReservedPageCount};
  // Kept until the floor includes the marker.
  std::array<AbortedPages, kSlotCount> aborted_pages_;
  // The size of the attempts of each slot.
  std::array<std::size_t, kSlotCount> held_bytes_{};
};

}  // namespace quorate
