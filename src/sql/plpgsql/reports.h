#pragma once

// The errors and notices of RAISE.

#include <string>

#include "sql/plpgsql/sql_runner.h"

namespace quorate::plpgsql {

inline constexpr ErrorCode kNoActiveHandler{pack_sqlstate("0Z002")};
inline constexpr ErrorCode kCaseNotFound{pack_sqlstate("20000")};
inline constexpr ErrorCode kRaiseException{pack_sqlstate("P0001")};
inline constexpr ErrorCode kNoDataFound{pack_sqlstate("P0002")};
inline constexpr ErrorCode kTooManyRows{pack_sqlstate("P0003")};
inline constexpr ErrorCode kAssertFailure{pack_sqlstate("P0004")};

// Counts each text in memory, because a later argument can call a routine.
Result<ErrorFields> build_report(const Raise& raise, SqlRunner& sql, MemoryAccount& memory);

// Requires a field other than kRowCount.
[[nodiscard]] std::string get_report_field(ErrorFields report, ReportField field);

[[nodiscard]] bool handles_error(const Handler& handler, ErrorCode code);

}  // namespace quorate::plpgsql
