#include "page/page.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace quorate {
namespace {

// Holds any page without stamps. Larger heaps grow by the allocator's size classes.
constexpr std::size_t kMinHeapBytes = kPageBytes;
constexpr std::size_t kHeapStepBytes = kPageBytes / 4;
constexpr std::size_t kMaxHeapBytes = UINT16_MAX;
static_assert(kMinHeapBytes >= sizeof(CellHeap) + Page::kCapacity);
// For a page that has used up a heap. Even a full one then takes several updates per copy.
constexpr std::size_t kMinUpdatedHeapBytes = kMinHeapBytes + kHeapStepBytes;
constexpr std::size_t kMinSpareBytes = 1024;

constexpr std::size_t kPrefetchedCellBytes = 256;

// A copy is made to be changed.
constexpr std::size_t kSpareSlotCount = 4;

}  // namespace

static_assert(sizeof(Page) == 512);

// NOLINTNEXTLINE(*-copy-constructor-init): the reference count is not copied.
Page::Page(const Page& other)
    : used_bytes_(other.used_bytes_),
      high_key_offset_(other.high_key_offset_),
      high_key_bytes_(other.high_key_bytes_),
      newest_index_(other.newest_index_),
      level_(other.level_),
      prefix_bytes_(other.prefix_bytes_),
      has_pure_split_mark_(other.has_pure_split_mark_),
      right_sibling_(other.right_sibling_),
      heap_(other.heap_),
      prefix_(other.prefix_) {
  heap_->mark_shared();
  slots_.reserve(other.slots_.size() + kSpareSlotCount);
  slots_.assign(other.slots_.begin(), other.slots_.end());
}

std::size_t Page::get_memory_bytes() const {
  const std::size_t slot_count = slots_.capacity() > kInlineSlotCount ? slots_.capacity() : 0;
  return sizeof(Page) + heap_->get_allocation_bytes() + slot_count * sizeof(EntrySlot);
}

void Page::prefetch_entry(std::size_t index) const {
  prefetch_heap_header();
  if (index >= slots_.size()) return;
  prefetch_memory(heap_->get_address(slots_[index].offset), kPrefetchedCellBytes);
}

std::uint16_t Page::get_key_head(std::string_view key) const {
  const auto get_byte = [&](std::size_t index) -> unsigned {
    return index < key.size() ? static_cast<std::uint8_t>(key[index]) : 0;
  };
  return get_byte(prefix_bytes_) << 8U | get_byte(prefix_bytes_ + 1U);
}

std::size_t Page::find_lower_bound(std::string_view key) const {
  prefetch_search_keys();
  if (const int order = key.substr(0, prefix_bytes_).compare(get_prefix()); order != 0) {
    return order < 0 ? 0 : slots_.size();
  }
  const std::uint16_t head = get_key_head(key);
  std::size_t low = 0;
  // The step is a conditional move, because its direction is unpredictable.
  for (std::size_t count = slots_.size(); count > 0; count /= 2) {
    const EntrySlot slot = slots_[low + count / 2];
    bool is_below = slot.head < head;
    if (slot.head == head) {
      // The caller will probably read or change this entry.
      prefetch_entry(low + count / 2);
      is_below = read_cell(slot.offset).key < key;
    }
    low += is_below ? count - count / 2 : 0;
  }
  return low;
}

void Page::set_prefix(std::string_view first_key, std::string_view second_key) {
  first_key = first_key.substr(0, kMaxPrefixBytes);
  prefix_bytes_ = std::ranges::mismatch(first_key, second_key).in1 - first_key.begin();
  for (std::size_t index = 0; index < prefix_bytes_; ++index) {
    prefix_[index] = first_key[index];
  }
  for (EntrySlot& slot : slots_) {
    slot.head = get_key_head(read_cell(slot.offset).key);
  }
}

std::optional<std::uint16_t> Page::try_append_cell(Cell cell) {
  const CellHeader header{.key_bytes = static_cast<std::uint32_t>(cell.key.size()),
                          .stamp_bytes = static_cast<std::uint32_t>(cell.stamp.size()),
                          .value_bytes = static_cast<std::uint32_t>(cell.value.size())};
  const std::optional<std::uint16_t> offset = heap_->try_allocate(cell.get_bytes());
  if (!offset) return std::nullopt;
  char* address = heap_->get_address(*offset);
  std::memcpy(address, &header, sizeof(header));
  address = std::ranges::copy(cell.key, address + sizeof(header)).out;
  std::ranges::copy(cell.stamp, std::ranges::copy(cell.value, address).out);
  return offset;
}

std::uint16_t Page::append_cell(Cell cell) {
  std::optional<std::uint16_t> offset = try_append_cell(cell);
  if (!offset) {
    const boost::intrusive_ptr<CellHeap> old_heap = heap_;
    replace_heap(cell.get_bytes(), get_high_key());
    offset = try_append_cell(cell);
  }
  CHECK(offset);
  return *offset;
}

void Page::replace_heap(std::size_t spare_bytes, std::string_view high_key) {
  // The most memory goes to empty entries with the longest stamps, one of which is being replaced.
  static_assert(sizeof(CellHeap) +
                    (kCapacity / kEntryOverhead + 1) * (sizeof(CellHeader) + kMaxStampBytes) <=
                kMaxHeapBytes);
  prefetch();
  std::size_t heap_bytes = sizeof(CellHeap) + high_key.size();
  for (const EntrySlot& slot : slots_) {
    heap_bytes += read_cell(slot.offset).get_bytes();
  }
  heap_bytes = spare_bytes == 0 ? std::max(heap_bytes, kMinHeapBytes)
                                : std::max(heap_bytes + std::max(spare_bytes, kMinSpareBytes),
                                           kMinUpdatedHeapBytes);
  boost::intrusive_ptr<CellHeap> heap = CellHeap::create(
      std::min((heap_bytes + kHeapStepBytes - 1) / kHeapStepBytes * kHeapStepBytes, kMaxHeapBytes));
  std::size_t end_offset = heap->get_end_offset();
  const auto append = [&](const char* source, std::size_t byte_count) {
    std::copy_n(source, byte_count, heap->get_address(end_offset));
    return std::exchange(end_offset, end_offset + byte_count);
  };
  high_key_offset_ = append(high_key.data(), high_key.size());
  high_key_bytes_ = high_key.size();
  used_bytes_ = high_key.size();
  for (EntrySlot& slot : slots_) {
    const Cell cell = read_cell(slot.offset);
    slot.offset = append(heap_->get_address(slot.offset), cell.get_bytes());
    used_bytes_ += kEntryOverhead + cell.key.size() + cell.value.size();
  }
  heap->set_end_offset(end_offset);
  heap_ = std::move(heap);
}

void Page::format(std::uint8_t level, PageId right_sibling, std::string_view high_key) {
  level_ = level;
  truncate(0, right_sibling, high_key);
  has_pure_split_mark_ = false;
}

void Page::insert_entry(std::size_t index, std::string_view key, std::string_view value,
                        std::string_view encoded_stamp) {
  const std::uint16_t offset = append_cell({key, value, encoded_stamp});
  key = read_cell(offset).key;
  if (slots_.empty()) {
    set_prefix(key, key);
  } else if (!key.starts_with(get_prefix())) {
    set_prefix(get_prefix(), key);
  }
  slots_.insert(slots_.nth(index), EntrySlot{.offset = offset, .head = get_key_head(key)});
  used_bytes_ += kEntryOverhead + key.size() + value.size();
  newest_index_ = index;
}

void Page::erase_entry(std::size_t index) {
  used_bytes_ -= get_entry_bytes(index);
  slots_.erase(slots_.nth(index));
  if (newest_index_ != kNoIndex && index <= newest_index_) {
    newest_index_ = index == newest_index_ ? kNoIndex : newest_index_ - 1;
  }
}

void Page::patch_value(std::size_t index, std::size_t offset, std::string_view bytes) {
  if (bytes.empty()) return;
  EntrySlot& slot = slots_[index];
  if (heap_->is_shared(slot.offset)) {
    if (const std::optional<std::uint16_t> copy_offset = try_append_cell(read_cell(slot.offset))) {
      slot.offset = *copy_offset;
    } else {
      replace_heap(kMinSpareBytes, get_high_key());
    }
  }
  const std::size_t value_offset = slot.offset + sizeof(CellHeader) + get_key(index).size();
  std::ranges::copy(bytes, heap_->get_address(value_offset + offset));
}

void Page::record_use(std::size_t index, EntryUse use) {
  const std::uint16_t offset = slots_[index].offset;
  const Cell cell = read_cell(offset);
  EntryStamp stamp = decode_stamp(cell.stamp);
  stamp.record_use(use);
  const std::string encoded_stamp = encode_stamp(stamp);
  if (encoded_stamp.size() != cell.stamp.size() || heap_->is_shared(offset)) {
    slots_[index].offset = append_cell({cell.key, cell.value, encoded_stamp});
  } else {
    std::ranges::copy(encoded_stamp,
                      heap_->get_address(offset + cell.get_bytes() - cell.stamp.size()));
  }
}

void Page::truncate(std::size_t entry_count, PageId right_sibling, std::string_view high_key) {
  has_pure_split_mark_ = right_sibling == right_sibling_;
  right_sibling_ = right_sibling;
  slots_.resize(entry_count);
  replace_heap(/*spare_bytes=*/0, high_key);
  newest_index_ = entry_count == 0 ? kNoIndex : entry_count - 1;
  if (entry_count > 0) set_prefix(get_key(0), get_key(entry_count - 1));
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
