#pragma once

// Entries have no versions, but the redo of a transaction names each entry that it writes or locks,
// even if the value stays the same. So following an entry through the redo shows whether another
// transaction has used it.

#include <optional>
#include <span>
#include <string_view>

#include "page/redo.h"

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

// What transactions have done to an entry. Of several uses, the greatest applies.
enum class EntryUse : std::uint8_t { kNone, kSharedLock, kExclusiveLock, kUnknown, kWrite };

struct EntryTrace {
  // Absent from kUnknown on.
  std::optional<EntryLocation> location;
  EntryUse use = EntryUse::kNone;
};

// Follows the entry of key, which has had use so far, through one transaction. Its changes
// are in page order. The result is kUnknown if none of them replaces the version of location.
EntryTrace follow_entry(EntryLocation location, EntryUse use, std::string_view key,
                        std::span<const PageChange> changes);

// Adds an operation without effect that names the entry at index as locked by FOR SHARE.
void mark_shared_lock(PageEditor editor, std::size_t index);

// Returns whether redo consists of such marks, none of which names excluded_index.
[[nodiscard]] bool has_only_shared_locks(std::string_view redo,
                                         std::optional<std::size_t> excluded_index);

}  // namespace quorate
