#include "sql/binder/column_tracing.h"

#include <fmt/format.h>

#include "sql/parser/format.h"

namespace quorate::binder {
namespace {

std::string format_column_reference(const Scope& scope, const ScopeColumn& column) {
  const auto is_same = [&](const ScopeColumn& other) {
    return other.slot == column.slot && other.name == column.name;
  };
  for (const Scope* level = &scope; level != nullptr; level = level->parent) {
    const auto table = std::ranges::find_if(level->tables, [&](const ScopeTable& candidate) {
      return std::ranges::any_of(candidate.columns, is_same);
    });
    if (table == level->tables.end()) continue;
    if (table->name.empty()) break;
    return quote_identifier(table->name) + "." + quote_identifier(column.name);
  }
  return quote_identifier(column.name);
}

}  // namespace

void trace_column_reference(const StatementState& state, const Scope& scope, int position,
                            std::span<const ScopeColumn> columns) {
  if (state.trace == nullptr || state.current_view != nullptr) return;
  std::vector<std::string> names;
  for (const ScopeColumn& column : columns) {
    names.push_back(format_column_reference(scope, column));
  }
  state.trace->column_references[position] = fmt::to_string(fmt::join(names, ", "));
}

}  // namespace quorate::binder
