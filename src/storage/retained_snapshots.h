#pragma once

#include <vector>

#include "protocol/snapshot.h"

namespace quorate {

// The snapshots whose page versions must not be collected. All of them are closed.
struct RetainedSnapshots {
  // Every snapshot in use includes this one.
  Snapshot horizon;
  // Every snapshot in use includes `recent`, or is one of `pinned`.
  Snapshot recent;
  std::vector<Snapshot> pinned;

  bool operator==(const RetainedSnapshots&) const = default;
};

}  // namespace quorate
