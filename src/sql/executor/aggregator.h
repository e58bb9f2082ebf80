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
  // The states of the groups count for group_memory.
  Aggregator(Frame& frame, MemoryAccount& group_memory, const plan::AggregateCall& call);

  // Groups are numbered from 0.
  Result<void> add_group();

  // Adds the row that is in the slots.
  Result<void> add_row(std::size_t group_index) {
    if (!direct_arguments_) return evaluate_and_add_row(group_index);
    return accumulators_[group_index]->add_row(
        {*direct_arguments_, call_.aggregate, frame_.context->evaluation});
  }

  // For a call with DISTINCT or ORDER BY, this must come between the last add_row and store_result.
  Result<void> finish_input();

  // Writes the slot of the call.
  [[nodiscard]] Result<void> store_result(std::size_t group_index) const;

  // Removes all groups.
  void clear();

 private:
  Result<void> evaluate_and_add_row(std::size_t group_index);

  // These three take the row from row_.
  Result<void> add_row_if_distinct(KeyTable& distinct_keys);
  Result<void> add_distinct_row();
  Result<void> accumulate_row();

  Result<void> accumulate(std::size_t group_index, Row arguments);

  Frame& frame_;
  const plan::AggregateCall& call_;
  bool collects_input_;
  // The slots of the arguments, if the accumulators take them as they are for every row.
  std::optional<Row> direct_arguments_;
  std::vector<std::unique_ptr<Accumulator>> accumulators_;
  MemoryAccount memory_;
  // The arguments, the group index, then the values of ORDER BY.
  std::vector<Value> row_;
  // Of the arguments and the group index, which are the key for DISTINCT.
  std::vector<TypeId> key_types_;
  std::optional<KeyTable> distinct_keys_;
  // Once distinct_keys_ is full, the rows whose keys it lacks.
  std::optional<Sorter> overflow_rows_;
  std::optional<Sorter> ordered_rows_;
};

}  // namespace quorate::executor
