#pragma once

#include <cstdint>
#include <random>
#include <string>
#include <string_view>

namespace quorate {

struct ClaimStatement {
  std::string sql;
  // sql without locking clauses. Its result is that of evaluating each claim before any change.
  std::string unlocked_sql;
  // No evaluation of a locking clause can meet a row that an earlier evaluation has returned.
  bool must_succeed = true;
  // Every plan that PostgreSQL's settings select may restart a locking clause between the changes,
  // and so exceed its LIMIT or miss a row. The result of unlocked_sql is then correct too.
  bool is_repeated_by_postgres = false;
};

// Generates statements that change the table jobs, and select its rows with locking subqueries.
class ClaimGenerator {
 public:
  explicit ClaimGenerator(std::uint64_t seed) : random_(seed) {}

  // Creates and fills the tables. initial_jobs has a copy of the rows of jobs.
  std::string generate_setup() { return expand_symbols("<setup>"); }

  ClaimStatement generate_statement();

 private:
  // Replaces each `<symbol>` of pattern by a random alternative of the grammar.
  std::string expand_symbols(std::string_view pattern);

  std::mt19937_64 random_;
};

}  // namespace quorate
