// A named row lock replaces the check of the row's leaf, but no other check.

#include "tests/sql/session/lagging_session_fixture.h"

namespace quorate {
namespace {

class SkipLockedTest : public LaggingSessionFixture {
 protected:
  SkipLockedTest() {
    session_.run_statements(
        "CREATE TABLE jobs (id int PRIMARY KEY, due timestamp DEFAULT '2027-01-01', note text "
        "DEFAULT 'ok');"
        "CREATE INDEX ON jobs (due); INSERT INTO jobs VALUES (1), (2), (3);"
        "CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1)");
  }

  // session misses job 0. Under READ COMMITTED its claim must fail, and otherwise its commit.
  static void expect_failed_claim(TestSession& session, bool is_read_committed) {
    EXPECT_THAT(session.execute_query(kClaimJob),
                has_responses("1", is_read_committed ? "ERROR 40001" : "SELECT 1"));
    EXPECT_THAT(session.execute_query("COMMIT"),
                has_responses(is_read_committed ? "ROLLBACK" : "ERROR 40001"));
  }

  static constexpr std::string_view kClaimJob =
      "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
  const std::string delete_job_ = fmt::format("DELETE FROM jobs WHERE id = ({})", kClaimJob);
};

TEST_F(SkipLockedTest, ConflictsWithAMoveOfTheRowsIndexEntry) {
  session_.run_statements("BEGIN; " + delete_job_);
  peer_.run_statements("DELETE FROM jobs WHERE id = 1; INSERT INTO jobs VALUES (1)");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
  EXPECT_THAT(strong_reader_.select_rows("SELECT unnest(quorate_verify_tables())"),
              has_responses());
}

// The parameter is the locking clause of the holder.
class RowLockHolderTest : public SkipLockedTest,
                          public testing::WithParamInterface<std::string_view> {
 protected:
  void lock_job() {
    strong_reader_.run_statements(
        fmt::format("BEGIN; SELECT FROM jobs WHERE id = 2 {}", GetParam()));
  }

  // Returns updates whose redo is replaced by a page image.
  static std::string make_page_rewrite() {
    std::string updates;
    for (int count = 0; count < 40; ++count) {
      updates += fmt::format("UPDATE jobs SET note = repeat('x', {}) WHERE id = 3;", 1000 + count);
    }
    return updates;
  }

  // Each list of transactions leaves the job with job_id unchanged.
  static std::vector<std::vector<std::string>> list_rivals(int job_id) {
    const std::string filter = fmt::format(" WHERE id = {}", job_id);
    const std::string lock = "SELECT FROM jobs" + filter + " FOR UPDATE";
    const std::string change = "UPDATE jobs SET note = 'changed'" + filter;
    const std::string restore = "UPDATE jobs SET note = 'ok'" + filter;
    return {{lock},
            {"SELECT FROM jobs" + filter + " FOR NO KEY UPDATE"},
            {lock + "; UPDATE jobs SET note = note || '+' WHERE id = 1"},
            {"BEGIN; " + lock, "COMMIT"},
            {"BEGIN; SET LOCAL quorate.on_conflict = replay; " + lock, "COMMIT"},
            {"BEGIN; SAVEPOINT s; CREATE TABLE unbuffered (); ROLLBACK TO s; " + lock, "COMMIT"},
            {restore},
            {change + ";" + restore},
            {"BEGIN; " + change, restore, "COMMIT"},
            {change, restore}};
  }
};

INSTANTIATE_TEST_SUITE_P(Clauses, RowLockHolderTest,
                         testing::Values("FOR UPDATE SKIP LOCKED", "FOR NO KEY UPDATE NOWAIT",
                                         "FOR SHARE SKIP LOCKED"));

TEST_P(RowLockHolderTest, LosesOnlyToALockOrWriteOfItsOwnRow) {
  for (const int job_id : {2, 3}) {
    for (TestSession* rival : {&session_, &peer_}) {
      for (const std::vector<std::string>& messages : list_rivals(job_id)) {
        strong_reader_.run_statements("TRUNCATE jobs; INSERT INTO jobs VALUES (1), (2), (3)");
        lock_job();
        for (const std::string& message : messages) {
          rival->run_statements(message);
        }
        EXPECT_THAT(strong_reader_.execute_query("COMMIT"),
                    has_responses(job_id == 2 ? "ERROR 40001" : "COMMIT"))
            << messages.front();
      }
    }
  }
}

TEST_P(RowLockHolderTest, RepeatableReadRefusesARowThatWasWrittenSinceTheSnapshot) {
  const std::string_view refusal = GetParam().ends_with("NOWAIT") ? "ERROR 40001" : "SELECT 0";
  for (const auto& [level, job_id] : {std::pair<std::string_view, int>("REPEATABLE READ", 2),
                                      {"REPEATABLE READ", 3},
                                      {"READ COMMITTED", 2}}) {
    for (const std::vector<std::string>& messages : list_rivals(job_id)) {
      strong_reader_.run_statements(
          fmt::format("BEGIN ISOLATION LEVEL {}; INSERT INTO depots VALUES (2)", level));
      for (const std::string& message : messages) {
        peer_.run_statements(message);
      }
      const bool is_refused = level == "REPEATABLE READ" && job_id == 2 &&
                              messages.front().find(" FOR ") == std::string::npos;
      EXPECT_EQ(
          strong_reader_.execute_query(fmt::format("SELECT FROM jobs WHERE id = 2 {}", GetParam()))
              .back(),
          is_refused ? refusal : "SELECT 1")
          << level << messages.front();
      EXPECT_THAT(peer_.select_rows("SELECT count(*) FROM pg_locks"),
                  has_responses(is_refused ? "0" : "1"));
      strong_reader_.run_statements("ROLLBACK");
    }
  }
}

TEST_P(RowLockHolderTest, PageImageShowsWhichRowsWereWrittenSinceTheSnapshot) {
  const std::string_view refusal = GetParam().ends_with("NOWAIT") ? "ERROR 40001" : "SELECT 0";
  for (const int job_id : {1, 2}) {
    strong_reader_.run_statements("BEGIN; TABLE depots");
    peer_.run_statements(
        fmt::format("UPDATE jobs SET note = note WHERE id = {}; UPDATE depots SET id = id + 1; {}",
                    job_id, make_page_rewrite()));
    EXPECT_EQ(
        strong_reader_.execute_query(fmt::format("SELECT FROM jobs WHERE id = 2 {}", GetParam()))
            .back(),
        job_id == 2 ? refusal : "SELECT 1");
    strong_reader_.run_statements("COMMIT");
  }
}

TEST_P(RowLockHolderTest, FollowsItsRowThroughSplits) {
  for (const bool is_locked : {false, true}) {
    strong_reader_.run_statements("TRUNCATE jobs; INSERT INTO jobs VALUES (2)");
    lock_job();
    for (int job_id = -1; job_id > -20; --job_id) {
      peer_.run_statements(
          fmt::format("INSERT INTO jobs (id, note) VALUES ({}, repeat('x', 1500));"
                      "SELECT FROM jobs WHERE id = 2 AND {} FOR UPDATE",
                      job_id, is_locked && job_id == -12));
    }
    EXPECT_THAT(strong_reader_.execute_query("COMMIT"),
                has_responses(is_locked ? "ERROR 40001" : "COMMIT"));
  }
}

TEST_P(RowLockHolderTest, FollowsItsRowThroughABulkInsertInRandomOrder) {
  for (const bool is_locked : {false, true}) {
    strong_reader_.run_statements("TRUNCATE jobs; INSERT INTO jobs VALUES (2)");
    lock_job();
    const auto make_insert = [](int first_id) {
      return fmt::format(
          "INSERT INTO jobs (id, note) SELECT n, repeat('x', 1000) FROM "
          "generate_series({}, 1000, 4) n ORDER BY md5(n::text);",
          first_id);
    };
    peer_.run_statements(fmt::format("{} SELECT FROM jobs WHERE id = 2 AND {} FOR UPDATE; {}",
                                     make_insert(-1999), is_locked, make_insert(-2997)));
    EXPECT_THAT(strong_reader_.execute_query("COMMIT"),
                has_responses(is_locked ? "ERROR 40001" : "COMMIT"));
  }
}

TEST_P(RowLockHolderTest, PageImageDoesNotHideALock) {
  lock_job();
  peer_.run_statements(
      "INSERT INTO jobs (id, note) SELECT n, repeat('x', 1500) FROM generate_series(4, 9) n;"
      "DELETE FROM jobs WHERE id > 3; SELECT FROM jobs WHERE id = 2 FOR UPDATE;" +
      make_page_rewrite());
  EXPECT_THAT(strong_reader_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(SkipLockedTest, RivalThatCommitsAfterTheHolderLoses) {
  session_.run_statements("CREATE TABLE claims (job_id int REFERENCES jobs)");
  peer_.run_statements("SET quorate.read_consistency = strong");
  for (const std::string_view sql :
       {"SELECT FROM jobs WHERE id = 1 FOR UPDATE", "SELECT FROM jobs WHERE id = 1 FOR SHARE",
        "UPDATE jobs SET note = note WHERE id = 1", "INSERT INTO claims VALUES (1)"}) {
    session_.run_statements(fmt::format("BEGIN; {}", kClaimJob));
    peer_.run_statements(fmt::format("BEGIN; {}", sql));
    session_.run_statements("COMMIT");
    EXPECT_THAT(peer_.execute_query("COMMIT"), has_responses("ERROR 40001")) << sql;
  }
}

TEST_F(SkipLockedTest, SharedLockThatCommitsFirstFailsOnlyTheExclusiveHolderOfItsRow) {
  for (const std::string_view start :
       {"", "BEGIN;", "BEGIN; SAVEPOINT s; CREATE TABLE unbuffered (); ROLLBACK TO s;"}) {
    for (const auto& [lock, expected] : {std::pair("1 FOR UPDATE", "ERROR 40001"),
                                         {"1 FOR SHARE", "COMMIT"},
                                         {"2 FOR UPDATE", "COMMIT"}}) {
      for (TestSession* rival : {&session_, &peer_}) {
        strong_reader_.run_statements(
            fmt::format("BEGIN; SELECT FROM jobs WHERE id = {} NOWAIT", lock));
        rival->run_statements(fmt::format("{} SELECT FROM jobs WHERE id = 1 FOR SHARE", start));
        rival->run_statements("COMMIT");
        EXPECT_THAT(strong_reader_.execute_query("COMMIT"), has_responses(expected))
            << start << lock;
      }
    }
  }
}

TEST_F(SkipLockedTest, SharedHolderThatCommitsFirstFailsOnlyTheExclusiveLockersOfItsRow) {
  for (const auto& [sql, expected] :
       {std::pair("SELECT FROM jobs WHERE id = 1 FOR UPDATE", "ERROR 40001"),
        {"UPDATE jobs SET note = 'new' WHERE id = 1", "ERROR 40001"},
        {"SELECT FROM jobs WHERE id = 1 FOR SHARE NOWAIT; DELETE FROM jobs WHERE id = 1",
         "ERROR 40001"},
        {"SELECT FROM jobs WHERE id = 1 FOR SHARE", "COMMIT"},
        {"SELECT FROM jobs WHERE id = 1 FOR SHARE NOWAIT", "COMMIT"},
        {"UPDATE jobs SET note = 'new' WHERE id = 2", "COMMIT"},
        {"INSERT INTO jobs VALUES (0)", "COMMIT"}}) {
    session_.run_statements(fmt::format("BEGIN; {}", sql));
    peer_.run_statements("BEGIN; SELECT FROM jobs WHERE id = 1 FOR SHARE NOWAIT");
    peer_.run_statements("COMMIT");
    EXPECT_THAT(session_.execute_query("COMMIT"), has_responses(expected)) << sql;
  }
}

TEST_F(SkipLockedTest, KeyShareDoesNotFailAnUpdatingHolder) {
  session_.run_statements("BEGIN; TABLE jobs FOR NO KEY UPDATE NOWAIT");
  for (const std::string_view sql :
       {"TABLE jobs FOR KEY SHARE", "BEGIN; TABLE jobs FOR KEY SHARE", "COMMIT"}) {
    peer_.run_statements(sql);
  }
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(SkipLockedTest, RolledBackSharedLockDoesNotFailTheHolder) {
  session_.run_statements("BEGIN; " + delete_job_);
  peer_.run_statements("BEGIN; SAVEPOINT s; TABLE jobs FOR SHARE; ROLLBACK TO s; COMMIT");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(SkipLockedTest, WorkersThatLookUpEachOthersJobsAllCommit) {
  for (TestSession* worker : {&session_, &strong_reader_}) {
    worker->run_statements("BEGIN; " + delete_job_ +
                           " RETURNING (SELECT note FROM jobs WHERE id = 1)");
  }
  for (TestSession* worker : {&session_, &strong_reader_}) {
    EXPECT_THAT(worker->execute_query("COMMIT"), has_responses("COMMIT"));
  }
}

TEST_F(SkipLockedTest, HolderLosesIfItMissesTheWritesOfAnEarlierSharedLock) {
  session_.run_statements("CREATE TABLE claims (job_id int REFERENCES jobs)");
  for (const std::string_view mode : {"error", "replay"}) {
    for (const std::string_view clause : {"", "FOR SHARE"}) {
      strong_reader_.run_statements(fmt::format(
          "BEGIN; SET LOCAL quorate.on_conflict = {}; {}; TABLE claims", mode, kClaimJob));
      peer_.run_statements(
          fmt::format("INSERT INTO claims SELECT id FROM jobs WHERE id = 1 {}", clause));
      EXPECT_THAT(strong_reader_.execute_query("COMMIT"), has_responses("ERROR 40001"));
    }
  }
}

TEST_F(SkipLockedTest, NamedLockDoesNotCoverAnEarlierPlainLock) {
  session_.run_statements("BEGIN; SELECT FROM jobs WHERE id = 1 FOR UPDATE");
  strong_reader_.run_statements("SELECT FROM jobs WHERE id = 1 FOR UPDATE");
  session_.run_statements(kClaimJob);
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(SkipLockedTest, WorkersWhoseFirstStatementScansTheQueueAllCommit) {
  for (TestSession* worker : {&session_, &strong_reader_}) {
    worker->run_statements(
        "BEGIN; DELETE FROM jobs WHERE id = (SELECT id FROM jobs WHERE id <= (SELECT count(note) "
        "FROM jobs) LIMIT 1 FOR UPDATE SKIP LOCKED)");
  }
  for (TestSession* worker : {&session_, &strong_reader_}) {
    EXPECT_THAT(worker->execute_query("COMMIT"), has_responses("COMMIT"));
  }
}

TEST_F(SkipLockedTest, SplitByTheLockHolderDoesNotHideItsLock) {
  peer_.run_statements("BEGIN; SELECT FROM jobs WHERE id = 3 FOR UPDATE SKIP LOCKED");
  session_.run_statements("UPDATE jobs SET note = 'no' WHERE id = 1");
  session_.run_statements("BEGIN; UPDATE jobs SET note = 'up' WHERE id = 3");
  peer_.run_statements("COMMIT");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(SkipLockedTest, SplitDoesNotHideAWriteThatItsTransactionUndid) {
  session_.run_statements("INSERT INTO jobs SELECT generate_series(4, 2000)");
  session_.run_statements("BEGIN; DELETE FROM jobs WHERE id = 500");
  peer_.run_statements(
      "UPDATE jobs SET note = repeat('x', 200) WHERE id = 500;"
      "UPDATE jobs SET note = 'ok' WHERE id = 500");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

// The parameter starts a transaction whose later searches must not miss a commit.
class LaterSkipLockedTest : public SkipLockedTest,
                            public testing::WithParamInterface<std::string_view> {};

INSTANTIATE_TEST_SUITE_P(
    Starts, LaterSkipLockedTest,
    testing::Values("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO depots VALUES (2)",
                    "BEGIN ISOLATION LEVEL READ COMMITTED; TABLE depots FOR SHARE",
                    "SET quorate.on_conflict = replay; BEGIN ISOLATION LEVEL READ COMMITTED;"
                    "DELETE FROM depots",
                    "BEGIN; TABLE depots; SELECT pg_advisory_xact_lock(1)"));

TEST_P(LaterSkipLockedTest, FindsANewRowAndCommits) {
  strong_reader_.run_statements(GetParam());
  peer_.run_statements("INSERT INTO jobs VALUES (0)");
  EXPECT_THAT(strong_reader_.select_rows(kClaimJob), has_responses("0"));
  EXPECT_THAT(strong_reader_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_P(LaterSkipLockedTest, IgnoresUpdatesOfRowsThatDoNotMatch) {
  session_.run_statements("UPDATE jobs SET note = 'running' WHERE id = 1");
  strong_reader_.run_statements(GetParam());
  for (const Transcript& expected : {Transcript{"2"}, Transcript{"3"}, Transcript{}}) {
    peer_.run_statements("UPDATE jobs SET note = note || '+' WHERE id = 1");
    EXPECT_EQ(strong_reader_.select_rows(
                  "DELETE FROM jobs WHERE id = (SELECT id FROM jobs WHERE note = 'ok' LIMIT 1 "
                  "FOR UPDATE SKIP LOCKED) RETURNING id"),
              expected);
  }
  EXPECT_THAT(strong_reader_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_P(LaterSkipLockedTest, NewSnapshotHidesNoEarlierConflict) {
  session_.run_statements(
      "CREATE TABLE parents (id int PRIMARY KEY, total int); INSERT INTO parents VALUES (1, 0);"
      "CREATE TABLE children (id int REFERENCES parents)");
  for (const auto& [sql, rival_sql] : std::vector<std::pair<std::string_view, std::string_view>>{
           {"TABLE depots FOR KEY SHARE; TABLE parents", "UPDATE parents SET total = total + 1"},
           {"UPDATE parents SET total = 0", "TABLE parents FOR NO KEY UPDATE"},
           {"TABLE parents FOR UPDATE NOWAIT", "TABLE parents FOR NO KEY UPDATE"},
           {"INSERT INTO children VALUES (1)", "TABLE parents FOR UPDATE"}}) {
    for (const bool is_rival_first : {true, false}) {
      for (const std::string_view ending : {"SELECT", "CREATE TABLE unbuffered ()"}) {
        strong_reader_.run_statements(fmt::format("{}; {}", GetParam(), sql));
        if (is_rival_first) peer_.run_statements(rival_sql);
        strong_reader_.run_statements(kClaimJob);
        if (!is_rival_first) peer_.run_statements(rival_sql);
        strong_reader_.run_statements(ending);
        // Replay accepts unchanged reads at the new snapshot, and unchanged results without DDL.
        const bool is_replayed =
            GetParam().starts_with("SET") && !sql.ends_with("TABLE parents") &&
            (ending == "SELECT" || (is_rival_first && !sql.starts_with("INSERT")));
        EXPECT_THAT(strong_reader_.execute_query("COMMIT"),
                    has_responses(is_replayed ? "COMMIT" : "ERROR 40001"))
            << sql << ending << is_rival_first;
        strong_reader_.execute_query("DROP TABLE IF EXISTS unbuffered");
      }
    }
  }
}

TEST_F(SkipLockedTest, DoesNotMissARowThatWasCommittedBeforeALaterStatement) {
  for (const std::string_view start :
       {"BEGIN ISOLATION LEVEL READ COMMITTED; CREATE TABLE unbuffered ()",
        "BEGIN ISOLATION LEVEL READ COMMITTED; DELETE FROM jobs WHERE id = 9;"
        "DECLARE c CURSOR FOR SELECT FROM jobs WHERE id > 1; FETCH c",
        "BEGIN; TABLE depots; SELECT pg_advisory_xact_lock(1)"}) {
    strong_reader_.run_statements(start);
    peer_.run_statements("INSERT INTO jobs VALUES (0); UPDATE depots SET id = id + 1");
    expect_failed_claim(strong_reader_,
                        /*is_read_committed=*/start.find("COMMITTED") != std::string_view::npos);
    peer_.run_statements("DELETE FROM jobs WHERE id = 0");
  }
}

TEST_F(SkipLockedTest, DoesNotMissARowThatWasCommittedBeforeTheTransaction) {
  session_.run_statements("DELETE FROM jobs");
  peer_.run_statements("INSERT INTO jobs VALUES (4); INSERT INTO depots VALUES (2)");
  session_.run_statements("BEGIN; SELECT FROM depots WHERE id = 1");
  EXPECT_THAT(session_.select_rows(kClaimJob), has_responses("4"));
}

TEST_F(SkipLockedTest, LaterStatementIgnoresTheJobsThatOtherWorkersHaveFinished) {
  session_.run_statements("INSERT INTO jobs VALUES (4)");
  session_.run_statements("BEGIN ISOLATION LEVEL READ COMMITTED; " + delete_job_);
  peer_.run_statements(
      "DELETE FROM jobs WHERE id = 2; UPDATE jobs SET note = 'done' WHERE id = 3;"
      "INSERT INTO jobs VALUES (5)");
  EXPECT_THAT(
      session_.select_rows("SELECT id FROM jobs WHERE note = 'ok' LIMIT 1 FOR UPDATE SKIP LOCKED"),
      has_responses("4"));
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(SkipLockedTest, SearchThatKeepsItsSnapshotSkipsTheJobsThatOtherWorkersHaveFinished) {
  session_.run_statements("INSERT INTO jobs VALUES (4); INSERT INTO depots VALUES (2), (3)");
  session_.run_statements("BEGIN ISOLATION LEVEL READ COMMITTED; " + delete_job_);
  session_.run_statements("DECLARE open_cursor CURSOR FOR TABLE depots; FETCH open_cursor");
  peer_.run_statements(
      "DELETE FROM jobs WHERE id = 2; UPDATE jobs SET note = 'done' WHERE id = 3;"
      "INSERT INTO jobs VALUES (5)");
  EXPECT_THAT(session_.select_rows(kClaimJob), has_responses("4"));
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(SkipLockedTest, ReplayFindsANewRowThatFailedTheCommit) {
  session_.run_statements(
      "SET quorate.on_conflict = replay; ALTER TABLE depots ADD total int DEFAULT 0");
  for (const std::string_view level : {"SERIALIZABLE", "READ COMMITTED", "REPEATABLE READ"}) {
    session_.run_statements(
        fmt::format("BEGIN ISOLATION LEVEL {}; UPDATE depots SET total = total + 1", level));
    peer_.run_statements("UPDATE depots SET total = total + 1; INSERT INTO jobs VALUES (0)");
    expect_failed_claim(session_, /*is_read_committed=*/level == "READ COMMITTED");
    peer_.run_statements("DELETE FROM jobs WHERE id = 0");
  }
}

TEST_F(SkipLockedTest, ReplayPassesOverANewRowIfTheSearchPrecedesAllWrites) {
  session_.run_statements(
      "SET quorate.on_conflict = replay; ALTER TABLE depots ADD total int DEFAULT 0");
  session_.run_statements(fmt::format("BEGIN; {}; UPDATE depots SET total = total + 1", kClaimJob));
  peer_.run_statements("UPDATE depots SET total = total + 1; INSERT INTO jobs VALUES (0)");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(SkipLockedTest, RepeatableReadKeepsTheSnapshotOfAnOutdatedSearch) {
  session_.run_statements(
      "BEGIN; SELECT FROM jobs WHERE id > 3 FOR UPDATE SKIP LOCKED;"
      "SELECT pg_advisory_xact_lock(1)");
  peer_.run_statements("INSERT INTO jobs VALUES (4); INSERT INTO depots VALUES (2)");
  session_.run_statements(kClaimJob);
  EXPECT_THAT(session_.select_rows("TABLE depots"), has_responses("1"));
}

// PostgreSQL would make the producer of some cases wait. The commit does not try to tell which.
TEST_F(SkipLockedTest, SearchAfterALockOrWriteLosesIfAndOnlyIfItMissesARow) {
  struct Case {
    std::string_view lock;
    std::vector<std::string_view> rival_messages;
  };
  constexpr std::string_view kDelete = "DELETE FROM routes WHERE id = 1";
  constexpr std::string_view kInsertKey = "INSERT INTO mutexes VALUES (0, 'a')";
  constexpr std::string_view kInsertDuplicate = "INSERT INTO mutexes VALUES (3000, 'a')";
  constexpr std::string_view kEraseKey = "DELETE FROM mutexes WHERE name = 'a'";
  for (const Case& test : std::vector<Case>{
           {"TABLE routes FOR UPDATE", {}},
           {"TABLE routes FOR UPDATE", {"TABLE routes FOR SHARE"}},
           {"TABLE routes FOR SHARE", {"TABLE routes FOR SHARE"}},
           {"TABLE routes FOR UPDATE", {"INSERT INTO stops VALUES (1)"}},
           {"TABLE routes FOR UPDATE SKIP LOCKED", {"INSERT INTO stops VALUES (NULL, 1)"}},
           {"TABLE routes FOR UPDATE NOWAIT",
            {"INSERT INTO stops VALUES (1)", "DELETE FROM stops"}},
           {"CREATE TABLE unbuffered (); TABLE routes FOR UPDATE", {"TABLE routes FOR SHARE"}},
           {"SET LOCAL quorate.on_conflict = replay; TABLE routes FOR UPDATE",
            {"TABLE routes FOR UPDATE"}},
           {"SET LOCAL quorate.on_conflict = replay; TABLE routes FOR SHARE",
            {"TABLE routes FOR UPDATE"}},
           {"SET LOCAL quorate.on_conflict = replay; TABLE routes FOR UPDATE NOWAIT",
            {"TABLE routes FOR UPDATE"}},
           {"UPDATE routes SET total = 1",
            {"INSERT INTO routes VALUES (1) ON CONFLICT DO NOTHING"}},
           {kDelete, {"INSERT INTO routes VALUES (1, 2) ON CONFLICT DO NOTHING"}},
           {kDelete, {"INSERT INTO routes VALUES (2, 1) ON CONFLICT DO NOTHING"}},
           {kDelete, {"INSERT INTO routes VALUES (1, 2)"}},
           {kDelete,
            {"BEGIN; SAVEPOINT s; INSERT INTO routes VALUES (2, 1)", "ROLLBACK TO s; COMMIT"}},
           {kInsertKey, {kInsertDuplicate, kEraseKey}},
           {kInsertKey, {"BEGIN", kInsertDuplicate, kEraseKey, "COMMIT"}},
           {"TABLE tasks FOR UPDATE NOWAIT", {}},
           {"DELETE FROM tasks WHERE id = (SELECT id FROM tasks FOR UPDATE SKIP LOCKED)",
            {"INSERT INTO tasks VALUES (1) ON CONFLICT DO NOTHING"}}}) {
    for (const bool adds_task : {true, false}) {
      session_.run_statements(
          "DROP TABLE IF EXISTS tasks, stops, routes, mutexes, unbuffered;"
          "CREATE TABLE routes (id int PRIMARY KEY, code int UNIQUE, total int);"
          "CREATE TABLE stops (id int REFERENCES routes, code int REFERENCES routes (code));"
          "CREATE TABLE mutexes (id int PRIMARY KEY, name text UNIQUE);"
          "CREATE TABLE tasks (id int PRIMARY KEY);"
          "INSERT INTO routes VALUES (1, 1); INSERT INTO tasks VALUES (1);"
          "INSERT INTO mutexes SELECT generate_series(1, 2000)");
      session_.run_statements(
          fmt::format("BEGIN ISOLATION LEVEL READ COMMITTED; {}; SELECT FROM tasks WHERE id > 1 "
                      "FOR UPDATE SKIP LOCKED",
                      test.lock));
      if (adds_task) peer_.run_statements("INSERT INTO tasks VALUES (2)");
      for (const std::string_view message : test.rival_messages) {
        const std::string response = peer_.execute_query(message).back();
        EXPECT_TRUE(response == "ERROR 23505" || !response.starts_with("ERROR")) << message;
      }
      // A lagging writer could find a duplicate key that the rival has since erased.
      if (!adds_task) strong_reader_.run_statements("TABLE mutexes");
      EXPECT_THAT(session_.execute_query("COMMIT"),
                  has_responses(adds_task ? "ERROR 40001" : "COMMIT"))
          << test.lock << testing::PrintToString(test.rival_messages);
    }
  }
}

TEST_F(SkipLockedTest, SearchIsNotValidatedAfterStatementsThatFoundNoRow) {
  session_.run_statements(
      "BEGIN ISOLATION LEVEL READ COMMITTED; DELETE FROM depots WHERE id = 2;"
      "SELECT FROM depots WHERE id = 2 FOR UPDATE SKIP LOCKED; TABLE jobs FOR UPDATE SKIP LOCKED");
  peer_.run_statements("INSERT INTO jobs VALUES (4)");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(SkipLockedTest, OneShotSearchAfterAWriteMissesNoRow) {
  writer_.before_commit = [&] {
    writer_.before_commit = nullptr;
    peer_.run_statements("INSERT INTO jobs VALUES (4)");
  };
  session_.run_statements(
      "BEGIN ISOLATION LEVEL READ COMMITTED; DELETE FROM depots; DELETE FROM jobs WHERE id IN "
      "(SELECT id FROM jobs WHERE id > 3 FOR UPDATE SKIP LOCKED); COMMIT");
  EXPECT_THAT(strong_reader_.select_rows("SELECT max(id) FROM jobs"), has_responses("3"));
}

TEST_F(SkipLockedTest, ProtectedSearchLosesOnlyToARowThatMayMatch) {
  session_.run_statements(
      "CREATE TABLE tasks (depot_id bigint REFERENCES depots, state varchar, is_done bool, payload "
      "text);"
      "INSERT INTO depots VALUES (2)");
  const std::string large_text =
      "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 500) n)";
  for (const auto& [row, expected] : std::vector<std::pair<std::string, std::string_view>>{
           {"1, 'new', false, 'x'", "ERROR 40001"},
           {"2, 'new', false, 'x'", "COMMIT"},
           {"NULL, 'new', false, 'x'", "COMMIT"},
           {"1, 'running', false, 'x'", "COMMIT"},
           {"1, 'new', true, 'x'", "COMMIT"},
           {"1, 'new', false, " + large_text, "ERROR 40001"},
           {"1, 'new', true, " + large_text, "COMMIT"},
           {"1, " + large_text + ", false, 'x'", "ERROR 40001"}}) {
    session_.run_statements("DELETE FROM tasks");
    session_.run_statements(
        "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM depots WHERE id = 1 FOR UPDATE;"
        "SELECT FROM tasks WHERE depot_id = 1 AND state IN ('new', 'failed') AND NOT is_done AND "
        "length(payload) > 0 FOR UPDATE SKIP LOCKED");
    peer_.run_statements(fmt::format("INSERT INTO tasks VALUES ({})", row));
    EXPECT_THAT(session_.execute_query("COMMIT"), has_responses(expected)) << row;
  }
}

TEST_F(SkipLockedTest, RepeatableReadIgnoresLaterCommitsAfterARowLock) {
  session_.run_statements("BEGIN; " + delete_job_);
  peer_.run_statements("INSERT INTO jobs VALUES (0)");
  EXPECT_THAT(session_.select_rows(kClaimJob), has_responses("2"));
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(SkipLockedTest, UnbufferedTransactionSkipsAChangedRowButNotItsOwn) {
  session_.run_statements("BEGIN; CREATE TABLE unbuffered (); INSERT INTO jobs VALUES (4)");
  peer_.run_statements("DELETE FROM jobs WHERE id = 1");
  EXPECT_THAT(session_.select_rows("SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED"),
              has_responses("2", "3", "4"));
}

}  // namespace
}  // namespace quorate
