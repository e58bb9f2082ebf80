#include "sql/plan_cache/plan_properties.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <functional>

#include "sql/catalog/system_objects.h"
#include "sql/plan/partition_tree.h"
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

// converts_text says that the stable function can format or parse a value of type.
void add_settings_of_type(TypeId type, bool converts_text, SettingReads& reads) {
  using enum TypeCategory;
  const TypeId scalar_type = get_scalar_type(type);
  const TypeInfo& info = get_type_info(scalar_type);
  // A record can have a field of any type.
  const bool may_be_record = info.category == kComposite || info.category == kPseudo;
  if (may_be_record || info.category == kDatetime) reads.names.insert("TimeZone");
  if (!converts_text) return;
  if (may_be_record || info.category == kDatetime) reads.names.insert("DateStyle");
  if (may_be_record || info.category == kTimespan) reads.names.insert("IntervalStyle");
  if (may_be_record || info.name.starts_with("reg")) reads.names.insert("search_path");
  if (may_be_record || scalar_type == TypeId::kFloat4 || scalar_type == TypeId::kFloat8) {
    reads.names.insert("extra_float_digits");
  }
}

bool has_textual_type(const plan::Expression& expression) {
  const TypeId type = get_scalar_type(expression.type.id);
  return get_type_info(type).category == TypeCategory::kString || type == TypeId::kJson ||
         type == TypeId::kJsonb;
}

// Ignores the operands of expression.
void add_setting_reads(const plan::Expression& expression, SettingReads& reads) {
  if (const auto* call = expression.get_if<plan::FunctionCall>()) {
    if (call->function->volatility != Volatility::kStable || expression.operands.empty()) return;
    const bool converts_text =
        has_textual_type(expression) || std::ranges::any_of(expression.operands, has_textual_type);
    add_settings_of_type(expression.type.id, converts_text, reads);
    for (const plan::Expression& operand : expression.operands) {
      add_settings_of_type(operand.type.id, converts_text, reads);
    }
    return;
  }
  const auto* call = expression.get_if<plan::SystemCall>();
  if (call != nullptr && call->function->routine) {
    // Its body can convert values of any type, as a record can have them.
    add_settings_of_type(TypeId::kRecord, /*converts_text=*/true, reads);
    reads.calls_routine = true;
    return;
  }
  if (call == nullptr || call->function->is_volatile) return;
  if (!is_current_setting(*call->function)) {
    if (!expression.operands.empty() || call->function->name == "current_schema") {
      reads.names.insert("search_path");
    }
  } else if (const auto* name = expression.operands[0].get_if<plan::Constant>();
             name != nullptr && !name->value.is_null()) {
    reads.names.emplace(name->value.get_string());
  } else {
    reads.has_computed_name = true;
  }
}

void add_nested_setting_reads(const plan::Expression& expression, SettingReads& reads) {
  add_setting_reads(expression, reads);
  for (const plan::Expression& operand : expression.operands) {
    add_nested_setting_reads(operand, reads);
  }
}

}  // namespace

bool calls_volatile_system_function(const Plan& plan) {
  return calls_system_function(plan,
                               [](const SystemFunction& function) { return function.is_volatile; });
}

bool can_resolve_sequence_name(const Plan& plan) {
  return has_expression(plan, [](const plan::Expression& expression) {
    const auto* call = expression.get_if<plan::SystemCall>();
    return call != nullptr && call->function->is_volatile &&
           (call->function->name != "quorate_default_nextval" ||
            expression.operands.front().get_if<plan::Constant>() == nullptr);
  });
}

bool calls_current_setting(const Plan& plan) {
  return calls_system_function(plan, is_current_setting);
}

bool depends_on_role(const Plan& plan) {
  return scans_virtual_table(plan) || calls_system_function(plan, std::not_fn(is_current_setting));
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
    if (expression.get_if<plan::CachedValue>() != nullptr)
      add_nested_setting_reads(expression, reads);
    return false;
  });
  return reads;
}

SettingReads list_opening_setting_reads(const Plan& plan) {
  SettingReads reads;
  bool has_subquery = false;
  visit_queries(plan, [&](const plan::Query& query) {
    plan::visit_nodes(query.root, [&](const plan::Node& node) {
      if (!node.inputs.empty() && node.get_if<plan::Limit>() == nullptr) return;
      plan::visit_expressions(node, [&](const plan::Expression& expression) {
        add_nested_setting_reads(expression, reads);
        has_subquery = has_subquery || plan::has_subquery(expression);
      });
    });
  });
  return has_subquery ? list_setting_reads(plan) : reads;
}

bool scans_virtual_table(const Plan& plan) {
  return plan.has_virtual_scan;
}

bool assigns_transaction_id(const Plan& plan) {
  return calls_system_function(plan, [](const SystemFunction& function) {
    return function.name == "pg_current_xact_id" || function.name == "txid_current";
  });
}

std::vector<const TableSchema*> list_scanned_tables(const Plan& plan) {
  std::vector<const TableSchema*> tables;
  for (const plan::TableScan* scan : list_nodes<plan::TableScan>(plan)) {
    tables.push_back(scan->table);
    if (scan->partitions)
      std::ranges::copy(scan->partitions->get_leaves(), std::back_inserter(tables));
  }
  return tables;
}

bool has_only_point_lookups(const Plan& plan) {
  const auto scans = list_nodes<plan::TableScan>(plan);
  return !scans.empty() && std::ranges::all_of(scans, &plan::TableScan::is_point_lookup);
}

std::size_t count_final_locks(const Plan& plan) {
  const plan::Node* node = &plan.query.root;
  while (node->get_if<plan::Project>() != nullptr || node->get_if<plan::With>() != nullptr) {
    node = &node->inputs.front();
  }
  const auto* lock = node->get_if<plan::Lock>();
  return lock == nullptr ? 0 : lock->tables.size();
}

bool skips_locked_rows(const Plan& plan) {
  return std::ranges::any_of(list_nodes<plan::TableScan>(plan),
                             &plan::TableScan::skips_locked_rows);
}

bool has_nowait_lock(const Plan& plan) {
  return std::ranges::any_of(list_nodes<plan::Lock>(plan), [](const plan::Lock* node) {
    return std::ranges::any_of(node->tables, [](const plan::LockedTable& table) {
      return table.lock.policy == RowLockPolicy::kNoWait;
    });
  });
}

}  // namespace quorate
