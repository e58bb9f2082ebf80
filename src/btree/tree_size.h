#pragma once

#include "btree/page_source.h"

namespace quorate {

struct TreeSize {
  double page_count = 0;
  double entry_count = 0;
};

// Reads at most about this many pages of each level.
inline constexpr std::size_t kSizeSamplePageCount = 128;

// The result is exact if no level has more than kSizeSamplePageCount pages, and is otherwise
// extrapolated from evenly spaced ones.
Result<TreeSize> estimate_tree_size(TreeReader& source, TreeId tree);

}  // namespace quorate
