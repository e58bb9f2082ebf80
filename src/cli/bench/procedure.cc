#include "cli/bench/procedure.h"

#include <absl/strings/numbers.h>

namespace quorate::bench {
namespace {

Result<client::Rows> require_row_count(client::StatementResult result,
                                       std::int64_t expected_row_count, std::string_view sql) {
  if (result.row_count == expected_row_count) return std::move(result.rows);
  return make_error(ErrorCode::kInternalError, "the row count is {}, expected {}: {:.200}",
                    result.row_count, expected_row_count, sql);
}

}  // namespace

void ProcedureSession::pause_for_application() {
  const std::chrono::duration<double, std::milli> pause(options_.application_pause_ms);
  if (pause.count() <= 0) return;
  sleep_for(std::chrono::duration_cast<std::chrono::microseconds>(pause));
}

Result<client::Rows> ProcedureSession::execute_on_rows(const std::string& sql,
                                                       std::int64_t expected_row_count) {
  return require_row_count(TRY(send_query(sql)), expected_row_count, sql);
}

Result<std::string> ProcedureSession::execute_with_text_parameters(
    const char* sql, std::span<const char* const> parameters) {
  client::Rows rows = TRY(require_row_count(TRY(send_statement(sql, parameters)), 1, sql));
  return rows.empty() ? std::string() : std::move(rows[0][0]);
}

Result<std::int64_t> parse_integer(const std::string& text) {
  std::int64_t value = 0;
  if (absl::SimpleAtoi(text, &value)) return value;
  return make_error(ErrorCode::kInvalidTextRepresentation, "expected an integer, got \"{}\"", text);
}

}  // namespace quorate::bench
