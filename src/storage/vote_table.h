#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>

#include "protocol/node_context.h"
#include "storage/checkpoint.h"
#include "storage/claim_table.h"
#include "storage/page_store.h"

namespace quorate {

// The undecided attempts that a storage node has received, and its votes on them (V1 to V5). All of
// it is in memory only; see VotingFence for what a restart does about that.
class VoteTable {
 public:
  VoteTable(NodeContext& context, const PageStore& pages);

  [[nodiscard]] ClaimTable& get_claims() { return claims_; }

  // Holds the attempts of request, and votes on them if may_vote. applied is the progress of the
  // request's log.
  VoteReply receive(const VoteRequest& request, const LogProgress& applied, bool may_vote);

  // Returns the encoded AttemptRecords, valid until the attempt is released.
  [[nodiscard]] std::optional<std::string_view> find_attempt(Slot slot, Epoch epoch,
                                                             AttemptSequence sequence) const;

  // Requires that the attempt's records are in the page store.
  void release(Slot slot, Epoch epoch, AttemptSequence sequence);

  // Releases the attempts, and warns the writers that may be building on them.
  void handle(const AbortNotice& notice);

  // Releases the attempts that are decided according to applied.
  void release_decided(Slot slot, const LogProgress& applied);

  [[nodiscard]] std::size_t get_held_bytes() const { return held_bytes_; }

 private:
  struct HeldAttempt {
    // Shared by the attempts of one request.
    std::shared_ptr<const std::string> buffer;
    std::string_view encoded;
    bool is_accepted = false;
  };
  using HeldAttempts = absl::btree_map<AttemptId, HeldAttempt>;

  struct Vote {
    AttemptId attempt;
    PageVersion base_version = 0;
    Slot slot = 0;
    RecordKind kind = RecordKind::kWrite;
    bool is_hidden = false;
    // Points into the held attempt.
    std::string_view redo;
  };

  [[nodiscard]] std::optional<Rejection> judge(const VoteRequest& request,
                                               const AttemptRecords& attempt) const;
  [[nodiscard]] std::optional<Rejection> judge_record(const VoteRequest& request, Priority priority,
                                                      const Record& record) const;
  HeldAttempts::iterator release(Slot slot, HeldAttempts::iterator attempt);
  [[nodiscard]] std::optional<TurnNotice> build_notice(PageId page, Slot claimant) const;
  [[nodiscard]] bool has_rivals(PageId page, Slot slot) const;

  NodeContext& context_;
  const PageStore& pages_;
  ClaimTable claims_;
  std::array<HeldAttempts, kSlotCount> attempts_;
  absl::flat_hash_map<PageId, absl::InlinedVector<Vote, 1>> votes_;
  std::size_t held_bytes_ = 0;
};

}  // namespace quorate
