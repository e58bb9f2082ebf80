#include "btree/range_estimate.h"

#include "btree/search.h"

namespace quorate {
namespace {

// Between that of pages which were filled in key order, and that of pages which have just split.
constexpr double kTypicalFillFactor = 0.75;

Result<double> estimate_entry_count(TreeReader& source, TreeId tree, std::string_view begin,
                                    std::string_view end, std::uint8_t level) {
  const EntryPosition first = TRY(find_position(source, tree, begin, level));
  const Page& page = *first.page.image;
  if (page.get_level() < level) return 0;
  if (page.get_right_sibling() == PageId::kNone || end <= page.get_high_key()) {
    return static_cast<double>(page.find_lower_bound(end) - first.index);
  }
  const std::size_t outer_entry_count =
      page.get_entry_count() - first.index + TRY(find_position(source, tree, end, level)).index;
  const double inner_page_count =
      std::max(TRY(estimate_entry_count(source, tree, begin, end, level + 1)) - 1, 0.0);
  const double entries_per_page =
      kTypicalFillFactor * Page::kCapacity /
      static_cast<double>(page.get_entry_bytes(page.get_entry_count() - 1));
  return static_cast<double>(outer_entry_count) + (inner_page_count * entries_per_page);
}

}  // namespace

Result<double> estimate_leaf_count(TreeReader& source, TreeId tree, const KeyRange& range) {
  const std::string_view end = get_end_key(range.end);
  return range.begin < end ? estimate_entry_count(source, tree, range.begin, end, 1) : 0;
}

}  // namespace quorate
