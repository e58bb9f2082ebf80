#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <vector>

#include "sql/session/database.h"
#include "sql/session/session.h"
#include "tests/support/engine/test_writer.h"
#include "tests/support/manual_event_loop.h"
#include "tests/support/memory_temporary_storage.h"
#include "tests/support/postgres_server.h"

namespace quorate {

// An empty database in memory with one session, whose results have the form of libpq's.
class LocalDatabase {
 public:
  LocalDatabase();
  LocalDatabase(const LocalDatabase&) = delete;
  LocalDatabase& operator=(const LocalDatabase&) = delete;
  ~LocalDatabase();

  // Uses the simple protocol. Returns the last statement's result in text format.
  PostgresResult execute(const std::string& sql);

  // Prepares sql without parameter types. Returns its columns, and one row of parameter type OIDs.
  PostgresResult describe(const std::string& sql);

  // Returns the first column of each row. Aborts if sql fails.
  std::vector<std::string> query_column(const std::string& sql);

  // For hooks of the transaction manager.
  void cancel_statement() { session_->interrupt(Error({.code = ErrorCode::kQueryCanceled})); }

  [[nodiscard]] MemoryTemporaryStorage& get_temporary_storage() { return temporary_storage_; }
  [[nodiscard]] TestWriter& get_transaction_manager() { return transaction_manager_; }

 private:
  class Sink;

  // Runs request on a fiber, and returns its responses.
  PostgresResult run_request(absl::FunctionRef<Result<void>()> request);

  ManualEventLoop loop_;
  TestWriter transaction_manager_;
  MemoryTemporaryStorage temporary_storage_;
  Database database_{loop_, transaction_manager_, &temporary_storage_};
  std::unique_ptr<Sink> sink_;
  std::unique_ptr<Session> session_;
};

}  // namespace quorate
