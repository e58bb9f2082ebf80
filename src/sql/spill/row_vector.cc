#include "sql/spill/row_vector.h"

namespace quorate {

Result<void> RowVector::append_row(std::span<const Value> row) {
  const std::size_t chunk_index = row_count_++ / kChunkRowCount;
  if (chunk_index == chunks_.size()) {
    // Most buffers stay small, so the first chunk grows on demand.
    chunks_.emplace_back().reserve(chunk_index == 0 ? 0 : kChunkRowCount * width_);
  }
  std::vector<Value>& chunk = chunks_[chunk_index];
  for (const Value& value : row) {
    chunk.push_back(value);
  }
  // A row without columns is counted as one byte, so that the row count is bounded too.
  return memory_.add_bytes(get_memory_size(row) + 1);
}

void RowVector::clear() {
  if (row_count_ == 0) return;
  row_count_ = 0;
  chunks_.resize(1);
  clear_and_trim(chunks_[0]);
  memory_.release_all();
}

}  // namespace quorate
