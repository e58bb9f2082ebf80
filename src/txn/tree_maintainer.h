#pragma once

#include "txn/runner.h"

namespace quorate {

// Background transactions that change the shape of trees but not their contents: parent updates
// after splits, splits of contended leaves, merges, and the freeing of dropped trees.
class TreeMaintainer {
 public:
  // A leaf is merged once it has had no delete for merge_delay.
  TreeMaintainer(TransactionServices& services, Duration merge_delay);

  void start();

 private:
  [[noreturn]] void post_separators();
  [[noreturn]] void split_contended_leaves();
  [[noreturn]] void merge_underfull_leaves();
  [[noreturn]] void free_dropped_trees();

  TransactionServices& services_;
  Duration merge_delay_;
  FiberGroup fibers_;
};

}  // namespace quorate
