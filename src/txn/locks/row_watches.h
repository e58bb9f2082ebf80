#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "txn/locks/redo_history.h"
#include "txn/transaction.h"

namespace quorate {

class RowWatchRegistry;

// Follows one row through the commits that its writer applies, and records their locks (W11).
// Any thread may use it.
class RowWatch {
 public:
  // location may be in an undecided version, if the watch is discarded unless that commits.
  RowWatch(RowWatchRegistry& registry, std::string_view key, EntryLocation location);
  RowWatch(const RowWatch&) = delete;
  RowWatch& operator=(const RowWatch&) = delete;
  ~RowWatch();

  // A transaction has found the row at target, and will vote on that version of its leaf. Returns
  // true if it cannot commit after a use of the row that conflicts with lock_mode since the start
  // of the watch.
  [[nodiscard]] bool is_unused_until(EntryLocation target, ReadMode lock_mode) const;

  // Returns the use of the row from origin until the start of the watch, which must have committed.
  [[nodiscard]] EntryUse find_earlier_use(EntryLocation origin) const;

 private:
  friend class RowWatchRegistry;

  // Requires the writer's lock.
  [[nodiscard]] EntryUse trace_until(EntryTrace trace, EntryLocation target) const;

  RowWatchRegistry& registry_;
  std::string key_;
  EntryLocation start_;
  EntryTrace trace_;
};

// The watches of one writer. Requires its lock.
class RowWatchRegistry {
 public:
  RowWatchRegistry(const Writer& writer, RedoHistory& history)
      : writer_(writer), history_(history) {}

  // Call for each attempt that the writer applies.
  void apply_attempt(const AttemptRecords& attempt);

 private:
  friend class RowWatch;

  const Writer& writer_;
  RedoHistory& history_;
  // By the page of their location.
  absl::flat_hash_map<PageId, std::vector<RowWatch*>> watches_;
};

}  // namespace quorate
