#pragma once

#include <string_view>

#include "sql/context/session_context.h"
#include "sql/plpgsql/result_builder.h"
#include "sql/plpgsql/sql_runner.h"

namespace quorate::plpgsql {

// Runs the body of DO. The current StatementFrame must permit TableAccess::kFull.
Result<void> execute_program(std::string_view text, SessionContext& context);

// Runs a program whose parameters are set in variables. Returns the value of RETURN, which is not
// yet converted, because no handler may catch a failure of that.
Result<std::optional<TypedValue>> run_program(SessionContext& context, CompiledProgram& compiled,
                                              Variables& variables, ResultBuilder& result);

}  // namespace quorate::plpgsql
