#pragma once

#include <span>

#include "tests/simulation/sql/sql_client.h"

namespace quorate::simulation {

struct SqlDataset {
  std::size_t client_count = 0;
  std::size_t account_count = 0;
  // The range of the parents' unique codes, and of the categories' ids.
  std::size_t code_count = 0;
  std::size_t item_count = 0;
  // Sets how many rows share a page.
  std::size_t padding_bytes = 0;
};

struct SqlProgram {
  std::string_view name;
  // A wrong answer fails a CHECK.
  Result<void> (*run)(SqlClient& client, const SqlDataset& dataset) = nullptr;
  // The relative frequency, before each seed scales it.
  double weight = 1;
  // The SQLSTATEs that it may get, besides those of conflicts and faults.
  std::string_view expected_errors{};
};

struct SqlWorkload {
  using Step = Result<void> (*)(SqlClient& client, const SqlDataset& dataset);

  std::span<const SqlProgram> programs;
  // Also loads their rows.
  Step create_tables = nullptr;
  // Checks the invariants of the final state.
  Step verify_tables = nullptr;
  // Returns the rows of Quantities.
  std::string_view quantity_query;
  bool disconnects_after_error = false;
  // See SqlClient.
  double leading_read_probability = 0;
  bool draws_transaction_limits = false;
  // See FeedChecker.
  bool follows_change_feed = false;
  // See SqlClient. If all blocks wait, a run without faults must have no conflict.
  double wait_probability = 0.25;
  // Its blocks have that level, and its programs list the deadlocks that they can cause.
  bool is_read_committed = false;
};

// Transactions, constraints, sequences and online schema changes.
SqlWorkload get_sql_workload();

// Creates the tables that SqlClient::run_transaction needs.
Result<void> create_receipt_tables(SqlClient& client, const SqlDataset& dataset);

// Fails a CHECK if sql returns a row.
Result<void> expect_no_rows(SqlClient& client, const std::string& sql);

// Verifies the tables of workload, and reads them.
Result<SqlFinalState> read_sql_state(SqlClient& client, const SqlDataset& dataset,
                                     const SqlWorkload& workload);

}  // namespace quorate::simulation
