#include "sql/executor/frame.h"

#include "sql/executor/common_table.h"
#include "sql/executor/subquery.h"

namespace quorate::executor {

Frame::Frame(const Plan& executed_plan)
    : plan(executed_plan),
      subqueries_(plan.subqueries.size()),
      common_tables_(plan.common_tables.size()) {
  slots.resize(plan.slot_count);
  cached_values.resize(plan.cached_value_count);
  if (plan.explain_mode == ExplainMode::kAnalyze) statistics = std::make_unique<PlanStatistics>();
}

Frame::~Frame() = default;

Result<Value> Frame::evaluate_subquery(const plan::SubqueryReference& reference,
                                       std::span<const Value> operands) {
  return get_subquery(reference.index).evaluate(reference, operands);
}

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

void Frame::reset() {
  for (const std::unique_ptr<Subquery>& subquery : subqueries_) {
    if (subquery) subquery->close();
  }
  for (const std::unique_ptr<CommonTable>& table : common_tables_) {
    if (table) table->close();
  }
  clear_values();
  initial_catalog.reset();
  scan_cost = 0;
  if (statistics) statistics->clear();
  clear_and_trim(write_runs);
  if (written_keys) written_keys->clear();
  clear_and_trim(key_runs);
  active_queries = {nullptr};
}

ColumnList::ColumnList(std::span<const plan::Column> columns) {
  for (const plan::Column& column : columns) {
    slots.push_back(column.slot);
    types.push_back(column.type);
  }
}

}  // namespace quorate::executor
