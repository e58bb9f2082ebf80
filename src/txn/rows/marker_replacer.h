#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "txn/pages/page_transaction.h"
#include "txn/rows/row_buffer.h"
#include "txn/sharded_trees.h"

namespace quorate {

// A bulk transaction adds a marker only so that its placement commutes with ShardCompactor. On
// private pages, it would lose to every other marker on that leaf. So when it moves its writes
// there, it erases an entry of the key instead, which gives the same parity.
class MarkerReplacer {
 public:
  // Call for each cursor over writes. It may show the markers so far, which must therefore stay.
  void record_scan(TreeId tree, const RowBuffer& writes);

  // Applies write, which is one of writes, or an equivalent. Call in the order of writes.
  Result<void> apply_write(const RowBuffer& writes, const RowBuffer::Write& write,
                           PageTransaction& target);

 private:
  [[nodiscard]] bool is_replaceable(const RowBuffer& writes, const RowBuffer::Write& write,
                                    PageTransaction& target) const;

  // The most writes that a cursor of each tree shows, if that is kMinBulkWriteCount or more.
  absl::btree_map<TreeId, std::size_t> scanned_write_counts_;
  absl::btree_set<TreeKey> erased_entries_;
};

}  // namespace quorate
