#include "txn/contention/conflict_tracker.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "base/probe.h"
#include "btree/contention_split.h"
#include "btree/search.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxPageCount = 32'768;
constexpr std::uint64_t kHalvingTicks = 250;

// At this cost, the loser's row gets a leaf of its own. If one conflict sufficed, chance collisions
// would in time leave one row on every leaf.
constexpr std::uint64_t kPageCostThreshold = 5;
// While the cost of a tree's conflicts exceeds both of these, they are too many to deal with row by
// row, so each also divides its leaf into even parts.
constexpr std::uint64_t kMinTreeCost = 128;
constexpr std::uint64_t kCommitsPerTolerableCost = 16;
// Dividing leaves for rare re-executions would fragment every shared index. But a transaction that
// writes many pages can lose in each of their trees, and repeats more work.
constexpr std::uint64_t kPagesPerTreeCost = 2;
constexpr std::uint64_t kMaxTreeCostOfReExecution = 6;
constexpr std::uint64_t kTreeCostOfClientError = 64;
constexpr std::uint64_t kPageCostOfClientError = 4;
constexpr std::size_t kPartCount = 8;

// Per tree: at once, and sustained. Even division gets half, so that it cannot starve a hot leaf.
constexpr std::uint64_t kMaxSplitBurst = 32'768;
constexpr std::uint64_t kCommitsPerSplit = 256;

constexpr std::size_t kMaxSeparatedRowCount = 4;

// A turn commits one interactive transaction, so the few rows that it updates together get a leaf
// each.
std::vector<std::string> list_split_keys(const Page& leaf, std::span<const std::string_view> keys) {
  const absl::btree_set<std::string_view> distinct_keys(keys.begin(), keys.end());
  const auto is_absent = [&](std::string_view key) { return !find_value(leaf, key); };
  if (distinct_keys.size() > kMaxSeparatedRowCount ||
      std::ranges::any_of(distinct_keys, is_absent)) {
    return find_isolating_keys(leaf, keys);
  }
  std::vector<std::string> split_keys;
  for (const std::string_view& key : distinct_keys) {
    std::ranges::move(find_isolating_keys(leaf, {&key, 1}), std::back_inserter(split_keys));
  }
  return split_keys;
}

}  // namespace

void ConflictTracker::record_conflict(const WriteSet& write_set, const PageAccess& loser,
                                      std::optional<Slot> conflicting_writer, SplitScope scope) {
  const std::uint64_t written_page_count =
      std::ranges::count(write_set.pages, RecordKind::kWrite, &PageAccess::kind);
  const Cost cost{.page_cost = scope == SplitScope::kEvenPartsAndRow ? 1U : 0U,
                  .tree_cost = std::clamp<std::uint64_t>(written_page_count / kPagesPerTreeCost, 1,
                                                         kMaxTreeCostOfReExecution)};
  record(loser.tree, loser.page, cost, conflicting_writer, [&](const Page& image) {
    // A loss to a split is no reason for another one.
    const bool may_split = scope != SplitScope::kNone && loser.base_image &&
                           conflicting_writer != writer_.get_slot() &&
                           image.get_right_sibling() == loser.base_image->get_right_sibling();
    return may_split ? find_isolating_keys(*loser.base_image, *loser.image)
                     : std::vector<std::string>();
  });
}

void ConflictTracker::record_interactive_loss(TreeId tree, PageId leaf,
                                              std::span<const std::string_view> keys) {
  record(tree, leaf, {.page_cost = kPageCostOfClientError, .tree_cost = kTreeCostOfClientError},
         writer_.get_reader().find_last_writer(leaf), [&](const Page& image) {
           const bool has_keys = image.is_leaf() && (image.get_right_sibling() == PageId::kNone ||
                                                     std::ranges::max(keys) < image.get_high_key());
           return has_keys ? list_split_keys(image, keys) : std::vector<std::string>();
         });
}

void ConflictTracker::record(TreeId tree, PageId page, Cost cost,
                             std::optional<Slot> conflicting_writer, KeyFinder find_keys) {
  if (pages_.size() >= kMaxPageCount && !pages_.contains(page)) return;
  PageConflicts& conflicts = pages_[page];
  conflicts.tree = tree;
  ++conflicts.count;
  if (conflicting_writer) conflicts.conflicting_writer = conflicting_writer;

  // Comparing images is slow, and a hot page that no split can help has many conflicts per tick.
  const std::uint64_t now = writer_.get_context().get_tick_count();
  if (conflicts.indivisible_tick == now) return;
  const CommittedPage* const newest = writer_.get_reader().find_version(page);
  if (newest == nullptr || !newest->image) return;
  const Page& image = *newest->image;
  if (!conflicting_writer && newest->origin.slot != writer_.get_slot())
    conflicts.conflicting_writer = newest->origin.slot;
  if (image.get_entry_count() > 0) {
    conflicts.first_key = image.get_key(0);
    conflicts.last_key = image.get_key(image.get_entry_count() - 1);
  }
  consider_splits(page, image, cost, find_keys(image));
}

void ConflictTracker::consider_splits(PageId page, const Page& image, Cost cost,
                                      std::vector<std::string> keys) {
  PageConflicts& conflicts = pages_.at(page);
  if (keys.empty()) {
    conflicts.indivisible_tick = writer_.get_context().get_tick_count();
    return;
  }
  TreeConflicts& tree = trees_[conflicts.tree];
  tree.cost += cost.tree_cost;
  conflicts.cost += cost.page_cost;
  if (cost.page_cost == 0) keys.clear();
  if (tree.cost >= std::max(kMinTreeCost, commit_count_ / kCommitsPerTolerableCost) &&
      tree.split_count < kMaxSplitBurst / 2) {
    std::ranges::move(find_dividing_keys(image, kPartCount), std::back_inserter(keys));
  } else if (conflicts.cost < kPageCostThreshold) {
    return;
  }
  conflicts.cost = 0;
  for (std::string& key : keys) {
    if (tree.split_count < kMaxSplitBurst &&
        maintenance_.get_contention_splits().add(page,
                                                 {.tree = conflicts.tree, .key = std::move(key)})) {
      PROBE("contention.requested_split");
      ++tree.split_count;
    }
  }
}

void ConflictTracker::tick() {
  if (writer_.get_context().get_tick_count() % kHalvingTicks != 0) return;
  for (auto& [page, conflicts] : pages_) {
    conflicts.count /= 2;
    conflicts.cost /= 2;
  }
  commit_count_ -= (commit_count_ + 1) / 2;
  for (auto& [tree, conflicts] : trees_) {
    conflicts.cost /= 2;
    conflicts.split_count -= std::min(conflicts.split_count, 1 + commit_count_ / kCommitsPerSplit);
  }
  absl::erase_if(trees_, [](const auto& entry) {
    return entry.second.cost == 0 && entry.second.split_count == 0;
  });
  absl::erase_if(pages_, [](const auto& entry) { return entry.second.count == 0; });
}

std::vector<HotPage> ConflictTracker::get_hot_pages(std::size_t max_count) const {
  // At a steady rate, the halved counts add up to one more interval.
  const std::chrono::duration<double> window =
      kTickInterval * (kHalvingTicks + writer_.get_context().get_tick_count() % kHalvingTicks);
  std::vector<HotPage> pages;
  for (const auto& [page, conflicts] : pages_) {
    pages.push_back(
        {.page = page,
         .tree = conflicts.tree,
         .first_key = conflicts.first_key,
         .last_key = conflicts.last_key,
         .rival_writer = writer_.get_writer_name(conflicts.conflicting_writer),
         .conflicts_per_second = static_cast<double>(conflicts.count) / window.count()});
  }
  std::ranges::sort(pages, std::ranges::greater(), &HotPage::conflicts_per_second);
  pages.resize(std::min(pages.size(), max_count));
  return pages;
}

}  // namespace quorate
