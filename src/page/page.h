#pragma once

#include <array>
#include <bit>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "base/prefetch.h"
#include "page/page_id.h"

namespace quorate {

inline constexpr std::size_t kPageBytes = 8192;

// A node of a B-link tree: sorted entries, and a link to the right sibling, whose keys are at least
// the high key. This is the in-memory form only. Pages travel and rest as redo (see redo.h), and
// whether an entry fits depends only on the logical contents, so every node reaches the same
// result.
//
// The reference count is not atomic: a page belongs to one thread.
class Page : public boost::intrusive_ref_counter<Page, boost::thread_unsafe_counter> {
 public:
  // The bytes available to entries and the high key. Part of the storage format.
  static constexpr std::size_t kCapacity = 8160;
  static constexpr std::size_t kEntryOverhead = 6;

  // Constructs an empty leaf.
  Page() {}  // NOLINT(*-member-init, modernize-use-equals-default): data_ needs no initialization.

  Page(const Page& other);
  Page& operator=(const Page&) = delete;
  ~Page() = default;

  // Leaves have level 0.
  [[nodiscard]] std::uint8_t get_level() const { return level_; }
  [[nodiscard]] bool is_leaf() const { return level_ == 0; }

  // PageId::kNone on the rightmost page of a level, which has no high key.
  [[nodiscard]] PageId get_right_sibling() const { return right_sibling_; }
  [[nodiscard]] std::string_view get_high_key() const {
    return {data_.data() + kCapacity - high_key_bytes_, high_key_bytes_};
  }

  [[nodiscard]] std::size_t get_entry_count() const { return entry_count_; }
  [[nodiscard]] std::size_t get_free_bytes() const { return kCapacity - used_bytes_; }

  [[nodiscard]] std::string_view get_key(std::size_t index) const {
    const std::size_t offset = get_cell_offset(index);
    return {data_.data() + offset + kCellHeaderBytes, load_uint16(offset)};
  }

  [[nodiscard]] std::string_view get_value(std::size_t index) const {
    const std::string_view key = get_key(index);
    return {key.data() + key.size(), load_uint16(get_cell_offset(index) + 2)};
  }

  // Returns the share of kCapacity that an entry takes.
  [[nodiscard]] std::size_t get_entry_bytes(std::size_t index) const {
    return kEntryOverhead + get_key(index).size() + get_value(index).size();
  }

  // Starts loading the whole page, so that its cache misses overlap.
  void prefetch() const { prefetch_memory(this, sizeof(Page)); }

  // Start loading what a search reads first. The second one waits for the result of the first.
  void prefetch_header() const { prefetch_memory(this, kPrefetchedHeaderBytes); }
  void prefetch_search_keys() const { prefetch_pivots(0, std::bit_floor(entry_count_)); }

  // Returns the index of the first entry whose key is not less than key.
  [[nodiscard]] std::size_t find_lower_bound(std::string_view key) const;

  // Returns whether the entry is likely the most recent insertion. A hint for choosing splits.
  [[nodiscard]] bool is_newest_entry(std::size_t index) const {
    return get_cell_offset(index) == heap_begin_;
  }

  // The mutators require valid indexes, enough free bytes, and arguments that do not point into
  // this page. Call them through apply_redo.

  void format(std::uint8_t level, PageId right_sibling, std::string_view high_key);
  void insert_entry(std::size_t index, std::string_view key, std::string_view value);
  void erase_entry(std::size_t index);
  void patch_value(std::size_t index, std::size_t offset, std::string_view bytes);

  // Keeps the first entry_count entries and replaces the link.
  void truncate(std::size_t entry_count, PageId right_sibling, std::string_view high_key);

 private:
  static constexpr std::size_t kOffsetBytes = 2;
  static constexpr std::size_t kCellHeaderBytes = kEntryOverhead - kOffsetBytes;

  // Covers the offsets of 116 entries.
  static constexpr std::size_t kPrefetchedHeaderBytes = 256;
  // Lets is_key_below load a whole word at any key.
  static constexpr std::size_t kPaddingBytes = 8;

  // key_prefix is the first word of key, as from get_key_prefix.
  [[nodiscard]] bool is_key_below(std::size_t index, std::string_view key,
                                  std::uint64_t key_prefix) const;

  // Starts loading the keys that a search from low can compare in first_step and the next few
  // steps. Returns the last of those steps.
  // NOLINTNEXTLINE(modernize-use-nodiscard): called for its effect.
  std::size_t prefetch_pivots(std::size_t low, std::size_t first_step) const;

  [[nodiscard]] std::size_t load_uint16(std::size_t offset) const {
    std::uint16_t number = 0;
    std::memcpy(&number, data_.data() + offset, sizeof(number));
    return number;
  }

  void store_uint16(std::size_t offset, std::size_t number) {
    const auto narrowed = static_cast<std::uint16_t>(number);
    std::memcpy(data_.data() + offset, &narrowed, sizeof(narrowed));
  }

  [[nodiscard]] std::size_t get_cell_offset(std::size_t index) const {
    return load_uint16(index * kOffsetBytes);
  }

  std::uint16_t entry_count_ = 0;
  std::uint16_t high_key_bytes_ = 0;
  std::uint16_t heap_begin_ = kCapacity;
  std::uint16_t used_bytes_ = 0;
  std::uint8_t level_ = 0;
  PageId right_sibling_ = PageId::kNone;
  // Cell offsets in key order, free space, cells (key size, value size, key, value), high key.
  std::array<char, kCapacity + kPaddingBytes> data_;
};
static_assert(sizeof(Page) == kPageBytes);

// A shared page is immutable.
using PageRef = boost::intrusive_ptr<const Page>;

PageRef create_empty_page();

// Returns the page for modification, first replacing it by a copy if it is shared.
Page& make_exclusive(PageRef& page);

}  // namespace quorate
