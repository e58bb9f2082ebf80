#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <cstddef>
#include <cstdint>
#include <new>

namespace quorate {

// Append-only memory for the entries of a page. The versions of the page share it, so a new version
// costs only the bytes that it adds. Belongs to one thread.
class CellHeap {
 public:
  // allocation_bytes includes this header, and is below 64 KiB.
  static boost::intrusive_ptr<CellHeap> create(std::size_t allocation_bytes) {
    return new (::operator new(allocation_bytes)) CellHeap(allocation_bytes);
  }

  // Offsets count from the start of the allocation.
  [[nodiscard]] char* get_address(std::size_t offset) {
    return reinterpret_cast<char*>(this) + offset;
  }

  [[nodiscard]] std::size_t get_allocation_bytes() const { return allocation_bytes_; }
  [[nodiscard]] std::size_t get_end_offset() const { return end_; }
  [[nodiscard]] std::size_t get_free_bytes() const { return allocation_bytes_ - end_; }

  // Returns the offset of byte_count new bytes. Requires that many free bytes.
  std::uint16_t allocate(std::size_t byte_count) {
    const std::uint16_t offset = end_;
    end_ += byte_count;
    return offset;
  }

  // Call when a version is copied.
  void mark_shared() { shared_end_ = end_; }

  // Returns whether a version other than the caller may refer to the caller's cell at offset.
  [[nodiscard]] bool is_shared(std::size_t offset) const {
    return reference_count_ > 1 && offset < shared_end_;
  }

 private:
  explicit CellHeap(std::size_t allocation_bytes) : allocation_bytes_(allocation_bytes) {}

  friend void intrusive_ptr_add_ref(CellHeap* heap) { ++heap->reference_count_; }
  friend void intrusive_ptr_release(CellHeap* heap) {
    if (--heap->reference_count_ == 0) ::operator delete(heap, heap->get_allocation_bytes());
  }

  std::uint32_t reference_count_ = 0;
  std::uint16_t allocation_bytes_;
  std::uint16_t end_ = sizeof(CellHeap);
  // Each cell from here on was added since the last copy, so only its author refers to it.
  std::uint16_t shared_end_ = 0;
};

}  // namespace quorate
