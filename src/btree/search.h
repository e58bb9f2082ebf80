#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "btree/page_source.h"

namespace quorate {

// Returns the page at `level` whose key range contains key. Requires a root at or above that level.
Result<PageHandle> find_page(PageSource& source, TreeId tree, std::string_view key,
                             std::uint8_t level = 0);

// Returns the leaf whose key range contains the keys just below end, or the rightmost leaf if end
// is absent. Sets low_key to the start of that range.
Result<PageHandle> find_leaf_below(PageSource& source, TreeId tree,
                                   const std::optional<std::string>& end, std::string& low_key);

// Returns the index of key in page, if present.
std::optional<std::size_t> find_entry(const Page& page, std::string_view key);

}  // namespace quorate
