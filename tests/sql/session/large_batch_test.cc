// Many statements, rows or lock waiters leave other connections their time and memory.

#include <deque>

#include "sql/spill/memory_pool.h"
#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

using LargeBatchTest = SessionFixture;

TEST_F(LargeBatchTest, SendingBufferedRowsChecksForInterrupts) {
  session_.run_statements("CREATE TABLE scans (id int); BEGIN");
  writer_.on_interrupt_check = [&] {
    if (session_.streamed_row_count == 10) {
      session_.get_session().interrupt(Error({.code = ErrorCode::kQueryCanceled}));
    }
  };
  EXPECT_EQ(
      session_.execute_query("INSERT INTO scans SELECT generate_series(1, 100) RETURNING *").back(),
      "ERROR 57014");
}

TEST_F(LargeBatchTest, InspectionOfAPipelineYields) {
  std::vector<Request> requests;
  for (int count = 0; count < 1000; ++count) {
    requests.insert(requests.end(),
                    {ParseRequest{.sql = "SELECT 1"}, BindRequest{}, ExecuteRequest{}});
  }
  std::optional<std::size_t> row_count_at_first_yield;
  FiberGroup fibers(loop_, ManualEventLoop::kFiberStackBytes);
  fibers.spawn([&] { session_.execute_batch(requests); });
  fibers.spawn([&] { row_count_at_first_yield = session_.streamed_row_count; });
  ASSERT_TRUE(loop_.run_until([&] { return session_.streamed_row_count == 1000; },
                              std::chrono::seconds(5)));
  EXPECT_EQ(row_count_at_first_yield, 0);
}

constexpr int kScriptStatementCount = 5000;

// Has several parts, and semicolons that end no statement.
std::string make_long_script() {
  std::string script;
  for (int id = 0; id < kScriptStatementCount; ++id) {
    script += fmt::format("INSERT INTO scans /* ; */ VALUES ({}, ';(' || $$;$$);; -- ;\n", id);
  }
  return script;
}

TEST_F(LargeBatchTest, LongScriptIsOneTransaction) {
  session_.run_statements("CREATE TABLE scans (id int PRIMARY KEY, code text)");
  EXPECT_EQ(session_.execute_query(make_long_script() + "SELECT 1 / 0").back(), "ERROR 22012");
  EXPECT_EQ(session_.execute_query(make_long_script() + std::string(100'000, ';')),
            std::vector<std::string>(kScriptStatementCount, "INSERT 0 1"));
}

TEST_F(LargeBatchTest, SyntaxErrorAtTheEndOfALongScriptPreventsAllExecution) {
  session_.run_statements("CREATE TABLE scans (id int PRIMARY KEY, code text)");
  EXPECT_THAT(session_.execute_query("COMMIT;" + make_long_script() + "SELEC 1"),
              has_responses("ERROR 42601"));
}

TEST_F(LargeBatchTest, ErrorPositionsReferToTheWholeScript) {
  session_.run_statements("CREATE TABLE scans (id int PRIMARY KEY, code text)");
  const std::string prefix = make_long_script() + "SELECT ";
  for (const char* suffix : {"missing_column", ")"}) {
    session_.execute_query(prefix + suffix);
    EXPECT_EQ(session_.last_error.position, prefix.size() + 1) << suffix;
  }
}

TEST_F(LargeBatchTest, HeldCursorsShareTheMemoryLimitOfTheWriter) {
  constexpr std::string_view kDeclare =
      "DECLARE {} CURSOR WITH HOLD FOR SELECT repeat('x', 1000) || n FROM generate_series(1, 8000) "
      "n";
  database_.get_memory_pool().set_limit(std::size_t{16} << 20U);
  session_.run_statements(fmt::format(kDeclare, "first"));
  EXPECT_THAT(session_.execute_query(fmt::format(kDeclare, "second")),
              has_responses("ERROR 53200"));
  session_.run_statements("CLOSE first");
  EXPECT_EQ(database_.get_memory_pool().get_reserved_bytes(), 0);
}

TEST_F(LargeBatchTest, DistantLockWaitersPollRarely) {
  constexpr int kWaiterCount = 400;
  session_.run_statements("SELECT pg_advisory_lock(1)");
  std::deque<TestSession> waiters;
  FiberGroup fibers(loop_, ManualEventLoop::kFiberStackBytes);
  int grant_count = 0;
  for (int count = 0; count < kWaiterCount; ++count) {
    fibers.spawn([&, waiter = &waiters.emplace_back(database_)] {
      waiter->run_statements("SELECT pg_advisory_xact_lock(1)");
      ++grant_count;
    });
  }
  loop_.advance(std::chrono::milliseconds(200));
  const std::uint64_t initial_poll_count = writer_.interactive_count;
  loop_.advance(std::chrono::milliseconds(500));
  // A waiter near the front polls 20 times.
  EXPECT_LT(writer_.interactive_count - initial_poll_count, 10 * kWaiterCount);
  session_.run_statements("SELECT pg_advisory_unlock(1)");
  EXPECT_TRUE(
      loop_.run_until([&] { return grant_count == kWaiterCount; }, std::chrono::seconds(10)));
}

TEST_F(LargeBatchTest, DistantLockWaiterNoticesATimeoutAtOnce) {
  std::deque<TestSession> holders;
  for (int count = 0; count < 400; ++count) {
    holders.emplace_back(database_).run_statements("SELECT pg_advisory_lock_shared(1)");
  }
  session_.run_statements("SET statement_timeout = 10");
  Transcript responses;
  FiberGroup fibers(loop_, ManualEventLoop::kFiberStackBytes);
  fibers.spawn([&] { responses = session_.execute_query("SELECT pg_advisory_lock(1)"); });
  loop_.advance(std::chrono::milliseconds(20));
  EXPECT_THAT(responses, testing::Contains("ERROR 57014"));
}

TEST_F(LargeBatchTest, DistantLockWaiterNoticesItsGrantAtOnce) {
  std::deque<TestSession> holders;
  for (int count = 0; count < 800; ++count) {
    holders.emplace_back(database_).run_statements("SELECT pg_advisory_lock_shared(1)");
  }
  bool is_granted = false;
  FiberGroup fibers(loop_, ManualEventLoop::kFiberStackBytes);
  fibers.spawn([&] {
    session_.run_statements("SELECT pg_advisory_lock(1)");
    is_granted = true;
  });
  loop_.advance(std::chrono::milliseconds(1));
  holders.clear();
  loop_.advance(std::chrono::milliseconds(100));
  EXPECT_TRUE(is_granted);
}

TEST_F(LargeBatchTest, ReleasedRequestsDoNotDelayAGrant) {
  std::deque<TestSession> holders;
  for (int count = 0; count < 40; ++count) {
    holders.emplace_back(database_).run_statements("SELECT pg_advisory_lock_shared(1)");
  }
  for (int count = 0; count < 800; ++count) {
    holders[1 + count % 2].run_statements("SELECT pg_advisory_unlock_shared(1)");
    holders[1 + count % 2].run_statements("SELECT pg_advisory_lock_shared(1)");
  }
  bool is_granted = false;
  FiberGroup fibers(loop_, ManualEventLoop::kFiberStackBytes);
  fibers.spawn([&] {
    session_.run_statements("SELECT pg_advisory_lock(1)");
    is_granted = true;
  });
  loop_.advance(std::chrono::milliseconds(1));
  for (TestSession& holder : holders) {
    holder.run_statements("SELECT pg_advisory_unlock_shared(1)");
  }
  loop_.advance(std::chrono::milliseconds(100));
  EXPECT_TRUE(is_granted);
}

}  // namespace
}  // namespace quorate
