#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <string>

#include "cli/bench/run_options.h"
#include "cli/bench/variables.h"
#include "cli/client/connection.h"

namespace quorate::bench {

// Sends each statement in its own round trip. A format string becomes a simple query.
class ProcedureSession {
 public:
  explicit ProcedureSession(const RunOptions& options) : options_(options) {}
  virtual ~ProcedureSession() = default;

  [[nodiscard]] const RunOptions& get_options() const { return options_; }

  // Stands for the application's code between two statements.
  void pause_for_application();

  template <typename... Arguments>
  Result<client::Rows> query_rows(fmt::format_string<Arguments...> sql, Arguments&&... arguments) {
    return TRY(send_query(fmt::format(sql, std::forward<Arguments>(arguments)...))).rows;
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
  Result<client::Rows> execute_on_rows(const std::string& sql, std::int64_t expected_row_count);

  // Binds values to $1, $2, ... of sql, which must return or change exactly one row. Returns the
  // first column of that row, if any.
  template <typename... Values>
  Result<std::string> execute_with_parameters(const char* sql, const Values&... values) {
    const std::array<std::string, sizeof...(Values)> texts = {fmt::to_string(values)...};
    std::array<const char*, sizeof...(Values)> parameters{};
    std::ranges::transform(texts, parameters.begin(), &std::string::c_str);
    return execute_with_text_parameters(sql, parameters);
  }

 private:
  // In both, sql is one statement.
  virtual Result<client::StatementResult> send_query(const std::string& sql) = 0;
  virtual Result<client::StatementResult> send_statement(
      const char* sql, std::span<const char* const> parameters) = 0;
  virtual void sleep_for(std::chrono::microseconds duration) = 0;

  Result<std::string> execute_with_text_parameters(const char* sql,
                                                   std::span<const char* const> parameters);

  const RunOptions& options_;
};

Result<std::int64_t> parse_integer(const std::string& text);

enum class Completion : std::uint8_t { kCommit, kRollBack };

// The statements between BEGIN and the end of a transaction, computed by the client. A retry gets
// the same variables, and must derive the same input from them.
using Procedure = std::function<Result<Completion>(ProcedureSession&, const Variables&)>;

}  // namespace quorate::bench
