#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "page/page.h"

namespace quorate {

// Returns redo that has the same effect on base, a leaf, but addresses entries by key, so that it
// also applies when other entries of base differ. Returns nothing if redo is empty or long, or has
// an operation on the whole page. Requires that redo applies to base.
std::optional<std::string> convert_to_keyed_redo(const Page& base, std::string_view redo);

}  // namespace quorate
