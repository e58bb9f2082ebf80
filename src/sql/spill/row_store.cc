#include "sql/spill/row_store.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::size_t kMaxCachedGroupCount = 8;

}  // namespace

Result<void> RowStore::append_row(std::span<const Value> row) {
  const std::size_t index = row_count_++;
  if (index == first_rows_.get_row_count() && !first_rows_.is_full()) {
    return first_rows_.append_row(row);
  }
  if (last_group_.row_count++ == 0) last_group_.first_index = index;
  last_group_.values.insert(last_group_.values.end(), row.begin(), row.end());
  last_group_bytes_ += get_memory_size(row);
  return last_group_bytes_ < file_.get_block_bytes() ? Result<void>() : spill_last_group();
}

Result<void> RowStore::spill_last_group() {
  std::string bytes;
  for (const Value& value : last_group_.values) {
    value.serialize(bytes);
  }
  spilled_groups_.push_back(
      {last_group_.first_index, last_group_.row_count, TRY(file_.append_block(bytes))});
  last_group_.row_count = 0;
  last_group_.values.clear();
  last_group_bytes_ = 0;
  return {};
}

Result<std::span<const Value>> RowStore::read_later_row(std::size_t index) {
  const bool is_spilled = index < row_count_ - last_group_.row_count;
  if (is_spilled) TRY(load_group(index));
  const RowGroup& group = is_spilled ? cached_groups_.front() : last_group_;
  return std::span(group.values).subspan((index - group.first_index) * width_, width_);
}

Result<void> RowStore::load_group(std::size_t index) {
  const auto cached = std::ranges::find_if(cached_groups_, [&](const RowGroup& group) {
    return index >= group.first_index && index < group.first_index + group.row_count;
  });
  if (cached != cached_groups_.end()) {
    std::rotate(cached_groups_.begin(), cached, cached + 1);
    return {};
  }
  const SpilledGroup& spilled =
      *(std::ranges::upper_bound(spilled_groups_, index, {}, &SpilledGroup::first_index) - 1);
  const std::string bytes = TRY(file_.read_block(spilled.block));
  RowGroup group{spilled.first_index, spilled.row_count,
                 std::vector<Value>(spilled.row_count * width_)};
  std::string_view remainder = bytes;
  for (Value& value : group.values) {
    value.deserialize(remainder);
  }
  if (cached_groups_.size() == kMaxCachedGroupCount) cached_groups_.pop_back();
  cached_groups_.insert(cached_groups_.begin(), std::move(group));
  return {};
}

void RowStore::discard_rows() {
  if (row_count_ > first_rows_.get_row_count()) {
    clear_and_trim(spilled_groups_);
    last_group_ = {};
    last_group_bytes_ = 0;
    file_.clear();
    cached_groups_.clear();
  }
  row_count_ = 0;
  first_rows_.clear();
}

}  // namespace quorate
