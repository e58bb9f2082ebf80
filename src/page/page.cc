#include "page/page.h"

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <string>

namespace quorate {
namespace {

constexpr std::size_t kPrefixBytes = sizeof(std::uint64_t);
// The steps of a binary search whose cache misses overlap.
constexpr unsigned kStepsPerPrefetch = 3;

// Returns the first bytes of key, padded with zeros, as a number. Of two keys whose numbers differ,
// the lower key has the lower number.
std::uint64_t get_key_prefix(std::string_view key) {
  std::uint64_t prefix = 0;
  for (std::size_t index = 0; index < kPrefixBytes; ++index) {
    prefix = prefix << 8U | (index < key.size() ? static_cast<std::uint8_t>(key[index]) : 0U);
  }
  return prefix;
}

// Like get_key_prefix, in one load. Requires kPrefixBytes readable bytes at key.data().
std::uint64_t load_key_prefix(std::string_view key) {
  std::uint64_t word = 0;
  std::memcpy(&word, key.data(), kPrefixBytes);
  const std::uint64_t excess_bits = key.size() < kPrefixBytes ? ~0ULL >> (8 * key.size()) : 0;
  return boost::endian::big_to_native(word) & ~excess_bits;
}

}  // namespace

// NOLINTNEXTLINE(*-member-init, *-copy-constructor-init): skips the free space and the count.
Page::Page(const Page& other)
    : entry_count_(other.entry_count_),
      high_key_bytes_(other.high_key_bytes_),
      heap_begin_(other.heap_begin_),
      used_bytes_(other.used_bytes_),
      level_(other.level_),
      right_sibling_(other.right_sibling_) {
  std::memcpy(data_.data(), other.data_.data(), entry_count_ * kOffsetBytes);
  std::memcpy(data_.data() + heap_begin_, other.data_.data() + heap_begin_,
              kCapacity - heap_begin_);
}

bool Page::is_key_below(std::size_t index, std::string_view key, std::uint64_t key_prefix) const {
  const std::string_view entry_key = get_key(index);
  const std::uint64_t entry_prefix = load_key_prefix(entry_key);
  if (entry_prefix != key_prefix) [[likely]] {
    return entry_prefix < key_prefix;
  }
  return entry_key < key;
}

std::size_t Page::prefetch_pivots(std::size_t low, std::size_t first_step) const {
  const std::size_t last_step = std::max<std::size_t>(first_step >> (kStepsPerPrefetch - 1), 1);
  const std::size_t end = std::min<std::size_t>(entry_count_ + 1, low + 2 * first_step);
  for (std::size_t count = low + last_step; count < end; count += last_step) {
    __builtin_prefetch(data_.data() + get_cell_offset(count - 1));
  }
  return last_step;
}

// Most leaves are not in the processor's cache. With steps that are powers of two, the keys that
// the next steps can compare are evenly spaced, and are loaded together (journal/page-search.md).
std::size_t Page::find_lower_bound(std::string_view key) const {
  const std::uint64_t key_prefix = get_key_prefix(key);
  std::size_t low = 0;
  for (std::size_t step = std::bit_floor(entry_count_); step > 0;) {
    for (const std::size_t last_step = prefetch_pivots(low, step); step >= last_step; step /= 2) {
      if (low + step > entry_count_) continue;
      low += is_key_below(low + step - 1, key, key_prefix) ? step : 0;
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
