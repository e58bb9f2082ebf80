#pragma once

#include <span>

#include "sql/context/session_context.h"

namespace quorate::plpgsql {

// See StatementContext.
Result<Value> call_routine(SessionContext& context, const RoutineCall& call,
                           std::span<const Value> arguments, RowStore* rows);
Result<Value> call_trigger(SessionContext& context, const TriggerCall& call);

// Checks the settings of a new routine and, under check_function_bodies, the syntax of its body.
// Also plans the queries of an SQL function that is not polymorphic.
Result<void> validate_routine(SessionContext& context, const RoutineSchema& routine);

}  // namespace quorate::plpgsql
