#pragma once

#include <absl/container/btree_map.h>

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

  // Call once the winner's version of the page has been applied.
  void record_conflict(const PageAccess& loser);

  // Records the conflict and returns true if that is already the case.
  bool try_record_conflict(const PageAccess& loser);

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
    // As of the last sample.
    std::string first_key;
    std::string last_key;
    std::optional<Slot> rival;
  };

  const Writer& writer_;
  MaintenanceQueue& maintenance_;
  absl::btree_map<PageId, PageConflicts> pages_;
};

}  // namespace quorate
