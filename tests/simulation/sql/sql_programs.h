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

std::span<const SqlProgram> get_sql_programs();

// Creates the tables and loads their rows.
Result<void> create_sql_dataset(SqlClient& client, const SqlDataset& dataset);

// Checks that indexes, constraints and tables agree, and reads every table.
Result<SqlFinalState> read_sql_state(SqlClient& client, const SqlDataset& dataset);

}  // namespace quorate::simulation
