#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "btree/page_source.h"

namespace quorate {

// The level of a page that has been freed.
inline constexpr std::uint8_t kFreedLevel = 255;

inline bool is_freed(const Page& page) {
  return page.get_level() == kFreedLevel;
}

// Where a key is, or would be inserted.
struct EntryPosition {
  PageHandle page;
  // Of the first entry that is not below the key.
  std::size_t index = 0;

  [[nodiscard]] bool has_key(std::string_view key) const {
    return index < page.image->get_entry_count() && page.image->get_key(index) == key;
  }
};

std::optional<std::string_view> find_value(const Page& leaf, std::string_view key);
std::optional<EntryStamp> find_stamp(const Page& leaf, std::string_view key);
// Returns whether key is absent from both leaves, or has the same value and stamp in both.
bool has_same_entry(const Page& leaf, const Page& other, std::string_view key);

// Both require an internal page.
std::size_t find_child_index(const Page& page, std::string_view key);
Result<PageId> get_child(const Page& page, std::size_t index);

// Reads a child or the right sibling of `referrer`. Fails with kDataCorrupted if it is absent (D5).
Result<PageHandle> read_linked_page(TreeReader& source, const PageHandle& referrer, PageId id);

// Searches the page at `level` whose key range contains key, or the root if that is lower. Fails
// with kUndefinedObject in a tree that has been dropped.
Result<EntryPosition> find_position(TreeReader& source, TreeId tree, std::string_view key,
                                    std::uint8_t level = 0);

// Visits the leaves that searches for keys, which are in ascending order, will reach from their
// parents, and reads none of them. The keys from end_index on belong to later leaves.
Result<void> visit_leaves(TreeReader& source, TreeId tree, std::span<const std::string_view> keys,
                          absl::FunctionRef<void(PageId leaf, std::size_t end_index)> visit);

// Returns those leaves, except for a root.
Result<std::vector<PageId>> list_leaves(TreeReader& source, TreeId tree,
                                        std::span<const std::string_view> keys);

// Prefetches those leaves.
Result<void> prefetch_leaves(TreeReader& source, TreeId tree,
                             std::span<const std::string_view> keys);

// Returns the leaf whose key range contains the keys just below end, or the rightmost leaf if end
// is absent. Sets low_key to the start of that range.
Result<PageHandle> find_leaf_below(TreeReader& source, TreeId tree,
                                   const std::optional<std::string>& end, std::string& low_key);

}  // namespace quorate
