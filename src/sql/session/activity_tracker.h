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

// Publishes what a session is doing to the SessionRegistry, and logs its slow statements.
class ActivityTracker {
 public:
  using SharedText = std::shared_ptr<const std::string>;

  ActivityTracker(const SessionContext& context, const SessionOptions& options,
                  std::function<void(SessionSignal)> handle_signal);

  // Each ends the current statement and starts one with the text sql, unless the current one has
  // that text and is still being prepared. source, if not null, is equal to sql.
  void record_preparation(std::string_view sql, const SharedText& source = nullptr);
  void record_execution(std::string_view sql, const SharedText& source = nullptr);

  // Ends the current statement, because the session is going to wait for its client.
  void record_idle();

  void set_application_name(std::string_view name);

  [[nodiscard]] bool is_active() const { return statement_start_.has_value(); }

 private:
  [[nodiscard]] std::optional<std::int64_t> get_transaction_start() const;
  void log_statement_if_slow(std::int64_t now);

  const SessionContext& context_;
  std::optional<std::int64_t> statement_start_;
  bool is_preparing_ = false;
  SessionRegistry::Entry entry_;
};

}  // namespace quorate
