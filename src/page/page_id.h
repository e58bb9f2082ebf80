#pragma once

#include <cstdint>

namespace quorate {

// Unique within a volume. A page that was never written is an empty leaf at version 0.
enum class PageId : std::uint64_t { kNone = 0 };

// A B-link tree is identified by its root page, which never moves.
using TreeId = PageId;

// Counts the committed redo records of one page.
using PageVersion = std::uint64_t;

}  // namespace quorate
