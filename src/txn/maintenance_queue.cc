#include "txn/maintenance_queue.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxUnderfullLeafCount = 250'000;

}  // namespace

void MaintenanceQueue::add_underfull_leaf(PageId page, TreeKey leaf, MonotonicTime now) {
  if (underfull_leaves_.size() < kMaxUnderfullLeafCount) {
    underfull_leaves_[page] = {std::move(leaf), now};
  }
}

std::vector<TreeKey> MaintenanceQueue::take_underfull_leaves(
    std::size_t max_count, MonotonicTime cutoff, absl::FunctionRef<bool(PageId)> is_idle) {
  std::vector<TreeKey> batch;
  for (auto next = underfull_leaves_.begin();
       next != underfull_leaves_.end() && batch.size() < max_count;) {
    if (next->second.time < cutoff && is_idle(next->first)) {
      batch.push_back(std::move(next->second.leaf));
      next = underfull_leaves_.erase(next);
    } else {
      ++next;
    }
  }
  return batch;
}

}  // namespace quorate
