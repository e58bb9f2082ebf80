#include "sql/session/plan_properties.h"

#include <algorithm>

#include "sql/catalog/system_objects.h"
#include "sql/plan/traversal.h"

namespace quorate {
namespace {

void visit_queries(const Plan& plan, absl::FunctionRef<void(const plan::Query&)> visit) {
  visit(plan.query);
  std::ranges::for_each(plan.subqueries, visit);
  std::ranges::for_each(plan.common_tables, visit, &plan::CommonTable::query);
}

bool is_volatile_system_call(const plan::Expression& expression) {
  const auto* call = expression.get_if<plan::SystemCall>();
  return call != nullptr && call->function->is_volatile;
}

bool has_table_scan(const Plan& plan, absl::FunctionRef<bool(const plan::TableScan&)> predicate) {
  bool has_scan = false;
  visit_queries(plan, [&](const plan::Query& query) {
    plan::visit_nodes(query.root, [&](const plan::Node& node) {
      const auto* scan = node.get_if<plan::TableScan>();
      has_scan = has_scan || (scan != nullptr && predicate(*scan));
    });
  });
  return has_scan;
}

}  // namespace

bool calls_volatile_system_function(const Plan& plan) {
  bool has_call = false;
  const auto find_call = [&](const plan::Expression& expression) {
    has_call = has_call || plan::contains_expression(expression, is_volatile_system_call);
  };
  visit_queries(plan, [&](const plan::Query& query) {
    std::ranges::for_each(query.outputs, find_call);
    plan::visit_nodes(query.root,
                      [&](const plan::Node& node) { plan::visit_expressions(node, find_call); });
  });
  return has_call;
}

bool scans_table(const Plan& plan, absl::FunctionRef<bool(const TableSchema&)> predicate) {
  return has_table_scan(plan, [&](const plan::TableScan& scan) { return predicate(*scan.table); });
}

bool skips_locked_rows(const Plan& plan) {
  return has_table_scan(plan, [](const plan::TableScan& scan) { return scan.skips_locked_rows; });
}

}  // namespace quorate
