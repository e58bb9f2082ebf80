#include "txn/conflict_tracker.h"

#include "base/probe.h"
#include "btree/contention_split.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxPageCount = 32'768;
constexpr std::uint64_t kHalvingTicks = 250;
// With a threshold of one, chance collisions would in time leave one row on every leaf.
constexpr std::uint32_t kSplitThreshold = 2;

}  // namespace

void ConflictTracker::record_conflict(const PageAccess& loser) {
  if (pages_.size() >= kMaxPageCount && !pages_.contains(loser.page)) return;
  PageConflicts& conflicts = pages_[loser.page];
  conflicts.tree = loser.tree;
  ++conflicts.count;

  const CommittedPage* const winner = writer_.get_cache().find_version(loser.page);
  const std::uint64_t now = writer_.get_context().get_tick_count();
  if (winner == nullptr || !winner->image || std::exchange(conflicts.sample_tick, now) == now) {
    return;
  }
  const Page& image = *winner->image;
  if (winner->version > loser.base_version) conflicts.rival = winner->origin.slot;
  if (image.get_entry_count() == 0) return;
  conflicts.first_key = image.get_key(0);
  conflicts.last_key = image.get_key(image.get_entry_count() - 1);

  if (loser.kind != RecordKind::kWrite || winner->version <= loser.base_version) return;
  std::optional<std::string> key = find_contention_split(*loser.base_image, *loser.image, image);
  if (key && ++conflicts.avoidable_count >= kSplitThreshold) {
    PROBE("contention.requested_split");
    conflicts.avoidable_count = 0;
    maintenance_.add_contention_split({.tree = loser.tree, .key = std::move(*key)});
  }
}

bool ConflictTracker::try_record_conflict(const PageAccess& loser) {
  const CommittedPage* const winner = writer_.get_cache().find_version(loser.page);
  if (winner == nullptr || winner->version <= loser.base_version) return false;
  record_conflict(loser);
  return true;
}

void ConflictTracker::tick() {
  if (writer_.get_context().get_tick_count() % kHalvingTicks != 0) return;
  for (auto& [page, conflicts] : pages_) {
    conflicts.count /= 2;
    conflicts.avoidable_count /= 2;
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
