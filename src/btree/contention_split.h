#pragma once

#include <span>
#include <string>
#include <vector>

#include "page/page.h"

namespace quorate {

// The consumers of a queue all erase its first entry, and then the next. No split separates them.
bool erases_first_entry(const Page& base, const Page& changed);

// Returns the split keys that give the row in which the leaf `changed` differs from `base` a leaf
// of its own.
//
// Returns none for an insertion after the last entry: on an ascending index the next insertions
// follow it, wherever the leaf is split. Returns none for several rows, because rows that are
// written together do better on one page.
std::vector<std::string> find_isolating_keys(const Page& base, const Page& changed);

// The same for a transaction that writes keys, which leaf covers, without an image of the result.
std::vector<std::string> find_isolating_keys(const Page& leaf,
                                             std::span<const std::string_view> keys);

// Returns the split keys that divide leaf into at most part_count even parts.
std::vector<std::string> find_dividing_keys(const Page& leaf, std::size_t part_count);

}  // namespace quorate
