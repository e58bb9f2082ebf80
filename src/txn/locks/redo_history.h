#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <string>
#include <vector>

#include "btree/entry_tracking.h"
#include "writer/writer.h"

namespace quorate {

std::vector<PageChange> list_page_changes(const AttemptRecords& attempt);

// The redo of the latest log entries that a writer has applied, and of its undecided attempts. It
// shows what has happened to a row since a snapshot. Requires the writer's lock.
class RedoHistory {
 public:
  // A caller follows a leaf through at most this many versions, because it cannot yield.
  static constexpr std::size_t kMaxTracedVersionCount = 4096;

  explicit RedoHistory(const Writer& writer) : writer_(writer) {}

  void add_entry(std::string_view encoded_attempts);

  // Returns the changes of the attempt that replaces version of page, or none if it is unknown.
  // They are valid until the writer's lock is released.
  std::vector<PageChange> find_changes(PageId page, PageVersion version);

  // Returns whether the redo of each version of page from base_version up to end_version is known,
  // is not empty, and satisfies predicate.
  bool matches_all_redo(PageId page, PageVersion base_version, PageVersion end_version,
                        absl::FunctionRef<bool(std::string_view)> predicate);

 private:
  struct Chunk {
    // Only a search does this, so a workload without named locks pays for one copy of each entry.
    void index_new_attempts();

    std::string encoded_attempts;
    // Of the attempts in the first indexed_bytes, by the page and base version of each write.
    absl::flat_hash_map<std::pair<PageId, PageVersion>, std::size_t> offsets;
    std::size_t indexed_bytes = 0;
  };

  const Writer& writer_;
  // The newest is first.
  std::deque<Chunk> chunks_;
};

}  // namespace quorate
