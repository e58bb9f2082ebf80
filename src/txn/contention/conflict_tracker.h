#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "txn/maintenance/maintenance_queue.h"
#include "txn/transaction_manager.h"
#include "writer/writer.h"

namespace quorate {

// Keeps recent conflicts by page, for operators, and requests splits of the leaves on which
// transactions keep losing. See journal/decisions/contention-splits.md.
class ConflictTracker {
 public:
  ConflictTracker(const Writer& writer, MaintenanceQueue& maintenance)
      : writer_(writer), maintenance_(maintenance) {}

  // Does not need the writer's lock.
  void record_commit() { ++commit_count_; }

  // The splits that a conflict may request.
  enum class SplitScope : std::uint8_t { kNone, kEvenParts, kEvenPartsAndRow };

  // Records that a one-shot transaction with write_set lost on a page, or has to wait for it.
  void record_conflict(const WriteSet& write_set, const PageAccess& loser,
                       std::optional<Slot> conflicting_writer, SplitScope scope);

  // Records that an interactive transaction wrote keys of a leaf, and failed because another one
  // wrote that leaf too.
  void record_interactive_loss(TreeId tree, PageId leaf, std::span<const std::string_view> keys);

  // Returns the pages with the highest conflict rates, highest first.
  [[nodiscard]] std::vector<HotPage> get_hot_pages(std::size_t max_count) const;

  void tick();

 private:
  // What a conflict costs, relative to the others.
  struct Cost {
    // With 0, the loser's row gets no leaf of its own.
    std::uint64_t page_cost = 0;
    std::uint64_t tree_cost = 0;
  };

  // Counts and costs are halved at regular intervals.
  struct PageConflicts {
    TreeId tree = PageId::kNone;
    std::uint64_t count = 0;
    // Of the conflicts since the last requested split that one might have avoided.
    std::uint64_t cost = 0;
    // When a loser last gave no split key.
    std::optional<std::uint64_t> indivisible_tick;
    // As of the last sample.
    std::string first_key;
    std::string last_key;
    std::optional<Slot> conflicting_writer;
  };

  struct TreeConflicts {
    std::uint64_t cost = 0;
    // Recent requests. It decreases with the commits, which bounds the growth of a tree on which
    // splits do not help.
    std::uint64_t split_count = 0;
  };

  using KeyFinder = absl::FunctionRef<std::vector<std::string>(const Page& newest_image)>;

  void record(TreeId tree, PageId page, Cost cost, std::optional<Slot> conflicting_writer,
              KeyFinder find_keys);
  void consider_splits(PageId page, const Page& image, Cost cost, std::vector<std::string> keys);

  const Writer& writer_;
  MaintenanceQueue& maintenance_;
  absl::btree_map<PageId, PageConflicts> pages_;
  absl::btree_map<TreeId, TreeConflicts> trees_;
  std::atomic<std::uint64_t> commit_count_ = 0;
};

}  // namespace quorate
