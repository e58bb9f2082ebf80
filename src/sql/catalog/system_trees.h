#pragma once

#include <cstdint>
#include <string>

#include "txn/transaction_manager.h"

namespace quorate {

inline constexpr TreeId kCatalogTree = get_system_tree(0);
inline constexpr TreeId kSequenceTree = get_system_tree(1);
// Index 2 is kBarrierTree, of txn/internal_trees.h.
// See sql/ddl/schema_proposal.h.
inline constexpr TreeId kProposalTree = get_system_tree(3);
inline constexpr TreeId kProposalOutcomeTree = get_system_tree(4);
// See sql/catalog/catalog_store.h.
inline constexpr TreeId kCatalogChangeTree = get_system_tree(5);
// Always empty. See sql/ddl/schema_proposal.h.
inline constexpr TreeId kDropGuardTree = get_system_tree(6);
// See sql/ddl/scan_plan.h.
inline constexpr TreeId kScanPlanTree = get_system_tree(7);
// See sql/catalog/published_table.h.
inline constexpr TreeId kPublishedTableTree = get_system_tree(64);
// Two for each writer slot. See sql/context/notification_log.h.
inline constexpr std::uint64_t kFirstNotificationTreeIndex = 256;
inline constexpr std::uint8_t kNotificationTreeCount = 32;
// Always empty. See sql/catalog/relation_uses.h.
inline constexpr std::uint64_t kFirstViewGuardTreeIndex = 512;
inline constexpr std::uint64_t kViewGuardTreeCount = 256;
inline constexpr std::uint64_t kFirstTableGuardTreeIndex = std::uint64_t{1} << 31U;
inline constexpr std::uint64_t kTableGuardTreeCount = std::uint64_t{1} << 31U;

// The system trees from this index up to the table guards record the outcomes of transactions.
inline constexpr std::uint64_t kFirstOutcomeTreeIndex = 1024;

// The entry of kSequenceTree that shows an open change of the sequence with counter_key.
inline std::string get_sequence_marker_key(const std::string& counter_key) {
  return counter_key + 'm';
}

}  // namespace quorate
