#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <string>
#include <vector>

#include "btree/page_source.h"
#include "txn/maintenance/work_queue.h"

namespace quorate {

// Identifies the leaf that covers key.
struct TreeKey {
  TreeId tree = PageId::kNone;
  std::string key;

  auto operator<=>(const TreeKey&) const = default;
};

struct UnderfullLeaf {
  PageId page = PageId::kNone;
  TreeKey leaf;
  MonotonicTime time;
};

// The structural changes that transactions leave to TreeMaintainer. All are optional, so a full
// queue drops them: a search reports a missing separator again, and so does a conflict or a delete.
class MaintenanceQueue {
 public:
  // Of a committed split.
  void add_separator(Separator separator) {
    const TreeId tree = separator.tree;
    separators_.add(tree, std::move(separator));
  }
  // The writer that made a split normally adds its separator at once, and others would only compete
  // with it for the parent. So it is added only at the end of the next period.
  void report_missing_separator(const Separator& separator);
  // Thread-safe. Returns false if the separator of page has probably been reported in this period.
  [[nodiscard]] bool try_mark_reported(PageId page);
  void start_report_period();

  // Grouped by tree.
  WorkQueue<Separator>& get_separators() { return separators_; }
  // Grouped by leaf.
  WorkQueue<TreeKey>& get_contention_splits() { return contention_splits_; }

  // Grouped by tree. Unlike other underfull leaves, these are merged at once.
  WorkQueue<TreeKey>& get_scanned_empty_leaves() { return scanned_empty_leaves_; }

  // Queues an empty leaf that many scans pass through, as at the head of a queue table.
  void count_empty_leaf_scan(PageId page, TreeKey leaf, MonotonicTime now);

  // Restarts the page's delay if it is already queued.
  void add_underfull_leaf(PageId page, TreeKey leaf, MonotonicTime now);

  // Removes up to max_count leaves that were added before cutoff and for which is_idle holds.
  std::vector<UnderfullLeaf> take_underfull_leaves(std::size_t max_count, MonotonicTime cutoff,
                                                   absl::FunctionRef<bool(PageId)> is_idle);

 private:
  static constexpr std::size_t kMaxSeparatorCount = 1'000'000;

  WorkQueue<Separator> separators_{kMaxSeparatorCount, /*max_batch_size=*/4096};
  WorkQueue<TreeKey> contention_splits_{/*max_item_count=*/65'536, /*max_batch_size=*/4096};
  WorkQueue<TreeKey> scanned_empty_leaves_{/*max_item_count=*/4096, /*max_batch_size=*/16};
  absl::btree_map<PageId, std::uint32_t> empty_leaf_scan_counts_;
  // After that has overflowed, this many further empty leaves are queued as underfull ones too.
  std::size_t overflow_report_count_ = 0;
  // Indexed by a hash of the page.
  std::array<std::atomic<PageId>, 4096> reported_pages_{};
  absl::btree_set<Separator> recent_reports_;
  absl::btree_set<Separator> earlier_reports_;
  absl::btree_map<PageId, UnderfullLeaf> underfull_leaves_;
};

}  // namespace quorate
