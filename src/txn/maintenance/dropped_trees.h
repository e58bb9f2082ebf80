#pragma once

#include "txn/pages/page_transaction.h"

namespace quorate {

// Adds tree to the volume's list of trees whose pages are to be freed.
Result<void> record_dropped_tree(Transaction& transaction, TreeId tree);

// Frees the next pages of the dropped trees, at most max_page_count, and stores the progress. Any
// writer can continue from there. Returns false if nothing was left to free.
// Sets *started_tree if these are the first pages of a tree.
Result<bool> free_dropped_pages(PageTransaction& transaction, std::size_t max_page_count,
                                TreeId* started_tree = nullptr);

}  // namespace quorate
