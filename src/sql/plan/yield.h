#pragma once

#include "runtime/fiber.h"
#include "sql/catalog/statement_context.h"

namespace quorate {

// Lets other fibers run, then fails if the statement has been interrupted.
inline Result<void> yield_statement(const StatementContext& context) {
  yield_fiber();
  return context.transaction == nullptr ? Result<void>()
                                        : context.transaction->check_for_interrupt();
}

}  // namespace quorate
