#include "sql/executor/frame.h"

#include <algorithm>

#include "sql/executor/common_table.h"
#include "sql/executor/subquery.h"
#include "sql/plan/yield.h"
#include "types/size_limits.h"

namespace quorate::executor {

Frame::Frame(const Plan& executed_plan)
    : plan(executed_plan),

      slots(plan.slot_count),
      cached_values(plan.cached_value_count),
      subqueries_(plan.subqueries.size()),
      common_tables_(plan.common_tables.size()) {
  if (plan.explain_mode == ExplainMode::kAnalyze) statistics = std::make_unique<PlanStatistics>();
}

Frame::~Frame() = default;

Subquery& Frame::get_subquery(std::uint32_t index) {
  std::unique_ptr<Subquery>& subquery = subqueries_[index];
  if (!subquery) subquery = std::make_unique<Subquery>(*this, plan.subqueries[index]);
  return *subquery;
}

CommonTable& Frame::get_common_table(std::uint32_t index) {
  std::unique_ptr<CommonTable>& table = common_tables_[index];
  if (!table) table = std::make_unique<CommonTable>(*this, plan.common_tables[index].query);
  return *table;
}

Result<void> Frame::end_time_slice(std::size_t row_bytes) {
  TRY(check_row_size(row_bytes));
  processed_bytes_ = 0;
  return yield_statement(*context);
}

void Frame::reset() {
  for (const std::unique_ptr<Subquery>& subquery : subqueries_) {
    if (subquery) subquery->close();
  }
  for (const std::unique_ptr<CommonTable>& table : common_tables_) {
    if (table) table->close();
  }
  for (Value& value : slots) {
    value = Value();
  }
  parameters.clear();
  processed_bytes_ = 0;
  large_values_.clear();
  std::ranges::fill(cached_values, std::nullopt);
  if (statistics) statistics->clear();
  clear_and_trim(write_runs);
  if (written_keys) written_keys->clear();
}

ColumnList::ColumnList(std::span<const plan::Column> columns) {
  for (const plan::Column& column : columns) {
    slots.push_back(column.slot);
    types.push_back(column.type);
  }
}

}  // namespace quorate::executor
