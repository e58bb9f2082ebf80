#include "txn/maintenance_queue.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::size_t kMaxSeparatorCount = 1'000'000;
constexpr std::size_t kMaxContendedLeafCount = 4096;
constexpr std::size_t kMaxSplitsPerLeaf = 128;
constexpr std::size_t kMaxUnderfullLeafCount = 250'000;

}  // namespace

void MaintenanceQueue::add_separator(Separator separator) {
  if (separators_.size() < kMaxSeparatorCount) separators_.insert(std::move(separator));
  separator_waiter_.notify();
}

void MaintenanceQueue::add_contention_split(PageId leaf, TreeKey split) {
  if (contention_splits_.size() >= kMaxContendedLeafCount) return;
  absl::btree_set<TreeKey>& splits = contention_splits_[leaf];
  if (splits.size() < kMaxSplitsPerLeaf) splits.insert(std::move(split));
  split_waiters_.notify_all();
}

void MaintenanceQueue::add_underfull_leaf(PageId page, TreeKey leaf, MonotonicTime now) {
  if (underfull_leaves_.size() < kMaxUnderfullLeafCount) {
    underfull_leaves_[page] = {std::move(leaf), now};
  }
}

std::vector<Separator> MaintenanceQueue::take_separators(std::size_t max_count) {
  separator_waiter_.wait_until([&] { return !separators_.empty(); });
  // Continuing after the previous batch keeps a busy tree from starving the others.
  auto next = separators_.upper_bound(last_separator_);
  if (next == separators_.end()) next = separators_.begin();
  std::vector<Separator> batch;
  while (next != separators_.end() && batch.size() < max_count &&
         (batch.empty() || next->tree == batch.front().tree)) {
    batch.push_back(*next);
    next = separators_.erase(next);
  }
  last_separator_ = batch.back();
  return batch;
}

void MaintenanceQueue::process_contention_splits(
    absl::FunctionRef<void(std::span<const TreeKey>)> apply) {
  const auto find_idle_leaf = [&] {
    return std::ranges::find_if(contention_splits_, [&](const auto& entry) {
      return !splitting_leaves_.contains(entry.first);
    });
  };
  const auto waiter = std::make_shared<Waiter>();
  while (find_idle_leaf() == contention_splits_.end()) {
    split_waiters_.add(waiter);
    waiter->wait();
  }
  const auto entry = find_idle_leaf();
  const PageId leaf = entry->first;
  const std::vector<TreeKey> splits(entry->second.rbegin(), entry->second.rend());
  contention_splits_.erase(entry);
  splitting_leaves_.insert(leaf);
  apply(splits);
  splitting_leaves_.erase(leaf);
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
