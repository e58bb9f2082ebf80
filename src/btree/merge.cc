#include "btree/merge.h"

#include "base/probe.h"
#include "btree/search.h"

namespace quorate {
namespace {

std::size_t get_used_bytes(const Page& page) {
  return Page::kCapacity - page.get_free_bytes();
}

bool should_merge(const PageHandle& left, const PageHandle& right) {
  // Otherwise a page that the parent does not know yet lies between them.
  if (left.image->get_right_sibling() != right.id) return false;
  if (left.image->get_entry_count() == 0) return true;
  const std::size_t merged_bytes = get_used_bytes(*left.image) - left.image->get_high_key().size() +
                                   get_used_bytes(*right.image);
  return merged_bytes <= Page::kCapacity / (right.image->get_entry_count() == 0 ? 1 : 2);
}

// Merges the children at right_index - 1 and right_index, if they qualify. Returns whether it did.
Result<bool> merge_children(PageSource& source, const PageHandle& parent, std::size_t right_index) {
  if (right_index == 0 || right_index >= parent.image->get_entry_count()) return false;
  PageHandle left =
      TRY(read_linked_page(source, parent, TRY(get_child(*parent.image, right_index - 1))));
  PageHandle right =
      TRY(read_linked_page(source, parent, TRY(get_child(*parent.image, right_index))));
  if (!should_merge(left, right)) return false;

  PROBE("btree.merged_pages");
  const Page& moved = *right.image;
  const auto left_count = static_cast<std::uint16_t>(left.image->get_entry_count());
  PageEditor editor = source.edit_page(std::move(left));
  editor.apply(TruncatePage{.entry_count = left_count,
                            .right_sibling = moved.get_right_sibling(),
                            .high_key = moved.get_high_key()});
  for (std::size_t index = 0; index < moved.get_entry_count(); ++index) {
    editor.apply(make_entry_copy(left_count + index, moved, index));
  }
  free_page(source, std::move(right));
  source.edit_page(parent).apply(EraseEntry{.index = static_cast<std::uint16_t>(right_index)});
  return true;
}

}  // namespace

bool is_underfull(const Page& page) {
  return get_used_bytes(page) - page.get_high_key().size() < Page::kCapacity / 4;
}

Result<void> merge_page(PageSource& source, TreeId tree, std::uint8_t level, std::string_view key) {
  const PageHandle parent = TRY(find_position(source, tree, key, level + 1)).page;
  if (parent.image->get_level() <= level) return {};
  const std::size_t index = find_child_index(*parent.image, key);
  for (const std::size_t right_index : {index, index + 1}) {
    if (!TRY(merge_children(source, parent, right_index))) continue;
    // The children on either side of the removed separator now have the same parent.
    if (level > 0) TRY(merge_page(source, tree, level - 1, parent.image->get_key(right_index)));
    if (is_underfull(*parent.image)) TRY(merge_page(source, tree, level + 1, key));
    break;
  }
  return {};
}

void free_page(PageSource& source, PageHandle page) {
  const PageId right_sibling = page.image->get_right_sibling();
  source.edit_page(std::move(page))
      .apply(FormatPage{.level = kFreedLevel, .right_sibling = right_sibling});
}

}  // namespace quorate
