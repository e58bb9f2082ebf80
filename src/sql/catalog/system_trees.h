#pragma once

#include <cstdint>

#include "txn/transaction_manager.h"

namespace quorate {

inline constexpr TreeId kCatalogTree = get_system_tree(0);
inline constexpr TreeId kSequenceTree = get_system_tree(1);

// The system trees from this index on record the outcomes of transactions.
inline constexpr std::uint64_t kFirstOutcomeTreeIndex = 1024;

}  // namespace quorate
