#include "cli/client/connection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

namespace quorate::client {
namespace {

std::string get_error_field(const PGresult& result, int field) {
  const char* value = PQresultErrorField(&result, field);
  return value == nullptr ? "" : value;
}

// An error without a SQLSTATE comes from libpq, and a fatal one ends the connection. Neither tells
// whether a commit took place.
Failure convert_error(const PGresult& result) {
  const std::string sqlstate = get_error_field(result, PG_DIAG_SQLSTATE);
  if (sqlstate.empty() || get_error_field(result, PG_DIAG_SEVERITY_NONLOCALIZED) != "ERROR") {
    return make_error(ErrorCode::kConnectionFailure, "{}",
                      std::string(absl::StripAsciiWhitespace(PQresultErrorMessage(&result))));
  }
  return Failure(Error({.code = static_cast<ErrorCode>(pack_sqlstate(sqlstate)),
                        .message = get_error_field(result, PG_DIAG_MESSAGE_PRIMARY),
                        .detail = get_error_field(result, PG_DIAG_MESSAGE_DETAIL)}));
}

// Passes a successful result to handle_result, and keeps the first error in outcome.
void dispatch_result(PGresult& result, const Connection::ResultHandler& handle_result,
                     Result<void>& outcome) {
  if (!outcome) return;
  if (PQresultStatus(&result) == PGRES_FATAL_ERROR) {
    outcome = convert_error(result);
  } else {
    handle_result(result);
  }
}

void ignore_result(const PGresult& /*result*/) {}

Rows read_rows(const PGresult& result) {
  Rows rows;
  for (int row_index = 0; row_index < PQntuples(&result); ++row_index) {
    Row& row = rows.emplace_back();
    for (int column_index = 0; column_index < PQnfields(&result); ++column_index) {
      row.emplace_back(PQgetvalue(&result, row_index, column_index));
    }
  }
  return rows;
}

}  // namespace

std::int64_t get_row_count(PGresult& result) {
  std::int64_t row_count = 0;
  return absl::SimpleAtoi(PQcmdTuples(&result), &row_count) ? row_count : -1;
}

Result<Connection> Connection::open(const std::string& dsn, Clock::duration timeout,
                                    SocketWaiter& waiter) {
  Connection connection(Handle(PQconnectStart(dsn.c_str()), &PQfinish), timeout, waiter);
  TRY(connection.complete_handshake());
  return connection;
}

Result<void> Connection::complete_handshake() {
  TRY(require_success(PQstatus(handle_.get()) != CONNECTION_BAD));
  PQsetNoticeProcessor(handle_.get(), [](void* /*context*/, const char* /*message*/) {}, nullptr);
  // libpq reports the SQLSTATE of a failed handshake only in a verbose message.
  PQsetErrorVerbosity(handle_.get(), PQERRORS_VERBOSE);
  for (auto status = PGRES_POLLING_WRITING; status != PGRES_POLLING_OK;) {
    TRY(require_success(status != PGRES_POLLING_FAILED));
    // Each step can replace the socket, to try another address.
    waiter_->forget_socket();
    deadline_ = Clock::now() + timeout_;
    TRY(wait_for(status == PGRES_POLLING_READING ? SocketEvent::kReadable
                                                 : SocketEvent::kWritable));
    // TLS and SCRAM take several milliseconds of CPU time.
    waiter_->run_computation([&] { status = PQconnectPoll(handle_.get()); });
  }
  return require_success(PQsetnonblocking(handle_.get(), 1) == 0);
}

Result<Rows> Connection::execute(const std::string& sql) {
  Rows rows;
  for (Rows& statement_rows : TRY(execute_statements(sql))) {
    std::ranges::move(statement_rows, std::back_inserter(rows));
  }
  return rows;
}

Result<std::vector<Rows>> Connection::execute_statements(const std::string& sql) {
  TRY(send_query(sql));
  std::vector<Rows> results;
  TRY(read_query_results([&](const PGresult& result) { results.push_back(read_rows(result)); }));
  return results;
}

Result<StatementResult> Connection::execute_statement(const std::string& sql) {
  TRY(send_query(sql));
  StatementResult statement;
  TRY(read_query_results(
      [&](PGresult& result) { statement = {read_rows(result), get_row_count(result)}; }));
  return statement;
}

Result<StatementResult> Connection::execute_with_parameters(const char* sql,
                                                            std::span<const char* const> parameters,
                                                            StatementNaming naming) {
  std::string new_name;
  if (naming == StatementNaming::kUnnamed) {
    TRY(require_success(PQenterPipelineMode(handle_.get()) == 1 &&
                        PQsendQueryParams(handle_.get(), sql, static_cast<int>(parameters.size()),
                                          nullptr, parameters.data(), nullptr, nullptr, 0) == 1));
  } else if (const auto entry = statement_names_.find(sql); entry != statement_names_.end()) {
    TRY(enqueue_execute(entry->second, parameters));
  } else {
    new_name = fmt::format("statement_{}", statement_names_.size());
    TRY(enqueue_prepare(new_name, sql));
    TRY(enqueue_execute(new_name, parameters));
  }
  StatementResult statement;
  TRY(run_pipeline([&](PGresult& result) {
    // The first result confirms the Parse, which stays in effect if the execution fails.
    if (!new_name.empty()) statement_names_.emplace(sql, std::exchange(new_name, {}));
    statement = {read_rows(result), get_row_count(result)};
  }));
  return statement;
}

Result<void> Connection::copy_from(const std::string& sql, std::string_view data) {
  TRY(start_copy(sql, PGRES_COPY_IN));
  constexpr std::size_t kMessageBytes = std::size_t{64} * 1024;
  for (std::size_t offset = 0; offset < data.size(); offset += kMessageBytes) {
    const std::string_view message = data.substr(offset, kMessageBytes);
    // A failure here means that the server has sent an error, which is read below.
    if (PQputCopyData(handle_.get(), message.data(), static_cast<int>(message.size())) != 1) break;
    TRY(flush_output());
  }
  PQputCopyEnd(handle_.get(), nullptr);
  TRY(flush_output());
  return read_query_results(ignore_result);
}

Result<void> Connection::copy_to(const std::string& sql,
                                 const std::function<Result<void>(std::string_view)>& handle_row) {
  TRY(start_copy(sql, PGRES_COPY_OUT));
  while (true) {
    char* row = nullptr;
    const int size = PQgetCopyData(handle_.get(), &row, /*async=*/1);
    const std::unique_ptr<char, decltype(&PQfreemem)> row_owner(row, &PQfreemem);
    if (size > 0) {
      TRY(handle_row({row, static_cast<std::size_t>(size)}));
      continue;
    }
    deadline_ = Clock::now() + timeout_;
    if (size == -1) return read_query_results(ignore_result);
    TRY(require_success(size == 0));
    TRY(wait_for(SocketEvent::kReadable));
    TRY(require_success(PQconsumeInput(handle_.get()) == 1));
  }
}

Result<void> Connection::start_copy(const std::string& sql, ExecStatusType expected_status) {
  TRY(send_query(sql));
  const ResultHandle first_result = TRY(read_result());
  if (PQresultStatus(first_result.get()) == expected_status) return {};
  TRY(read_query_results(ignore_result));
  return convert_error(*first_result);
}

Result<void> Connection::enqueue_prepare(const std::string& statement_name,
                                         const std::string& sql) {
  return require_success(
      PQenterPipelineMode(handle_.get()) == 1 &&
      PQsendPrepare(handle_.get(), statement_name.c_str(), sql.c_str(), 0, nullptr) == 1);
}

Result<void> Connection::enqueue_execute(const std::string& statement_name,
                                         std::span<const char* const> parameters) {
  return require_success(PQenterPipelineMode(handle_.get()) == 1 &&
                         PQsendQueryPrepared(handle_.get(), statement_name.c_str(),
                                             static_cast<int>(parameters.size()), parameters.data(),
                                             nullptr, nullptr, 0) == 1);
}

Result<void> Connection::run_pipeline(const ResultHandler& handle_result) {
  deadline_ = Clock::now() + timeout_;
  TRY(require_success(PQpipelineSync(handle_.get()) == 1));
  TRY(flush_output());
  Result<void> outcome;
  while (true) {
    const ResultHandle result = TRY(read_result());
    // A null result separates statements.
    if (result == nullptr) continue;
    if (PQresultStatus(result.get()) == PGRES_PIPELINE_SYNC) return outcome;
    dispatch_result(*result, handle_result, outcome);
  }
}

Result<void> Connection::roll_back() {
  if (PQtransactionStatus(handle_.get()) != PQTRANS_IDLE) TRY(execute("ROLLBACK"));
  return {};
}

Result<void> Connection::send_query(const std::string& sql) {
  deadline_ = Clock::now() + timeout_;
  TRY(require_success(PQexitPipelineMode(handle_.get()) == 1 &&
                      PQsendQuery(handle_.get(), sql.c_str()) == 1));
  return flush_output();
}

Result<void> Connection::read_query_results(const ResultHandler& handle_result) {
  Result<void> outcome;
  while (const ResultHandle result = TRY(read_result())) {
    dispatch_result(*result, handle_result, outcome);
  }
  return outcome;
}

Result<Connection::ResultHandle> Connection::read_result() {
  while (PQisBusy(handle_.get()) != 0) {
    TRY(wait_for(SocketEvent::kReadable));
    TRY(require_success(PQconsumeInput(handle_.get()) == 1));
  }
  TRY(require_success(PQstatus(handle_.get()) == CONNECTION_OK));
  return ResultHandle(PQgetResult(handle_.get()), &PQclear);
}

Result<void> Connection::flush_output() {
  while (const int status = PQflush(handle_.get())) {
    TRY(require_success(status == 1));
    // The server can be blocked on its own output, so keep reading.
    TRY(wait_for(SocketEvent::kReadableOrWritable));
    TRY(require_success(PQconsumeInput(handle_.get()) == 1));
  }
  return {};
}

Result<void> Connection::wait_for(SocketEvent event) {
  if (waiter_->wait_for_socket(PQsocket(handle_.get()), event, deadline_)) return {};
  return make_error(ErrorCode::kConnectionFailure, "no response from {}:{} within {} ms",
                    PQhost(handle_.get()), PQport(handle_.get()),
                    timeout_ / std::chrono::milliseconds(1));
}

Result<void> Connection::require_success(bool is_successful) const {
  if (is_successful) return {};
  return make_error(ErrorCode::kConnectionFailure, "{}",
                    std::string(absl::StripAsciiWhitespace(PQerrorMessage(handle_.get()))));
}

std::string describe_error(const Error& error) {
  return fmt::format("{}: {}", get_sqlstate(error->code), error->message);
}

}  // namespace quorate::client
