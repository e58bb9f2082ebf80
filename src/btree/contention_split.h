#pragma once

#include <optional>
#include <string>

#include "page/page.h"

namespace quorate {

// A transaction changed the leaf `base` into `loser`, but other transactions changed it into
// `winner`. Returns a key at which a split would have avoided that conflict.
//
// Returns nothing if both changed the same row or inserted into the same gap, or if the loser
// changed several rows: rows that are written together do better on one page.
std::optional<std::string> find_contention_split(const Page& base, const Page& loser,
                                                 const Page& winner);

}  // namespace quorate
