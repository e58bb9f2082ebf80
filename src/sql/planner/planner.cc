#include "sql/planner/planner.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "runtime/background.h"
#include "sql/binder/binder.h"
#include "sql/plan/partition_tree.h"
#include "sql/plan/traversal.h"
#include "sql/planner/finalize.h"
#include "sql/planner/optimizer.h"
#include "sql/planner/projection_inlining.h"
#include "sql/planner/single_evaluation.h"

namespace quorate {
namespace {

using plan::Modify;
using plan::Node;

// Returns whether scan can meet a row again after an update of columns.
bool can_rescan_row(const plan::TableScan& scan, const std::vector<bool>& columns) {
  const auto changes_key = [&](const IndexSchema& index) {
    return std::ranges::any_of(index.get_column_indexes(),
                               [&](std::uint16_t column_index) { return columns[column_index]; });
  };
  for (std::size_t index = 0; scan.partitions && index < columns.size(); ++index) {
    if (columns[index] && scan.partitions->is_key_column(index)) return true;
  }
  for (const plan::TableScan& leaf_scan : scan.leaf_scans) {
    if (leaf_scan.index != nullptr && changes_key(*leaf_scan.index)) return true;
  }
  const auto changes_row_key = [&](const TableSchema* leaf) {
    return changes_key(leaf->get_clustered_index());
  };
  if (scan.partitions && std::ranges::any_of(scan.partitions->get_leaves(), changes_row_key))
    return true;
  return !scan.is_point_lookup() &&
         (changes_key(*scan.index) || changes_key(scan.table->get_clustered_index()));
}

bool has_index_with_constant(const plan::TableScan& scan) {
  return std::ranges::any_of(scan.bound_indexes, &plan::BoundIndex::has_constant) ||
         std::ranges::any_of(scan.leaf_scans, has_index_with_constant);
}

// Returns whether a stable function can change its result while the bound plan runs.
bool changes_settings(const Plan& plan) {
  bool has_call = plan.calls_volatile_routine;
  const auto inspect_expression = [&](const plan::Expression& expression) {
    has_call |= contains_expression(expression, [](const plan::Expression& part) {
      const auto* call = part.get_if<plan::SystemCall>();
      return call != nullptr && call->function->name == "set_config";
    });
  };
  const auto inspect_query = [&](const plan::Query& query) {
    std::ranges::for_each(query.outputs, inspect_expression);
    visit_nodes(query.root, [&](const Node& node) { visit_expressions(node, inspect_expression); });
  };
  inspect_query(plan.query);
  std::ranges::for_each(plan.subqueries, inspect_query);
  std::ranges::for_each(plan.common_tables, inspect_query, &plan::CommonTable::query);
  return has_call;
}

// Plans the queries that a bound statement can reach.
class StatementPlanner {
 public:
  explicit StatementPlanner(Plan& plan)
      : plan_(plan),
        is_subquery_queued_(plan.subqueries.size()),
        is_common_table_queued_(plan.common_tables.size()) {}

  void plan_statement() {
    planner::enforce_single_evaluation(plan_);
    queries_.push_back(&plan_.query);
    plan_one_query(plan_.query);
    // The optimizer copies queries of plan_ into joins, so they stay unplanned until it has
    // finished. Planning a query appends those that it uses.
    std::vector<plan::Query> planned_queries;
    for (std::size_t index = 1; index < queries_.size(); ++index) {
      plan_one_query(planned_queries.emplace_back(*queries_[index]));
    }
    for (std::size_t index = 1; index < queries_.size(); ++index) {
      *queries_[index] = std::move(planned_queries[index - 1]);
    }
    visit_planned_nodes([&](Node& node) {
      const auto* scan = node.get_if<plan::TableScan>();
      if (scan == nullptr || (scan->is_point_lookup() && get_outer_slots(node).empty())) return;
      plan_.has_index_with_constant |= has_index_with_constant(*scan);
    });
    if (!plan_.is_modifying) return;
    // All writes are deferred or none, which keeps their order for the foreign key actions.
    // A stable routine could read any table.
    bool is_deferred = plan_.calls_stable_routine;
    visit_planned_nodes([&](Node& node) {
      if (const auto* modify = node.get_if<Modify>()) is_deferred |= must_defer(*modify, node);
    });
    visit_planned_nodes([&](Node& node) {
      if (auto* modify = node.get_if<Modify>()) modify->is_deferred = is_deferred;
    });
  }

 private:
  void plan_one_query(plan::Query& query) {
    query.root = planner::optimize_tree(plan_, std::move(query.root)).node;
    if (!changes_settings_) planner::inline_projections(query);
    planner::move_guards_first(query);
    planner::prune_columns(query);
    if (!changes_settings_) planner::cache_invariant_expressions(query, plan_.cached_value_count);
    for (const plan::Expression& output : query.outputs) {
      queue_subqueries(output);
    }
    visit_nodes(std::as_const(query.root), [&](const Node& node) {
      visit_expressions(node, [&](const plan::Expression& part) { queue_subqueries(part); });
      if (const auto* with = node.get_if<plan::With>()) queue_common_tables(*with);
    });
  }

  void queue_subqueries(const plan::Expression& expression) {
    const auto* subquery = expression.get_if<plan::SubqueryReference>();
    if (subquery != nullptr && !is_subquery_queued_[subquery->index]) {
      is_subquery_queued_[subquery->index] = true;
      queries_.push_back(&plan_.subqueries[subquery->index]);
    }
    for (const plan::Expression& operand : expression.operands) {
      queue_subqueries(operand);
    }
  }

  void queue_common_tables(const plan::With& with) {
    for (const std::uint32_t index : with.common_table_indexes) {
      if (is_common_table_queued_[index]) continue;
      is_common_table_queued_[index] = true;
      queries_.push_back(&plan_.common_tables[index].query);
    }
  }

  void visit_planned_nodes(absl::FunctionRef<void(Node&)> visit) {
    for (plan::Query* query : queries_) {
      visit_nodes(query->root, visit);
    }
  }

  // Returns the number of nodes that read or change table.
  std::size_t count_uses(const TableSchema* table) {
    std::size_t use_count = 0;
    visit_planned_nodes([&](Node& node) {
      const auto* scan = node.get_if<plan::TableScan>();
      const auto* modify = node.get_if<Modify>();
      if ((scan != nullptr && may_share_rows(*scan->table, *table)) ||
          (modify != nullptr && may_share_rows(*modify->table, *table))) {
        ++use_count;
      }
    });
    return use_count;
  }

  bool must_defer(const Modify& modify, const Node& node) {
    if (modify.kind == Modify::Kind::kMerge) return true;
    if (modify.kind == Modify::Kind::kInsert) return count_uses(modify.table) > 1;
    const Node& input = node.inputs[0];
    const auto* scan = (input.get_if<plan::Filter>() != nullptr ? input.inputs[0] : input)
                           .get_if<plan::TableScan>();
    // A join can return a row twice, or read it again.
    if (scan == nullptr || count_uses(modify.table) > 2) return true;
    return modify.kind == Modify::Kind::kUpdate && can_rescan_row(*scan, modify.updated_columns);
  }

  Plan& plan_;
  const bool changes_settings_ = changes_settings(plan_);
  absl::InlinedVector<plan::Query*, 4> queries_;
  std::vector<bool> is_subquery_queued_;
  std::vector<bool> is_common_table_queued_;
};

Result<std::shared_ptr<Plan>> create_plan(const ast::Query& query, StatementContext& context,
                                          std::span<const Type> parameter_types) {
  auto plan = std::make_shared<Plan>(TRY(bind_statement(query, context, parameter_types)));
  // Nothing else shares the values of plan yet, so another thread may use them.
  call_in_background_if(plan->is_large, [&] { StatementPlanner(*plan).plan_statement(); });
  return plan;
}

}  // namespace

Result<std::shared_ptr<const Plan>> plan_query(const ast::Query& query, StatementContext& context,
                                               std::span<const Type> parameter_types) {
  return create_plan(query, context, parameter_types);
}

Result<std::shared_ptr<const Plan>> plan_explain(const ast::Explain& explain,
                                                 StatementContext& context,
                                                 std::span<const Type> parameter_types) {
  std::shared_ptr<Plan> plan = TRY(create_plan(*explain.query, context, parameter_types));
  plan->explain_mode = explain.is_analyze ? ExplainMode::kAnalyze : ExplainMode::kPlan;
  plan->returns_rows = true;
  plan->columns = {{"QUERY PLAN", {explain.is_json ? TypeId::kJson : TypeId::kText}}};
  plan->is_modifying &= explain.is_analyze;
  plan->is_writing &= explain.is_analyze;
  return plan;
}

}  // namespace quorate
