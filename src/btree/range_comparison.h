#pragma once

#include <absl/functional/function_ref.h>

#include "btree/key_range.h"
#include "btree/page_source.h"

namespace quorate {

// Returns the lowest key in range that only one of two views of tree has, or whose values differ.
// How the entries are divided into leaves does not matter. Calls check_for_interrupt for each
// entry.
Result<std::optional<std::string>> find_first_difference(
    TreeReader& left, TreeReader& right, TreeId tree, const KeyRange& range,
    absl::FunctionRef<Result<void>()> check_for_interrupt);

// Returns true if a leaf of the older view is unchanged in the newer one, apart from one pure split
// or merge. Otherwise a transaction may have written or locked one of its entries.
Result<bool> is_only_restructured(TreeReader& older, TreeReader& newer, TreeId tree, PageId leaf);

}  // namespace quorate
