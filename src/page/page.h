#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "base/prefetch.h"
#include "page/cell_heap.h"
#include "page/entry_stamp.h"
#include "page/page_id.h"

namespace quorate {

inline constexpr std::size_t kPageBytes = 8192;

// A node of a B-link tree: sorted entries, and a link to the right sibling, whose keys are at least
// the high key. This is the in-memory form only. Pages travel and rest as redo (see redo.h), and
// whether an entry fits depends only on the logical contents, so every node reaches the same
// result.
//
// A copy has its own slots and shares the cells (journal/decisions/page-versions.md). Any thread
// may read or copy a shared page, subject to PageThreading.
class Page : public boost::intrusive_ref_counter<Page, PageReferenceCounter> {
 public:
  // The bytes available to entries and the high key. Part of the storage format.
  static constexpr std::size_t kCapacity = 8160;
  static constexpr std::size_t kEntryOverhead = 6;

  // Constructs an empty leaf.
  Page() = default;

  Page(const Page& other);
  Page& operator=(const Page&) = delete;
  ~Page() = default;

  // Leaves have level 0.
  [[nodiscard]] std::uint8_t get_level() const { return level_; }
  [[nodiscard]] bool is_leaf() const { return level_ == 0; }

  // PageId::kNone on the rightmost page of a level, which has no high key.
  [[nodiscard]] PageId get_right_sibling() const { return right_sibling_; }
  [[nodiscard]] std::string_view get_high_key() const {
    return {heap_->get_address(high_key_offset_), high_key_bytes_};
  }

  [[nodiscard]] std::size_t get_entry_count() const { return slots_.size(); }
  [[nodiscard]] std::size_t get_free_bytes() const { return kCapacity - used_bytes_; }

  [[nodiscard]] std::string_view get_key(std::size_t index) const {
    return read_cell(slots_[index].offset).key;
  }

  [[nodiscard]] std::string_view get_value(std::size_t index) const {
    return read_cell(slots_[index].offset).value;
  }

  // A stamp takes no share of kCapacity, so recording a use never needs a split.
  [[nodiscard]] std::string_view get_encoded_stamp(std::size_t index) const {
    return read_cell(slots_[index].offset).stamp;
  }
  [[nodiscard]] EntryStamp get_stamp(std::size_t index) const {
    return decode_stamp(get_encoded_stamp(index));
  }

  // Returns the share of kCapacity that an entry takes.
  [[nodiscard]] std::size_t get_entry_bytes(std::size_t index) const {
    return kEntryOverhead + get_key(index).size() + get_value(index).size();
  }

  // Returns the memory that this version keeps allocated, shared cells included.
  [[nodiscard]] std::size_t get_memory_bytes() const;

  // Starts loading the whole page, so that its cache misses overlap.
  void prefetch() const { prefetch_memory(heap_.get(), heap_->get_end_offset()); }

  // Start loading what a search reads first. The second one waits for the result of the first.
  void prefetch_header() const { prefetch_memory(this, kPrefetchedHeaderBytes); }
  void prefetch_search_keys() const {
    prefetch_memory(slots_.data(), slots_.size() * sizeof(EntrySlot));
  }

  // Starts loading what copying and freeing read besides the header.
  void prefetch_heap_header() const { __builtin_prefetch(heap_.get()); }

  // Starts loading what a change at index, which may be out of range, reads.
  void prefetch_entry(std::size_t index) const;

  // Returns the index of the first entry whose key is not less than key.
  [[nodiscard]] std::size_t find_lower_bound(std::string_view key) const;

  // Returns whether the entry is likely the most recent insertion. A hint for choosing splits.
  [[nodiscard]] bool is_newest_entry(std::size_t index) const { return index == newest_index_; }

  // Returns true if the last change of the link was a split by a transaction that wrote and locked
  // no entry. The redo of that split marks it by repeating the new link. A page image omits the
  // mark.
  [[nodiscard]] bool has_pure_split_mark() const { return has_pure_split_mark_; }

  // The mutators require valid indexes and enough free bytes. Only the arguments of insert_entry
  // may point into this page. They invalidate its keys and values. Call them through apply_redo.

  void format(std::uint8_t level, PageId right_sibling, std::string_view high_key);
  void insert_entry(std::size_t index, std::string_view key, std::string_view value,
                    std::string_view encoded_stamp = {});
  void erase_entry(std::size_t index);
  void patch_value(std::size_t index, std::size_t offset, std::string_view bytes);
  void record_use(std::size_t index, EntryUse use);

  // Keeps the first entry_count entries and replaces the link.
  void truncate(std::size_t entry_count, PageId right_sibling, std::string_view high_key);

 private:
  struct EntrySlot {
    std::uint16_t offset;
    // See get_key_head. Most comparisons end here, without a cache miss on the cell.
    std::uint16_t head;
  };

  // Followed by the key, the value and the stamp.
  struct CellHeader {
    std::uint32_t key_bytes : 13 = 0;
    std::uint32_t stamp_bytes : 6 = 0;
    std::uint32_t value_bytes : 13 = 0;
  };

  struct Cell {
    std::string_view key;
    std::string_view value;
    std::string_view stamp;

    [[nodiscard]] std::size_t get_bytes() const {
      return sizeof(CellHeader) + key.size() + value.size() + stamp.size();
    }
  };

  // Makes a Page 512 bytes.
  static constexpr std::size_t kInlineSlotCount = 106;
  static constexpr std::size_t kPrefetchedHeaderBytes = 256;
  static constexpr std::size_t kMaxPrefixBytes = 32;
  static constexpr std::uint16_t kNoIndex = UINT16_MAX;

  [[nodiscard]] Cell read_cell(std::size_t offset) const {
    const char* const cell = heap_->get_address(offset);
    CellHeader header;
    std::memcpy(&header, cell, sizeof(header));
    const char* const key = cell + sizeof(header);
    const char* const value = key + header.key_bytes;
    return {{key, header.key_bytes},
            {value, header.value_bytes},
            {value + header.value_bytes, header.stamp_bytes}};
  }

  [[nodiscard]] std::string_view get_prefix() const { return {prefix_.data(), prefix_bytes_}; }

  // Returns the two bytes of key after the prefix, padded with zeros, as a number. Of two keys with
  // different heads, the lower key has the lower head.
  [[nodiscard]] std::uint16_t get_key_head(std::string_view key) const;

  // Sets the prefix to the common one of the two keys, and recomputes the heads.
  void set_prefix(std::string_view first_key, std::string_view second_key);

  // Returns the offset of the new cell, unless the heap is full.
  std::optional<std::uint16_t> try_append_cell(Cell cell);
  // Replaces a full heap. cell may point into it.
  std::uint16_t append_cell(Cell cell);

  // Copies the cells to an unshared heap, in key order, leaving out those of other versions. It
  // has room for at least spare_bytes more.
  void replace_heap(std::size_t spare_bytes, std::string_view high_key);

  std::uint16_t used_bytes_ = 0;
  std::uint16_t high_key_offset_ = 0;
  std::uint16_t high_key_bytes_ = 0;
  std::uint16_t newest_index_ = kNoIndex;
  std::uint8_t level_ = 0;
  std::uint8_t prefix_bytes_ = 0;
  bool has_pure_split_mark_ = false;
  PageId right_sibling_ = PageId::kNone;
  boost::intrusive_ptr<CellHeap> heap_ = CellHeap::create(sizeof(CellHeap));
  // Every key starts with the first prefix_bytes_ of this.
  std::array<char, kMaxPrefixBytes> prefix_{};
  // In key order.
  boost::container::small_vector<EntrySlot, kInlineSlotCount> slots_;
};

// A shared page is immutable.
using PageRef = boost::intrusive_ptr<const Page>;

PageRef create_empty_page();

// Returns the page for modification, first replacing it by a copy if it is shared.
Page& make_exclusive(PageRef& page);

}  // namespace quorate
