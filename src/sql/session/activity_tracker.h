#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "sql/context/session_context.h"
#include "sql/context/session_registry.h"

namespace quorate {

// Publishes what a session is doing to the SessionRegistry, counts its statements and logs the
// slow ones.
class ActivityTracker {
 public:
  using SharedText = std::shared_ptr<const std::string>;

  ActivityTracker(SessionContext& context, const SessionOptions& options,
                  std::function<void(SessionSignal)> handle_signal);

  // Each ends the current statement and starts one with the text sql, unless the current one has
  // that text and is still being prepared. source, if not null, is equal to sql.
  void record_preparation(std::string_view sql, const SharedText& source = nullptr);
  void record_execution(std::string_view sql, const SharedText& source = nullptr);

  // Makes the current statement count in pg_stat_statements. sql is the text that this session
  // sent, and must outlive the current statement. The source of a template is another session's.
  void record_success(const std::shared_ptr<ParsedStatement>& statement, std::string_view sql,
                      std::uint64_t row_count) {
    successful_statement_ = statement;
    successful_sql_ = sql;
    row_count_ += row_count;
  }

  // Ends the current statement, because the session is going to wait for its client.
  void record_idle();

  void set_application_name(std::string_view name);

  [[nodiscard]] bool is_active() const { return statement_start_.has_value(); }

 private:
  [[nodiscard]] std::optional<std::int64_t> get_transaction_start() const;
  void end_statement(std::int64_t now);

  SessionContext& context_;
  std::optional<std::int64_t> statement_start_;
  std::shared_ptr<ParsedStatement> successful_statement_;
  std::string_view successful_sql_;
  std::uint64_t row_count_ = 0;
  bool is_preparing_ = false;
  SessionRegistry::Entry entry_;
};

}  // namespace quorate
