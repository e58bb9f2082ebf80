// A shared row lock must not commit inside an exclusive one whose holder has read the clock or an
// uncached sequence, because those values show that it came later.

#include "tests/sql/session/lagging_session_fixture.h"

namespace quorate {
namespace {

constexpr std::string_view kUnbuffer = "SAVEPOINT s; CREATE TABLE unbuffered (); ROLLBACK TO s;";
constexpr std::string_view kReadClock = "SELECT clock_timestamp();";
constexpr std::string_view kLock = "SELECT FROM tariffs WHERE id = 1 FOR UPDATE;";
constexpr std::string_view kUpdate = "UPDATE tariffs SET price = price + 1 WHERE id = 1;";
constexpr std::string_view kShare = "SELECT FROM tariffs WHERE id = 1 FOR SHARE;";
constexpr std::string_view kInsertChild = "INSERT INTO charges (tariff_id) VALUES (1);";

class LockOrderTest : public LaggingSessionFixture {
 protected:
  LockOrderTest() {
    session_.run_statements(
        "CREATE TABLE tariffs (id int PRIMARY KEY, code int UNIQUE, price int DEFAULT 0);"
        "CREATE TABLE charges (tariff_id int REFERENCES tariffs, code int REFERENCES tariffs "
        "(code));"
        "INSERT INTO tariffs SELECT n, n FROM generate_series(1, 2000) n;"
        "CREATE SEQUENCE ledger_ids CACHE 1");
  }

  // Returns whether the holder commits after rival_sql has, on another writer.
  bool does_holder_commit(std::string_view holder_sql, std::string_view rival_sql) {
    session_.run_statements(fmt::format("BEGIN; {}", holder_sql));
    peer_.run_statements(rival_sql);
    if (rival_sql.starts_with("BEGIN")) peer_.run_statements("COMMIT");
    const std::string response = session_.execute_query("COMMIT").back();
    EXPECT_THAT(response, testing::AnyOf("COMMIT", "ERROR 40001"));
    return response == "COMMIT";
  }
};

TEST_F(LockOrderTest, HolderLosesOnlyToALockThatWouldWaitInPostgres) {
  struct Case {
    std::string_view lock, rival;
    bool commits = false;
  };
  for (const Case& test : std::initializer_list<Case>{
           {kLock, "SELECT FROM tariffs WHERE id = 2 FOR SHARE", true},
           {kLock, "INSERT INTO charges (tariff_id) VALUES (2)", true},
           {kUpdate, kInsertChild, true},
           {kShare, kShare, true},
           {kLock, kShare},
           {kUpdate, kShare},
           {kLock, kInsertChild},
           {kLock, "INSERT INTO charges (code) VALUES (1)"},
           {kLock, "INSERT INTO charges (tariff_id) VALUES (1); DELETE FROM charges"},
           {kLock, "SELECT FROM tariffs WHERE id = 1 FOR KEY SHARE"},
           {kUpdate, "INSERT INTO tariffs VALUES (1) ON CONFLICT DO NOTHING"},
           {"SELECT FROM tariffs WHERE id = 1 FOR UPDATE NOWAIT;", kInsertChild},
           {"INSERT INTO tariffs VALUES (1) ON CONFLICT (id) DO UPDATE SET price = 1 WHERE false;",
            kShare},
           {kLock, "INSERT INTO charges (tariff_id) SELECT id FROM tariffs"},
           {"UPDATE tariffs SET price = 0;", kShare}}) {
    for (const std::string_view holder_start : {std::string_view(), kUnbuffer}) {
      for (const std::string& rival_start :
           {std::string(), std::string("BEGIN;"), fmt::format("BEGIN; {}", kUnbuffer)}) {
        EXPECT_EQ(does_holder_commit(fmt::format("{}{}{}", holder_start, test.lock, kReadClock),
                                     fmt::format("{}{}", rival_start, test.rival)),
                  test.commits)
            << holder_start << test.lock << " against " << rival_start << test.rival;
      }
    }
  }
}

TEST_F(LockOrderTest, OnlyAnOrderedValueUnderTheLockCounts) {
  for (const auto& [sql, commits] :
       {std::pair(fmt::format("{} SELECT nextval('ledger_ids')", kLock), false),
        {fmt::format("{} SELECT statement_timestamp()", kLock), false},
        {fmt::format("SET LOCAL quorate.on_conflict = replay; {} SELECT nextval('ledger_ids')",
                     kLock),
         false},
        {"UPDATE tariffs SET price = 1 WHERE id = 1 RETURNING clock_timestamp()", false},
        {fmt::format("{} SELECT now()", kLock), true},
        {fmt::format("{}{}", kReadClock, kLock), true}}) {
    EXPECT_EQ(does_holder_commit(sql, fmt::format("{} SELECT nextval('ledger_ids')", kShare)),
              commits)
        << sql;
  }
}

TEST_F(LockOrderTest, OwnSharedLocksDoNotFailTheHolder) {
  for (const std::string_view start : {std::string_view(), kUnbuffer}) {
    const std::string sql = fmt::format(
        "{}{}{} SELECT FROM tariffs FOR SHARE; INSERT INTO charges (tariff_id) SELECT id FROM "
        "tariffs",
        start, kLock, kReadClock);
    EXPECT_TRUE(does_holder_commit(sql, "SELECT")) << start;
  }
}

TEST_F(LockOrderTest, OneShotHolderIsExecutedAgainWithALaterValue) {
  peer_.run_statements("SET quorate.read_consistency = strong");
  // The first iteration has to arm the guard, and the second finds it armed.
  for (int iteration = 0; iteration < 2; ++iteration) {
    // The first commit is that of the sequence.
    writer_.before_commit = [&] {
      writer_.before_commit = [&] {
        writer_.before_commit = nullptr;
        peer_.run_statements(fmt::format("{} SELECT nextval('ledger_ids')", kShare));
      };
    };
    session_.run_statements(
        fmt::format("{} UPDATE tariffs SET price = nextval('ledger_ids') WHERE id = 1", kLock));
    EXPECT_THAT(peer_.select_rows("SELECT price > currval('ledger_ids') FROM tariffs WHERE id = 1"),
                has_responses("t"));
  }
}

}  // namespace
}  // namespace quorate
