#pragma once

#include <string_view>

#include "btree/page_source.h"

namespace quorate {

// Returns whether page is empty enough to be worth merging.
bool is_underfull(const Page& page);

// Merges the page at `level` that covers key with a sibling under the same parent, if they are
// underfull, and continues with the pages that this makes mergeable. Unlike a split, a merge writes
// the parent, so no one may see part of it.
Result<void> merge_page(PageSource& source, TreeId tree, std::uint8_t level, std::string_view key);

// Reduces page to a tombstone that keeps only its right link. Page ids are not reused.
void free_page(PageSource& source, PageHandle page);

}  // namespace quorate
