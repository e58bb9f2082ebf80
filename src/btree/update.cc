#include "btree/update.h"

#include <algorithm>

#include "base/codec.h"
#include "btree/key_range.h"
#include "btree/merge.h"
#include "btree/search.h"
#include "btree/split.h"

namespace quorate {
namespace {

// Returns the smallest patch that turns old_value into new_value, which has the same size.
PatchValue make_patch(std::uint16_t index, std::string_view old_value, std::string_view new_value) {
  const auto begin = std::ranges::mismatch(new_value, old_value).in1 - new_value.begin();
  new_value.remove_prefix(begin);
  new_value.remove_suffix(
      std::mismatch(new_value.rbegin(), new_value.rend(), old_value.rbegin()).first -
      new_value.rbegin());
  return {.index = index, .offset = static_cast<std::uint16_t>(begin), .bytes = new_value};
}

Result<bool> store_at_level(PageSource& source, TreeId tree, std::uint8_t level,
                            std::string_view key, std::string_view value,
                            OnExistingKey on_existing_key, std::string_view new_stamp) {
  while (true) {
    EntryPosition position = TRY(find_position(source, tree, key, level));
    PageHandle& page = position.page;
    const Page& image = *page.image;
    const auto index = static_cast<std::uint16_t>(position.index);
    const bool exists = position.has_key(key);
    if (exists && on_existing_key == OnExistingKey::kKeep) return false;
    if (exists && image.get_value(index).size() == value.size()) {
      const PatchValue patch = make_patch(index, image.get_value(index), value);
      PageEditor editor = source.edit_page(std::move(page));
      editor.apply(patch);
      if (!new_stamp.empty()) editor.apply(RecordUse{index, EntryUse::kWrite});
      return false;
    }
    const std::size_t room = image.get_free_bytes() + (exists ? image.get_entry_bytes(index) : 0);
    if (Page::kEntryOverhead + key.size() + value.size() > room) {
      split_for_insertion(source, tree, std::move(page), key);
      continue;
    }
    std::string written_stamp;
    if (exists) {
      EntryStamp stamp = image.get_stamp(index);
      stamp.record_use(EntryUse::kWrite);
      written_stamp = encode_stamp(stamp);
    }
    PageEditor editor = source.edit_page(std::move(page));
    if (exists) editor.apply(EraseEntry{.index = index});
    editor.apply(make_insertion({index, key, value, exists ? written_stamp : new_stamp}));
    return !exists;
  }
}

}  // namespace

Result<void> check_entry_size(std::string_view key, std::string_view value) {
  if (key.size() > kMaxKeyBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "key size {} exceeds the maximum of {} bytes", key.size(), kMaxKeyBytes);
  }
  if (key.size() + value.size() > kMaxEntryBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded,
                      "entry size {} exceeds the maximum of {} bytes", key.size() + value.size(),
                      kMaxEntryBytes);
  }
  return {};
}

Result<bool> store_entry(PageSource& source, TreeId tree, std::string_view key,
                         std::string_view value, OnExistingKey on_existing_key,
                         std::string_view new_stamp) {
  TRY(check_entry_size(key, value));
  return store_at_level(source, tree, 0, key, value, on_existing_key, new_stamp);
}

Result<bool> erase_entry(PageSource& source, TreeId tree, std::string_view key) {
  EntryPosition position = TRY(find_position(source, tree, key));
  if (!position.has_key(key)) return false;
  const PageId id = position.page.id;
  PageEditor editor = source.edit_page(std::move(position.page));
  editor.apply(EraseEntry{.index = static_cast<std::uint16_t>(position.index)});
  if (id != tree && is_underfull(editor.get_page())) source.report_underfull_leaf(tree, id, key);
  return true;
}

Result<void> post_separator(PageSource& source, const Separator& separator) {
  TRY(store_at_level(source, separator.tree, separator.level + 1, separator.key,
                     encode(separator.page), OnExistingKey::kKeep, /*new_stamp=*/{}));
  return {};
}

}  // namespace quorate
