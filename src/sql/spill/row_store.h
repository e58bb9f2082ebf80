#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "sql/spill/row_vector.h"
#include "sql/spill/spill_file.h"

namespace quorate {

// A sequence of rows of one width that keeps its first rows in memory, and the others in a
// temporary file. Reading is fast for a few interleaved sequential readers.
class RowStore {
 public:
  RowStore(MemoryAccount& memory, std::size_t width)
      : width_(width), first_rows_(memory, width), file_(memory) {}

  Result<void> append_row(std::span<const Value> row);

  // The result is valid until the next call on this store.
  Result<std::span<const Value>> read_row(std::size_t index) {
    if (index < first_rows_.get_row_count()) return first_rows_.get_row(index);
    return read_later_row(index);
  }

  [[nodiscard]] std::size_t get_row_count() const { return row_count_; }

  void clear() {
    if (row_count_ > 0) discard_rows();
  }

 private:
  // Consecutive rows.
  struct RowGroup {
    std::size_t first_index = 0;
    std::size_t row_count = 0;
    std::vector<Value> values;
  };

  struct SpilledGroup {
    std::size_t first_index = 0;
    std::size_t row_count = 0;
    SpillFile::Block block;
  };

  void discard_rows();
  Result<void> spill_last_group();
  Result<std::span<const Value>> read_later_row(std::size_t index);
  // Moves the group with the row to the front of cached_groups_.
  Result<void> load_group(std::size_t index);

  std::size_t width_;
  std::size_t row_count_ = 0;
  // The rows are those of first_rows_, then of spilled_groups_, then of last_group_.
  RowVector first_rows_;
  std::vector<SpilledGroup> spilled_groups_;
  RowGroup last_group_;
  std::size_t last_group_bytes_ = 0;
  SpillFile file_;
  // The most recently used comes first.
  std::vector<RowGroup> cached_groups_;
};

}  // namespace quorate
