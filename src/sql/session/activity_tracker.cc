#include "sql/session/activity_tracker.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "sql/parser/password_redaction.h"
#include "types/utf8.h"

namespace quorate {
namespace {

// As with PostgreSQL's default track_activity_query_size.
constexpr std::size_t kMaxQueryBytes = 1023;

SessionActivity make_initial_activity(const SessionOptions& options, std::int64_t now) {
  return {.state_change = now,
          .process_id = options.process_id,
          .role_id = options.role_id,
          .session_start = now,
          .user_name = options.user_name,
          .client_address = options.client_address};
}

std::string_view get_idle_state_name(TransactionStatus status) {
  if (status == TransactionStatus::kIdle) return "idle";
  if (status == TransactionStatus::kInBlock) return "idle in transaction";
  return "idle in transaction (aborted)";
}

}  // namespace

ActivityTracker::ActivityTracker(SessionContext& context, const SessionOptions& options,
                                 std::function<void(SessionSignal)> handle_signal)
    : context_(context),
      entry_(context.shared.writer.sessions, context.shared.loop,
             make_initial_activity(options, context.read_clock()), std::move(handle_signal)) {}

void ActivityTracker::record_preparation(std::string_view sql, const SharedText& source) {
  record_execution(sql, source);
  is_preparing_ = true;
}

void ActivityTracker::record_execution(std::string_view sql, const SharedText& source) {
  const std::string_view query = truncate_to_bytes(sql, kMaxQueryBytes);
  context_.freezer.record_statement_text(query);
  if (std::exchange(is_preparing_, false) && entry_.has_query(query)) return;
  const std::int64_t now = context_.read_clock();
  end_statement(now);
  statement_start_ = now;
  entry_.update_activity([&](SessionActivity& activity) {
    activity.state = "active";
    activity.state_change = now;
    activity.transaction_start = get_transaction_start().value_or(now);
    activity.query_start = now;
    activity.shared_query = sql.size() <= kMaxQueryBytes ? source : nullptr;
    if (!activity.shared_query) activity.query = query;
  });
}

void ActivityTracker::record_idle() {
  const std::int64_t now = context_.read_clock();
  end_statement(now);
  statement_start_.reset();
  is_preparing_ = false;
  entry_.update_activity([&](SessionActivity& activity) {
    activity.state = get_idle_state_name(context_.transaction_state.status);
    activity.state_change = now;
    activity.transaction_start = get_transaction_start();
  });
}

void ActivityTracker::set_application_name(std::string_view name) {
  entry_.update_activity([&](SessionActivity& activity) { activity.application_name = name; });
}

std::optional<std::int64_t> ActivityTracker::get_transaction_start() const {
  if (!context_.transaction_state.has_timestamp) return std::nullopt;
  return context_.evaluation.transaction_timestamp;
}

void ActivityTracker::end_statement(std::int64_t now) {
  if (!statement_start_) return;
  // The clock can step backwards.
  const std::chrono::microseconds duration(std::max<std::int64_t>(now - *statement_start_, 0));
  if (const std::shared_ptr<ParsedStatement> statement = std::move(successful_statement_)) {
    context_.shared.statement_recorder.record_execution(statement->statistics, context_.role_id,
                                                        successful_sql_, duration.count(),
                                                        std::exchange(row_count_, 0));
  }
  if (duration < context_.settings.get_values().min_logged_duration) [[likely]] {
    return;
  }
  const SessionActivity activity = entry_.copy_activity();
  // Escaping keeps a client from forging fields or lines.
  spdlog::warn(R"(slow statement: duration_ms={:.3f} pid={} user="{}" application="{}" query="{}")",
               std::chrono::duration<double, std::milli>(duration).count(), activity.process_id,
               absl::Utf8SafeCEscape(activity.user_name),
               absl::Utf8SafeCEscape(activity.application_name),
               absl::Utf8SafeCEscape(redact_password(activity.query)));
}

}  // namespace quorate
