#include "cli/client/retry.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <optional>
#include <system_error>
#include <thread>

#include "cli/client/interrupt.h"

namespace quorate::client {
namespace {

constexpr auto kRetryTimeout = std::chrono::minutes(5);
constexpr auto kMaxRetryDelay = std::chrono::milliseconds(100);

template <typename Function>
auto retry_until_timeout(Clock::duration timeout, const Function& attempt) -> decltype(attempt()) {
  auto delay = std::chrono::milliseconds(1);
  for (std::optional<Clock::time_point> deadline;;) {
    auto result = attempt();
    if (result) return result;
    const ErrorCode code = result.error()->code;
    if (code != ErrorCode::kSerializationFailure && code != ErrorCode::kUnavailable) return result;
    deadline = deadline.value_or(Clock::now() + timeout);
    if (Clock::now() >= deadline) return result;
    if (code == ErrorCode::kUnavailable) {
      std::this_thread::sleep_for(delay);
      delay = std::min(2 * delay, kMaxRetryDelay);
    }
    TRY(check_for_interrupt());
  }
}

// Returns whether a handshake has failed as it does on a writer without a quorum. That writer
// closes its port, which resets the connections that it has not accepted, and answers the others
// with 57P03. libpq reports the cause only in message.
bool is_outage_message(const std::string& message) {
  const std::array<std::string, 4> causes = {
      std::make_error_code(std::errc::connection_refused).message(),
      std::make_error_code(std::errc::connection_reset).message(),
      "server closed the connection unexpectedly", get_sqlstate(ErrorCode::kUnavailable) + ": "};
  return std::ranges::any_of(
      causes, [&](const std::string& cause) { return absl::StrContains(message, cause); });
}

// Succeeds if the transaction has committed, and fails with kUnavailable if it has aborted.
Result<void> resolve_outcome(Connection& connection, const std::string& transaction_id) {
  const Result<bool> is_committed = retry_until_timeout(kRetryTimeout, [&]() -> Result<bool> {
    const Rows rows =
        TRY(connection.execute(fmt::format("SELECT pg_xact_status('{}')", transaction_id)));
    const std::string& status = rows.at(0).at(0);
    if (status == "committed" || status == "aborted") return status == "committed";
    return make_error(ErrorCode::kUnavailable, "its status is \"{}\"", status);
  });
  if (!is_committed) {
    return make_error(ErrorCode::kOutcomeUnknown, "the outcome of transaction {} is unknown: {}",
                      transaction_id, is_committed.error()->message);
  }
  if (*is_committed) return {};
  return make_error(ErrorCode::kUnavailable, "transaction {} has aborted", transaction_id);
}

}  // namespace

Result<void> retry_transient_errors(Attempt attempt) {
  return retry_until_timeout(kRetryTimeout, attempt);
}

Result<Rows> execute_with_retries(Connection& connection, const std::string& sql) {
  return retry_until_timeout(kRetryTimeout, [&] { return connection.execute(sql); });
}

Result<Connection> retry_refused_connection(
    absl::FunctionRef<Result<Connection>()> open_connection) {
  return retry_until_timeout(kConnectRetryTimeout, [&] {
    Result<Connection> connection = open_connection();
    if (!connection && is_outage_message(connection.error()->message)) {
      connection.error()->code = ErrorCode::kUnavailable;
    }
    return connection;
  });
}

Result<Connection> open_with_retries(const std::string& dsn, Clock::duration timeout) {
  Connection connection =
      TRY(retry_refused_connection([&] { return Connection::open(dsn, timeout); }));
  TRY(disable_outage_timeout(connection));
  return connection;
}

Result<void> disable_outage_timeout(Connection& connection) {
  Result<Rows> result = execute_with_retries(connection, "SET quorate.outage_timeout = 0");
  // Earlier releases have no such timeout.
  if (result || result.error()->code == ErrorCode::kUndefinedObject) return {};
  return Failure(std::move(result.error()));
}

Result<void> commit_exactly_once(Connection& connection, Attempt attempt) {
  return retry_transient_errors([&]() -> Result<void> {
    const Result<std::string> transaction_id = [&]() -> Result<std::string> {
      const Rows rows = TRY(connection.execute("BEGIN; SELECT pg_current_xact_id()"));
      TRY(attempt());
      return rows.at(0).at(0);
    }();
    if (!transaction_id) {
      if (transaction_id.error()->code != ErrorCode::kConnectionFailure) {
        TRY(connection.roll_back());
      }
      return Failure(transaction_id.error());
    }
    const Result<Rows> commit = connection.execute("COMMIT");
    if (commit) return {};
    if (commit.error()->code != ErrorCode::kOutcomeUnknown) return Failure(commit.error());
    return resolve_outcome(connection, *transaction_id);
  });
}

}  // namespace quorate::client
