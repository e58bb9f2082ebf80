#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "sql/executor/memory.h"

namespace quorate::executor {

using Row = std::span<const Value>;

// A sequence of rows of one width. It grows in chunks, so no append copies many rows.
class RowBuffer {
 public:
  RowBuffer(MemoryBudget& budget, std::size_t width) : reservation_(budget), width_(width) {}

  // Invalidates the results of get_row.
  Result<void> append_row(Row row);
  Result<void> replace_row(std::size_t index, Row row);

  [[nodiscard]] Row get_row(std::size_t index) const {
    return Row(chunks_[index / kChunkRowCount]).subspan(index % kChunkRowCount * width_, width_);
  }

  [[nodiscard]] std::size_t get_row_count() const { return row_count_; }

  void clear();

 private:
  static constexpr std::size_t kChunkRowCount = 512;

  MemoryReservation reservation_;
  std::size_t width_;
  std::size_t row_count_ = 0;
  std::vector<std::vector<Value>> chunks_;
};

}  // namespace quorate::executor
