#pragma once

#include <string_view>

#include "btree/page_source.h"

namespace quorate {

// Splits page, which has no room for an entry with key. Writes only the page and new pages. The
// root keeps its id and gains a level. One split may not make enough room for a large entry.
void split_for_insertion(PageSource& source, TreeId tree, PageHandle page, std::string_view key);

// Makes key the lower bound of a new leaf, which may be empty. Does nothing if the leaf that covers
// key has no entry below it, so a repeated call has no effect. Marks the split as pure (W11), so
// the transaction must write and lock no entry of tree.
Result<void> split_at_key(PageSource& source, TreeId tree, std::string_view key);

// Separates the entry of key from the other entries of its leaf.
Result<void> split_around_key(PageSource& source, TreeId tree, std::string_view key);

// Splits the leaf that covers the absent key, so that an insertion of key goes to a new leaf,
// without the higher entries. Returns false, and does nothing, if the key range of the leaf starts
// at key.
Result<bool> split_around_gap(PageSource& source, TreeId tree, std::string_view key);

}  // namespace quorate
