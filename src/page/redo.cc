#include "page/redo.h"

#include <lz4.h>

#include <limits>

#include "base/check.h"
#include "base/codec.h"

namespace quorate {
namespace {

constexpr std::size_t kTypicalStampBytes = 8;

// Each overload returns false if the operation does not fit the page.

bool apply_operation(Page& page, const FormatPage& operation) {
  if (operation.high_key.size() > Page::kCapacity) return false;
  page.format(operation.level, operation.right_sibling, operation.high_key);
  return true;
}

bool apply_operation(Page& page, const InsertStampedEntry& operation) {
  const std::size_t bytes = Page::kEntryOverhead + operation.key.size() + operation.value.size();
  if (operation.index > page.get_entry_count() || bytes > page.get_free_bytes() ||
      operation.encoded_stamp.size() > kMaxStampBytes) {
    return false;
  }
  page.insert_entry(operation.index, operation.key, operation.value, operation.encoded_stamp);
  return true;
}

bool apply_operation(Page& page, const InsertEntry& operation) {
  return apply_operation(page,
                         InsertStampedEntry{operation.index, operation.key, operation.value, {}});
}

bool apply_operation(Page& page, const RecordUse& operation) {
  if (operation.index >= page.get_entry_count() || operation.use > EntryUse::kSharedLeafVersion)
    return false;
  page.record_use(operation.index, operation.use);
  return true;
}

bool apply_operation(Page& page, const EraseEntry& operation) {
  if (operation.index >= page.get_entry_count()) return false;
  page.erase_entry(operation.index);
  return true;
}

bool apply_operation(Page& page, const PatchValue& operation) {
  if (operation.index >= page.get_entry_count() ||
      operation.offset + operation.bytes.size() > page.get_value(operation.index).size()) {
    return false;
  }
  page.patch_value(operation.index, operation.offset, operation.bytes);
  return true;
}

bool apply_operation(Page& page, const TruncatePage& operation) {
  if (operation.entry_count > page.get_entry_count()) return false;
  std::size_t bytes = operation.high_key.size();
  for (std::size_t index = 0; index < operation.entry_count; ++index) {
    bytes += page.get_entry_bytes(index);
  }
  if (bytes > Page::kCapacity) return false;
  page.truncate(operation.entry_count, operation.right_sibling, operation.high_key);
  return true;
}

bool apply_operation(Page& page, const CompressedRedo& operation) {
  std::string redo(operation.size, '\0');
  return LZ4_decompress_safe(operation.block.data(), redo.data(),
                             static_cast<int>(operation.block.size()),
                             operation.size) == operation.size &&
         apply_redo(page, redo);
}

std::uint16_t find_index(const Page& page, std::string_view key) {
  return static_cast<std::uint16_t>(page.find_lower_bound(key));
}

bool has_key_at(const Page& page, std::size_t index, std::string_view key) {
  return index < page.get_entry_count() && page.get_key(index) == key;
}

bool apply_operation(Page& page, const InsertKey& operation) {
  const std::uint16_t index = find_index(page, operation.key);
  return !has_key_at(page, index, operation.key) &&
         apply_operation(page, InsertStampedEntry{index, operation.key, operation.value,
                                                  operation.encoded_stamp});
}

bool apply_operation(Page& page, const EraseKey& operation) {
  const std::uint16_t index = find_index(page, operation.key);
  return has_key_at(page, index, operation.key) && apply_operation(page, EraseEntry{index});
}

bool apply_operation(Page& page, const PatchKey& operation) {
  const std::uint16_t index = find_index(page, operation.key);
  return has_key_at(page, index, operation.key) &&
         apply_operation(page, PatchValue{index, operation.offset, operation.bytes});
}

bool apply_operation(Page& page, const RecordKeyUse& operation) {
  const std::uint16_t index = find_index(page, operation.key);
  return has_key_at(page, index, operation.key) &&
         apply_operation(page, RecordUse{index, operation.use});
}

bool apply_operation(Page& page, const TruncateAtKey& operation) {
  return apply_operation(page, TruncatePage{find_index(page, operation.high_key),
                                            operation.right_sibling, operation.high_key});
}

bool apply_operation(Page& /*page*/, const NoOperation& /*operation*/) {
  return true;
}

}  // namespace

Result<void> apply_redo(Page& page, std::string_view redo) {
  const auto apply = [&](const auto& operation) { return apply_operation(page, operation); };
  for (Decoder decoder(redo); !decoder.is_at_end();) {
    const std::size_t offset = redo.size() - decoder.get_remainder().size();
    PageOperation operation;
    if (!decoder.read(operation) || !std::visit(apply, operation)) {
      return make_error(ErrorCode::kDataCorrupted, "invalid redo operation at offset {}", offset);
    }
  }
  return {};
}

void prefetch_redo_target(const Page& page, std::string_view redo) {
  PageOperation operation;
  if (!Decoder(redo).read(operation)) return;
  const auto prefetch = [&](const auto& fields) {
    if constexpr (requires { fields.index; }) page.prefetch_entry(fields.index);
  };
  std::visit(prefetch, operation);
}

std::string encode_page_image(const Page& page) {
  std::string redo;
  redo.reserve(kPageBytes - page.get_free_bytes() + page.get_entry_count() * kTypicalStampBytes);
  encode_to(redo, PageOperation(FormatPage{.level = page.get_level(),
                                           .right_sibling = page.get_right_sibling(),
                                           .high_key = page.get_high_key()}));
  for (std::size_t index = 0; index < page.get_entry_count(); ++index) {
    encode_to(redo, make_entry_copy(index, page, index));
  }
  return redo;
}

void compress_redo(std::string& redo) {
  if (redo.size() > std::numeric_limits<std::uint16_t>::max()) return;
  const auto size = static_cast<std::uint16_t>(redo.size());
  std::string block(size - size / 8, '\0');
  block.resize(
      LZ4_compress_default(redo.data(), block.data(), size, static_cast<int>(block.size())));
  if (!block.empty()) redo = encode(PageOperation(CompressedRedo{size, block}));
}

PageOperation make_insertion(const InsertStampedEntry& entry) {
  if (entry.encoded_stamp.empty()) return InsertEntry{entry.index, entry.key, entry.value};
  return entry;
}

PageOperation make_entry_copy(std::size_t index, const Page& page, std::size_t source_index) {
  return make_insertion({static_cast<std::uint16_t>(index), page.get_key(source_index),
                         page.get_value(source_index), page.get_encoded_stamp(source_index)});
}

void PageEditor::apply(const PageOperation& operation) {
  const std::size_t offset = redo_.size();
  encode_to(redo_, operation);
  // Only an insertion tolerates arguments that point into the page.
  if (const auto* const insertion = std::get_if<InsertEntry>(&operation)) {
    CHECK(apply_operation(page_, *insertion));
  } else if (const auto* const stamped_insertion = std::get_if<InsertStampedEntry>(&operation)) {
    CHECK(apply_operation(page_, *stamped_insertion));
  } else {
    CHECK(apply_redo(page_, std::string_view(redo_).substr(offset)).has_value());
  }
}

}  // namespace quorate
