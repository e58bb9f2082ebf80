#include "txn/conflict_tracker.h"

#include <algorithm>

#include "base/probe.h"
#include "btree/contention_split.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxPageCount = 32'768;
constexpr std::uint64_t kHalvingTicks = 250;
// Of one interactive loser.
constexpr std::size_t kMaxAnalysedPageCount = 32;

// At this cost, the loser's row gets a leaf of its own. If one conflict sufficed, chance collisions
// would in time leave one row on every leaf.
constexpr std::uint64_t kPageCostThreshold = 5;
// While the cost of a tree's conflicts exceeds both of these, they are too many to deal with row by
// row, so each also divides its leaf into even parts.
constexpr std::uint64_t kMinTreeCost = 32;
constexpr std::uint64_t kCommitsPerTolerableCost = 256;
constexpr std::size_t kPartCount = 8;

// Per tree: at once, and sustained. Even division gets half, so that it cannot starve a hot leaf.
constexpr std::uint64_t kMaxSplitBurst = 32'768;
constexpr std::uint64_t kCommitsPerSplit = 256;

}  // namespace

void ConflictTracker::record_conflict(const PageAccess& loser, std::optional<Slot> rival) {
  record(loser, Cost::kReExecution, rival);
}

void ConflictTracker::record_interactive_loss(const WriteSet& loser,
                                              std::span<const PageId> lost_pages,
                                              std::optional<Slot> rival) {
  std::size_t analysed_count = 0;
  for (const PageAccess& access : loser.pages) {
    if (access.is_private) continue;
    const bool is_lost = std::ranges::binary_search(lost_pages, access.page);
    if (!is_lost && writer_.find_newest_version(access.page) <= access.base_version) continue;
    if (++analysed_count > kMaxAnalysedPageCount) return;
    record(access, Cost::kClientError, is_lost ? rival : std::nullopt);
  }
}

void ConflictTracker::record_cascade(const WriteSet& victim) {
  for (const PageAccess& access : victim.pages) {
    const CommittedPage* const newest = writer_.get_cache().find_version(access.page);
    if (!access.is_private && newest != nullptr && newest->version < access.base_version) {
      record(access, Cost::kReExecution, std::nullopt);
    }
  }
}

void ConflictTracker::record(const PageAccess& loser, Cost cost, std::optional<Slot> rival) {
  if (pages_.size() >= kMaxPageCount && !pages_.contains(loser.page)) return;
  PageConflicts& conflicts = pages_[loser.page];
  conflicts.tree = loser.tree;
  ++conflicts.count;
  if (rival) conflicts.rival = rival;

  // Comparing images is slow, and a hot page that no split can help has many conflicts per tick.
  const std::uint64_t now = writer_.get_context().get_tick_count();
  if (conflicts.indivisible_tick == now) return;
  const CommittedPage* const newest = writer_.get_cache().find_version(loser.page);
  if (newest == nullptr || !newest->image) return;
  const Page& image = *newest->image;
  if (!rival && newest->origin.slot != writer_.get_slot()) conflicts.rival = newest->origin.slot;
  if (image.get_entry_count() > 0) {
    conflicts.first_key = image.get_key(0);
    conflicts.last_key = image.get_key(image.get_entry_count() - 1);
  }
  // A loss to a split is no reason for another one.
  if (loser.kind == RecordKind::kWrite &&
      image.get_right_sibling() == loser.base_image->get_right_sibling()) {
    consider_splits(conflicts, loser, cost);
  }
}

void ConflictTracker::consider_splits(PageConflicts& conflicts, const PageAccess& loser,
                                      Cost cost) {
  const Page& base = *loser.base_image;
  std::vector<std::string> keys = find_isolating_keys(base, *loser.image);
  if (keys.empty()) {
    conflicts.indivisible_tick = writer_.get_context().get_tick_count();
    return;
  }
  TreeConflicts& tree = trees_[loser.tree];
  tree.cost += static_cast<std::uint64_t>(cost);
  conflicts.cost += static_cast<std::uint64_t>(cost);
  if (tree.cost >= std::max(kMinTreeCost, commit_count_ / kCommitsPerTolerableCost) &&
      tree.split_count < kMaxSplitBurst / 2) {
    std::ranges::move(find_dividing_keys(base, kPartCount), std::back_inserter(keys));
  } else if (conflicts.cost < kPageCostThreshold) {
    return;
  }
  conflicts.cost = 0;
  for (std::string& key : keys) {
    if (tree.split_count < kMaxSplitBurst &&
        maintenance_.get_contention_splits().add(loser.page,
                                                 {.tree = loser.tree, .key = std::move(key)})) {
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
  commit_count_ /= 2;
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
         .rival_writer = writer_.get_writer_name(conflicts.rival),
         .conflicts_per_second = static_cast<double>(conflicts.count) / window.count()});
  }
  std::ranges::sort(pages, std::ranges::greater(), &HotPage::conflicts_per_second);
  pages.resize(std::min(pages.size(), max_count));
  return pages;
}

}  // namespace quorate
