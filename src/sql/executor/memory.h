#pragma once

#include <cstddef>
#include <span>

#include "base/result.h"
#include "types/value.h"

namespace quorate::executor {

// The memory of one execution.
struct MemoryBudget {
  std::size_t limit_bytes = 0;
  std::size_t used_bytes = 0;
};

// One data structure's share of a MemoryBudget, which must outlive it.
class MemoryReservation {
 public:
  explicit MemoryReservation(MemoryBudget& budget) : budget_(budget) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { release_all(); }

  Result<void> add_bytes(std::size_t byte_count) {
    reserved_bytes_ += byte_count;
    budget_.used_bytes += byte_count;
    if (budget_.used_bytes <= budget_.limit_bytes) [[likely]] {
      return {};
    }
    Failure failure = make_error(ErrorCode::kOutOfMemory,
                                 "statement needs more than {} bytes for sorts, hash tables and "
                                 "buffered rows",
                                 budget_.limit_bytes);
    failure.value()->hint = "Process fewer rows, or add an index for the order, grouping or join.";
    return failure;
  }

  void release_bytes(std::size_t byte_count) {
    reserved_bytes_ -= byte_count;
    budget_.used_bytes -= byte_count;
  }

  void release_all() { release_bytes(reserved_bytes_); }

 private:
  MemoryBudget& budget_;
  std::size_t reserved_bytes_ = 0;
};

[[nodiscard]] inline std::size_t get_memory_size(std::span<const Value> values) {
  std::size_t byte_count = values.size_bytes();
  for (const Value& value : values) {
    byte_count += value.get_heap_size();
  }
  return byte_count;
}

// Empties elements. A pooled execution keeps small allocations, but not large ones.
template <typename Container>
void clear_and_trim(Container& elements) {
  constexpr std::size_t kMaxKeptCapacity = 256;
  if (elements.capacity() > kMaxKeptCapacity) {
    elements = Container();
  } else {
    elements.clear();
  }
}

}  // namespace quorate::executor
