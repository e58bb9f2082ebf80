#include "txn/maintenance/maintenance_queue.h"

#include "page/page_map.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxUnderfullLeafCount = 250'000;
constexpr std::size_t kMaxEmptyLeafCount = 65'536;
constexpr std::uint32_t kScansPerMerge = 64;

}  // namespace

void MaintenanceQueue::count_empty_leaf_scan(PageId page, TreeKey leaf, MonotonicTime now) {
  if (empty_leaf_scan_counts_.size() == kMaxEmptyLeafCount) {
    empty_leaf_scan_counts_.clear();
    overflow_report_count_ = kMaxEmptyLeafCount;
  }
  // With this many empty leaves, none may ever reach kScansPerMerge.
  if (overflow_report_count_ > 0) {
    --overflow_report_count_;
    if (!underfull_leaves_.contains(page)) add_underfull_leaf(page, leaf, now);
  }
  if (++empty_leaf_scan_counts_[page] < kScansPerMerge) return;
  empty_leaf_scan_counts_.erase(page);
  const TreeId tree = leaf.tree;
  scanned_empty_leaves_.add(tree, std::move(leaf));
}

void MaintenanceQueue::report_missing_separator(const Separator& separator) {
  if (recent_reports_.size() < kMaxSeparatorCount && !earlier_reports_.contains(separator)) {
    recent_reports_.insert(separator);
  }
}

bool MaintenanceQueue::try_mark_reported(PageId page) {
  std::atomic<PageId>& entry =
      reported_pages_.at((hash_page(page) >> 32U) % reported_pages_.size());
  return entry.load(std::memory_order_relaxed) != page && entry.exchange(page) != page;
}

void MaintenanceQueue::start_report_period() {
  for (std::atomic<PageId>& entry : reported_pages_) {
    entry.store(PageId::kNone, std::memory_order_relaxed);
  }
  for (const Separator& separator : earlier_reports_) {
    add_separator(separator);
  }
  earlier_reports_ = std::exchange(recent_reports_, {});
}

void MaintenanceQueue::add_underfull_leaf(PageId page, TreeKey leaf, MonotonicTime now) {
  if (underfull_leaves_.size() < kMaxUnderfullLeafCount) {
    underfull_leaves_[page] = {page, std::move(leaf), now};
  }
}

std::vector<UnderfullLeaf> MaintenanceQueue::take_underfull_leaves(
    std::size_t max_count, MonotonicTime cutoff, absl::FunctionRef<bool(PageId)> is_idle) {
  std::vector<UnderfullLeaf> batch;
  for (auto next = underfull_leaves_.begin();
       next != underfull_leaves_.end() && batch.size() < max_count;) {
    if (next->second.time < cutoff && is_idle(next->first)) {
      batch.push_back(std::move(next->second));
      next = underfull_leaves_.erase(next);
    } else {
      ++next;
    }
  }
  return batch;
}

}  // namespace quorate
