#pragma once

// The stored keys and values of the trees in internal_trees.h.

#include <fmt/format.h>

#include <string>
#include <vector>

#include "txn/transaction_manager.h"

namespace quorate {

// A value of kDroppedTreeListTree.
struct DroppedTreeEntry {
  std::uint64_t number = 0;
  TreeId tree = PageId::kNone;
};

// Sorts numerically.
inline std::string make_dropped_tree_key(std::uint64_t number) {
  return fmt::format("{:016x}", number);
}

// The value of kDroppedTreeProgressTree. A tree is freed from the root down, and each level from
// left to right.
struct DroppedTreeProgress {
  // The number of trees in the list that have been started.
  std::uint64_t tree_count = 0;
  PageId next_page = PageId::kNone;
  // The leftmost page of the level below next_page, once known.
  PageId next_level = PageId::kNone;
};

// A value of kSpilledPageTree.
struct SpillEntry {
  TreeId commit_marker = PageId::kNone;
  WriterEpoch writer_epoch;
  std::vector<PageId> pages;
};

// The entries of one commit marker are adjacent.
inline std::string make_spill_key(TreeId commit_marker, PageId first_page) {
  return fmt::format("{:016x}{:016x}", static_cast<std::uint64_t>(commit_marker),
                     static_cast<std::uint64_t>(first_page));
}

}  // namespace quorate
