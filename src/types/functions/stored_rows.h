#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "types/function.h"

namespace quorate {

// Returns rows that were computed in advance.
class StoredRows final : public RowGenerator {
 public:
  // values holds the rows one after another.
  explicit StoredRows(std::vector<Value> values) : values_(std::move(values)) {}

  Result<bool> generate_row(std::span<Value> row) override {
    if (next_index_ == values_.size()) return false;
    for (Value& column : row) {
      column = std::move(values_[next_index_++]);
    }
    return true;
  }

 private:
  std::vector<Value> values_;
  std::size_t next_index_ = 0;
};

// Makes a set-returning function of a function that returns an array.
template <FunctionPointer kFunction>
Result<std::unique_ptr<RowGenerator>> list_result_elements(const Call& call) {
  const Value array = TRY(kFunction(call));
  return std::make_unique<StoredRows>(
      std::vector(array.get_array().begin(), array.get_array().end()));
}

}  // namespace quorate
