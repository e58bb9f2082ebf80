#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sql/executor/frame.h"
#include "sql/executor/sorter.h"

namespace quorate::executor {

// Computes one aggregate call for any number of groups, applying its FILTER, DISTINCT and ORDER BY.
class Aggregator {
 public:
  Aggregator(Frame& frame, const plan::AggregateCall& call);

  // Groups are numbered from 0.
  Result<void> add_group();

  // Adds the row that is in the slots.
  Result<void> add_row(std::size_t group_index);

  // For a call with ORDER BY, this must come between the last add_row and store_result.
  Result<void> finish_input();

  // Writes the slot of the call.
  [[nodiscard]] Result<void> store_result(std::size_t group_index) const;

  // Removes all groups.
  void clear();

 private:
  Result<void> accumulate(std::size_t group_index, Row arguments);

  Frame& frame_;
  const plan::AggregateCall& call_;
  bool collects_input_;
  std::vector<std::unique_ptr<Accumulator>> accumulators_;
  MemoryReservation reservation_;
  // The arguments, then the group index. The next two hold rows of this form.
  std::vector<Value> row_;
  std::optional<KeyTable> distinct_rows_;
  std::optional<Sorter> sorter_;
};

}  // namespace quorate::executor
