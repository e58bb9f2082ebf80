#pragma once

#include <vector>

#include "protocol/snapshot.h"

namespace quorate {

// The snapshots that include first, and that last includes. Only last need not be closed.
struct SnapshotRange {
  Snapshot first;
  Snapshot last;

  bool operator==(const SnapshotRange&) const = default;
};

// The closed snapshots whose page versions must not be collected.
struct RetainedSnapshots {
  // Every snapshot in use includes this one.
  Snapshot horizon;
  // Every snapshot in use includes `recent`, or is in one of `pinned`.
  Snapshot recent;
  std::vector<SnapshotRange> pinned;

  bool operator==(const RetainedSnapshots&) const = default;
};

}  // namespace quorate
