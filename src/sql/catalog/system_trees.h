#pragma once

#include <cstdint>

#include "txn/transaction_manager.h"

namespace quorate {

inline constexpr TreeId kCatalogTree = get_system_tree(0);
inline constexpr TreeId kSequenceTree = get_system_tree(1);
// Always empty. A commit that marks a schema change of it waits for every writer, and aborts
// nothing.
inline constexpr TreeId kBarrierTree = get_system_tree(2);
// See sql/ddl/schema_proposal.h.
inline constexpr TreeId kProposalTree = get_system_tree(3);
inline constexpr TreeId kProposalOutcomeTree = get_system_tree(4);
// See sql/catalog/catalog_store.h.
inline constexpr TreeId kCatalogChangeTree = get_system_tree(5);
// Always empty. See sql/ddl/schema_proposal.h.
inline constexpr TreeId kDropGuardTree = get_system_tree(6);

// The system trees from this index on record the outcomes of transactions.
inline constexpr std::uint64_t kFirstOutcomeTreeIndex = 1024;

}  // namespace quorate
