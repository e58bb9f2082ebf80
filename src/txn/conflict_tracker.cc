#include "txn/conflict_tracker.h"

#include <algorithm>

#include "base/probe.h"
#include "btree/contention_split.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxPageCount = 32'768;
constexpr std::uint64_t kHalvingTicks = 250;
// With a threshold of one, chance collisions would in time leave one row on every leaf.
constexpr std::uint32_t kSplitThreshold = 2;
// From this many interactive losers on, each further one gets a leaf of its own.
constexpr std::uint32_t kLoserSplitThreshold = 3;
// Of one interactive loser.
constexpr std::size_t kMaxAnalysedPageCount = 32;

}  // namespace

ConflictTracker::PageConflicts* ConflictTracker::count_conflict(const PageAccess& loser) {
  if (pages_.size() >= kMaxPageCount && !pages_.contains(loser.page)) return nullptr;
  PageConflicts& conflicts = pages_[loser.page];
  conflicts.tree = loser.tree;
  ++conflicts.count;

  const CommittedPage* const newest = writer_.get_cache().find_version(loser.page);
  if (newest == nullptr || !newest->image) return &conflicts;
  if (newest->version > loser.base_version) conflicts.rival = newest->origin.slot;
  if (const Page& image = *newest->image; image.get_entry_count() > 0) {
    conflicts.first_key = image.get_key(0);
    conflicts.last_key = image.get_key(image.get_entry_count() - 1);
  }
  return &conflicts;
}

const Page* ConflictTracker::find_winner_image(const PageAccess& loser) const {
  if (const auto* const write = writer_.get_undecided().find_newest_write(loser.page)) {
    return write->page->base_version >= loser.base_version ? write->page->image.get() : nullptr;
  }
  const CommittedPage* const newest = writer_.get_cache().find_version(loser.page);
  return newest != nullptr && newest->version > loser.base_version ? newest->image.get() : nullptr;
}

bool ConflictTracker::is_winner_applied(const PageAccess& loser) const {
  const CommittedPage* const newest = writer_.get_cache().find_version(loser.page);
  return newest != nullptr && newest->version > loser.base_version;
}

void ConflictTracker::sample_winner(const PageAccess& loser) {
  const auto entry = pages_.find(loser.page);
  if (entry == pages_.end() || !is_winner_applied(loser)) return;
  PageConflicts& conflicts = entry->second;
  const CommittedPage& winner = *writer_.get_cache().find_version(loser.page);
  conflicts.rival = winner.origin.slot;
  const std::uint64_t now = writer_.get_context().get_tick_count();
  if (loser.kind == RecordKind::kWrite && winner.image &&
      std::exchange(conflicts.sample_tick, now) != now) {
    separate_from_winner(conflicts, loser, *winner.image);
  }
}

void ConflictTracker::record_conflict(const PageAccess& loser) {
  count_conflict(loser);
  sample_winner(loser);
}

void ConflictTracker::record_interactive_loss(const Attempt& loser,
                                              std::span<const PageId> lost_pages) {
  std::size_t analysed_count = 0;
  for (const PageAccess& access : loser.pages) {
    if (access.is_private) continue;
    const Page* const winner = find_winner_image(access);
    if (winner == nullptr && std::ranges::find(lost_pages, access.page) == lost_pages.end()) {
      continue;
    }
    if (++analysed_count > kMaxAnalysedPageCount) return;
    PageConflicts* const conflicts = count_conflict(access);
    if (conflicts == nullptr || access.kind != RecordKind::kWrite) continue;
    if (winner != nullptr) {
      // A loss to a split is no reason for another one.
      if (winner->get_right_sibling() != access.base_image->get_right_sibling()) continue;
      separate_from_winner(*conflicts, access, *winner);
    }
    separate_from_other_losers(*conflicts, access);
  }
}

void ConflictTracker::record_cascade(const Attempt& victim) {
  const std::uint64_t now = writer_.get_context().get_tick_count();
  for (const PageAccess& access : victim.pages) {
    if (access.is_private || access.kind != RecordKind::kWrite) continue;
    const CommittedPage* const newest = writer_.get_cache().find_version(access.page);
    if (newest == nullptr || newest->version >= access.base_version) continue;
    PageConflicts* const conflicts = count_conflict(access);
    if (conflicts != nullptr && std::exchange(conflicts->sample_tick, now) != now) {
      separate_from_other_losers(*conflicts, access);
    }
  }
}

void ConflictTracker::separate_from_winner(PageConflicts& conflicts, const PageAccess& loser,
                                           const Page& winner) {
  std::optional<std::string> key = find_contention_split(*loser.base_image, *loser.image, winner);
  if (!key || ++conflicts.avoidable_count < kSplitThreshold) return;
  conflicts.avoidable_count = 0;
  request_split(loser, std::move(*key));
}

// This needs no winner, so it also works for transactions that a queue blocked, and for insertions
// into the same gap.
void ConflictTracker::separate_from_other_losers(PageConflicts& conflicts,
                                                 const PageAccess& loser) {
  std::optional<std::string> key = find_changed_key(*loser.base_image, *loser.image);
  if (!key) return;
  ++conflicts.single_row_count;
  std::optional<std::string>& lowest_key = conflicts.lowest_loser_key;
  if (!lowest_key || *key < *lowest_key) std::swap(key, lowest_key);
  if (key && key != lowest_key && conflicts.single_row_count >= kLoserSplitThreshold) {
    request_split(loser, std::move(*key));
  }
}

void ConflictTracker::request_split(const PageAccess& loser, std::string key) {
  PROBE("contention.requested_split");
  maintenance_.add_contention_split(loser.page, {.tree = loser.tree, .key = std::move(key)});
}

void ConflictTracker::tick() {
  if (writer_.get_context().get_tick_count() % kHalvingTicks != 0) return;
  for (auto& [page, conflicts] : pages_) {
    conflicts.count /= 2;
    conflicts.avoidable_count /= 2;
    conflicts.single_row_count /= 2;
    conflicts.lowest_loser_key.reset();
  }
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
