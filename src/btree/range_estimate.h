#pragma once

#include "btree/key_range.h"
#include "btree/page_source.h"

namespace quorate {

// Estimates how many leaves start within range, from the internal pages at its two ends.
Result<double> estimate_leaf_count(TreeReader& source, TreeId tree, const KeyRange& range);

}  // namespace quorate
