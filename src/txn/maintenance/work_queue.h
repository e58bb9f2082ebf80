#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <deque>
#include <span>
#include <vector>

#include "page/page_id.h"
#include "writer/wait_list.h"

namespace quorate {

// Distinct items, grouped by page, for several fibers. At most one fiber works on a group, and the
// items that arrive meanwhile form its next batch. Groups take turns.
template <typename Item>
class WorkQueue {
 public:
  WorkQueue(std::size_t max_item_count, std::size_t max_batch_size)
      : max_item_count_(max_item_count), max_batch_size_(max_batch_size) {}

  // Returns false for a duplicate, and if the queue is full.
  bool add(PageId group, Item item) {
    if (item_count_ == max_item_count_) return false;
    const auto [entry, is_new] = groups_.try_emplace(group);
    if (!entry->second.insert(std::move(item)).second) return false;
    ++item_count_;
    if (is_new) mark_ready(group);
    return true;
  }

  // Waits for a group, and passes its lowest items to apply in ascending order.
  void process_batch(absl::FunctionRef<void(std::span<const Item>)> apply) {
    const auto waiter = std::make_shared<Waiter>();
    while (ready_groups_.empty()) {
      waiters_.add(waiter);
      waiter->wait();
    }
    const PageId group = ready_groups_.front();
    ready_groups_.pop_front();
    const absl::btree_set<Item>& items = groups_.at(group);
    const std::vector<Item> batch(items.begin(),
                                  std::ranges::next(items.begin(), max_batch_size_, items.end()));
    apply(batch);
    // Until here, the same items are refused as duplicates.
    absl::btree_set<Item>& remaining_items = groups_.at(group);
    for (const Item& item : batch) {
      item_count_ -= remaining_items.erase(item);
    }
    if (remaining_items.empty()) {
      groups_.erase(group);
    } else {
      mark_ready(group);
    }
  }

 private:
  void mark_ready(PageId group) {
    ready_groups_.push_back(group);
    waiters_.notify_all();
  }

  std::size_t max_item_count_;
  std::size_t max_batch_size_;
  std::size_t item_count_ = 0;
  absl::btree_map<PageId, absl::btree_set<Item>> groups_;
  // The groups on which no fiber is working.
  std::deque<PageId> ready_groups_;
  WaitList waiters_;
};

}  // namespace quorate
