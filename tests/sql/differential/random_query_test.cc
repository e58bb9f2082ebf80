#include <gtest/gtest.h>

#include "tests/sql/differential/query_generator.h"
#include "tests/sql/support/differential_database.h"

namespace quorate {
namespace {

constexpr std::uint64_t kSeedsPerRun = 20;
constexpr int kStatementsPerSeed = 200;

struct Coverage {
  int failure_count = 0;
  int nonempty_count = 0;
  std::size_t spilled_bytes = 0;
};

void compare_statements(std::uint64_t seed, Coverage& coverage) {
  QueryGenerator generator(seed);
  DifferentialDatabase database;
  // The tables are so small that only these limits make the operators spill.
  constexpr std::array<std::string_view, 4> kMemoryLimits{"64MB", "0", "64MB", "1kB"};
  LocalDatabase& local = database.get_local_database();
  local.query_column(
      fmt::format("SET work_mem = '{}'", kMemoryLimits.at(seed % kMemoryLimits.size())));
  for (const std::string& sql : generator.generate_setup()) {
    ASSERT_TRUE(database.compare_execution(sql));
    ASSERT_EQ(database.get_expected_result().error_message, "");
  }
  for (int index = 0; index < kStatementsPerSeed; ++index) {
    ASSERT_TRUE(database.compare_execution(index % 10 == 9 ? generator.generate_modification()
                                                           : generator.generate_query()));
    const PostgresResult& result = database.get_expected_result();
    coverage.failure_count += result.sqlstate.empty() ? 0 : 1;
    coverage.nonempty_count += result.rows.empty() ? 0 : 1;
  }
  coverage.spilled_bytes += local.get_temporary_storage().written_bytes;
}

// --gtest_random_seed=N selects another range of seeds.
TEST(RandomQueryTest, MatchesPostgres) {
  const std::uint64_t first_seed = GTEST_FLAG_GET(random_seed) * kSeedsPerRun;
  Coverage coverage;
  for (std::uint64_t seed = first_seed; seed < first_seed + kSeedsPerRun; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ASSERT_NO_FATAL_FAILURE(compare_statements(seed, coverage));
  }
  // Agreement on errors and on empty results would show little.
  EXPECT_EQ(coverage.failure_count, 0);
  EXPECT_GT(coverage.spilled_bytes, 0);
  EXPECT_GT(coverage.nonempty_count, kSeedsPerRun * kStatementsPerSeed / 2);
}

}  // namespace
}  // namespace quorate
