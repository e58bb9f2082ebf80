#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <tuple>

#include "storage/votes/version_announcer.h"

namespace quorate {

// The writers that are waiting for each contended page, and the turn notices to the oldest. Claims
// are hints: they only cause rejections, and they expire.
class ClaimTable {
 public:
  // Returns what claimant must wait for, or nothing while that is not a version.
  using NoticeBuilder =
      absl::AnyInvocable<std::optional<TurnNotice>(const Claim& claim, Slot claimant)>;

  ClaimTable(NodeContext& context, VersionAnnouncer& announcer, NoticeBuilder build_notice);

  // Returns the slot whose claim takes precedence over a record of slot with priority, if any.
  [[nodiscard]] std::optional<Slot> find_older_claimant(const Record& record, Slot slot,
                                                        Priority priority) const;

  // Returns the number of writers, other than excluded_slot, whose retries have reserved page.
  [[nodiscard]] std::size_t count_reservations(PageId page,
                                               std::optional<Slot> excluded_slot) const;

  // Call when the votes or the version of page change.
  void mark_changed(PageId page);

  void handle(NodeId sender, const ClaimUpdate& update);
  void tick();

 private:
  // The version, the author, the attempt and the base of the redo.
  using NoticeSummary =
      std::tuple<PageVersion, Slot, std::optional<AttemptId>, std::optional<PageVersion>>;

  struct Claimant {
    NodeId node{};
    Slot slot = 0;
    Claim claim;
    std::uint64_t expiry_tick = 0;
    // It has had a notice that has not been revoked.
    bool has_turn = false;
    // Of the last notice since the claim was placed or renewed.
    std::optional<NoticeSummary> last_notice;
  };

  // Oldest first, at most one per slot.
  using Claimants = absl::InlinedVector<Claimant, 2>;

  std::optional<Claimant> remove_claim(PageId page, Slot slot);
  void send_notices();
  void notify_claimants(Claimants& claimants);

  NodeContext& context_;
  VersionAnnouncer& announcer_;
  NoticeBuilder build_notice_;
  absl::btree_map<PageId, Claimants> pages_;
  // The tick of the last update from each slot.
  absl::btree_map<Slot, std::uint64_t> update_ticks_;
  // When each writer last upgraded a claim of a large transaction, plus the time for its commit.
  absl::btree_map<Slot, std::uint64_t> commit_end_ticks_;
  std::vector<PageId> changed_pages_;
  DeferredCall send_notices_;
};

}  // namespace quorate
