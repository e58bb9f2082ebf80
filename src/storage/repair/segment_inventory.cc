#include "storage/repair/segment_inventory.h"

#include <algorithm>

#include "base/probe.h"

namespace quorate {

template <typename Function>
void SegmentInventory::shrink_gaps(SegmentId segment, Function get_held) {
  for (auto entry = gaps_.lower_bound(segment); entry != gaps_.end() && entry->first == segment;) {
    SegmentGap& gap = entry->second;
    const Snapshot held = get_held(gap);
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (held[slot] >= gap.missing[slot]) gap.missing[slot] = 0;
    }
    entry = gap.missing == Snapshot() ? gaps_.erase(entry) : std::next(entry);
  }
}

SegmentInventory::SegmentInventory(const Checkpoint& checkpoint, std::size_t max_gap_count)
    : max_gap_count_(max_gap_count), segments_(checkpoint.segments) {
  for (const SegmentGap& gap : checkpoint.gaps) {
    gaps_.emplace(gap.segment, gap);
    // A forced restart can have discarded every entry of a gap.
    shrink_gaps(gap.segment, [](const SegmentGap& stored) { return stored.held; });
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

SegmentGap* SegmentInventory::find_extensible_gap(SegmentId segment, Slot slot,
                                                  const Checkpoint& stored) {
  const auto [begin, end] = gaps_.equal_range(segment);
  if (begin == end) return nullptr;
  SegmentGap& gap = std::prev(end)->second;
  // T1 may have counted the entries that were checkpointed after the gap, so no gap may cover them.
  const bool has_later_entries =
      gap.missing[slot] > 0 && stored.logs.at(slot).position.index > gap.missing[slot];
  return has_later_entries ? nullptr : &gap;
}

bool SegmentInventory::record_skip(LogIndex held_index, EntryId last_skipped,
                                   const Checkpoint& stored) {
  const Slot slot = last_skipped.slot;
  if (std::ranges::any_of(segments_, [&](SegmentId segment) {
        return gaps_.count(segment) >= max_gap_count_ &&
               find_extensible_gap(segment, slot, stored) == nullptr;
      })) {
    PROBE("segments.reached_gap_limit");
    return false;
  }
  for (const SegmentId segment : segments_) {
    SegmentGap* gap = find_extensible_gap(segment, slot, stored);
    if (gap == nullptr) {
      if (gaps_.contains(segment)) PROBE("segments.added_further_gap");
      const SegmentGap empty_gap{.segment = segment, .closed_snapshot = stored.closed_snapshot};
      gap = &gaps_.emplace(segment, empty_gap)->second;
    }
    if (gap->missing[slot] == 0) gap->held[slot] = held_index;
    gap->missing[slot] = last_skipped.index;
  }
  return true;
}

void SegmentInventory::mark_empty(SegmentId segment, const Snapshot& applied) {
  if (applied == Snapshot()) return;
  gaps_.emplace(segment, SegmentGap{.segment = segment, .missing = applied});
}

void SegmentInventory::record_copy(SegmentId segment, const Snapshot& copied) {
  shrink_gaps(segment, [&](const SegmentGap& /*gap*/) { return copied; });
}

void SegmentInventory::record_backfill(SegmentId segment, LogIndex after_index, EntryId last) {
  shrink_gaps(segment, [&](SegmentGap& gap) {
    if (gap.missing[last.slot] > 0 && gap.held[last.slot] == after_index) {
      gap.held[last.slot] = last.index;
    }
    return gap.held;
  });
}

void SegmentInventory::describe(Checkpoint& checkpoint) const {
  checkpoint.segments = segments_;
  checkpoint.gaps.clear();
  for (const auto& [segment, gap] : gaps_) {
    checkpoint.gaps.push_back(gap);
  }
}

}  // namespace quorate
