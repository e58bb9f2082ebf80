#pragma once

#include <absl/container/btree_set.h>

#include "btree/page_source.h"

namespace quorate {

// The separators that the parent pages of one view lack.
using ShortcutSet = absl::btree_set<Separator>;

// Implements TreeReader::find_shortcut.
inline const Separator* find_separator_below(const ShortcutSet& shortcuts, TreeId tree,
                                             std::uint8_t level, std::string_view key) {
  if (shortcuts.empty()) return nullptr;
  auto split = shortcuts.lower_bound({.tree = tree, .level = level, .key = std::string(key)});
  if (split == shortcuts.begin()) return nullptr;
  --split;
  return split->tree == tree && split->level == level ? &*split : nullptr;
}

}  // namespace quorate
