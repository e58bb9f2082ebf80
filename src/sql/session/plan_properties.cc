#include "sql/session/plan_properties.h"

#include <absl/strings/match.h>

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

template <typename Body>
std::vector<const Body*> list_nodes(const Plan& plan) {
  std::vector<const Body*> nodes;
  visit_queries(plan, [&](const plan::Query& query) {
    plan::visit_nodes(query.root, [&](const plan::Node& node) {
      if (const auto* body = node.get_if<Body>()) nodes.push_back(body);
    });
  });
  return nodes;
}

bool calls_system_function(const Plan& plan,
                           absl::FunctionRef<bool(const SystemFunction&)> predicate) {
  const auto is_matching_call = [&](const plan::Expression& expression) {
    const auto* call = expression.get_if<plan::SystemCall>();
    return call != nullptr && predicate(*call->function);
  };
  bool has_call = false;
  const auto find_call = [&](const plan::Expression& expression) {
    has_call = has_call || plan::contains_expression(expression, is_matching_call);
  };
  visit_queries(plan, [&](const plan::Query& query) {
    std::ranges::for_each(query.outputs, find_call);
    plan::visit_nodes(query.root,
                      [&](const plan::Node& node) { plan::visit_expressions(node, find_call); });
  });
  return has_call;
}

}  // namespace

bool calls_volatile_system_function(const Plan& plan) {
  return calls_system_function(plan,
                               [](const SystemFunction& function) { return function.is_volatile; });
}

bool scans_virtual_table(const Plan& plan) {
  return !list_nodes<plan::VirtualScan>(plan).empty();
}

bool assigns_transaction_id(const Plan& plan) {
  return calls_system_function(plan, [](const SystemFunction& function) {
    return function.name == "pg_current_xact_id" || function.name == "txid_current";
  });
}

std::vector<const TableSchema*> list_scanned_tables(const Plan& plan) {
  std::vector<const TableSchema*> tables;
  std::ranges::transform(list_nodes<plan::TableScan>(plan), std::back_inserter(tables),
                         &plan::TableScan::table);
  return tables;
}

bool skips_locked_rows(const Plan& plan) {
  return std::ranges::any_of(list_nodes<plan::TableScan>(plan),
                             &plan::TableScan::skips_locked_rows);
}

}  // namespace quorate
