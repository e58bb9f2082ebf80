#include <gmock/gmock.h>

#include "tests/sql/session/lagging_session_fixture.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

class SessionLocksTest : public LaggingSessionFixture {
 protected:
  using PendingResult = std::shared_ptr<Transcript>;

  SessionLocksTest() {
    session_.run_statements(
        "CREATE TABLE jobs (id int PRIMARY KEY, run_count int DEFAULT 0);"
        "INSERT INTO jobs VALUES (1), (2), (3); CREATE TABLE results (total bigint)");
  }

  // Runs sql on a fiber, until it has finished or has waited for 100 ms.
  PendingResult start_query(TestSession& session, std::string sql) {
    auto result = std::make_shared<Transcript>();
    fibers_.spawn(
        [&session, sql = std::move(sql), result] { *result = session.execute_query(sql); });
    loop_.advance(100ms);
    return result;
  }

  std::string wait_for_last_response(const PendingResult& result) {
    // The cluster has a clock of its own.
    writer_.get_volume().get_cluster().get_scheduler().run_for(300ms);
    if (!loop_.run_until([&] { return !result->empty(); }, 5000ms)) return "still waiting";
    return result->back();
  }

  bool is_available(std::string_view key, std::string_view suffix = "") {
    return strong_reader_.select_rows(fmt::format("SELECT pg_try_advisory_xact_lock{}({})", suffix,
                                                  key)) == Transcript{"t"};
  }

  static constexpr std::string_view kClaimJob =
      "SELECT id FROM jobs WHERE run_count = 0 ORDER BY run_count, id LIMIT 1 FOR UPDATE SKIP "
      "LOCKED";

  FiberGroup fibers_{loop_, ManualEventLoop::kFiberStackBytes};
};

TEST_F(SessionLocksTest, SessionLockExcludesOtherWritersUntilItsLastRelease) {
  peer_.run_statements("BEGIN; SELECT pg_advisory_lock(1), pg_advisory_lock(1); ROLLBACK");
  EXPECT_FALSE(is_available("1", "_shared"));
  EXPECT_TRUE(is_available("0, 1"));
  peer_.run_statements("SELECT pg_advisory_unlock(1)");
  EXPECT_FALSE(is_available("1"));
  peer_.run_statements("SELECT pg_advisory_unlock(1)");
  EXPECT_TRUE(is_available("1"));
  EXPECT_THAT(peer_.execute_query("SELECT pg_advisory_unlock(1)"),
              has_responses("WARNING 01000", "f", "SELECT 1"));
}

TEST_F(SessionLocksTest, CancelDuringTheCommitOfARequestReleasesTheLock) {
  for (const std::string_view start : {"", "BEGIN; SAVEPOINT s;"}) {
    run_before_commit(
        [&] { session_.get_session().interrupt(Error({.code = ErrorCode::kQueryCanceled})); });
    EXPECT_EQ(
        session_.execute_query(fmt::format("{} SELECT pg_try_advisory_lock(1)", start)).back(),
        "ERROR 57014");
    EXPECT_TRUE(is_available("1")) << start;
  }
}

TEST_F(SessionLocksTest, SessionLocksEndWithDiscardAllOrTheConnection) {
  peer_.run_statements("SELECT pg_advisory_lock(1)");
  peer_.run_statements("DISCARD ALL");
  TestSession(peer_database_).run_statements("SELECT pg_advisory_lock(2)");
  loop_.run_until_idle();
  EXPECT_TRUE(is_available("1"));
  EXPECT_TRUE(is_available("2"));
}

TEST_F(SessionLocksTest, TransactionLocksEndWithTheirSavepointOrAFailure) {
  peer_.run_statements(
      "BEGIN; SELECT pg_advisory_xact_lock(1); SAVEPOINT a;"
      "SELECT pg_advisory_xact_lock(1), pg_advisory_xact_lock(2); ROLLBACK TO a; RELEASE a");
  EXPECT_FALSE(is_available("1"));
  EXPECT_TRUE(is_available("2"));
  peer_.execute_query("SELECT 1 / 0");
  EXPECT_TRUE(is_available("1"));
}

TEST_F(SessionLocksTest, OnlyAHolderGoesAheadOfAWaitingRequest) {
  peer_.run_statements("SELECT pg_advisory_lock_shared(-1, 7)");
  EXPECT_TRUE(is_available("-1, 7", "_shared"));
  const PendingResult waiter = start_query(session_, "SELECT pg_advisory_lock(-1, 7)");
  EXPECT_FALSE(is_available("-1, 7", "_shared"));
  EXPECT_THAT(peer_.select_rows("SELECT pg_try_advisory_lock(-1, 7)"), has_responses("t"));
  EXPECT_THAT(peer_.select_rows("SELECT classid, objid, objsubid, mode, granted FROM pg_locks"),
              has_responses("4294967295|7|2|ShareLock|t", "4294967295|7|2|ExclusiveLock|t",
                            "4294967295|7|2|ExclusiveLock|f"));
  peer_.run_statements("SELECT pg_advisory_unlock_all()");
  EXPECT_EQ(wait_for_last_response(waiter), "SELECT 1");
}

TEST_F(SessionLocksTest, TimeoutsWithdrawTheRequest) {
  peer_.run_statements("SELECT pg_advisory_lock(1)");
  for (const auto& [setting, error] :
       {std::pair("lock_timeout", "ERROR 55P03"), std::pair("statement_timeout", "ERROR 57014")}) {
    const std::string sql = fmt::format("SET LOCAL {} = 500; SELECT pg_advisory_lock(1)", setting);
    EXPECT_EQ(wait_for_last_response(start_query(session_, sql)), error);
    EXPECT_THAT(peer_.select_rows("SELECT granted FROM pg_locks"), has_responses("t"));
  }
}

TEST_F(SessionLocksTest, DeadlockFailsExactlyOneTransaction) {
  session_.run_statements("BEGIN; SELECT pg_advisory_xact_lock(1)");
  peer_.run_statements("BEGIN; SELECT pg_advisory_xact_lock(2)");
  const PendingResult first = start_query(session_, "SELECT pg_advisory_xact_lock(2)");
  const PendingResult second = start_query(peer_, "SELECT pg_advisory_xact_lock(1)");
  EXPECT_EQ(wait_for_last_response(second), "ERROR 40P01");
  EXPECT_EQ(wait_for_last_response(first), "SELECT 1");
}

TEST_F(SessionLocksTest, NewHolderSeesThePreviousHoldersCommitOrFails) {
  const std::string lock_and_copy =
      "SELECT pg_advisory_xact_lock(1); INSERT INTO results SELECT sum(run_count) FROM jobs; "
      "COMMIT";
  for (const auto& [start, outcome] :
       {std::pair("BEGIN", "COMMIT"), std::pair("BEGIN; SAVEPOINT a", "COMMIT"),
        std::pair("BEGIN ISOLATION LEVEL READ COMMITTED; TABLE jobs", "COMMIT"),
        std::pair("BEGIN; TABLE results", "ERROR 40001")}) {
    session_.run_statements("DELETE FROM results");
    peer_.run_statements("BEGIN; SELECT pg_advisory_xact_lock(1)");
    session_.run_statements(start);
    const PendingResult waiter = start_query(session_, lock_and_copy);
    peer_.run_statements("UPDATE jobs SET run_count = run_count + 1; COMMIT");
    EXPECT_EQ(wait_for_last_response(waiter), outcome) << start;
    EXPECT_THAT(strong_reader_.select_rows("TABLE results EXCEPT SELECT sum(run_count) FROM jobs"),
                has_responses());
  }
}

TEST_F(SessionLocksTest, ReexecutionCountsEachCallOnce) {
  writer_.repeats_one_shot_bodies = true;
  session_.run_statements(
      "SELECT pg_advisory_lock(1), pg_advisory_lock(1); INSERT INTO results VALUES (1)");
  for (const char* expected : {"t", "t", "f"}) {
    const Transcript responses =
        session_.execute_query("INSERT INTO results VALUES (1) RETURNING pg_advisory_unlock(1)");
    EXPECT_THAT(responses, testing::Contains(expected));
  }
  EXPECT_TRUE(is_available("1"));
}

TEST_F(SessionLocksTest, LostEpochClosesTheConnectionAndFailsTheCommit) {
  std::vector<ErrorCode> causes;
  const SessionOptions options{
      .close_connection = [&](const Error& error) { causes.push_back(error->code); }};
  const auto idle_holder = TestSession::connect(peer_database_, options).value();
  idle_holder->run_statements("SELECT pg_advisory_lock(1)");
  peer_.run_statements("SELECT pg_advisory_lock(2)");
  peer_writer_.end_epoch();
  EXPECT_THAT(peer_.execute_query("DELETE FROM jobs"), has_responses("ERROR 57P01"));
  EXPECT_TRUE(is_available("1"));
  loop_.advance(300ms);
  EXPECT_THAT(causes, testing::ElementsAre(ErrorCode::kAdminShutdown));
}

TEST_F(SessionLocksTest, WorkersOnOneLeafGetDifferentRowsAndAllCommit) {
  const std::array workers = {&session_, &peer_, &strong_reader_};
  for (const char* policy : {"error", "replay"}) {
    session_.run_statements("TRUNCATE jobs; INSERT INTO jobs VALUES (1), (2), (3)");
    for (int id = 1; TestSession * worker : workers) {
      worker->run_statements(fmt::format("SET quorate.on_conflict = {}; BEGIN; SELECT 1", policy));
      EXPECT_THAT(worker->select_rows(kClaimJob), has_responses(std::to_string(id)));
      worker->run_statements(fmt::format("DELETE FROM jobs WHERE id = {}", id++));
    }
    EXPECT_THAT(TestSession(database_).select_rows(kClaimJob), has_responses());
    for (TestSession* worker : workers) {
      EXPECT_THAT(worker->execute_query("COMMIT"), has_responses("COMMIT")) << policy;
    }
    EXPECT_THAT(strong_reader_.select_rows("TABLE jobs"), has_responses());
  }
}

TEST_F(SessionLocksTest, SkipsARowThatWasChangedAfterTheSnapshot) {
  session_.run_statements("BEGIN");
  EXPECT_THAT(session_.select_rows(kClaimJob), has_responses("1"));
  peer_.run_statements("UPDATE jobs SET run_count = 1 WHERE id = 2");
  session_.run_statements("INSERT INTO jobs VALUES (4)");
  EXPECT_THAT(session_.select_rows("SELECT id FROM jobs FOR UPDATE SKIP LOCKED"),
              has_responses("1", "3", "4"));
}

TEST_F(SessionLocksTest, NowaitFailsUnlessBothLocksAreShared) {
  peer_.run_statements("BEGIN; SELECT FROM jobs WHERE id = 1 FOR SHARE NOWAIT");
  for (const std::string start : {"", "BEGIN; "}) {
    const std::string query = start + "SELECT FROM jobs WHERE id = 1 FOR ";
    EXPECT_EQ(TestSession(database_).execute_query(query + "SHARE NOWAIT").back(), "SELECT 1");
    EXPECT_EQ(TestSession(database_).execute_query(query + "UPDATE NOWAIT").back(), "ERROR 55P03");
  }
}

TEST_F(SessionLocksTest, ReplayFindsTheClaimedRowAfterAnEarlierOneIsReleased) {
  session_.run_statements("INSERT INTO results VALUES (0); SET quorate.on_conflict = replay");
  peer_.run_statements(fmt::format("BEGIN; {}", kClaimJob));
  session_.run_statements("BEGIN; SELECT pg_advisory_xact_lock(1)");
  EXPECT_THAT(session_.select_rows(kClaimJob), has_responses("2"));
  session_.run_statements("DELETE FROM jobs WHERE id = 2; UPDATE results SET total = total + 1");
  peer_.run_statements("ROLLBACK; UPDATE results SET total = total + 10");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
  EXPECT_THAT(session_.select_rows("TABLE results"), has_responses("11"));
  EXPECT_THAT(session_.select_rows("TABLE pg_locks"), has_responses());
}

TEST_F(SessionLocksTest, FailedReplayReleasesTheSessionLockThatOnlyItAcquired) {
  session_.run_statements(
      "INSERT INTO results VALUES (0); CREATE FUNCTION add_one() RETURNS int LANGUAGE plpgsql AS "
      "$$ DECLARE n int; BEGIN UPDATE results SET total = total + 1 RETURNING total INTO n; "
      "IF n > 1 THEN PERFORM pg_advisory_lock(1); END IF; RETURN n; END $$");
  session_.run_statements("SET quorate.on_conflict = replay");
  session_.run_statements("BEGIN; SELECT add_one()");
  peer_.run_statements("UPDATE results SET total = total + 10");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
  EXPECT_THAT(session_.select_rows("TABLE pg_locks"), has_responses());
}

TEST_F(SessionLocksTest, TableLockWaitsForItsHolderAndThenSeesItsCommit) {
  const std::string insertion = "LOCK results; INSERT INTO results SELECT count(*) FROM results";
  for (const char* start : {"", "BEGIN;", "BEGIN ISOLATION LEVEL READ COMMITTED;"}) {
    peer_.run_statements("BEGIN;" + insertion);
    const PendingResult waiter = start_query(session_, start + insertion);
    EXPECT_TRUE(waiter->empty());
    peer_.run_statements("COMMIT");
    EXPECT_EQ(wait_for_last_response(waiter), "INSERT 0 1") << start;
    EXPECT_EQ(session_.execute_query("COMMIT").back(), "COMMIT") << start;
  }
  EXPECT_THAT(session_.select_rows("TABLE results ORDER BY 1"),
              has_responses("0", "1", "2", "3", "4", "5"));
}

TEST_F(SessionLocksTest, OnlyShareTableLocksAreCompatible) {
  peer_.run_statements("BEGIN; LOCK jobs IN SHARE MODE");
  EXPECT_THAT(session_.select_rows("SELECT locktype, relation::regclass, mode FROM pg_locks"),
              has_responses("relation|jobs|ShareLock"));
  for (const char* mode : {"SHARE UPDATE EXCLUSIVE", "SHARE ROW EXCLUSIVE", "ACCESS EXCLUSIVE"}) {
    EXPECT_EQ(
        session_.execute_query(fmt::format("LOCK jobs IN {} MODE NOWAIT; SELECT", mode)).back(),
        "ERROR 55P03");
  }
  session_.run_statements("BEGIN; LOCK jobs IN SHARE MODE NOWAIT; INSERT INTO results VALUES (1)");
  peer_.run_statements("COMMIT");
  session_.run_statements("COMMIT");
  EXPECT_EQ(session_.execute_query("LOCK jobs").back(), "ERROR 25P01");
}

TEST_F(SessionLocksTest, OpenWriteFailsAfterAHolderThatCommitsNoWrite) {
  for (const char* isolation : {"REPEATABLE READ", "READ COMMITTED"}) {
    const std::string begin = fmt::format("BEGIN ISOLATION LEVEL {}", isolation);
    for (const std::vector<std::string>& holder : std::vector<std::vector<std::string>>{
             {"LOCK jobs IN SHARE MODE; TABLE jobs"},
             {begin, "LOCK jobs IN SHARE MODE", "TABLE jobs", "COMMIT"},
             {begin, "LOCK jobs IN SHARE MODE", "TABLE jobs", "ROLLBACK"},
             {begin, "LOCK jobs", "DELETE FROM jobs", "ROLLBACK"},
             {begin, "LOCK jobs", "TRUNCATE jobs", "ROLLBACK"},
             {begin, "CREATE TABLE added (id int); LOCK added, jobs", "ROLLBACK"}}) {
      peer_.run_statements(begin + "; INSERT INTO jobs VALUES (9)");
      for (const std::string& sql : holder) {
        session_.run_statements(sql);
      }
      EXPECT_THAT(peer_.execute_query("COMMIT"), has_responses("ERROR 40001"))
          << testing::PrintToString(holder);
    }
  }
}

TEST_F(SessionLocksTest, OwnTableLockDoesNotExemptAnOpenWriteFromAnotherHolder) {
  const std::string begin = "BEGIN ISOLATION LEVEL READ COMMITTED;";
  for (const auto& [before, after] :
       {std::pair("LOCK jobs IN SHARE MODE;", ""), std::pair("", "LOCK jobs IN SHARE MODE;"),
        std::pair("", "TABLE results; LOCK jobs; TABLE jobs;")}) {
    for (const char* end : {"COMMIT", "ROLLBACK"}) {
      peer_.run_statements(begin + before + "INSERT INTO jobs VALUES (9)");
      session_.run_statements(begin + "LOCK jobs IN SHARE MODE; TABLE jobs");
      session_.run_statements(end);
      EXPECT_EQ(peer_.execute_query(fmt::format("{} COMMIT", after)).back(), "ERROR 40001")
          << before << after << end;
      peer_.execute_query("ROLLBACK");
      peer_.run_statements("DELETE FROM jobs WHERE id = 9");
    }
  }
}

TEST_F(SessionLocksTest, RollbackOfATableLockFailsAfterAConcurrentWrite) {
  session_.run_statements("BEGIN; LOCK jobs; TABLE jobs");
  peer_.run_statements("INSERT INTO jobs VALUES (9)");
  EXPECT_THAT(session_.execute_query("ROLLBACK"), has_responses("ERROR 40001"));
  session_.run_statements("LOCK jobs NOWAIT; TABLE jobs");
}

TEST_F(SessionLocksTest, WeakTableLocksExcludeTheModesThatConflictInPostgres) {
  const auto try_lock = [&](std::string_view mode) {
    return session_.execute_query(fmt::format("LOCK jobs IN {} MODE NOWAIT; SELECT", mode)).back();
  };
  for (const auto& [held_mode, other_mode] :
       {std::pair("ROW EXCLUSIVE", "SHARE"), std::pair("SHARE", "ROW EXCLUSIVE"),
        std::pair("ROW SHARE", "EXCLUSIVE"), std::pair("ACCESS SHARE", "ACCESS EXCLUSIVE")}) {
    peer_.run_statements(fmt::format("BEGIN; LOCK jobs IN {} MODE", held_mode));
    EXPECT_EQ(try_lock(other_mode), "ERROR 55P03") << held_mode;
    peer_.run_statements("COMMIT");
  }
  peer_.run_statements("BEGIN READ ONLY; LOCK jobs IN ACCESS SHARE MODE");
  EXPECT_EQ(try_lock("ACCESS EXCLUSIVE"), "SELECT 1");
}

TEST_F(SessionLocksTest, TableLockPreventsWriteSkewWithAStatementThatChangesNoRow) {
  session_.run_statements("CREATE TABLE first_counts (n int); CREATE TABLE second_counts (n int)");
  for (const bool is_holder_first : {true, false}) {
    for (const char* statement : {"DELETE FROM jobs WHERE id = 9", "SELECT id FROM jobs"}) {
      session_.run_statements("BEGIN ISOLATION LEVEL READ COMMITTED; LOCK jobs");
      session_.run_statements("INSERT INTO first_counts SELECT count(*) FROM second_counts");
      peer_.run_statements("BEGIN ISOLATION LEVEL READ COMMITTED");
      peer_.run_statements(statement);
      peer_.run_statements("INSERT INTO second_counts SELECT count(*) FROM first_counts");
      (is_holder_first ? session_ : peer_).run_statements("COMMIT");
      EXPECT_THAT((is_holder_first ? peer_ : session_).execute_query("COMMIT"),
                  has_responses("ERROR 40001"))
          << statement << ", is_holder_first = " << is_holder_first;
    }
  }
}

TEST_F(SessionLocksTest, WeakTableLockKeepsTheStatementsOfAReadOnlyTransactionConsistent) {
  const std::string reader =
      "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY; LOCK jobs IN ACCESS SHARE MODE";
  session_.run_statements(reader);
  const PendingResult holder = start_query(peer_, "BEGIN; LOCK jobs; DELETE FROM jobs; COMMIT");
  EXPECT_THAT(session_.select_rows("SELECT count(*) FROM jobs"), has_responses("3"));
  session_.run_statements("COMMIT");
  EXPECT_EQ(wait_for_last_response(holder), "COMMIT");

  peer_.run_statements("BEGIN; LOCK jobs; INSERT INTO jobs VALUES (9)");
  const PendingResult waiter = start_query(session_, reader);
  ASSERT_TRUE(waiter->empty());
  peer_.run_statements("COMMIT");
  EXPECT_EQ(wait_for_last_response(waiter), "LOCK TABLE");
  EXPECT_THAT(session_.select_rows("SELECT id FROM jobs"), has_responses("9"));
}

TEST_F(SessionLocksTest, ConcurrentWriteFailsTheHolderOfATableLock) {
  for (const char* isolation : {"REPEATABLE READ", "READ COMMITTED"}) {
    for (const char* mode : {"SHARE", "EXCLUSIVE"}) {
      for (const char* write :
           {"INSERT INTO jobs VALUES (9)", "UPDATE jobs SET run_count = 1 WHERE id = 9",
            "DELETE FROM jobs WHERE id = 9"}) {
        for (const char* rest : {"", "TABLE jobs;", "INSERT INTO results VALUES (1);"}) {
          const bool is_insertion = std::string_view(write).starts_with("INSERT");
          peer_.run_statements(fmt::format(
              "DELETE FROM jobs WHERE id = 9; INSERT INTO jobs SELECT 9 WHERE {}", !is_insertion));
          session_.run_statements(
              fmt::format("BEGIN ISOLATION LEVEL {}; LOCK jobs IN {} MODE", isolation, mode));
          peer_.run_statements(write);
          EXPECT_EQ(session_.execute_query(fmt::format("{} COMMIT", rest)).back(), "ERROR 40001")
              << isolation << ", " << mode << ", " << write << ", " << rest;
          session_.execute_query("ROLLBACK");
        }
      }
    }
  }
}

}  // namespace
}  // namespace quorate
