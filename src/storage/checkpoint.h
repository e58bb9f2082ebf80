#pragma once

#include <array>

#include "protocol/log_entry.h"

namespace quorate {

// How far a storage node has applied one log.
struct LogProgress {
  LogPosition position;
  AttemptSequence low_water_mark = 0;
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

// Stored atomically with the pages.
struct Checkpoint {
  // The page store holds every record of these entries that belongs to the node's segments.
  AppliedLogs logs;
  // A closed snapshot that `logs` includes. Pages that have not changed since need no copying.
  Snapshot closed_snapshot;

  bool operator==(const Checkpoint&) const = default;
};

}  // namespace quorate
