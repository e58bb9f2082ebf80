#pragma once

#include <cstdint>
#include <memory>

#include "base/result.h"
#include "sql/catalog/statement_context.h"
#include "sql/copy/copy_channel.h"
#include "sql/copy/copy_decoder.h"
#include "sql/copy/copy_options.h"
#include "sql/parser/copy_ast.h"
#include "sql/plan/plan.h"

namespace quorate {

// A COPY statement, bound to one catalog.
struct CopyPlan {
  CopyOptions options;
  CopyLayout layout;
  // For COPY TO, the query that produces the rows. For COPY FROM, an INSERT of one row with a
  // parameter for each column, so that defaults and constraints behave as in any other INSERT.
  std::shared_ptr<const Plan> query;
};

Result<CopyPlan> plan_copy(const ast::CopyStatement& statement, StatementContext& context);

// Both return the row count for the command tag.
Result<std::uint64_t> execute_copy_from(const CopyPlan& plan, StatementContext& context,
                                        ChunkSource& input);
Result<std::uint64_t> execute_copy_to(const CopyPlan& plan, StatementContext& context,
                                      CopyChannel& channel);

}  // namespace quorate
