#pragma once

#include <chrono>
#include <span>
#include <string>

#include "cli/client/retry.h"

namespace quorate {

// How long a writer may be silent, except during a schema change.
inline constexpr auto kMaintenanceResponseTimeout = std::chrono::minutes(5);

// Makes connection see every acknowledged commit, and its text output exact, whatever settings its
// connection string, the environment or the database ask for.
inline Result<void> apply_maintenance_settings(client::Connection& connection) {
  TRY(client::execute_with_retries(
      connection,
      "SET quorate.read_consistency = strong; SET TimeZone = 'UTC'; SET extra_float_digits = 1;"
      "SET default_transaction_isolation = 'repeatable read'; SET statement_timeout = 0;"
      "SET default_transaction_read_only = off; SET IntervalStyle = postgres;"
      "SET search_path = public;"
      "SET idle_in_transaction_session_timeout = 0; SET idle_session_timeout = 0"));
  return client::disable_outage_timeout(connection);
}

inline Result<client::Connection> open_maintenance_session(
    const std::string& dsn, client::SocketWaiter& waiter = client::get_blocking_waiter()) {
  constexpr auto kConnectTimeout = std::chrono::seconds(10);
  client::Connection connection = TRY(client::Connection::open(dsn, kConnectTimeout, waiter));
  connection.set_timeout(kMaintenanceResponseTimeout);
  TRY(apply_maintenance_settings(connection));
  return connection;
}

// Returns a session of the first writer that accepts one, or the last error. dsns must not be
// empty.
inline Result<client::Connection> open_any_maintenance_session(std::span<const std::string> dsns) {
  return client::retry_refused_connection([&] {
    for (const std::string& dsn : dsns.first(dsns.size() - 1)) {
      if (Result<client::Connection> connection = open_maintenance_session(dsn)) return connection;
    }
    return open_maintenance_session(dsns.back());
  });
}

}  // namespace quorate
