#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "protocol/topology.h"

namespace quorate {

using Epoch = std::uint32_t;

// The first entry of a log has index 1. Indexes continue across epochs.
using LogIndex = std::uint64_t;

// Identifies an entry within one log, chosen or not.
struct LogPosition {
  Epoch epoch = 0;
  LogIndex index = 0;

  // Returns whether a log that ends here can contain the entry at other.
  [[nodiscard]] bool can_extend(LogPosition other) const {
    return *this == other || (epoch >= other.epoch && index > other.index);
  }

  auto operator<=>(const LogPosition&) const = default;
};

// One position per slot.
using LogPositions = std::array<LogPosition, kSlotCount>;

// Identifies a chosen entry. The default value is in every snapshot.
struct EntryId {
  Slot slot = 0;
  LogIndex index = 0;
};

// A prefix of every log. It is a consistent state of the database if it is closed: if it includes
// the dependencies of each of its entries. Unions and intersections of closed snapshots are closed.
struct Snapshot {
  std::array<LogIndex, kSlotCount> indexes{};

  LogIndex& operator[](Slot slot) { return indexes.at(slot); }
  LogIndex operator[](Slot slot) const { return indexes.at(slot); }

  [[nodiscard]] bool includes(EntryId entry) const { return (*this)[entry.slot] >= entry.index; }

  [[nodiscard]] bool includes(const Snapshot& other) const {
    return std::ranges::equal(indexes, other.indexes, std::ranges::greater_equal());
  }

  void unite(const Snapshot& other) {
    std::ranges::transform(indexes, other.indexes, indexes.begin(), std::ranges::max);
  }

  void intersect(const Snapshot& other) {
    std::ranges::transform(indexes, other.indexes, indexes.begin(), std::ranges::min);
  }

  bool operator==(const Snapshot&) const = default;
};

}  // namespace quorate
