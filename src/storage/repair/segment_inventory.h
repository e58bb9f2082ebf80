#pragma once

#include <map>
#include <vector>

#include "storage/checkpoint.h"

namespace quorate {

// The segments that a storage node applies records to, and their gaps (T2, M6).
class SegmentInventory {
 public:
  // The gaps of one segment are in log order.
  using Gaps = std::multimap<SegmentId, SegmentGap>;

  SegmentInventory(const Checkpoint& checkpoint, std::size_t max_gap_count);

  [[nodiscard]] const std::vector<SegmentId>& get_segments() const { return segments_; }
  [[nodiscard]] const Gaps& get_gaps() const { return gaps_; }
  [[nodiscard]] bool contains(SegmentId segment) const;
  [[nodiscard]] bool is_complete(SegmentId segment) const {
    return contains(segment) && !gaps_.contains(segment);
  }

  // Replaces the segments, which are in ascending order. A new one lacks the records of `applied`.
  // Returns whether there is a new one.
  bool assign_segments(std::vector<SegmentId> segments, const Snapshot& applied);

  // Records that the entries of a log after held_index and through last_skipped were not applied.
  // `stored` is the last durable checkpoint. Returns false, and records nothing, if a segment would
  // have more than max_gap_count gaps.
  [[nodiscard]] bool record_skip(LogIndex held_index, EntryId last_skipped,
                                 const Checkpoint& stored);

  // Records that the segment has every record of the entries in `copied`.
  void record_copy(SegmentId segment, const Snapshot& copied);
  // Records that the segment has every record of a log after after_index and through `last`.
  void record_backfill(SegmentId segment, LogIndex after_index, EntryId last);

  // Sets the segments and gaps of checkpoint.
  void describe(Checkpoint& checkpoint) const;

 private:
  void mark_empty(SegmentId segment, const Snapshot& applied);
  // Returns the last gap of segment, if a skip in the log may become part of it.
  SegmentGap* find_extensible_gap(SegmentId segment, Slot slot, const Checkpoint& stored);
  // Removes from each gap of segment the logs of which get_held(gap) includes the missing entries.
  template <typename Function>
  void shrink_gaps(SegmentId segment, Function get_held);

  std::size_t max_gap_count_;
  std::vector<SegmentId> segments_;
  Gaps gaps_;
};

}  // namespace quorate
