#pragma once

#include <fmt/core.h>

#include <functional>
#include <string>

#include "cli/bench/variables.h"
#include "cli/client/connection.h"

namespace quorate::bench {

// Sends unprepared statements with their values as literals, each in its own round trip.
class ProcedureSession {
 public:
  explicit ProcedureSession(client::Connection& connection) : connection_(connection) {}

  template <typename... Arguments>
  Result<client::Rows> query_rows(fmt::format_string<Arguments...> sql, Arguments&&... arguments) {
    return connection_.execute(fmt::format(sql, std::forward<Arguments>(arguments)...));
  }

  // Fails unless the statement returns or changes exactly one row. Returns that row, if any.
  template <typename... Arguments>
  Result<client::Row> execute_on_row(fmt::format_string<Arguments...> sql,
                                     Arguments&&... arguments) {
    client::Rows rows =
        TRY(execute_on_rows(fmt::format(sql, std::forward<Arguments>(arguments)...), 1));
    return rows.empty() ? client::Row() : std::move(rows.front());
  }

  // Fails unless sql returns or changes expected_row_count rows.
  Result<client::Rows> execute_on_rows(const std::string& sql, std::int64_t expected_row_count) {
    client::StatementResult result = TRY(connection_.execute_statement(sql));
    if (result.row_count == expected_row_count) return std::move(result.rows);
    return make_error(ErrorCode::kInternalError, "the row count is {}, expected {}: {:.200}",
                      result.row_count, expected_row_count, sql);
  }

 private:
  client::Connection& connection_;
};

enum class Completion : std::uint8_t { kCommit, kRollBack };

// The statements between BEGIN and the end of a transaction, computed by the client. A retry gets
// the same variables, and must derive the same input from them.
using Procedure = std::function<Result<Completion>(ProcedureSession&, const Variables&)>;

}  // namespace quorate::bench
