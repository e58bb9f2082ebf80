#pragma once

// A transaction on private leaves would conflict on the pages of its key markers with every lock of
// another key. So it lists the markers in its log entry instead, which every writer applies. Such a
// *notice* is the high key of a new page, which the same redo then frees.

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "base/mutex.h"
#include "txn/maintenance/maintenance_queue.h"
#include "txn/transaction.h"
#include "writer/writer.h"

namespace quorate {

// The markers that one execution has yet to change.
class ChangedMarkers {
 public:
  // generation is that of WriteBuffer.
  void add_marker(TreeKey marker, std::string_view unique_value, std::uint64_t generation);
  // Removes the markers that were added from generation on.
  void roll_back_to(std::uint64_t generation);
  [[nodiscard]] bool is_empty() const { return markers_.empty(); }

  // Writes the markers to their pages and removes them, unless there are many.
  Result<void> write_if_few(Transaction& transaction);
  void write_notices(PageSource& source) const;

 private:
  absl::btree_set<TreeKey> markers_;
  // The same markers with their generations, which ascend.
  std::vector<std::pair<std::uint64_t, TreeKey>> additions_;
  std::string unique_value_;
};

// The notices that one writer has applied.
class MarkerNotices {
 public:
  explicit MarkerNotices(Writer& writer) : writer_(writer) {}

  // Call before the writer applies each attempt. Requires its lock.
  void apply_attempt(EntryId entry, const AttemptRecords& attempt);

  // Requires that the writer has skipped no entry since snapshot. Thread-safe.
  [[nodiscard]] bool has_changed_since(const TreeKey& marker, const Snapshot& snapshot) const;

 private:
  Writer& writer_;
  mutable Mutex mutex_;
  // By encoded marker.
  absl::flat_hash_map<std::string, EntryId> last_entries_ ABSL_GUARDED_BY(mutex_);
  // The notices up to this entry have been removed from last_entries_.
  EntryId last_removed_entry_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace quorate
