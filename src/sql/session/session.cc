#include "sql/session/session.h"

#include "base/prefetch.h"
#include "base/raised_error.h"
#include "sql/context/notification_listener.h"
#include "sql/context/salvaged_sequences.h"
#include "sql/replication/slot_session.h"
#include "sql/session/database.h"
#include "sql/session/extended_query.h"
#include "sql/session/initial_settings.h"
#include "sql/session/replication_commands.h"
#include "sql/session/simple_query.h"

namespace quorate {
namespace {

Result<void> execute_interruptibly(SessionState& state, absl::FunctionRef<Result<void>()> execute) {
  state.is_executing = true;
  state.has_open_pipeline = false;
  Result<void> result = execute();
  state.is_executing = false;
  state.context.runner->fix_snapshot();
  state.timer.stop();
  if (std::exchange(state.is_interrupted, false)) state.context.set_interrupt(std::nullopt);
  if (!result) {
    const bool has_lost = result.error()->code == ErrorCode::kSerializationFailure;
    if (Result<void> rollback = state.transactions.fail(has_lost); !rollback)
      result = std::move(rollback);
    state.context.shared.metrics.record_error(get_reported_code(result.error()->code));
  }
  state.activity.record_idle();
  return result;
}

}  // namespace

void SessionState::handle_signal(SessionSignal signal) {
  if (signal == SessionSignal::kCancel) {
    interrupt(
        make_error(ErrorCode::kQueryCanceled, "canceling statement due to user request").value());
  } else if (context.close_connection) {
    context.close_connection(
        make_error(ErrorCode::kAdminShutdown, "terminating connection due to administrator command")
            .value());
  }
}

Result<std::unique_ptr<Session>> Session::create(Database& database, ResultSink& sink,
                                                 const SessionOptions& options) {
  auto state = std::make_unique<SessionState>(*database.state_, sink, options);
  // A client that comes from another writer must see its earlier commits.
  TRY(state->context.runner->synchronize());
  TRY(advance_salvaged_sequences(*state->context.independent_runner, database.state_->catalogs));
  TRY(state->transactions.refresh_catalog());
  SessionContext& context = state->context;
  const std::vector<Error> warnings = TRY(
      context.settings.initialize(options, list_initial_settings(*context.catalog, options.role_id),
                                  database.state_->initial_settings));
  for (const Error& warning : warnings) {
    context.add_warning(warning->code, warning->message);
  }
  std::unique_ptr<Session> session(new Session(std::move(state)));
  if (options.is_replication) {
    TRY(check_replication_privilege(context));
    session->replication_ = std::make_unique<ReplicationConnection>(ReplicationConnection{
        .client_address = options.client_address, .start_time = context.read_clock()});
  }
  return session;
}

Session::Session(std::unique_ptr<SessionState> state) : state_(std::move(state)) {}

Session::~Session() = default;

void Session::prefetch_state() const {
  prefetch_memory(state_.get(), sizeof(SessionState));
}

Result<void> Session::execute_query(std::string_view sql) {
  state_->activity.record_execution(sql);
  return execute_interruptibly(*state_, [&] {
    return replication_ ? execute_replication_query(*state_, *replication_, sql)
                        : execute_simple_query(*state_, sql);
  });
}

Result<void> Session::execute_batch(std::span<const Request> requests, BatchEnd end) {
  TRY(execute_interruptibly(*state_,
                            [&] { return execute_extended_query(*state_, requests, end); }));
  state_->has_open_pipeline = end == BatchEnd::kFlush;
  return {};
}

Duration Session::get_outage_timeout() const {
  return state_->context.settings.get_values().outage_timeout;
}

void Session::set_overloaded(bool is_overloaded) {
  state_->transactions.set_overloaded(is_overloaded);
}

void Session::fail_transaction() {
  state_->has_open_pipeline = false;
  std::ignore = state_->transactions.fail(/*has_lost=*/false);
  state_->activity.record_idle();
}

void Session::roll_back_transaction() {
  std::ignore = state_->transactions.roll_back();
}

void Session::interrupt(const Error& error) {
  state_->interrupt(error);
}

TransactionStatus Session::get_transaction_status() const {
  return state_->transactions.get_status();
}

std::vector<SettingValue> Session::take_changed_settings() {
  std::vector<SettingValue> changes = state_->context.settings.take_changes();
  for (const auto& [name, value] : changes) {
    if (name == "application_name") state_->activity.set_application_name(value);
  }
  return changes;
}

ReceivedNotifications Session::take_notifications() {
  const std::unique_ptr<NotificationListener>& listener = state_->context.listener;
  if (!listener || get_transaction_status() != TransactionStatus::kIdle) return {};
  return listener->take_notifications();
}

const EvaluationContext& Session::get_evaluation_context() const {
  return state_->context.evaluation;
}

std::optional<IdleTimeout> Session::get_idle_timeout() const {
  // PostgreSQL undoes a SET at the error, and not only at the ROLLBACK.
  const SettingValues& values = get_transaction_status() == TransactionStatus::kFailed
                                    ? state_->undo_log.get_rollback_settings()
                                    : state_->context.settings.get_values();
  const bool is_idle = get_transaction_status() == TransactionStatus::kIdle;
  const Duration duration =
      is_idle ? values.idle_session_timeout : values.idle_in_transaction_timeout;
  if (duration == Duration::zero() || state_->has_open_pipeline) return std::nullopt;
  return IdleTimeout{duration, make_error(is_idle ? ErrorCode::kIdleSessionTimeout
                                                  : ErrorCode::kIdleInTransactionTimeout,
                                          "terminating connection due to {} timeout",
                                          is_idle ? "idle-session" : "idle-in-transaction")
                                   .value()};
}

}  // namespace quorate
