#pragma once

#include <span>
#include <string_view>

#include "btree/page_source.h"

namespace quorate {

// How full a run of ascending keys leaves the leaves behind it.
enum class LeafFill {
  kFull,
  // A tenth stays free. Otherwise the first later insertion into each leaf would split it.
  kWithReserve,
};

// Inserts or replaces the entries (keys[i], values[i]), with one search from the root for each
// parent and one edit for each leaf. Requires ascending keys, and entries that pass
// check_entry_size.
Result<void> store_sorted_entries(PageSource& source, TreeId tree,
                                  std::span<const std::string_view> keys,
                                  std::span<const std::string_view> values,
                                  std::string_view new_stamp = {}, LeafFill fill = LeafFill::kFull);

// Like store_sorted_entries, with LeafFill::kWithReserve. Fails with kInternalError unless
// the keys are above every key of tree.
Result<void> append_sorted_entries(PageSource& source, TreeId tree,
                                   std::span<const std::string_view> keys,
                                   std::span<const std::string_view> values);

}  // namespace quorate
