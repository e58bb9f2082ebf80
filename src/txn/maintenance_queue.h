#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <vector>

#include "btree/page_source.h"
#include "writer/wait_list.h"

namespace quorate {

// Identifies the leaf that covers key.
struct TreeKey {
  TreeId tree = PageId::kNone;
  std::string key;

  auto operator<=>(const TreeKey&) const = default;
};

// The structural changes that transactions leave to TreeMaintainer. All are optional, so a full
// queue drops them: a search reports a missing separator again, and so does a conflict or a delete.
class MaintenanceQueue {
 public:
  // Of a committed split.
  void add_separator(Separator separator);
  void add_contention_split(PageId leaf, TreeKey split);
  // Restarts the page's delay if it is already queued.
  void add_underfull_leaf(PageId page, TreeKey leaf, MonotonicTime now);

  // Waits for separators, and removes up to max_count that have the same tree.
  std::vector<Separator> take_separators(std::size_t max_count);

  // Waits for a leaf with requested splits, removes them all and passes them to apply in descending
  // key order. Further splits of that leaf accumulate until apply returns.
  void process_contention_splits(absl::FunctionRef<void(std::span<const TreeKey>)> apply);

  // Removes up to max_count leaves that were added before cutoff and for which is_idle holds.
  std::vector<TreeKey> take_underfull_leaves(std::size_t max_count, MonotonicTime cutoff,
                                             absl::FunctionRef<bool(PageId)> is_idle);

 private:
  struct UnderfullLeaf {
    TreeKey leaf;
    MonotonicTime time;
  };

  absl::btree_set<Separator> separators_;
  Separator last_separator_;
  Waiter separator_waiter_;
  absl::btree_map<PageId, absl::btree_set<TreeKey>> contention_splits_;
  absl::btree_set<PageId> splitting_leaves_;
  WaitList split_waiters_;
  absl::btree_map<PageId, UnderfullLeaf> underfull_leaves_;
};

}  // namespace quorate
