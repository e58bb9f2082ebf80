#pragma once

#include "btree/key_range.h"
#include "btree/page_source.h"

namespace quorate {

// Returns the lowest key in range that only one of two views of tree has, or whose values differ.
// How the entries are divided into leaves does not matter.
Result<std::optional<std::string>> find_first_difference(TreeReader& left, TreeReader& right,
                                                         TreeId tree, const KeyRange& range);

}  // namespace quorate
