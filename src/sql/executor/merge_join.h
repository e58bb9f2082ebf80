#pragma once

#include <string>
#include <vector>

#include "sql/executor/join_matcher.h"
#include "sql/executor/sorter.h"
#include "sql/spill/row_store.h"

namespace quorate::executor {

// Takes over from a hash join whose right input does not fit in memory. It sorts both inputs by
// their keys and merges them. For Join::is_ordered, it sorts the result back into the order of the
// left input.
class MergeJoin {
 public:
  MergeJoin(Frame& frame, const plan::Join& join);

  // row has the values of Join::right_slots.
  Result<void> add_right_row(Row key, Row row);
  // For a full join, adds a row whose key has a NULL.
  Result<void> add_unmatchable_right_row(Row row);
  // Adds the row that is in the slots.
  Result<void> add_left_row(Row key);

  // Must come between the last added row and the first advance.
  Result<void> sort_inputs();

  // Writes the first or next result row to the slots. Returns false at the end.
  Result<bool> advance();

 private:
  friend JoinMatcher;

  Result<bool> advance_left();
  Result<bool> load_candidate();
  void mark_match() { group_matches_[next_group_index_ - 1] = true; }

  Result<void> finish_merge();
  // Fills group_ with the right rows that have key, or with none if key is absent. Discards all
  // earlier right rows.
  Result<void> load_group(std::optional<std::string_view> key);
  // The slots hold a right row that has matched no left row.
  Result<void> discard_right_row();
  Result<void> add_result(const Value& position);

  Frame& frame_;
  const plan::Join& join_;
  std::vector<TypeId> key_types_;
  // Each row starts with its position in the input.
  Sorter left_rows_;
  std::int64_t left_row_count_ = 0;
  Sorter right_rows_;
  bool has_right_row_ = false;

  // Of the current left row.
  Value position_;
  JoinMatcher matcher_;
  std::size_t next_group_index_ = 0;

  // The right rows with group_key_, and which of them have matched.
  std::optional<std::string> group_key_;
  RowStore group_;
  std::vector<bool> group_matches_;

  bool is_merged_ = false;
  // By position: the unmatched right rows of a full join, and all rows for Join::is_ordered.
  Sorter results_;
};

[[nodiscard]] std::vector<TypeId> list_key_types(const plan::Join& join);

}  // namespace quorate::executor
