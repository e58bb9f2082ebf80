#include "btree/split.h"

#include <algorithm>

#include "base/codec.h"
#include "base/probe.h"
#include "btree/key_range.h"
#include "btree/search.h"

namespace quorate {
namespace {

static_assert(kMaxKeyBytes + 2 * (kMaxEntryBytes + Page::kEntryOverhead) <= Page::kCapacity,
              "a page without room must hold two entries, so that it can be split");
static_assert(kMaxKeyBytes + 3 * (kMaxKeyBytes + sizeof(PageId) + Page::kEntryOverhead) <=
                  Page::kCapacity,
              "an inner page without room must hold three entries, so that both halves get two");

// The left page keeps the entries below index, and separator becomes its high key.
struct SplitPoint {
  std::size_t index = 0;
  std::string separator;
};

std::size_t count_bytes_below(const Page& page, std::size_t end_index) {
  std::size_t bytes = 0;
  for (std::size_t index = 0; index < end_index; ++index) {
    bytes += page.get_entry_bytes(index);
  }
  return bytes;
}

std::size_t find_middle_index(const Page& page) {
  const std::size_t half_bytes = count_bytes_below(page, page.get_entry_count()) / 2;
  std::size_t index = 1;
  for (std::size_t bytes = page.get_entry_bytes(0); bytes < half_bytes; ++index) {
    bytes += page.get_entry_bytes(index);
  }
  return index;
}

// Returns whether key continues a run of ascending insertions.
bool is_ascending_insertion(const Page& page, std::size_t index) {
  return index == page.get_entry_count() || (index > 0 && page.is_newest_entry(index - 1));
}

// An ascending run splits where it inserts. That leaves full pages behind it, and gives each of
// several runs in one tree a leaf of its own.
SplitPoint choose_split_point(const Page& page, std::string_view key) {
  const std::size_t entry_count = page.get_entry_count();
  const std::size_t key_index = page.find_lower_bound(key);
  // The number of entries on the left page after the insertion.
  std::size_t left_count = key_index == entry_count ? entry_count : key_index + 1;
  if (!is_ascending_insertion(page, key_index)) {
    const std::size_t middle_index = std::min(find_middle_index(page), entry_count - 1);
    left_count = middle_index + (key_index <= middle_index ? 1 : 0);
  }
  // With inner pages of one child, the height could grow with every insertion.
  if (!page.is_leaf()) left_count = std::clamp<std::size_t>(left_count, 2, entry_count - 1);
  if (left_count == key_index &&
      count_bytes_below(page, key_index) + key.size() <= Page::kCapacity) {
    return {key_index, std::string(key)};
  }
  std::size_t index = left_count < key_index ? left_count : left_count - 1;
  while (count_bytes_below(page, index) + page.get_key(index).size() > Page::kCapacity) {
    --index;
  }
  return {index, std::string(page.get_key(index))};
}

// Returns a new page with the entries of original in [begin, end).
PageId copy_entries(PageSource& source, const Page& original, std::size_t begin, std::size_t end,
                    PageId right_sibling, std::string_view high_key) {
  PageHandle page = source.allocate_page();
  const PageId id = page.id;
  PageEditor editor = source.edit_page(std::move(page));
  editor.apply(FormatPage{
      .level = original.get_level(), .right_sibling = right_sibling, .high_key = high_key});
  for (std::size_t index = begin; index < end; ++index) {
    editor.apply(make_entry_copy(index - begin, original, index));
  }
  return id;
}

void split_page(PageSource& source, TreeId tree, PageHandle page, SplitPoint point) {
  const Page& image = *page.image;
  const std::uint8_t level = image.get_level();
  const PageId right = copy_entries(source, image, point.index, image.get_entry_count(),
                                    image.get_right_sibling(), image.get_high_key());
  if (page.id == tree) {
    PROBE("btree.split_root");
    const PageId left = copy_entries(source, image, 0, point.index, right, point.separator);
    PageEditor root = source.edit_page(std::move(page));
    root.apply(FormatPage{.level = static_cast<std::uint8_t>(level + 1)});
    root.apply(InsertEntry{.index = 0, .key = "", .value = encode(left)});
    root.apply(InsertEntry{.index = 1, .key = point.separator, .value = encode(right)});
    return;
  }
  source.edit_page(std::move(page))
      .apply(TruncatePage{.entry_count = static_cast<std::uint16_t>(point.index),
                          .right_sibling = right,
                          .high_key = point.separator});
  source.report_split(
      {.tree = tree, .level = level, .key = std::move(point.separator), .page = right});
}

// Returns false if no entry is below key, or the left page would have no room for it.
bool try_split_leaf(PageSource& source, TreeId tree, EntryPosition position, std::string_view key) {
  auto& [leaf, index] = position;
  if (index == 0 || count_bytes_below(*leaf.image, index) + key.size() > Page::kCapacity) {
    return false;
  }
  split_page(source, tree, std::move(leaf), {index, std::string(key)});
  return true;
}

}  // namespace

void split_for_insertion(PageSource& source, TreeId tree, PageHandle page, std::string_view key) {
  SplitPoint point = choose_split_point(*page.image, key);
  const Page& image = *page.image;
  if (image.is_leaf() && page.id != tree && point.separator <= key &&
      is_ascending_insertion(image, image.find_lower_bound(key))) {
    source.report_filled_leaf(page.id);
  }
  split_page(source, tree, std::move(page), std::move(point));
}

Result<void> split_at_key(PageSource& source, TreeId tree, std::string_view key) {
  EntryPosition position = TRY(find_position(source, tree, key));
  const PageId leaf = position.page.id;
  if (!try_split_leaf(source, tree, std::move(position), key)) return {};
  PageEditor editor = source.edit_page(TRY(source.read_page(leaf)));
  const Page& image = editor.get_page();
  editor.apply(TruncatePage{.entry_count = static_cast<std::uint16_t>(image.get_entry_count()),
                            .right_sibling = image.get_right_sibling(),
                            .high_key = image.get_high_key()});
  return {};
}

Result<void> split_around_key(PageSource& source, TreeId tree, std::string_view key) {
  try_split_leaf(source, tree, TRY(find_position(source, tree, key)), key);
  std::string end_key = get_next_key(key);
  EntryPosition end = TRY(find_position(source, tree, end_key));
  if (end.index == end.page.image->get_entry_count()) return {};
  if (end_key.size() > kMaxKeyBytes) end_key = end.page.image->get_key(end.index);
  try_split_leaf(source, tree, std::move(end), end_key);
  return {};
}

Result<bool> split_around_gap(PageSource& source, TreeId tree, std::string_view key) {
  EntryPosition position = TRY(find_position(source, tree, key));
  std::string low_key;
  if (position.index == 0 &&
      TRY(find_leaf_below(source, tree, std::string(key), low_key)).id != position.page.id) {
    return false;
  }
  SplitPoint point{position.index, std::string(key)};
  // The left page needs room for the separator.
  while (count_bytes_below(*position.page.image, point.index) + point.separator.size() >
         Page::kCapacity) {
    point.separator = position.page.image->get_key(--point.index);
  }
  split_page(source, tree, std::move(position.page), std::move(point));

  position = TRY(find_position(source, tree, key));
  source.report_underfull_leaf(tree, position.page.id, key);
  if (position.index < position.page.image->get_entry_count()) {
    const std::string next_key(position.page.image->get_key(position.index));
    split_page(source, tree, std::move(position.page), {position.index, next_key});
    source.report_underfull_leaf(tree, TRY(find_position(source, tree, next_key)).page.id,
                                 next_key);
  }
  return true;
}

}  // namespace quorate
