#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <set>

#include "tests/sql/differential/claim_generator.h"
#include "tests/sql/support/differential_database.h"

namespace quorate {
namespace {

constexpr std::uint64_t kSeedsPerRun = 6;
constexpr std::size_t kStatementsPerSeed = 60;

// Each element disables some of PostgreSQL's plans.
constexpr auto kPlannerSettings = std::to_array<std::string_view>({
    "",
    "SET LOCAL enable_nestloop = off",
    "SET LOCAL enable_nestloop = off; SET LOCAL enable_hashjoin = off",
    "SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off",
    "SET LOCAL enable_seqscan = off; SET LOCAL enable_hashagg = off",
    "SET LOCAL enable_material = off; SET LOCAL enable_memoize = off",
    "SET LOCAL from_collapse_limit = 1; SET LOCAL join_collapse_limit = 1",
});

constexpr auto kIsolationLevels =
    std::to_array<std::string_view>({"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"});

// Returns the SQLSTATE of sql, or else its rows and the rows of jobs that it has changed.
template <typename Connection>
std::string run_statement(Connection& connection, const std::string& sql) {
  const PostgresResult result = connection.execute(sql);
  if (!result.sqlstate.empty()) return result.sqlstate;
  std::multiset<std::string> returned_ids;
  for (const PostgresResult::Row& row : result.rows) {
    returned_ids.insert(row[0].value_or("NULL"));
  }
  const PostgresResult changes = connection.execute(
      "SELECT string_agg(concat_ws(':', id, j.state, j.attempts), ' ' ORDER BY id) "
      "FROM initial_jobs i FULL JOIN jobs j USING (id) "
      "WHERE (i.state, i.attempts) IS DISTINCT FROM (j.state, j.attempts)");
  return fmt::format("returns {}, changes {}", fmt::join(returned_ids, " "),
                     changes.rows.at(0).at(0).value_or("nothing"));
}

template <typename Connection>
std::string run_and_roll_back(Connection& connection, std::string_view settings,
                              const std::string& sql) {
  EXPECT_EQ(connection.execute(fmt::format("BEGIN; {}", settings)).error_message, "");
  std::string outcome = run_statement(connection, sql);
  connection.execute("ROLLBACK");
  return outcome;
}

// statement_index selects the isolation level, and a one-shot or an interactive transaction.
std::string run_locally(LocalDatabase& database, std::size_t statement_index,
                        const std::string& sql) {
  database.query_column(
      fmt::format("SET default_transaction_isolation = '{}'",
                  kIsolationLevels.at(statement_index % kIsolationLevels.size())));
  if (statement_index % 2 == 0) return run_and_roll_back(database, "", sql);
  std::string outcome = run_statement(database, sql);
  database.query_column("DELETE FROM jobs; INSERT INTO jobs TABLE initial_jobs");
  return outcome;
}

void check_outcome(PostgresConnection& reference, const ClaimStatement& statement,
                   const std::string& outcome) {
  const std::string unlocked_outcome = run_and_roll_back(reference, "", statement.unlocked_sql);
  if (statement.is_repeated_by_postgres && outcome == unlocked_outcome) return;
  std::set<std::string> plan_outcomes;
  for (const std::string_view settings : kPlannerSettings) {
    plan_outcomes.insert(run_and_roll_back(reference, settings, statement.sql));
  }
  EXPECT_EQ(outcome, plan_outcomes.size() == 1 ? *plan_outcomes.begin() : unlocked_outcome)
      << plan_outcomes.size() << " outcomes in PostgreSQL; without locking: " << unlocked_outcome;
}

struct Coverage {
  std::size_t refused_count = 0;
  std::size_t changing_count = 0;
};

void compare_claims(std::uint64_t seed, Coverage& coverage) {
  ClaimGenerator generator(seed);
  DifferentialDatabase database;
  ASSERT_TRUE(database.compare_execution(generator.generate_setup()));
  ASSERT_EQ(database.get_expected_result().error_message, "");
  PostgresConnection reference = PostgresServer::get_shared().connect();
  reference.execute("SET jit = off");
  LocalDatabase& local = database.get_local_database();
  if (seed % 3 == 0) local.query_column("SET work_mem = 0");
  for (std::size_t index = 0; index < kStatementsPerSeed; ++index) {
    const ClaimStatement statement = generator.generate_statement();
    SCOPED_TRACE(fmt::format("seed {}: {}", seed, statement.sql));
    SCOPED_TRACE(fmt::to_string(fmt::join(local.query_column("EXPLAIN" + statement.sql), "\n")));
    const std::string outcome = run_locally(local, index, statement.sql);
    if (outcome == "0A000" && !statement.must_succeed) {
      ++coverage.refused_count;
      continue;
    }
    check_outcome(reference, statement, outcome);
    if (outcome.starts_with("returns") && !outcome.ends_with("nothing")) ++coverage.changing_count;
  }
}

// --gtest_random_seed=N selects another range of seeds.
TEST(RandomClaimTest, MatchesPostgresOrIsRefused) {
  const std::uint64_t first_seed = GTEST_FLAG_GET(random_seed) * kSeedsPerRun;
  Coverage coverage;
  for (std::uint64_t seed = first_seed; seed < first_seed + kSeedsPerRun; ++seed) {
    compare_claims(seed, coverage);
  }
  RecordProperty("refused_count", std::to_string(coverage.refused_count));
  EXPECT_GT(coverage.refused_count, 0);
  EXPECT_GT(coverage.changing_count, kSeedsPerRun * kStatementsPerSeed * 2 / 3);
}

}  // namespace
}  // namespace quorate
