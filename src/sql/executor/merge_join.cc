#include "sql/executor/merge_join.h"

namespace quorate::executor {

using plan::JoinKind;

MergeJoin::MergeJoin(Frame& frame, const plan::Join& join)
    : frame_(frame),
      join_(join),
      key_types_(list_key_types(join)),
      left_rows_(frame),
      right_rows_(frame),
      group_(frame.memory, join.right_slots.size()),
      results_(frame) {}

Result<void> MergeJoin::add_right_row(Row key, Row row) {
  right_rows_.add_keys(key_types_, key);
  right_rows_.add_values(row);
  return right_rows_.finish_row();
}

Result<void> MergeJoin::add_unmatchable_right_row(Row row) {
  // No left key has this encoding, because they put NULLs last.
  right_rows_.add_key(key_types_[0], Value(), {.nulls_first = true});
  right_rows_.add_values(row);
  return right_rows_.finish_row();
}

Result<void> MergeJoin::add_left_row(Row key) {
  left_rows_.add_keys(key_types_, key);
  left_rows_.add_values(std::array{Value::from_integer(left_row_count_++)});
  left_rows_.add_slots(join_.left_slots);
  return left_rows_.finish_row();
}

Result<void> MergeJoin::sort_inputs() {
  TRY(left_rows_.sort_rows());
  TRY(right_rows_.sort_rows());
  has_right_row_ = TRY(right_rows_.advance());
  return {};
}

Result<bool> MergeJoin::advance() {
  while (!is_merged_) {
    if (!TRY(matcher_.advance(frame_, join_, *this))) {
      TRY(finish_merge());
    } else if (join_.is_ordered) {
      TRY(add_result(position_));
    } else {
      return true;
    }
  }
  if (!TRY(results_.advance())) return false;
  results_.store_slots(join_.left_slots);
  results_.store_slots(join_.right_slots);
  return true;
}

Result<bool> MergeJoin::advance_left() {
  if (!TRY(left_rows_.advance())) return false;
  const std::string_view key = left_rows_.get_encoded_key();
  if (group_key_ != key) TRY(load_group(key));
  position_ = left_rows_.load_value();
  left_rows_.store_slots(join_.left_slots);
  next_group_index_ = 0;
  return true;
}

Result<bool> MergeJoin::load_candidate() {
  if (next_group_index_ == group_.get_row_count()) return false;
  TRY(frame_.check_for_interrupt());
  frame_.store_slots(join_.right_slots, TRY(group_.read_row(next_group_index_++)));
  return true;
}

Result<void> MergeJoin::finish_merge() {
  is_merged_ = true;
  if (join_.kind == JoinKind::kFull) TRY(load_group(std::nullopt));
  left_rows_.clear();
  right_rows_.clear();
  group_.clear();
  return results_.sort_rows();
}

Result<void> MergeJoin::load_group(std::optional<std::string_view> key) {
  for (std::size_t index = 0; index < group_.get_row_count(); ++index) {
    if (group_matches_[index] || join_.kind != JoinKind::kFull) continue;
    frame_.store_slots(join_.right_slots, TRY(group_.read_row(index)));
    TRY(discard_right_row());
  }
  group_.clear();
  group_key_ = key;
  std::vector<Value> row;
  while (has_right_row_ && (!key || right_rows_.get_encoded_key() <= *key)) {
    right_rows_.store_slots(join_.right_slots);
    TRY(right_rows_.get_encoded_key() == key
            ? group_.append_row(frame_.load_slots(join_.right_slots, row))
            : discard_right_row());
    has_right_row_ = TRY(right_rows_.advance());
  }
  group_matches_.assign(group_.get_row_count(), false);
  return {};
}

Result<void> MergeJoin::discard_right_row() {
  if (join_.kind != JoinKind::kFull) return {};
  frame_.set_null(join_.left_slots);
  return add_result(Value::from_integer(left_row_count_));
}

Result<void> MergeJoin::add_result(const Value& position) {
  results_.add_key(TypeId::kInt8, position);
  results_.add_slots(join_.left_slots);
  results_.add_slots(join_.right_slots);
  return results_.finish_row();
}

std::vector<TypeId> list_key_types(const plan::Join& join) {
  std::vector<TypeId> types;
  types.reserve(join.keys.size());
  for (const plan::JoinKey& key : join.keys) {
    types.push_back(key.type);
  }
  return types;
}

}  // namespace quorate::executor
