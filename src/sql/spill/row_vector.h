#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "sql/spill/memory_account.h"

namespace quorate {

// A sequence of rows of one width, in memory. It grows in chunks, so no append copies many rows.
class RowVector {
 public:
  RowVector(MemoryAccount& memory, std::size_t width)
      : memory_(memory.create_child()), width_(width) {}

  // Invalidates the results of get_row.
  Result<void> append_row(std::span<const Value> row);

  [[nodiscard]] std::span<const Value> get_row(std::size_t index) const {
    return std::span(chunks_[index / kChunkRowCount])
        .subspan(index % kChunkRowCount * width_, width_);
  }

  [[nodiscard]] std::size_t get_row_count() const { return row_count_; }
  [[nodiscard]] bool is_full() const { return memory_.is_full(); }

  void clear();

 private:
  static constexpr std::size_t kChunkRowCount = 512;

  MemoryAccount memory_;
  std::size_t width_;
  std::size_t row_count_ = 0;
  std::vector<std::vector<Value>> chunks_;
};

}  // namespace quorate
