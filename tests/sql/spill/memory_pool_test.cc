#include "sql/spill/memory_pool.h"

#include <deque>

#include "tests/sql/session/session_fixture.h"
#include "tests/support/memory_temporary_storage.h"

namespace quorate {
namespace {

class MemoryPoolTest : public testing::Test {
 protected:
  static constexpr std::size_t kLimitBytes = std::size_t{32} << 20U;

  MemoryPoolTest() { pool_.set_limit(kLimitBytes); }

  // Leaves a cursor open on a sort of 4 MB.
  static Transcript start_sort(TestSession& session) {
    session.run_statements(
        "BEGIN; DECLARE sorted CURSOR FOR "
        "SELECT n FROM generate_series(1, 4000) n ORDER BY -n, repeat('x', 1000) || n");
    return session.execute_query("FETCH sorted");
  }

  ManualEventLoop loop_;
  TestWriter writer_;
  MemoryTemporaryStorage storage_;
  Database database_{loop_, writer_, &storage_};
  MemoryPool& pool_ = database_.get_memory_pool();
};

TEST_F(MemoryPoolTest, ConcurrentSortsSpillToStayWithinTheLimit) {
  std::deque<TestSession> sessions;
  for (int index = 0; index < 24; ++index) {
    ASSERT_THAT(start_sort(sessions.emplace_back(database_)), has_responses("4000", "FETCH 1"));
    EXPECT_LE(pool_.get_reserved_bytes(), kLimitBytes / 2);
    if (index == 0) {
      EXPECT_EQ(storage_.written_bytes, 0);
      EXPECT_GE(pool_.get_reserved_bytes(), 4'000'000);
    }
  }
  EXPECT_GE(storage_.open_file_count, 20);
  EXPECT_EQ(sessions.back().select_rows("FETCH ALL sorted").back(), "1");
  sessions.clear();
  EXPECT_EQ(pool_.get_reserved_bytes(), 0);
}

TEST_F(MemoryPoolTest, HeldCursorsSpill) {
  std::deque<TestSession> sessions;
  for (int index = 0; index < 6; ++index) {
    sessions.emplace_back(database_).run_statements(
        "DECLARE held CURSOR WITH HOLD FOR SELECT repeat('x', 1000) || n FROM generate_series(1, "
        "8000) n");
    EXPECT_LE(pool_.get_reserved_bytes(), kLimitBytes / 2);
  }
  const Transcript rows = sessions.back().select_rows("FETCH ALL held");
  ASSERT_EQ(rows.size(), 8000);
  EXPECT_EQ(rows.back(), std::string(1000, 'x') + "8000");
  sessions.clear();
  EXPECT_EQ(storage_.open_file_count, 0);
}

TEST_F(MemoryPoolTest, StatementThatCannotSpillFailsAlone) {
  const std::string_view query =
      "SELECT cardinality(array_agg(repeat('x', 1000) || n)) FROM generate_series(1, 22000) n "
      "GROUP BY n % 2";
  TestSession holder(database_);
  holder.run_statements(fmt::format("BEGIN; DECLARE groups CURSOR FOR {}; FETCH groups", query));

  TestSession other(database_);
  EXPECT_THAT(other.execute_query(query), has_responses("ERROR 53200"));
  EXPECT_THAT(start_sort(other), has_responses("4000", "FETCH 1"));
  EXPECT_THAT(holder.execute_query("FETCH groups; COMMIT"),
              has_responses("11000", "FETCH 1", "COMMIT"));
  EXPECT_THAT(other.select_rows(query), has_responses("11000", "11000"));
}

TEST_F(MemoryPoolTest, TemporaryFileLimitAppliesToEachStatement) {
  const std::string_view query =
      "SELECT n FROM generate_series(1, 2000) n ORDER BY repeat('x', 1000) || n OFFSET 1999";
  TestSession session(database_, {{"work_mem", "256kB"}, {"temp_file_limit", "1MB"}});
  EXPECT_THAT(session.execute_query(query), has_responses("ERROR 53400"));
  EXPECT_LE(storage_.written_bytes, 1U << 20U);
  EXPECT_EQ(storage_.open_file_count, 0);
  session.run_statements("SET temp_file_limit = '3MB'");
  for (int count = 0; count < 3; ++count) {
    EXPECT_THAT(session.select_rows(query), has_responses("999"));
  }
}

}  // namespace
}  // namespace quorate
