#pragma once

#include "txn/transaction_manager.h"

namespace quorate {

// The trees that this layer keeps for itself. Their ids are above those of get_system_tree.
// Add each new id to reserved_pages.cc.

// Maps a serial number to the root of a dropped tree.
inline constexpr TreeId kDroppedTreeListTree{(std::uint64_t{1} << 32U) + 1};
// Separate, so that freeing pages never conflicts with a transaction that drops a tree.
inline constexpr TreeId kDroppedTreeProgressTree{(std::uint64_t{1} << 32U) + 2};
// See SpillRegistry. The first list of slot 0, which earlier releases used for all slots.
inline constexpr TreeId kSpilledPageTree{(std::uint64_t{1} << 32U) + 3};
inline constexpr std::size_t kSpillListsPerSlot = 8;
constexpr TreeId get_spilled_page_tree(std::uint8_t slot, std::size_t list_index) {
  const std::uint64_t offset = slot * kSpillListsPerSlot + list_index;
  return offset == 0 ? kSpilledPageTree : TreeId{(std::uint64_t{1} << 32U) + 7168 + offset};
}
// One encoded membership, in numbered chunks.
inline constexpr TreeId kMembershipTree{(std::uint64_t{1} << 32U) + 4};
// Always empty. See fence_locked_tables.
inline constexpr TreeId kTableLockFenceTree{(std::uint64_t{1} << 32U) + 5};
// See last_salvage.h. No transaction writes it.
inline constexpr TreeId kSalvageMarkerTree{(std::uint64_t{1} << 32U) + 6};
// Always empty. A commit that marks a schema change of it waits for every writer, and aborts
// nothing. No rollback to a savepoint may follow the mark.
inline constexpr TreeId kBarrierTree = get_system_tree(2);
// See lock_table.h. The lock trees have consecutive ids.
inline constexpr TreeId kFirstLockTree{(std::uint64_t{1} << 32U) + 1024};
inline constexpr std::uint64_t kLockTreeCount = 64;
// See lock_guards.h.
inline constexpr TreeId kFirstLockGuardTree{(std::uint64_t{1} << 32U) + 8192};
inline constexpr std::uint64_t kLockGuardTreeCount = 4096;
// Retired. Release 0.4.0 may have left the markers of shared locks in them.
inline constexpr TreeId kFirstSharedLockTree{(std::uint64_t{1} << 32U) + 12'288};
inline constexpr std::uint64_t kSharedLockTreeCount = 4096;

}  // namespace quorate
