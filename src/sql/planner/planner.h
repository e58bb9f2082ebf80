#pragma once

#include <memory>
#include <span>

#include "base/result.h"
#include "sql/catalog/statement_context.h"
#include "sql/parser/ast.h"
#include "sql/plan/plan.h"

namespace quorate {

// Binds and optimizes query against context.catalog. Reads no table, but suspends for a large
// query. A parameter that is beyond parameter_types, or has the unknown type there, gets the
// type that its first use implies.
Result<std::shared_ptr<const Plan>> plan_query(const ast::Query& query, StatementContext& context,
                                               std::span<const Type> parameter_types = {});

// The result of the plan is one text or json column.
Result<std::shared_ptr<const Plan>> plan_explain(const ast::Explain& explain,
                                                 StatementContext& context,
                                                 std::span<const Type> parameter_types = {});

}  // namespace quorate
