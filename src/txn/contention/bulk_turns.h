#pragma once

// A bulk placement writes so many leaves of a tree that any two overlap. Claiming all those leaves
// would cost more than placing the rows. Instead it claims the *turn page* of each such tree, which
// holds no data, and writes it with empty redo, so that the next turn starts after its commit. See
// journal/decisions/bulk-loading.md.

#include <span>
#include <vector>

#include "txn/transaction.h"

namespace quorate {

inline constexpr PageId kFirstTurnPage{(std::uint64_t{1} << 32U) + 2048};
inline constexpr std::uint64_t kTurnPageCount = 1021;

bool is_turn_page(PageId page);

// Returns whether write_count writes to leaf_count existing leaves of a tree are a bulk placement.
// An ascending run is not: its turns would serialize loaders that share no leaf.
bool needs_turn_page(std::size_t write_count, std::size_t leaf_count);

// Returns the turn pages of trees, sorted.
std::vector<PageId> list_turn_pages(std::span<const TreeId> trees);

// Makes transaction write those of claimed_pages that are turn pages.
Result<void> write_turn_pages(Transaction& transaction, std::span<const PageId> claimed_pages);

// Decides whether the bulk placements of one client queue without trying first. Turns would
// serialize clients that share no leaf, so they end after a count that grows with each conflict.
class BulkTurnPolicy {
 public:
  [[nodiscard]] bool should_queue() const { return remaining_turn_count_ > 0; }

  void record_placement(bool has_queued);

 private:
  std::uint32_t remaining_turn_count_ = 0;
  // The number of turns that followed the last conflict, halved for each placement without one.
  std::uint32_t last_turn_count_ = 0;
};

}  // namespace quorate
