#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "txn/maintenance_queue.h"
#include "txn/transaction_manager.h"
#include "writer/writer.h"

namespace quorate {

// Keeps recent conflicts by page, for operators, and requests a split of a leaf on which
// transactions keep conflicting over different rows.
class ConflictTracker {
 public:
  ConflictTracker(const Writer& writer, MaintenanceQueue& maintenance)
      : writer_(writer), maintenance_(maintenance) {}

  // Counts the conflict of a one-shot transaction, and calls sample_winner.
  void record_conflict(const PageAccess& loser);

  // Records a conflict on every page of loser that is in lost_pages or has a newer version. Each
  // costs the client an error, so these conflicts split leaves sooner than re-executed ones do.
  void record_interactive_loss(const Attempt& loser, std::span<const PageId> lost_pages);

  // Records a conflict on the pages on which victim followed an attempt that was aborted. Splitting
  // them shortens the chains that one rejection aborts.
  void record_cascade(const Attempt& victim);

  // Returns whether the cache has a newer version of the page than loser's base.
  [[nodiscard]] bool is_winner_applied(const PageAccess& loser) const;

  // Compares a recorded loser with the applied winner, at most once per page and tick.
  void sample_winner(const PageAccess& loser);

  // Returns the pages with the highest conflict rates, highest first.
  [[nodiscard]] std::vector<HotPage> get_hot_pages(std::size_t max_count) const;

  void tick();

 private:
  // The counts are halved at regular intervals.
  struct PageConflicts {
    TreeId tree = PageId::kNone;
    std::uint64_t count = 0;
    // Those that a split would have avoided, among the sampled ones.
    std::uint32_t avoidable_count = 0;
    std::optional<std::uint64_t> sample_tick;
    // Interactive losers that changed one row, and the lowest key among them.
    std::uint32_t single_row_count = 0;
    std::optional<std::string> lowest_loser_key;
    // As of the last sample.
    std::string first_key;
    std::string last_key;
    std::optional<Slot> rival;
  };

  // Returns nullptr if too many pages are tracked.
  PageConflicts* count_conflict(const PageAccess& loser);
  // Returns the newest image of the page, undecided or committed, if it is newer than loser's base.
  [[nodiscard]] const Page* find_winner_image(const PageAccess& loser) const;
  void separate_from_winner(PageConflicts& conflicts, const PageAccess& loser, const Page& winner);
  void separate_from_other_losers(PageConflicts& conflicts, const PageAccess& loser);
  void request_split(const PageAccess& loser, std::string key);

  const Writer& writer_;
  MaintenanceQueue& maintenance_;
  absl::btree_map<PageId, PageConflicts> pages_;
};

}  // namespace quorate
