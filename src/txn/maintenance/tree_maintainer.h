#pragma once

#include "txn/runner.h"

namespace quorate {

// Background transactions that change the shape of trees but not their contents: parent updates
// after splits, splits of contended leaves, merges, and the freeing of unreachable pages.
class TreeMaintainer {
 public:
  // A leaf is merged once it has had no write for merge_delay.
  TreeMaintainer(TransactionServices& services, Duration merge_delay);

  void start();

 private:
  [[noreturn]] void post_separators();
  [[noreturn]] void split_contended_leaves();
  [[noreturn]] void merge_underfull_leaves();
  [[noreturn]] void merge_scanned_empty_leaves();
  // Runs free_pages in one transaction after another. It returns whether it found any.
  [[noreturn]] void free_unreachable_pages(
      const TransactionOptions& options,
      absl::FunctionRef<Result<bool>(PageTransaction&)> free_pages,
      std::optional<absl::FunctionRef<void(Runner&)>> handle_commit = std::nullopt);

  TransactionServices& services_;
  Duration merge_delay_;
  FiberGroup fibers_;
};

}  // namespace quorate
