#pragma once

#include <cstddef>
#include <vector>

#include "sql/spill/memory_account.h"

namespace quorate::executor {

// Limits the memory of the large values in slots and intermediate results, which no operator's
// account counts.
class LargeValues {
 public:
  // limits must outlive this object.
  explicit LargeValues(const MemoryLimits& limits) : memory_(limits) {}

  // Takes a value that was just computed or read. It counts until its last copy is destroyed.
  Result<void> track_value(const Value& value) {
    return value.has_copies() || value.get_heap_size() < kMinTrackedBytes ? Result<void>()
                                                                          : add_value(value);
  }

  void clear() {
    values_.clear();
    memory_.release_all();
  }

 private:
  static constexpr std::size_t kMinTrackedBytes = std::size_t{64} << 10U;

  Result<void> add_value(const Value& value);

  MemoryAccount memory_;
  std::vector<Value> values_;
};

}  // namespace quorate::executor
