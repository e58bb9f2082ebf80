#include "sql/planner/explain_json.h"

#include <nlohmann/json.hpp>

#include "base/overloaded.h"

namespace quorate {
namespace {

using JsonObject = nlohmann::ordered_json;

bool is_full_scan(const plan::TableScan& scan) {
  return scan.index->is_clustered() && scan.prefix.empty() && !scan.lower && !scan.upper;
}

const char* get_node_type(const plan::Node& node) {
  return std::visit(
      Overloaded{
          [](const plan::TableScan& scan) {
            return is_full_scan(scan) ? "Seq Scan" : "Index Scan";
          },
          [](const plan::VirtualScan&) { return "Seq Scan"; },
          [](const plan::ValuesScan&) { return "Values Scan"; },
          [](const plan::FunctionScan&) { return "Function Scan"; },
          [](const plan::CommonTableScan&) { return "CTE Scan"; },
          [](const plan::Join& join) { return join.is_hashed ? "Hash Join" : "Nested Loop"; },
          [](const plan::Aggregation&) { return "Aggregate"; },
          [](const plan::Distinct&) { return "Unique"; },
          [](const plan::Window&) { return "WindowAgg"; },
          [](const plan::Sort&) { return "Sort"; },
          [](const plan::Limit&) { return "Limit"; },
          [](const plan::Append&) { return "Append"; },
          [](const plan::SetOperation&) { return "SetOp"; },
          [](const plan::RecursiveUnion&) { return "Recursive Union"; },
          [](const plan::Lock&) { return "LockRows"; },
          [](const plan::Memoize&) { return "Memoize"; },
          [](const plan::Modify&) { return "ModifyTable"; },
          [](const auto&) { return "Result"; },
      },
      node.get_operation());
}

// Removes the first line and its descendants from lines.
JsonObject take_subtree(std::span<const PlanLine>& lines) {
  const PlanLine& line = std::exchange(lines, lines.subspan(1)).front();
  if (line.node == nullptr) {
    JsonObject root = take_subtree(lines);
    root["Subplan Name"] = line.text;
    return root;
  }
  JsonObject object = {{"Node Type", get_node_type(*line.node)}, {"Description", line.text}};
  if (const auto* scan = line.node->get_if<plan::TableScan>()) {
    object["Relation Name"] = scan->table->name;
    if (!is_full_scan(*scan)) object["Index Name"] = scan->index->name;
  } else if (const auto* modify = line.node->get_if<plan::Modify>()) {
    object["Relation Name"] = modify->table->name;
  }
  if (line.statistics) {
    const auto [start_count, row_count] = *line.statistics;
    // PostgreSQL reports the rounded average.
    object["Actual Rows"] = start_count == 0 ? 0 : (row_count + start_count / 2) / start_count;
    object["Actual Loops"] = start_count;
  }
  while (!lines.empty() && lines.front().depth > line.depth) {
    object["Plans"].push_back(take_subtree(lines));
  }
  return object;
}

}  // namespace

std::string format_json_plan(std::span<const PlanLine> lines, double execution_milliseconds) {
  const bool has_run = lines.front().statistics.has_value();
  JsonObject statement = {{"Plan", take_subtree(lines)}};
  while (!lines.empty()) {
    statement["Plan"]["Plans"].push_back(take_subtree(lines));
  }
  if (has_run) statement["Execution Time"] = execution_milliseconds;
  return JsonObject::array({std::move(statement)})
      .dump(/*indent=*/2, ' ', /*ensure_ascii=*/false, JsonObject::error_handler_t::replace);
}

}  // namespace quorate
