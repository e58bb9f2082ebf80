#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "txn/rows/row_buffer.h"
#include "txn/transaction_limits.h"

namespace quorate {

// The derived entries that a large PageTransaction has not yet written to its pages. They arrive in
// the order of their rows. Writing them in key order visits each leaf once, and lets the waits for
// uncached leaves overlap. See journal/decisions/bulk-loading.md.
class DeferredWrites {
 public:
  explicit DeferredWrites(const TransactionLimits& limits) : limits_(limits) {}

  // Returns false if the caller must write the entry itself: it is one of the first few, or its
  // tree is also being read.
  bool try_defer(TreeId tree, std::string_view key, std::optional<std::string_view> value);

  [[nodiscard]] bool is_empty() const { return !batch_; }
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] bool has_writes(TreeId tree) const {
    return batch_ && std::ranges::count(batch_->trees, tree) > 0;
  }

  // Defers no further write of tree.
  void exclude_tree(TreeId tree) { excluded_trees_.push_back(tree); }

  // Removes and returns all writes. Requires that there are some.
  std::shared_ptr<const RowBuffer> take_writes();

  // Removes all writes and savepoints.
  void discard_writes();

  // A rollback restores the writes that were deferred at the savepoint, even if they were taken
  // since. The ids are those of WriteBuffer.
  void create_savepoint();
  void roll_back_to(SavepointId savepoint);
  void release_savepoint(SavepointId savepoint);

 private:
  struct Batch {
    RowBuffer writes;
    absl::InlinedVector<TreeId, 8> trees;
  };

  struct Savepoint {
    std::shared_ptr<Batch> batch;
    std::size_t write_count = 0;
  };

  const TransactionLimits& limits_;
  std::size_t call_count_ = 0;
  std::shared_ptr<Batch> batch_;
  std::vector<TreeId> excluded_trees_;
  std::vector<Savepoint> savepoints_;
};

}  // namespace quorate
