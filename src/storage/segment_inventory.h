#pragma once

#include <bitset>
#include <map>
#include <vector>

#include "storage/checkpoint.h"

namespace quorate {

using SlotSet = std::bitset<kSlotCount>;

// The segments that a storage node applies records to, and their gaps (T2, M6).
class SegmentInventory {
 public:
  explicit SegmentInventory(const Checkpoint& checkpoint);

  [[nodiscard]] const std::vector<SegmentId>& get_segments() const { return segments_; }
  [[nodiscard]] const std::map<SegmentId, SegmentGap>& get_gaps() const { return gaps_; }
  [[nodiscard]] bool contains(SegmentId segment) const;
  [[nodiscard]] bool is_complete(SegmentId segment) const {
    return contains(segment) && !gaps_.contains(segment);
  }

  // Replaces the segments, which are in ascending order. A new one lacks the records of `applied`.
  // Returns whether there is a new one.
  bool assign_segments(std::vector<SegmentId> segments, const Snapshot& applied);

  // Records that the entries of a log after held_index and through last_skipped were not applied.
  // Every segment without a gap holds closed_snapshot.
  void record_skip(LogIndex held_index, EntryId last_skipped, const Snapshot& closed_snapshot);

  // Records that the missing records of these logs have been copied.
  void fill_gap(SegmentId segment, SlotSet slots);

  // Sets the segments and gaps of checkpoint.
  void describe(Checkpoint& checkpoint) const;

 private:
  void mark_empty(SegmentId segment, const Snapshot& applied);

  std::vector<SegmentId> segments_;
  std::map<SegmentId, SegmentGap> gaps_;
};

}  // namespace quorate
