#include "txn/contention/bulk_turns.h"

#include <algorithm>

#include "base/probe.h"

namespace quorate {
namespace {

constexpr std::size_t kMinBulkWriteCount = 64;
constexpr std::size_t kMinBulkLeafCount = 8;
constexpr std::uint32_t kMinTurnCount = 32;
constexpr std::uint32_t kMaxTurnCount = 512;

PageId get_turn_page(TreeId tree) {
  return PageId{static_cast<std::uint64_t>(kFirstTurnPage) +
                static_cast<std::uint64_t>(tree) % kTurnPageCount};
}

}  // namespace

bool is_turn_page(PageId page) {
  return static_cast<std::uint64_t>(page) - static_cast<std::uint64_t>(kFirstTurnPage) <
         kTurnPageCount;
}

bool needs_turn_page(std::size_t write_count, std::size_t leaf_count) {
  return write_count >= kMinBulkWriteCount && leaf_count >= kMinBulkLeafCount;
}

std::vector<PageId> list_turn_pages(std::span<const TreeId> trees) {
  std::vector<PageId> pages(trees.size());
  std::ranges::transform(trees, pages.begin(), get_turn_page);
  std::ranges::sort(pages);
  pages.erase(std::ranges::unique(pages).begin(), pages.end());
  return pages;
}

Result<void> write_turn_pages(Transaction& transaction, std::span<const PageId> claimed_pages) {
  for (const PageId page : claimed_pages) {
    if (!is_turn_page(page)) continue;
    PROBE("contention.wrote_turn_page");
    TRY(transaction.contains(page, "", ReadMode::kExclusive));
  }
  return {};
}

void BulkTurnPolicy::record_placement(bool has_queued) {
  if (should_queue()) {
    --remaining_turn_count_;
  } else if (has_queued) {
    last_turn_count_ = std::clamp(4 * last_turn_count_, kMinTurnCount, kMaxTurnCount);
    remaining_turn_count_ = last_turn_count_;
  } else {
    last_turn_count_ /= 2;
  }
}

}  // namespace quorate
