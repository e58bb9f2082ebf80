#include "page/page.h"

#include <algorithm>
#include <string>

namespace quorate {

std::size_t Page::find_lower_bound(std::string_view key) const {
  std::size_t low = 0;
  std::size_t high = entry_count_;
  while (low < high) {
    const std::size_t middle = (low + high) / 2;
    if (get_key(middle) < key) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

void Page::format(std::uint8_t level, PageId right_sibling, std::string_view high_key) {
  level_ = level;
  right_sibling_ = right_sibling;
  entry_count_ = 0;
  high_key_bytes_ = static_cast<std::uint16_t>(high_key.size());
  used_bytes_ = high_key_bytes_;
  heap_begin_ = kCapacity - high_key_bytes_;
  std::ranges::copy(high_key, data_.data() + heap_begin_);
}

void Page::insert_entry(std::size_t index, std::string_view key, std::string_view value) {
  const std::size_t cell_bytes = kCellHeaderBytes + key.size() + value.size();
  if ((entry_count_ + 1U) * kOffsetBytes + cell_bytes > heap_begin_) {
    // Reclaims the cells of erased entries.
    truncate(entry_count_, right_sibling_, std::string(get_high_key()));
  }
  heap_begin_ -= cell_bytes;
  store_uint16(heap_begin_, key.size());
  store_uint16(heap_begin_ + 2U, value.size());
  char* const key_end = std::ranges::copy(key, data_.data() + heap_begin_ + kCellHeaderBytes).out;
  std::ranges::copy(value, key_end);

  char* const offset = data_.data() + index * kOffsetBytes;
  std::memmove(offset + kOffsetBytes, offset, (entry_count_ - index) * kOffsetBytes);
  store_uint16(index * kOffsetBytes, heap_begin_);
  ++entry_count_;
  used_bytes_ += kOffsetBytes + cell_bytes;
}

void Page::erase_entry(std::size_t index) {
  used_bytes_ -= get_entry_bytes(index);
  --entry_count_;
  char* const offset = data_.data() + index * kOffsetBytes;
  std::memmove(offset, offset + kOffsetBytes, (entry_count_ - index) * kOffsetBytes);
}

void Page::patch_value(std::size_t index, std::size_t offset, std::string_view bytes) {
  const std::size_t value_offset =
      get_cell_offset(index) + kCellHeaderBytes + get_key(index).size();
  std::ranges::copy(bytes, data_.data() + value_offset + offset);
}

void Page::truncate(std::size_t entry_count, PageId right_sibling, std::string_view high_key) {
  const Page original = *this;
  format(level_, right_sibling, high_key);
  for (std::size_t index = 0; index < entry_count; ++index) {
    insert_entry(index, original.get_key(index), original.get_value(index));
  }
}

PageRef create_empty_page() {
  return new Page;
}

Page& make_exclusive(PageRef& page) {
  if (page->use_count() > 1) page = new Page(*page);
  // Every page is created non-const, and this is the only reference.
  return const_cast<Page&>(*page);
}

}  // namespace quorate
