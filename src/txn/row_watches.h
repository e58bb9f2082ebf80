#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "btree/entry_tracking.h"
#include "writer/writer.h"

namespace quorate {

class RowWatchRegistry;

// Follows one row through the commits that its writer applies, until one writes or locks it (W11).
// Any thread may use it.
class RowWatch {
 public:
  // location may be in an undecided version, if the watch is discarded unless that commits.
  RowWatch(RowWatchRegistry& registry, std::string_view key, EntryLocation location);
  RowWatch(const RowWatch&) = delete;
  RowWatch& operator=(const RowWatch&) = delete;
  ~RowWatch();

  // A transaction has found the row at target, and will vote on that version of its leaf. Returns
  // true if it cannot commit after a write or lock of the row since the start of the watch.
  [[nodiscard]] bool is_unused_until(EntryLocation target) const;

 private:
  friend class RowWatchRegistry;

  RowWatchRegistry& registry_;
  std::string key_;
  // Absent once a commit may have written or locked the row.
  std::optional<EntryLocation> location_;
};

// The watches of one writer. Requires its lock.
class RowWatchRegistry {
 public:
  explicit RowWatchRegistry(const Writer& writer) : writer_(writer) {}

  // Call for each attempt that the writer applies.
  void apply_attempt(const AttemptRecords& attempt);

 private:
  friend class RowWatch;

  const Writer& writer_;
  // By the page of their location.
  absl::flat_hash_map<PageId, std::vector<RowWatch*>> watches_;
};

}  // namespace quorate
