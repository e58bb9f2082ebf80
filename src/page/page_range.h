#pragma once

#include <compare>

#include "page/page_id.h"

namespace quorate {

// The ids with first <= id <= last.
struct PageRange {
  PageId first = PageId::kNone;
  PageId last = PageId::kNone;

  [[nodiscard]] bool contains(PageId page) const { return first <= page && page <= last; }

  auto operator<=>(const PageRange&) const = default;
};

constexpr PageId get_previous_page(PageId page) {
  return PageId{static_cast<std::uint64_t>(page) - 1};
}

}  // namespace quorate
