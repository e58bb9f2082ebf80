#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "btree/page_source.h"
#include "runtime/fiber.h"

namespace quorate {

// Committed splits whose parents have yet to be updated. Dropping one is harmless: the next search
// that follows its right link adds it again.
class SeparatorQueue {
 public:
  void add(Separator separator) {
    if (separators_.size() < kMaxCount) separators_.insert(std::move(separator));
    consumer_.notify();
  }

  // Waits for separators, and removes up to max_count that have the same tree.
  std::vector<Separator> take_batch(std::size_t max_count) {
    consumer_.wait_until([&] { return !separators_.empty(); });
    // Continuing after the previous batch keeps a busy tree from starving the others.
    auto next = separators_.upper_bound(last_taken_);
    if (next == separators_.end()) next = separators_.begin();
    std::vector<Separator> batch;
    while (next != separators_.end() && batch.size() < max_count &&
           (batch.empty() || next->tree == batch.front().tree)) {
      batch.push_back(*next);
      next = separators_.erase(next);
    }
    last_taken_ = batch.back();
    return batch;
  }

 private:
  static constexpr std::size_t kMaxCount = 1'000'000;

  absl::btree_set<Separator> separators_;
  Separator last_taken_;
  Waiter consumer_;
};

}  // namespace quorate
