#pragma once

#include <optional>
#include <string>

#include "page/page.h"

namespace quorate {

// A transaction changed the leaf `base` into `loser`, but other transactions changed it into
// `winner`. Returns a key at which a split would have avoided that conflict.
//
// Returns nothing if both changed the same row or inserted into the same gap, or if the loser
// changed several rows: rows that are written together do better on one page. One erased and one
// inserted entry count as one row, because that is how an update moves an index entry.
std::optional<std::string> find_contention_split(const Page& base, const Page& loser,
                                                 const Page& winner);

// Returns the key of the one row in which the leaf `changed` differs from `base`. Returns nothing
// for several rows, and for an insertion after the last entry: on an ascending index the next
// insertions follow it, wherever the leaf is split.
std::optional<std::string> find_changed_key(const Page& base, const Page& changed);

}  // namespace quorate
