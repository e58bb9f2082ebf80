#pragma once

#include <absl/container/flat_hash_map.h>
#include <libpq-fe.h>

#include <chrono>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "cli/client/socket_waiter.h"

namespace quorate::client {

// Values in text format. NULL is the empty string.
using Row = std::vector<std::string>;
using Rows = std::vector<Row>;

struct StatementResult {
  Rows rows;
  // The number of rows returned or changed.
  std::int64_t row_count = 0;
};

// A named statement is parsed at its first execution on a connection, and an unnamed one each time.
enum class StatementNaming : std::uint8_t { kNamed, kUnnamed };

// Returns the row count in the command tag of result, or -1 if it has none.
std::int64_t get_row_count(PGresult& result);

// A libpq connection on which every wait has a timeout.
//
// Server errors keep their SQLSTATE. A lost connection and an elapsed timeout fail with
// kConnectionFailure, after which the connection must be discarded.
class Connection {
 public:
  using ResultHandler = std::function<void(PGresult&)>;

  // timeout limits each wait while connecting and, until set_timeout, each later call.
  static Result<Connection> open(const std::string& dsn, Clock::duration timeout,
                                 SocketWaiter& waiter = get_blocking_waiter());

  void set_timeout(Clock::duration timeout) { timeout_ = timeout; }

  // Sends sql as one simple query and returns the rows of all its statements.
  Result<Rows> execute(const std::string& sql);

  // Like execute, but returns each statement's rows separately.
  Result<std::vector<Rows>> execute_statements(const std::string& sql);

  // Sends sql, which must be one statement, as a simple query.
  Result<StatementResult> execute_statement(const std::string& sql);

  // Sends sql, which must be one statement, and its parameters in one round trip.
  Result<StatementResult> execute_with_parameters(const char* sql,
                                                  std::span<const char* const> parameters,
                                                  StatementNaming naming);

  // Runs sql, a COPY FROM STDIN statement, with data as its input.
  Result<void> copy_from(const std::string& sql, std::string_view data);

  // Runs sql, a COPY TO STDOUT statement, and passes each row to handle_row. The timeout applies
  // to each row. If handle_row fails, the connection must be discarded.
  Result<void> copy_to(const std::string& sql,
                       const std::function<Result<void>(std::string_view)>& handle_row);

  // These add a message to the pipeline, which run_pipeline sends.
  Result<void> enqueue_prepare(const std::string& statement_name, const std::string& sql);
  Result<void> enqueue_execute(const std::string& statement_name,
                               std::span<const char* const> parameters = {});

  // Sends the pipeline and a Sync, and passes each successful result to handle_result.
  Result<void> run_pipeline(const ResultHandler& handle_result);

  // Ends the transaction block, if one is open or has failed.
  Result<void> roll_back();

 private:
  using Handle = std::unique_ptr<PGconn, decltype(&PQfinish)>;
  using ResultHandle = std::unique_ptr<PGresult, decltype(&PQclear)>;

  Connection(Handle handle, Clock::duration timeout, SocketWaiter& waiter)
      : handle_(std::move(handle)), timeout_(timeout), waiter_(&waiter) {}

  Result<void> complete_handshake();
  Result<void> send_query(const std::string& sql);
  Result<void> start_copy(const std::string& sql, ExecStatusType expected_status);
  Result<void> read_query_results(const ResultHandler& handle_result);
  Result<ResultHandle> read_result();
  Result<void> flush_output();
  Result<void> wait_for(SocketEvent event);
  Result<void> require_success(bool is_successful) const;

  Handle handle_;
  Clock::duration timeout_;
  Clock::time_point deadline_;
  SocketWaiter* waiter_;
  // The names of the statements that execute_with_parameters has prepared, by their text.
  absl::flat_hash_map<std::string, std::string> statement_names_;
};

// Formats error as "SQLSTATE: message".
std::string describe_error(const Error& error);

}  // namespace quorate::client
