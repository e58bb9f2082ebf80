#include "txn/maintenance_queue.h"

namespace quorate {
namespace {

constexpr std::size_t kMaxSeparatorCount = 1'000'000;
constexpr std::size_t kMaxContentionSplitCount = 4096;
constexpr std::size_t kMaxUnderfullLeafCount = 250'000;

}  // namespace

void MaintenanceQueue::add_separator(Separator separator) {
  if (separators_.size() < kMaxSeparatorCount) separators_.insert(std::move(separator));
  separator_waiter_.notify();
}

void MaintenanceQueue::add_contention_split(TreeKey split) {
  if (contention_splits_.size() < kMaxContentionSplitCount) {
    contention_splits_.insert(std::move(split));
  }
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

TreeKey MaintenanceQueue::take_contention_split() {
  const auto waiter = std::make_shared<Waiter>();
  while (contention_splits_.empty()) {
    split_waiters_.add(waiter);
    waiter->wait();
  }
  return std::move(contention_splits_.extract(contention_splits_.begin()).value());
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
