#pragma once

#include <cstdint>
#include <random>
#include <string>
#include <vector>

namespace quorate {

// Generates statements whose results SQL determines completely. All columns are integers with few
// distinct values and many NULLs, so that conditions match often and nothing overflows.
class QueryGenerator {
 public:
  explicit QueryGenerator(std::uint64_t seed) : random_(seed) {}

  // Returns the statements that create and fill the tables.
  std::vector<std::string> generate_setup();

  std::string generate_query();

  // Returns an INSERT, UPDATE or DELETE that violates no constraint.
  std::string generate_modification();

 private:
  // The qualified columns that an expression can use.
  using Columns = std::vector<std::string>;

  int choose_number(int minimum, int maximum);
  bool is_chosen(int percent);
  std::string choose_string(const std::vector<std::string>& options);
  std::string generate_constant();

  std::string generate_value(const Columns& columns, int depth);
  std::string generate_condition(const Columns& columns, int depth);
  // A query on one table with the conditions that indexes serve.
  std::string generate_search();
  std::string generate_search_condition(int depth);
  std::string generate_simple_condition(const Columns& columns, int depth);
  std::string generate_subquery_condition(const Columns& columns, int depth);
  std::string generate_aggregate(const Columns& local_columns);
  std::string generate_where(const Columns& columns, int depth);

  // These two append the columns of the result to columns.
  std::string generate_table(const Columns& outer, int depth, Columns& columns);
  std::string generate_from(const Columns& outer, int depth, Columns& columns);

  std::string generate_select(const Columns& outer, int column_count, int depth);
  std::string generate_ordered_query(const Columns& outer, int column_count, int depth);

  std::mt19937_64 random_;
  std::vector<std::string> table_names_;
  int next_alias_ = 0;
};

}  // namespace quorate
