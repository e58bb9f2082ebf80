#pragma once

#include <optional>
#include <span>
#include <string>

#include "sql/planner/explain.h"

namespace quorate {

// A line of the text format of EXPLAIN.
struct PlanLine {
  std::size_t depth = 0;
  std::string text;
  // Null for the heading of a subquery or common table, whose root is the next line.
  const plan::Node* node = nullptr;
  // Set under ANALYZE.
  std::optional<NodeStatistics> statistics{};
};

// Returns the result of EXPLAIN (FORMAT JSON), with PostgreSQL's structure and node types.
std::string format_json_plan(std::span<const PlanLine> lines, double execution_milliseconds);

}  // namespace quorate
