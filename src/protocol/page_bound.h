#pragma once

#include <algorithm>

#include "protocol/history_messages.h"

namespace quorate {

// D7: covers the page versions that a store may hold beyond its checkpoint. Those are the copies
// from other replicas, and the redo of a checkpoint that had to be repeated.
struct PageBound {
  // Includes the origins of those versions, which are chosen entries.
  Snapshot entries;
  // Origins have no epochs. This is below the boundary epoch of exactly those forced restarts that
  // have followed the last such version.
  Epoch epoch = 0;

  void unite(const PageBound& other) {
    entries.unite(other.entries);
    epoch = std::max(epoch, other.epoch);
  }

  // Returns held, raised in each log of which restart discards one of the entries.
  [[nodiscard]] LogPositions raise_positions(LogPositions held,
                                             const ForcedRestart& restart) const {
    for (Slot slot = 0; slot < kSlotCount && epoch < restart.boundary_epoch; ++slot) {
      const LogPosition kept = restart.last_positions.at(slot);
      if (entries[slot] > kept.index)
        held.at(slot) = std::max(held.at(slot), {kept.epoch, entries[slot]});
    }
    return held;
  }

  bool operator==(const PageBound&) const = default;
};

}  // namespace quorate
