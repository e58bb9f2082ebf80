#pragma once

// Lets a command outlast conflicts and a temporary loss of the quorum.

#include <absl/functional/function_ref.h>

#include "cli/client/connection.h"

namespace quorate::client {

// How long a command waits for a writer that accepts a connection.
inline constexpr auto kConnectRetryTimeout = std::chrono::seconds(10);

using Attempt = absl::FunctionRef<Result<void>()>;

// Repeats attempt while it fails with 40001 or 57P03, after which nothing has committed. Returns
// the last error 5 minutes after the first.
Result<void> retry_transient_errors(Attempt attempt);

// The same for a query outside a transaction block.
Result<Rows> execute_with_retries(Connection& connection, const std::string& sql);

// A writer accepts no connection while it has no quorum. These repeat a connection that is refused,
// reset or answered with 57P03, until kConnectRetryTimeout after the first such failure.
Result<Connection> retry_refused_connection(
    absl::FunctionRef<Result<Connection>()> open_connection);
Result<Connection> open_with_retries(const std::string& dsn, Clock::duration timeout);

// Keeps connection open through an outage of its writer, so that retries can use it.
Result<void> disable_outage_timeout(Connection& connection);

// Runs attempt in a transaction block, with retry_transient_errors. After 08007, it repeats the
// transaction only if pg_xact_status reports an abort. Fails with 08007 if that does not answer.
Result<void> commit_exactly_once(Connection& connection, Attempt attempt);

}  // namespace quorate::client
