#include "sql/builtins/activity_objects.h"

#include <cmath>

#include "runtime/fiber.h"
#include "sql/context/session_context.h"
#include "sql/parser/password_redaction.h"
#include "sql/plan/privileges.h"
#include "sql/system/catalog_listing.h"
#include "sql/system/table_builder.h"
#include "txn/waiting/row_waiter.h"

namespace quorate {
namespace {

using enum TypeId;
using Arguments = std::span<const Value>;

// item has the role_id of its owner.
bool may_access(const StatementContext& context, const auto& item) {
  return item.role_id == context.role_id || is_superuser(*context.catalog, context.role_id);
}

// Returns a column source that is NULL for the sessions that the current role may not access.
auto restrict_column(auto source) {
  return [source](const SessionActivity& session, const StatementContext& context) {
    return make_optional_if(may_access(context, session), std::invoke(source, session));
  };
}

template <typename Item>
std::string_view get_query(const Item& item, const StatementContext& context) {
  return may_access(context, item) ? std::string_view(item.query) : "<insufficient privilege>";
}

void add_activity_table(SystemObjects& objects) {
  using Item = SessionActivity;
  const auto list_sessions = [](const StatementContext& context) {
    std::vector<Item> sessions =
        static_cast<const SessionContext&>(context).shared.writer.sessions.list_sessions();
    for (Item& session : sessions) {
      session.query = redact_password(session.query);
    }
    return sessions;
  };
  const auto get_backend_type = [](const Item&) { return std::string_view("client backend"); };
  add_virtual_table<Item>(objects, {12203, "pg_stat_activity"}, list_sessions,
                          {{"datid", kOid, kDatabaseId},
                           {"datname", kName, &StatementContext::database_name},
                           {"pid", kInt4, &Item::process_id},
                           {"leader_pid", kInt4, std::nullopt},
                           {"usesysid", kOid, &Item::role_id},
                           {"usename", kName, &Item::user_name},
                           {"application_name", kText, &Item::application_name},
                           {"client_addr", kText, restrict_column(&Item::client_address)},
                           {"client_hostname", kText, std::nullopt},
                           {"client_port", kInt4, std::nullopt},
                           {"backend_start", kTimestampTz, restrict_column(&Item::session_start)},
                           {"xact_start", kTimestampTz, restrict_column(&Item::transaction_start)},
                           {"query_start", kTimestampTz, restrict_column(&Item::query_start)},
                           {"state_change", kTimestampTz, restrict_column(&Item::state_change)},
                           {"wait_event_type", kText, std::nullopt},
                           {"wait_event", kText, std::nullopt},
                           {"state", kText, restrict_column(&Item::state)},
                           {"backend_xid", kXid8, std::nullopt},
                           {"backend_xmin", kXid8, std::nullopt},
                           {"query_id", kInt8, std::nullopt},
                           {"query", kText, get_query<Item>},
                           {"backend_type", kText, restrict_column(get_backend_type)}});
}

void add_progress_table(SystemObjects& objects) {
  using Item = SessionScan;
  const auto list_scans = [](const StatementContext& context) {
    return static_cast<const SessionContext&>(context).shared.writer.scans.list_scans();
  };
  add_virtual_table<Item>(objects, {12230, "quorate_scan_progress"}, list_scans,
                          {{"pid", kInt4, &Item::process_id},
                           {"relid", kOid, &Item::table_id},
                           {"phase", kText, &Item::phase},
                           {"done", kInt8, &Item::finished_count},
                           {"total", kInt8, &Item::total_count}});
}

struct StatementItem : StatementCounters {
  ObjectId role_id = 0;
  std::string query;

  [[nodiscard]] double get_mean_time() const {
    return static_cast<double>(total_time) / static_cast<double>(call_count);
  }
  [[nodiscard]] double get_time_deviation() const {
    const double mean_square = total_squared_time / static_cast<double>(call_count);
    return std::sqrt(std::max(0.0, mean_square - std::pow(get_mean_time(), 2)));
  }
};

StatementStatistics& get_statistics(const StatementContext& context) {
  return static_cast<const SessionContext&>(context).shared.writer.statement_statistics;
}

void add_statement_table(SystemObjects& objects) {
  using Item = StatementItem;
  const auto list_statements = [](const StatementContext& context) {
    std::vector<Item> items;
    for (const auto& [key, counters] : get_statistics(context).get_totals()) {
      items.push_back({counters, key.first, key.second});
    }
    return items;
  };
  const auto get_query_id = [](const Item& item, const StatementContext& context) {
    return make_optional_if(may_access(context, item), std::hash<std::string>()(item.query));
  };
  const auto convert_to_milliseconds = [](auto source) {
    return [source](const Item& item) {
      return static_cast<double>(std::invoke(source, item)) / 1000;
    };
  };
  add_virtual_table<Item>(
      objects, {12206, "pg_stat_statements"}, list_statements,
      {{"userid", kOid, &Item::role_id},
       {"dbid", kOid, kDatabaseId},
       {"toplevel", kBool, true},
       {"queryid", kInt8, get_query_id},
       {"query", kText, get_query<Item>},
       {"calls", kInt8, &Item::call_count},
       {"total_exec_time", kFloat8, convert_to_milliseconds(&Item::total_time)},
       {"min_exec_time", kFloat8, convert_to_milliseconds(&Item::min_time)},
       {"max_exec_time", kFloat8, convert_to_milliseconds(&Item::max_time)},
       {"mean_exec_time", kFloat8, convert_to_milliseconds(&Item::get_mean_time)},
       {"stddev_exec_time", kFloat8, convert_to_milliseconds(&Item::get_time_deviation)},
       {"rows", kInt8, &Item::row_count}});
}

Result<Value> reset_statement_counters(StatementContext& context, Arguments /*arguments*/) {
  if (!is_superuser(*context.catalog, context.role_id)) {
    return make_error(ErrorCode::kInsufficientPrivilege,
                      "permission denied: pg_stat_statements_reset requires a superuser");
  }
  get_statistics(context).reset_counters();
  return make_value("");
}

// Returns whether this writer has a session with process_id.
Result<bool> signal_session(SessionContext& context, std::int32_t process_id,
                            SessionSignal signal) {
  // No rollback undoes a signal, and a one-shot transaction that locks a row is executed twice.
  if (context.row_waiter != nullptr) {
    TransactionState& state = context.transaction_state;
    if (context.is_one_shot() && state.may_become_interactive) {
      state.execution.needs_statement_snapshots = true;
      return make_error(ErrorCode::kTransactionRollback, "a signal cannot be sent again");
    }
    TRY(context.row_waiter->prepare_side_effect());
  }
  const SessionRegistry& registry = context.shared.writer.sessions;
  const std::optional<SessionActivity> session = registry.find_session(process_id);
  if (!session) {
    context.add_warning(ErrorCode::kWarning,
                        fmt::format("PID {} is not a session of this writer", process_id));
    return false;
  }
  if (!may_access(context, *session)) {
    return make_error(ErrorCode::kInsufficientPrivilege,
                      "permission denied: only a superuser can signal the session of another role");
  }
  registry.send_signal(process_id, signal);
  // The session may have signalled itself.
  TRY(context.transaction->check_for_interrupt());
  return true;
}

Result<Value> cancel_backend(StatementContext& context, Arguments arguments) {
  return make_value(TRY(signal_session(static_cast<SessionContext&>(context),
                                       static_cast<std::int32_t>(arguments[0].get_integer()),
                                       SessionSignal::kCancel)));
}

// The optional argument is the time to wait for the end of the session, in milliseconds.
Result<Value> terminate_backend(StatementContext& statement_context, Arguments arguments) {
  constexpr std::chrono::milliseconds kPollInterval(10);
  auto& context = static_cast<SessionContext&>(statement_context);
  const auto process_id = static_cast<std::int32_t>(arguments[0].get_integer());
  const std::chrono::milliseconds timeout(arguments.size() == 2 ? arguments[1].get_integer() : 0);
  if (timeout.count() < 0) {
    return make_error(ErrorCode::kNumericValueOutOfRange, R"("timeout" must not be negative)");
  }
  const bool exists = TRY(signal_session(context, process_id, SessionSignal::kTerminate));
  if (!exists || timeout.count() == 0) return make_value(exists);
  for (auto remaining = timeout; remaining.count() > 0; remaining -= kPollInterval) {
    sleep_fiber(std::min(remaining, kPollInterval));
    TRY(context.transaction->check_for_interrupt());
    if (!context.shared.writer.sessions.find_session(process_id)) return make_value(true);
  }
  context.add_warning(
      ErrorCode::kWarning,
      fmt::format("the session with PID {} did not end within {} ms", process_id, timeout.count()));
  return make_value(false);
}

}  // namespace

void add_activity_objects(SystemObjects& objects) {
  add_activity_table(objects);
  add_progress_table(objects);
  add_statement_table(objects);
  objects.add_function({.name = "pg_stat_statements_reset",
                        .result_type = {kVoid},
                        .is_volatile = true,
                        .evaluate = reset_statement_counters});
  const auto add_function = [&](const std::string& name, const std::vector<Type>& argument_types,
                                auto evaluate) {
    objects.add_function({.name = name,
                          .argument_types = argument_types,
                          .result_type = {kBool},
                          .is_volatile = true,
                          .evaluate = evaluate});
  };
  add_function("pg_cancel_backend", {Type{kInt4}}, cancel_backend);
  add_function("pg_terminate_backend", {Type{kInt4}}, terminate_backend);
  add_function("pg_terminate_backend", {Type{kInt4}, Type{kInt8}}, terminate_backend);
}

}  // namespace quorate
