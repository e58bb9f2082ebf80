#pragma once

#include <atomic>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <cstddef>
#include <cstdint>
#include <new>
#include <optional>

#include "page/page_threading.h"

namespace quorate {

// Append-only memory for the entries of a page. The versions of the page share it, so a new version
// costs only the bytes that it adds. Thread-safe, subject to PageThreading.
class CellHeap {
 public:
  // allocation_bytes includes this header, and is below 64 KiB.
  static boost::intrusive_ptr<CellHeap> create(std::size_t allocation_bytes) {
    return {new (::operator new(allocation_bytes)) CellHeap(allocation_bytes), /*add_ref=*/false};
  }

  // Offsets count from the start of the allocation.
  [[nodiscard]] char* get_address(std::size_t offset) {
    return reinterpret_cast<char*>(this) + offset;
  }

  [[nodiscard]] std::size_t get_allocation_bytes() const { return allocation_bytes_; }
  [[nodiscard]] std::size_t get_end_offset() const { return end_; }

  // Allocates everything below offset. Requires that the heap is not shared.
  void set_end_offset(std::size_t offset) { end_.store(offset, std::memory_order_relaxed); }

  // Returns the offset of byte_count new bytes, unless fewer are free.
  std::optional<std::uint16_t> try_allocate(std::size_t byte_count) {
    const bool is_exclusive = !PageThreading::is_concurrent() || reference_count_ == 1;
    for (std::uint16_t offset = end_; offset + byte_count <= allocation_bytes_;) {
      if (is_exclusive) set_end_offset(offset + byte_count);
      if (is_exclusive || end_.compare_exchange_weak(offset, offset + byte_count)) return offset;
    }
    return std::nullopt;
  }

  // Call when a version is copied.
  void mark_shared() {
    const std::uint16_t end = end_;
    if (!PageThreading::is_concurrent()) shared_end_.store(end, std::memory_order_relaxed);
    std::uint16_t shared_end = shared_end_;
    while (shared_end < end && !shared_end_.compare_exchange_weak(shared_end, end)) {
    }
  }

  // Returns whether a version other than the caller may refer to the caller's cell at offset.
  [[nodiscard]] bool is_shared(std::size_t offset) const {
    return reference_count_ > 1 && offset < shared_end_;
  }

 private:
  explicit CellHeap(std::size_t allocation_bytes) : allocation_bytes_(allocation_bytes) {}

  friend void intrusive_ptr_add_ref(CellHeap* heap) {
    PageReferenceCounter::increment(heap->reference_count_);
  }
  friend void intrusive_ptr_release(CellHeap* heap) {
    if (PageReferenceCounter::decrement(heap->reference_count_) == 0) {
      ::operator delete(heap, heap->get_allocation_bytes());
    }
  }

  std::atomic<std::uint32_t> reference_count_ = 1;
  std::uint16_t allocation_bytes_;
  std::atomic<std::uint16_t> end_ = sizeof(CellHeap);
  // Each cell from here on was added since the last copy, so only its author refers to it.
  std::atomic<std::uint16_t> shared_end_ = 0;
};

}  // namespace quorate
