#include "storage/pages/damaged_pages.h"

#include "protocol/placement.h"

namespace quorate {

void DamagedPages::add(const Damage& damage) {
  erase(damage.pages);
  ranges_[damage.pages.last] = damage;
}

void DamagedPages::erase(PageRange pages) {
  for (const auto& [overlap, entries] : find_all(pages)) {
    const PageRange whole = ranges_.extract(ranges_.lower_bound(overlap.first)).mapped().pages;
    if (whole.first < overlap.first) {
      const PageId last = get_previous_page(overlap.first);
      ranges_[last] = {{whole.first, last}, entries};
    }
    if (overlap.last < whole.last) {
      ranges_[whole.last] = {{get_next_page(overlap.last), whole.last}, entries};
    }
  }
}

void DamagedPages::record_copy(PageRange pages, const Snapshot& held) {
  for (const Damage& damage : find_all(pages)) {
    if (held.includes(damage.entries)) erase(damage.pages);
  }
}

std::optional<DamagedPages::Damage> DamagedPages::find_first(PageRange pages) const {
  const auto range = ranges_.lower_bound(pages.first);
  if (range == ranges_.end() || range->second.pages.first > pages.last) return std::nullopt;
  const auto& [whole, entries] = range->second;
  return Damage{{std::max(whole.first, pages.first), std::min(whole.last, pages.last)}, entries};
}

std::vector<DamagedPages::Damage> DamagedPages::find_all(PageRange pages) const {
  std::vector<Damage> found;
  while (const std::optional<Damage> damage = find_first(pages)) {
    found.push_back(*damage);
    if (damage->pages.last == pages.last) break;
    pages.first = get_next_page(damage->pages.last);
  }
  return found;
}

}  // namespace quorate
