#include "page/redo.h"

#include <lz4.h>

#include <limits>

#include "base/check.h"
#include "base/codec.h"

namespace quorate {
namespace {

// Each overload returns false if the operation does not fit the page.

bool apply_operation(Page& page, const FormatPage& operation) {
  if (operation.high_key.size() > Page::kCapacity) return false;
  page.format(operation.level, operation.right_sibling, operation.high_key);
  return true;
}

bool apply_operation(Page& page, const InsertEntry& operation) {
  const std::size_t bytes = Page::kEntryOverhead + operation.key.size() + operation.value.size();
  if (operation.index > page.get_entry_count() || bytes > page.get_free_bytes()) return false;
  page.insert_entry(operation.index, operation.key, operation.value);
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
         apply_operation(page, InsertEntry{index, operation.key, operation.value});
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
  redo.reserve(kPageBytes - page.get_free_bytes());
  encode_to(redo, PageOperation(FormatPage{.level = page.get_level(),
                                           .right_sibling = page.get_right_sibling(),
                                           .high_key = page.get_high_key()}));
  for (std::size_t index = 0; index < page.get_entry_count(); ++index) {
    encode_to(redo, PageOperation(InsertEntry{.index = static_cast<std::uint16_t>(index),
                                              .key = page.get_key(index),
                                              .value = page.get_value(index)}));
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

bool uses_entries(std::string_view redo) {
  PageOperation operation;
  for (Decoder decoder(redo); !decoder.is_at_end();) {
    CHECK(decoder.read(operation));
    if (std::holds_alternative<PatchValue>(operation) ||
        std::holds_alternative<EraseEntry>(operation) ||
        std::holds_alternative<CompressedRedo>(operation)) {
      return true;
    }
  }
  return false;
}

void mark_all_entries_used(std::string& redo) {
  constexpr std::string_view kEmptyBlock("\0", 1);
  if (!redo.empty()) redo.insert(0, encode(PageOperation(CompressedRedo{0, kEmptyBlock})));
}

void PageEditor::apply(const PageOperation& operation) {
  const std::size_t offset = redo_.size();
  encode_to(redo_, operation);
  // Only an insertion tolerates arguments that point into the page.
  const auto* const insertion = std::get_if<InsertEntry>(&operation);
  CHECK(insertion != nullptr
            ? apply_operation(page_, *insertion)
            : apply_redo(page_, std::string_view(redo_).substr(offset)).has_value());
}

}  // namespace quorate
