// Checks at compile time that no two uses of fixed page ids overlap, in this release or in the data
// of an earlier one. A range that falls out of use stays in the table.

#include <algorithm>
#include <array>

#include "txn/contention/bulk_turns.h"
#include "txn/feed/feed_format.h"
#include "txn/internal_trees.h"
#include "txn/maintenance/dropped_trees.h"
#include "writer/schema_tracker.h"

namespace quorate {
namespace {

struct ReservedRange {
  PageId first_page = PageId::kNone;
  std::uint64_t page_count = 1;
};

// Release 0.3.0 stored key markers in these trees.
constexpr std::uint64_t kFirstKeyMarkerId = (std::uint64_t{1} << 32U) + 4096;
constexpr std::uint64_t kKeyMarkerTreeCount = 4096;
// Release 0.4.0 put its spill lists among them. SpillRegistry tells the entries apart by key.
constexpr ReservedRange kSpillLists{get_spilled_page_tree(0, 1),
                                    (kSlotCount * kSpillListsPerSlot) - 1};
constexpr auto kFirstSpillListId = static_cast<std::uint64_t>(kSpillLists.first_page);
constexpr std::uint64_t kEndSpillListId = kFirstSpillListId + kSpillLists.page_count;

// In ascending order.
constexpr auto kReservedRanges = std::to_array<ReservedRange>({
    {kDroppedTreeListTree},
    {kDroppedTreeProgressTree},
    {kSpilledPageTree},
    {kMembershipTree},
    {kTableLockFenceTree},
    {kSalvageMarkerTree},
    {kLaneCountTree},
    {kLanePositionTree},
    {kFeedHeaderTree},
    {kFeedBatchTree},
    {kReplicationSlotTree},
    {kFeedDroppedTreeListTree},
    {kSlotPositionTree},
    {kUnversionedBarrierTree},
    {kFirstLockTree, kLockTreeCount},
    {kFirstTurnPage, kTurnPageCount},
    {PageId{kFirstKeyMarkerId}, kFirstSpillListId - kFirstKeyMarkerId},
    kSpillLists,
    {PageId{kEndSpillListId}, kFirstKeyMarkerId + kKeyMarkerTreeCount - kEndSpillListId},
    {kFirstLockGuardTree, kLockGuardTreeCount},
    {kFirstSharedLockTree, kSharedLockTreeCount},
    {get_lane_root(0, 0), std::uint64_t{kSlotCount} * kMaxLaneCount},
});

constexpr bool extends_into(const ReservedRange& range, const ReservedRange& next_range) {
  return static_cast<std::uint64_t>(range.first_page) + range.page_count >
         static_cast<std::uint64_t>(next_range.first_page);
}

static_assert(std::ranges::adjacent_find(kReservedRanges, extends_into) == kReservedRanges.end(),
              "kReservedRanges must ascend without an overlap");

}  // namespace
}  // namespace quorate
