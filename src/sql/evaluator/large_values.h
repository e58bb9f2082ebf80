#pragma once

#include <cstddef>
#include <vector>

#include "sql/catalog/statement_frame.h"
#include "sql/spill/memory_account.h"

namespace quorate::executor {

// Limits the memory of the large values in slots and intermediate results, which no operator's
// account counts.
class LargeValues {
 public:
  // limits must outlive this object.
  explicit LargeValues(const MemoryLimits& limits) : memory_(limits) {}

  // Takes a value that was just computed or read. It counts until its last copy is destroyed.
  // Smaller values count in a deeply nested statement, because each level can hold many.
  Result<void> track_value(const Value& value, const StatementFrame& statement) {
    const std::size_t byte_count = value.has_copies() ? 0 : value.get_heap_size();
    return byte_count < kMinNestedBytes ? Result<void>() : add_value(value, byte_count, statement);
  }

  void clear() {
    values_.clear();
    next_sweep_count_ = 0;
    memory_.release_all();
  }

 private:
  static constexpr std::size_t kMinTrackedBytes = std::size_t{64} << 10U;
  static constexpr std::size_t kMinNestedBytes = 256;

  Result<void> add_value(const Value& value, std::size_t byte_count,
                         const StatementFrame& statement);

  MemoryAccount memory_;
  std::vector<Value> values_;
  // The size of values_ at which even a small value starts a search for unused ones.
  std::size_t next_sweep_count_ = 0;
};

}  // namespace quorate::executor
