#include "sql/context/deferred_checks.h"

namespace quorate {
namespace {

enum Column : std::uint8_t {
  kKind,
  kTableId,
  kForeignKeyId,
  kKey,
  kChildTree,
  kChildRowKey,
  kColumnCount
};

DeferredCheck decode_check(std::span<const Value> row) {
  return {.kind = static_cast<ForeignKeyEvent::Kind>(row[kKind].get_integer()),
          .table_id = static_cast<ObjectId>(row[kTableId].get_integer()),
          .foreign_key_id = static_cast<ObjectId>(row[kForeignKeyId].get_integer()),
          .key = {row[kKey].get_array().begin(), row[kKey].get_array().end()},
          .child_tree = static_cast<TreeId>(row[kChildTree].get_integer()),
          .child_row_key = std::string(row[kChildRowKey].get_string())};
}

}  // namespace

DeferredChecks::Storage::Storage(const MemoryLimits& memory_limits)
    : limits(memory_limits), rows(memory, kColumnCount) {}

Result<void> DeferredChecks::add_check(const StatementContext& context, DeferredCheck check) {
  if (!storage_) storage_ = std::make_unique<Storage>(context.get_memory_limits(MemoryUse::kQuery));
  const std::size_t index = get_added_count();
  TRY(storage_->rows.append_row(std::array<Value, kColumnCount>{
      Value::from_integer(static_cast<std::int64_t>(check.kind)),
      Value::from_integer(check.table_id), Value::from_integer(check.foreign_key_id),
      Value::from_array(std::move(check.key)),
      Value::from_integer(static_cast<std::int64_t>(check.child_tree)),
      Value::from_string(check.child_row_key)}));
  auto& ranges = storage_->live_ranges;
  if (ranges.empty() || ranges.back().second != index) ranges.emplace_back(index, index);
  ++ranges.back().second;
  return {};
}

Result<void> DeferredChecks::visit_checks(
    const StatementContext& context,
    absl::FunctionRef<Result<void>(const DeferredCheck&)> visit) const {
  if (!storage_) return {};
  for (const auto& [begin_index, end_index] : storage_->live_ranges) {
    for (std::size_t index = begin_index; index < end_index; ++index) {
      TRY(context.transaction->check_for_interrupt());
      TRY(visit(decode_check(TRY(storage_->rows.read_row(index)))));
    }
  }
  return {};
}

void DeferredChecks::roll_back_to(std::size_t added_count) {
  if (!storage_) return;
  auto& ranges = storage_->live_ranges;
  while (!ranges.empty() && ranges.back().first >= added_count) {
    ranges.pop_back();
  }
  if (!ranges.empty()) ranges.back().second = std::min(ranges.back().second, added_count);
}

}  // namespace quorate
