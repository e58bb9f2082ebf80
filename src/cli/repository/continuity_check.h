#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/log_entry.h"

namespace quorate {

// Finds where an earlier release, whose epochs have no ids, has continued an archive with another
// history of the volume (B6). Histories whose entries fit together in every field pass.
class ContinuityCheck {
 public:
  // Returns whether entry can follow `previous` in its log, and the entries of the earlier calls on
  // its pages. Requires that those include its dependencies.
  [[nodiscard]] bool accept_entry(const EntryHeader& previous, const LogEntry& entry);

 private:
  // The last version of the recently written pages.
  absl::flat_hash_map<PageId, PageVersion> versions_;
};

}  // namespace quorate
