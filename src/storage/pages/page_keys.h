#pragma once

// The keys and values of the page store. See docs/storage-format.md.

#include <optional>

#include "page/page_range.h"
#include "protocol/page_bound.h"
#include "runtime/key_value_store.h"
#include "storage/checkpoint.h"
#include "storage/pages/retained_snapshots.h"

namespace quorate {

inline constexpr std::string_view kPageBoundKey = "b";
inline constexpr std::string_view kCheckpointKey = "c";
inline constexpr std::string_view kCopyProgressKey = "cp";

// The first byte of a key that ends with a page id.
enum class KeyKind : char { kBucket = 'd', kPage = 'p' };

std::string make_store_key(KeyKind kind, PageId page);
KeyInterval get_directory_keys();
Result<PageId> parse_store_key(const std::string& key);

// Returns a range with every page whose key is in keys, if there can be one.
std::optional<PageRange> find_enclosing_pages(const KeyInterval& keys);

std::string encode_checkpoint(const Checkpoint& checkpoint);
// An empty string is the checkpoint of a new store.
Result<Checkpoint> decode_checkpoint(std::string_view encoded);

// An empty string is an empty bound.
Result<PageBound> decode_page_bound(std::string_view encoded);

// The store's merge function.
std::string merge_store_values(std::string_view key, std::span<const std::string_view> values,
                               const RetainedSnapshots& retained);

}  // namespace quorate
