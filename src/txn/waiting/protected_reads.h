#pragma once

#include "txn/rows/key_read.h"

namespace quorate {

// Returns a leaf on which a transaction without row turns may have changed the result of read
// between view, in which it was made, and later_view (Q4). Yields through transaction.
Result<std::optional<PageId>> find_optimistic_change(Writer& writer, const KeyRead& read,
                                                     ReadView& view, ReadView& later_view,
                                                     Transaction& transaction);

}  // namespace quorate
