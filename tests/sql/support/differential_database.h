#pragma once

#include <gtest/gtest.h>

#include <string>

#include "tests/sql/support/local_database.h"
#include "tests/support/postgres_server.h"

namespace quorate {

// Two databases that start empty and receive the same statements: ours and PostgreSQL's.
class DifferentialDatabase {
 public:
  DifferentialDatabase();

  // Succeeds if both return the same SQLSTATE, or the same command tag, columns and rows. The order
  // of the rows counts only if sql has an ORDER BY outside parentheses.
  testing::AssertionResult compare_execution(const std::string& sql);

  // Compares the inferred parameter types and the columns of a prepared statement.
  testing::AssertionResult compare_description(const std::string& sql);

  // Returns PostgreSQL's result in the last comparison.
  [[nodiscard]] const PostgresResult& get_expected_result() const { return expected_; }

  [[nodiscard]] LocalDatabase& get_local_database() { return local_; }

 private:
  LocalDatabase local_;
  PostgresConnection reference_;
  PostgresResult expected_;
};

}  // namespace quorate
