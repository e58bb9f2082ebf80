#pragma once

#include <vector>

#include "txn/client_fiber.h"

namespace quorate {

// Finds the leaves that other transactions have split off those of a lost execution. The result is
// a hint for the claims of the next execution.
class SplitTracker {
 public:
  SplitTracker() = default;
  explicit SplitTracker(const WriteSet& write_set);

  // Also tracks the last leaves of tree, up to a limit, and returns them. Requires the writer's
  // lock, and can suspend.
  Result<std::vector<PageId>> add_tree(Writer& writer, ClientFiber& fiber, TreeId tree);

  // Requires the writer's lock, and can suspend. May omit leaves, or list one twice.
  [[nodiscard]] std::vector<PageId> list_new_leaves(Writer& writer, ClientFiber& fiber) const;

 private:
  struct Leaf {
    PageId page = PageId::kNone;
    PageVersion version = 0;
    PageId right_sibling = PageId::kNone;
  };

  // Sorted by page.
  std::vector<Leaf> leaves_;
};

}  // namespace quorate
