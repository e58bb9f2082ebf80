#pragma once

#include "txn/pages/page_transaction.h"

namespace quorate {

// Like kDroppedTreeListTree, for the change feed, whose background work must fail no DROP.
inline constexpr TreeId kFeedDroppedTreeListTree{(std::uint64_t{1} << 32U) + 517};

// Adds tree to a list of trees whose pages are to be freed.
Result<void> record_dropped_tree(Transaction& transaction, TreeId list, TreeId tree);

// Frees the next pages of the dropped trees, at most max_page_count, and stores the progress. Any
// writer can continue from there. Returns false if nothing was left to free.
// Sets *started_tree if these are the first pages of a tree.
Result<bool> free_dropped_pages(PageTransaction& transaction, std::size_t max_page_count,
                                TreeId* started_tree = nullptr);

}  // namespace quorate
