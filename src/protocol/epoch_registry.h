#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "protocol/snapshot.h"

namespace quorate {

// The log whose replicas store the EpochRegistry. Every sync_logs round needs four of them.
inline constexpr Slot kRegistrySlot = 0;

// Tells which logs can have commits (L6). It only grows, and a value that is too high is safe.
struct EpochRegistry {
  // Per slot, the highest epoch that may have sent attempts. Absent for a log that has never been
  // used, and zero for one that may have entries of unregistered epochs, which have all ended.
  std::array<std::optional<Epoch>, kSlotCount> epochs;

  void register_epoch(Slot slot, Epoch epoch) {
    epochs.at(slot) = std::max(epochs.at(slot).value_or(0), epoch);
  }

  // Marks the logs of which snapshot includes an entry.
  void mark_used_logs(const Snapshot& snapshot) {
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      if (snapshot[slot] > 0) register_epoch(slot, 0);
    }
  }

  void merge(const EpochRegistry& other) {
    std::ranges::transform(epochs, other.epochs, epochs.begin(), std::ranges::max);
  }

  bool operator==(const EpochRegistry&) const = default;
};

// Returns the replacement for a registry that an earlier release did not write, or that is lost.
inline EpochRegistry make_unknown_registry() {
  EpochRegistry registry;
  registry.epochs.fill(0);
  return registry;
}

}  // namespace quorate
