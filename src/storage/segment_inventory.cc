#include "storage/segment_inventory.h"

#include <algorithm>

namespace quorate {

SegmentInventory::SegmentInventory(const Checkpoint& checkpoint) : segments_(checkpoint.segments) {
  for (const SegmentGap& gap : checkpoint.gaps) {
    gaps_[gap.segment] = gap;
  }
}

bool SegmentInventory::contains(SegmentId segment) const {
  return std::ranges::binary_search(segments_, segment);
}

bool SegmentInventory::assign_segments(std::vector<SegmentId> segments, const Snapshot& applied) {
  std::vector<SegmentId> added;
  std::ranges::set_difference(segments, segments_, std::back_inserter(added));
  segments_ = std::move(segments);
  std::erase_if(gaps_, [&](const auto& entry) { return !contains(entry.first); });
  for (const SegmentId segment : added) {
    mark_empty(segment, applied);
  }
  return !added.empty();
}

void SegmentInventory::record_skip(LogIndex held_index, EntryId last_skipped,
                                   const Snapshot& closed_snapshot) {
  for (const SegmentId segment : segments_) {
    const SegmentGap no_gap{.segment = segment, .closed_snapshot = closed_snapshot};
    SegmentGap& gap = gaps_.try_emplace(segment, no_gap).first->second;
    if (gap.missing[last_skipped.slot] == 0) gap.held[last_skipped.slot] = held_index;
    gap.missing[last_skipped.slot] = last_skipped.index;
  }
}

void SegmentInventory::mark_empty(SegmentId segment, const Snapshot& applied) {
  if (applied != Snapshot()) gaps_[segment] = {.segment = segment, .missing = applied};
}

void SegmentInventory::fill_gap(SegmentId segment, SlotSet slots) {
  Snapshot& missing = gaps_.at(segment).missing;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (slots[slot]) missing[slot] = 0;
  }
  if (missing == Snapshot()) gaps_.erase(segment);
}

void SegmentInventory::describe(Checkpoint& checkpoint) const {
  checkpoint.segments = segments_;
  checkpoint.gaps.clear();
  for (const auto& [segment, gap] : gaps_) {
    checkpoint.gaps.push_back(gap);
  }
}

}  // namespace quorate
