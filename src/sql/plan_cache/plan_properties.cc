#include "sql/plan_cache/plan_properties.h"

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

bool has_expression(const Plan& plan, absl::FunctionRef<bool(const plan::Expression&)> predicate) {
  bool has_match = false;
  const auto find_match = [&](const plan::Expression& expression) {
    has_match = has_match || plan::contains_expression(expression, predicate);
  };
  visit_queries(plan, [&](const plan::Query& query) {
    std::ranges::for_each(query.outputs, find_match);
    plan::visit_nodes(query.root,
                      [&](const plan::Node& node) { plan::visit_expressions(node, find_match); });
  });
  return has_match;
}

bool calls_system_function(const Plan& plan,
                           absl::FunctionRef<bool(const SystemFunction&)> predicate) {
  return has_expression(plan, [&](const plan::Expression& expression) {
    const auto* call = expression.get_if<plan::SystemCall>();
    return call != nullptr && predicate(*call->function);
  });
}

bool is_current_setting(const SystemFunction& function) {
  return function.name == "current_setting";
}

// Ignores the operands of expression.
void add_setting_reads(const plan::Expression& expression, SettingReads& reads) {
  if (const auto* call = expression.get_if<plan::FunctionCall>()) {
    if (call->function->volatility == Volatility::kStable && !expression.operands.empty()) {
      reads.names.insert(
          {"DateStyle", "extra_float_digits", "IntervalStyle", "search_path", "TimeZone"});
    }
    return;
  }
  const auto* call = expression.get_if<plan::SystemCall>();
  if (call == nullptr || call->function->is_volatile) return;
  if (!is_current_setting(*call->function)) {
    reads.names.insert("search_path");
  } else if (const auto* name = expression.operands[0].get_if<plan::Constant>();
             name != nullptr && !name->value.is_null()) {
    reads.names.emplace(name->value.get_string());
  } else {
    reads.has_computed_name = true;
  }
}

}  // namespace

bool calls_volatile_system_function(const Plan& plan) {
  return calls_system_function(plan,
                               [](const SystemFunction& function) { return function.is_volatile; });
}

bool calls_modifying_function(const Plan& plan) {
  return calls_system_function(
      plan, [](const SystemFunction& function) { return function.is_modifying; });
}

bool calls_current_setting(const Plan& plan) {
  return calls_system_function(plan, is_current_setting);
}

SettingReads list_setting_reads(const Plan& plan) {
  SettingReads reads;
  has_expression(plan, [&](const plan::Expression& expression) {
    add_setting_reads(expression, reads);
    return false;
  });
  reads.has_computed_name |= std::ranges::any_of(
      list_nodes<plan::VirtualScan>(plan),
      [](const plan::VirtualScan* scan) { return scan->table->name == "pg_settings"; });
  return reads;
}

SettingReads list_cached_setting_reads(const Plan& plan) {
  SettingReads reads;
  has_expression(plan, [&](const plan::Expression& expression) {
    return expression.get_if<plan::CachedValue>() != nullptr &&
           plan::contains_expression(expression, [&](const plan::Expression& part) {
             add_setting_reads(part, reads);
             return false;
           });
  });
  return reads;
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
