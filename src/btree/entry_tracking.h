#pragma once

// Entries have no versions, but the redo of a transaction names each entry that it writes or locks,
// even if the value stays the same. So following an entry through the redo shows whether another
// transaction has used it.

#include <optional>
#include <span>
#include <string_view>

#include "page/page_id.h"

namespace quorate {

// The position of an entry in one version of its leaf.
struct EntryLocation {
  PageId page = PageId::kNone;
  PageVersion version = 0;
  std::size_t index = 0;

  bool operator==(const EntryLocation&) const = default;
};

struct PageChange {
  PageId page = PageId::kNone;
  PageVersion base_version = 0;
  std::string_view redo;
};

// Returns the location of the entry of key after one transaction, whose changes are in page order
// and include location.page. Returns nothing if it may have written or locked the entry.
std::optional<EntryLocation> follow_entry(EntryLocation location, std::string_view key,
                                          std::span<const PageChange> changes);

}  // namespace quorate
