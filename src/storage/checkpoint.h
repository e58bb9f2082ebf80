#pragma once

#include <array>
#include <vector>

#include "protocol/log_entry.h"

namespace quorate {

// How far a storage node has applied one log.
struct LogProgress {
  LogPosition position;
  LowWaterMark low_water_mark;
  MembershipVersion membership_version = 0;
  bool is_closed = true;

  bool operator==(const LogProgress&) const = default;
};

using AppliedLogs = std::array<LogProgress, kSlotCount>;

inline Snapshot get_indexes(const AppliedLogs& logs) {
  Snapshot indexes;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    indexes[slot] = logs.at(slot).position.index;
  }
  return indexes;
}

inline Snapshot get_indexes(const LogPositions& positions) {
  Snapshot snapshot;
  std::ranges::transform(positions, snapshot.indexes.begin(), &LogPosition::index);
  return snapshot;
}

inline LogPositions get_positions(const AppliedLogs& logs) {
  LogPositions positions;
  std::ranges::transform(logs, positions.begin(), &LogProgress::position);
  return positions;
}

// The records that a segment lacks, because the node skipped entries, lost its page store or has
// only begun to store the segment.
struct SegmentGap {
  SegmentId segment = 0;
  // Per log, the records after `held` and through `missing` may be absent. `missing` is zero for a
  // log without a gap.
  Snapshot held;
  Snapshot missing;
  // A closed snapshot that the segment holds, except for its earlier gaps. Pages that have not
  // changed since need no copying.
  Snapshot closed_snapshot;

  bool operator==(const SegmentGap&) const = default;
};

// How far an unfinished copy of a segment has come (T2). Stored with a checkpoint.
struct CopyProgress {
  // The earlier pages of its segment have every record of the entries `copied`.
  PageId next_page = PageId::kNone;
  Snapshot copied;
  // See HistoryGuard::get_history_id. A forced restart gives other entries the same indexes.
  std::uint32_t history_id = 0;

  bool operator==(const CopyProgress&) const = default;
};

// Stored atomically with the pages.
struct Checkpoint {
  // Except for gaps, the page store holds every record of these entries for `segments`.
  AppliedLogs logs;
  // A closed snapshot that `logs` includes.
  Snapshot closed_snapshot;
  // Both in ascending order. The gaps of one segment are in log order.
  std::vector<SegmentId> segments;
  std::vector<SegmentGap> gaps;

  [[nodiscard]] bool lists_segment(SegmentId segment) const;
  [[nodiscard]] bool is_complete(SegmentId segment) const;

  // Returns the longest prefix of each log of which the page store holds every record for segment,
  // apart from the gaps within `filled`.
  [[nodiscard]] Snapshot get_held(SegmentId segment, const Snapshot& filled = {}) const;

  bool operator==(const Checkpoint&) const = default;
};

}  // namespace quorate
