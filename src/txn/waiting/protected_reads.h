#pragma once

#include <optional>

#include "txn/transaction.h"

namespace quorate {

class ReadView;
class Writer;
struct KeyRead;

// Declares that a one-shot transaction writes nothing that a statement reads, so that its commit is
// no optimistic write (Q4).
void declare_no_row_changes(Transaction& transaction);

// Returns a leaf on which a transaction without row turns may have changed the result of read
// between view, in which it was made, and later_view (Q4). Yields through transaction.
Result<std::optional<PageId>> find_optimistic_change(Writer& writer, const KeyRead& read,
                                                     ReadView& view, ReadView& later_view,
                                                     Transaction& transaction);

}  // namespace quorate
