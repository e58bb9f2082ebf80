#include "sql/catalog/trigger_queue.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "sql/catalog/catalog.h"

namespace quorate {

Result<void> TriggerQueue::add_call(const TriggerCall& call) {
  const std::size_t index = rows_.get_row_count();
  TRY(rows_.append_row(std::array<Value, kColumnCount>{
      Value::from_integer(call.table->id),
      Value::from_integer(call.trigger - call.table->triggers.data()),
      Value::from_integer(static_cast<std::int64_t>(call.event)), call.old_row, call.new_row,
      call.role_id ? Value::from_integer(*call.role_id) : Value()}));
  auto& ranges = position_.ranges;
  if (ranges.empty() || ranges.back().second != index) ranges.emplace_back(index, index);
  ++ranges.back().second;
  position_.table_ids.insert(call.table->id);
  return {};
}

Result<void> TriggerQueue::insert_call(const TriggerCall& call, std::size_t next_index) {
  auto& ranges = position_.ranges;
  const auto range = std::ranges::find_if(ranges, [&](const auto& candidate) {
    return candidate.first <= next_index && next_index < candidate.second;
  });
  if (range == ranges.end()) return add_call(call);
  std::vector later_ranges(range, ranges.end());
  later_ranges.front().first = range->second = next_index;
  ranges.erase(std::next(range), ranges.end());
  TRY(add_call(call));
  ranges.insert(ranges.end(), later_ranges.begin(), later_ranges.end());
  return {};
}

Result<void> TriggerQueue::add_transition_row(const TriggerCall& change) {
  const std::array row{change.old_row, change.new_row};
  return transition_rows_.try_emplace({change.table->id, change.event}, memory_, row.size())
      .first->second.append_row(row);
}

Result<void> TriggerQueue::take_calls(const Catalog& catalog,
                                      absl::FunctionRef<Result<void>(const TriggerCall&)> visit) {
  const Position position = std::exchange(position_, {});
  visited_positions_.push_back(&position);
  const absl::Cleanup end_visit = [this] { visited_positions_.pop_back(); };
  for (const auto& [begin_index, end_index] : position.ranges) {
    for (std::size_t index = begin_index; index < end_index; ++index) {
      const std::span<const Value> row = TRY(rows_.read_row(index));
      const auto* table =
          catalog.find_object<TableSchema>(static_cast<ObjectId>(row[kTableId].get_integer()));
      CHECK(table != nullptr, "table {} has a queued trigger, but does not exist",
            row[kTableId].get_integer());
      const auto event = static_cast<TriggerEvent>(row[kEvent].get_integer());
      const auto transition = transition_rows_.find({table->id, event});
      std::optional<ObjectId> role_id;
      if (!row[kRoleId].is_null()) role_id = static_cast<ObjectId>(row[kRoleId].get_integer());
      TRY(visit(
          {.table = table,
           .trigger = &table->triggers.at(row[kTriggerIndex].get_integer()),
           .event = event,
           .old_row = row[kOldRow],
           .new_row = row[kNewRow],
           .transition_rows = transition == transition_rows_.end() ? nullptr : &transition->second,
           .role_id = role_id}));
    }
  }
  return {};
}

std::set<ObjectId> TriggerQueue::list_table_ids() const {
  std::set<ObjectId> ids = position_.table_ids;
  for (const Position* position : visited_positions_) {
    ids.insert(position->table_ids.begin(), position->table_ids.end());
  }
  return ids;
}

}  // namespace quorate
