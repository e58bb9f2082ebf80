#pragma once

#include <string>
#include <vector>

#include "btree/page_source.h"

namespace quorate {

// Returns at most range_count - 1 ascending, non-empty keys that divide tree into ranges of similar
// size. Reads only the highest level that has enough keys, and the levels above it.
Result<std::vector<std::string>> list_partition_keys(TreeReader& source, TreeId tree,
                                                     std::size_t range_count);

}  // namespace quorate
