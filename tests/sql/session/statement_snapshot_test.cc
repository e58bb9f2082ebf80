// Under READ COMMITTED, the statements after the first write have snapshots of their own.

#include "tests/sql/session/lagging_session_fixture.h"

namespace quorate {
namespace {

constexpr std::string_view kUpdate = "UPDATE accounts SET balance = balance + 1 WHERE id = 1;";
constexpr std::string_view kRead = "SELECT total FROM totals WHERE id = 1;";
constexpr std::string_view kChangeRead = "UPDATE totals SET total = total + 1;";

class StatementSnapshotTest : public LaggingSessionFixture {
 protected:
  StatementSnapshotTest() { create_tables(); }

  void create_tables() {
    session_.run_statements(
        "DROP TABLE IF EXISTS notes, accounts, totals;"
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0, name text UNIQUE);"
        "CREATE TABLE totals (id int PRIMARY KEY, total int DEFAULT 0);"
        "CREATE TABLE notes (total_id int REFERENCES totals);"
        "INSERT INTO accounts SELECT generate_series(1, 2000); INSERT INTO totals VALUES (1)");
  }

  void begin_with(std::string_view sql) {
    session_.run_statements(fmt::format("BEGIN ISOLATION LEVEL READ COMMITTED; {}", sql));
  }

  // Commits sql on the other writer, and lets that of session_ apply it.
  void commit_and_apply(std::string_view sql) {
    peer_.run_statements(sql);
    strong_reader_.run_statements(kRead);
  }

  // Executes sql and commits. Returns the first error, or the response to COMMIT.
  std::string finish_with(std::string_view sql) {
    std::string response = session_.execute_query(sql).back();
    if (!response.starts_with("ERROR")) return commit();
    session_.run_statements("ROLLBACK");
    return response;
  }

  std::string commit() { return session_.execute_query("COMMIT").back(); }
};

TEST_F(StatementSnapshotTest, QueryAfterAWriteSeesEachAcknowledgedCommit) {
  begin_with(kUpdate);
  for (int id = 2; id < 20; ++id) {
    peer_.run_statements(fmt::format("INSERT INTO totals VALUES ({0}, {0})", id));
    EXPECT_THAT(session_.select_rows(fmt::format("SELECT total FROM totals WHERE id = {}", id)),
                has_responses(std::to_string(id)));
  }
  EXPECT_EQ(commit(), "COMMIT");
}

TEST_F(StatementSnapshotTest, ReadsAreNotValidatedUntilARowIsLocked) {
  begin_with("CREATE TEMP TABLE scratch AS SELECT 1");
  for (int total = 0; total < 3; ++total) {
    EXPECT_THAT(session_.select_rows(kRead), has_responses(std::to_string(total)));
    peer_.run_statements(kChangeRead);
  }
  EXPECT_EQ(finish_with(kUpdate), "COMMIT");
}

TEST_F(StatementSnapshotTest, ChangeOfAnEarlierReadFailsTheNextStatement) {
  begin_with(fmt::format("{}{}", kUpdate, kRead));
  peer_.run_statements(kChangeRead);
  EXPECT_THAT(session_.execute_query("TABLE notes"), has_responses("ERROR 40001"));
}

TEST_F(StatementSnapshotTest, StatementAtAKeptSnapshotFailsIfItHasMissedACommit) {
  for (const auto& [own_cause, peer_cause] :
       std::vector<std::pair<std::string_view, std::string_view>>{
           {"", "CREATE TABLE unrelated ();"},
           {"CREATE TABLE unrelated ()", ""},
           {"DECLARE open_scan CURSOR FOR TABLE accounts; FETCH open_scan", ""}}) {
    for (const std::string_view sql :
         {kRead, std::string_view("INSERT INTO accounts (id) SELECT -total FROM totals"),
          std::string_view("DECLARE later CURSOR FOR TABLE totals; FETCH later"),
          std::string_view("DO $$ BEGIN PERFORM FROM totals; END $$")}) {
      session_.run_statements("DROP TABLE IF EXISTS unrelated");
      create_tables();
      begin_with(fmt::format("{}{}", kUpdate, own_cause));
      peer_.run_statements(fmt::format("{}{}", peer_cause, kChangeRead));
      const Transcript responses = session_.execute_query(sql);
      // A write buffers the cursor, so that a nested statement can move the snapshot.
      if (responses.back() != "ERROR 40001") {
        EXPECT_THAT(session_.select_rows(kRead), has_responses("1")) << own_cause << sql;
      }
      session_.run_statements("ROLLBACK");
    }
  }
}

TEST_F(StatementSnapshotTest, StatementAtAKeptSnapshotSucceedsIfItHasMissedNothing) {
  begin_with(kUpdate);
  peer_.run_statements("CREATE TABLE unrelated (); INSERT INTO totals VALUES (2)");
  EXPECT_THAT(session_.select_rows(kRead), has_responses("0"));
  EXPECT_EQ(commit(), "COMMIT");
}

TEST_F(StatementSnapshotTest, LaterFetchAtAKeptSnapshotFailsOnAMissedCommit) {
  begin_with("INSERT INTO notes VALUES (NULL)");
  peer_.run_statements(
      "CREATE TABLE unrelated (); UPDATE accounts SET balance = 1 WHERE id = 2000");
  session_.run_statements("DECLARE scan CURSOR FOR TABLE accounts; FETCH 2 scan; FETCH 1000 scan");
  EXPECT_EQ(session_.execute_query("FETCH ALL scan").back(), "ERROR 40001");
}

TEST_F(StatementSnapshotTest, OldCatalogDoesNotHideANewTable) {
  for (const std::string_view sql :
       {"TABLE added", "SELECT to_regclass('added')", "SELECT to_regtype('added')",
        "SELECT FROM pg_class WHERE relname = 'added'", "DROP TABLE IF EXISTS added",
        "SELECT ('add' || 'ed')::regclass",
        "DO $$ BEGIN PERFORM FROM added; EXCEPTION WHEN undefined_table THEN NULL; END $$"}) {
    begin_with(kUpdate);
    peer_.run_statements("CREATE TABLE added ()");
    EXPECT_EQ(session_.execute_query(sql).back(), "ERROR 40001") << sql;
    session_.run_statements("ROLLBACK; DROP TABLE added");
  }
  begin_with(kUpdate);
  EXPECT_THAT(session_.execute_query("TABLE added"), has_responses("ERROR 42P01"));
}

TEST_F(StatementSnapshotTest, ReplayedWriteOfAChangedRowStillCommits) {
  session_.run_statements("SET quorate.on_conflict = replay");
  begin_with(kUpdate);
  peer_.run_statements(fmt::format("{}{}", kUpdate, kChangeRead));
  session_.run_statements(kChangeRead);
  EXPECT_EQ(commit(), "COMMIT");
  EXPECT_THAT(strong_reader_.select_rows(kRead), has_responses("2"));
}

TEST_F(StatementSnapshotTest, ForeignKeyFindsAParentThatFollowsTheFirstWrite) {
  begin_with(kUpdate);
  commit_and_apply("INSERT INTO totals VALUES (2)");
  session_.run_statements("INSERT INTO notes VALUES (2)");
  EXPECT_EQ(commit(), "COMMIT");
}

TEST_F(StatementSnapshotTest, PageChecksStartAtTheFirstWrite) {
  for (const std::string_view sql :
       {"INSERT INTO totals VALUES (2)",
        "INSERT INTO totals VALUES (2); CREATE TABLE unbuffered ()",
        "TABLE totals; CREATE TABLE unbuffered (); INSERT INTO totals VALUES (2)"}) {
    begin_with(kUpdate);
    commit_and_apply(kChangeRead);
    EXPECT_EQ(finish_with(sql), "ERROR 40001") << sql;
  }
}

TEST_F(StatementSnapshotTest, ReadIsValidatedIfPostgresWouldHaveBlockedItsWriter) {
  for (const auto& [lock, rival] : std::vector<std::pair<std::string_view, std::string_view>>{
           {"SELECT FROM accounts WHERE id = 1 FOR UPDATE;", ""},
           {"DELETE FROM accounts WHERE id = 1;", ""},
           {"ALTER TABLE notes ADD body text;", ""},
           {kUpdate, "SELECT FROM accounts WHERE id = 1 FOR SHARE;"},
           {kUpdate, "BEGIN; SELECT FROM accounts WHERE id = 1 FOR SHARE;"},
           {kUpdate,
            "BEGIN; SAVEPOINT before_lock; SELECT FROM accounts WHERE id = 1 FOR UPDATE;"
            "ROLLBACK TO before_lock;"},
           {kUpdate, "INSERT INTO accounts VALUES (1) ON CONFLICT DO NOTHING;"},
           {"INSERT INTO accounts VALUES (0, 0, 'a');",
            "INSERT INTO accounts VALUES (3000, 0, 'a'); DELETE FROM accounts WHERE id = 3000;"}}) {
    create_tables();
    // The second iteration follows a first use of the table by the rival.
    for (int iteration = 0; iteration < 2; ++iteration) {
      begin_with(fmt::format("{}{}", lock, kRead));
      peer_.run_statements(fmt::format("{}{}", rival, kChangeRead));
      peer_.run_statements("COMMIT");
      EXPECT_EQ(commit(), "ERROR 40001") << lock << rival << iteration;
    }
  }
}

TEST_F(StatementSnapshotTest, OwnFirstSharedLockDoesNotFailAnEarlierPlainRead) {
  for (const std::string_view ending : {"", "CREATE TABLE unbuffered ()"}) {
    create_tables();
    begin_with(fmt::format("{}{} SELECT FROM accounts WHERE id = 2000 FOR SHARE; {}", kUpdate,
                           kRead, ending));
    EXPECT_EQ(commit(), "COMMIT") << ending;
  }
}

TEST_F(StatementSnapshotTest, ReadIsValidatedAfterAnInsertThatCommitsNothing) {
  for (const auto& [lock, insert] : std::vector<std::pair<std::string_view, std::string_view>>{
           {kUpdate, "INSERT INTO accounts VALUES (1);"},
           {kUpdate, "INSERT INTO accounts VALUES (3000, 0, 'a');"},
           {kUpdate, "INSERT INTO accounts VALUES (1) ON CONFLICT DO NOTHING;"},
           {"INSERT INTO accounts VALUES (0);", "INSERT INTO accounts VALUES (0);"},
           {"UPDATE accounts SET name = 'b' WHERE id = 2;",
            "INSERT INTO accounts VALUES (3000, 0, 'b');"}}) {
    for (const std::string_view beginning :
         {"", "BEGIN;",
          "BEGIN ISOLATION LEVEL READ COMMITTED;"
          "UPDATE accounts SET balance = 1 WHERE id = 2000; TABLE notes;"}) {
      create_tables();
      session_.run_statements("UPDATE accounts SET name = 'a' WHERE id = 1");
      begin_with(fmt::format("{}{}", lock, kRead));
      peer_.run_statements(kChangeRead);
      peer_.execute_query(fmt::format("{}{}", beginning, insert));
      peer_.run_statements("ROLLBACK");
      EXPECT_EQ(commit(), "ERROR 40001") << lock << beginning << insert;
    }
  }
}

TEST_F(StatementSnapshotTest, ReadIsValidatedAfterALockThatIsRolledBack) {
  for (const auto& [write, rival] : std::vector<std::pair<std::string_view, std::string_view>>{
           {kUpdate, kUpdate},
           {kUpdate, "DELETE FROM accounts WHERE id = 1;"},
           {kUpdate, "INSERT INTO notes SELECT NULL FROM accounts WHERE id = 1 FOR UPDATE;"},
           {"INSERT INTO jobs VALUES (1);", "INSERT INTO jobs VALUES (1);"},
           {"INSERT INTO jobs VALUES (1);", "INSERT INTO jobs VALUES (DEFAULT);"},
           {"INSERT INTO jobs VALUES (DEFAULT);", "INSERT INTO jobs VALUES (1);"}}) {
    for (const auto& [prefix, suffix] : std::vector<std::pair<std::string_view, std::string_view>>{
             {"BEGIN;", "ROLLBACK"},
             {"BEGIN; SAVEPOINT before_lock;", "ROLLBACK TO before_lock"},
             {"BEGIN;", "SELECT 1 / (id - 1) FROM totals"},
             {"", "SELECT 1 / (id - 1) FROM totals"},
             {"DO $$ BEGIN ", "RAISE 'failure'; EXCEPTION WHEN OTHERS THEN NULL; END $$"}}) {
      create_tables();
      session_.run_statements(
          "DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id serial PRIMARY KEY)");
      begin_with(fmt::format("{}{}", write, kRead));
      // Completes the sync point of the read.
      strong_reader_.run_statements(kRead);
      peer_.run_statements(kChangeRead);
      peer_.execute_query(fmt::format("{}{}{}", prefix, rival, suffix));
      EXPECT_EQ(commit(), "ERROR 40001") << write << prefix << rival << suffix;
      peer_.run_statements("ROLLBACK");
    }
  }
}

TEST_F(StatementSnapshotTest, ReadIsValidatedWhileARivalHasYetToRollBack) {
  for (const auto& [write, rival] : std::vector<std::pair<std::string_view, std::string_view>>{
           {kUpdate, kUpdate},
           {kUpdate, "DELETE FROM accounts WHERE id = 1;"},
           {"INSERT INTO jobs VALUES (DEFAULT);", "INSERT INTO jobs VALUES (1);"}}) {
    for (const auto& [prefix, suffix] : std::vector<std::pair<std::string_view, std::string_view>>{
             {"BEGIN;", "ROLLBACK"},
             {"BEGIN; SAVEPOINT before_lock;", "ROLLBACK TO before_lock"},
             {"BEGIN;", "SELECT 1 / (id - 1) FROM totals"}}) {
      create_tables();
      session_.run_statements(
          "DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id serial PRIMARY KEY)");
      begin_with(fmt::format("{}{}", write, kRead));
      strong_reader_.run_statements(kRead);
      peer_.run_statements(kChangeRead);
      peer_.run_statements(fmt::format("{}{}", prefix, rival));
      EXPECT_EQ(commit(), "ERROR 40001") << write << prefix << rival;
      EXPECT_NE(peer_.execute_query(suffix).back(), "ERROR 40001") << write << rival << suffix;
      peer_.run_statements("ROLLBACK");
    }
  }
}

TEST_F(StatementSnapshotTest, CurrentReadCommitsBesideAWriteThatIsRolledBack) {
  begin_with(fmt::format("{}{}", kUpdate, kRead));
  peer_.run_statements("BEGIN; UPDATE accounts SET balance = 7 WHERE id = 1");
  ASSERT_EQ(commit(), "COMMIT");
  EXPECT_EQ(peer_.execute_query("ROLLBACK").back(), "ROLLBACK");
}

TEST_F(StatementSnapshotTest, ReadIsValidatedBeforeALockingClauseIsRolledBack) {
  begin_with(fmt::format("{}{}", kUpdate, kRead));
  strong_reader_.run_statements(kRead);
  peer_.run_statements(kChangeRead);
  peer_.run_statements("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE");
  EXPECT_EQ(commit(), "ERROR 40001");
}

TEST_F(StatementSnapshotTest, SchemaChangeFailsAReadBeforeTheFirstWrite) {
  for (const std::string_view change :
       {"TRUNCATE notes", "ALTER TABLE notes RENAME total_id TO id", "DROP VIEW note_view"}) {
    for (const bool precedes_write : {false, true}) {
      session_.run_statements("DROP VIEW IF EXISTS note_view");
      create_tables();
      session_.run_statements("CREATE VIEW note_view AS TABLE notes");
      begin_with("TABLE note_view");
      if (precedes_write) peer_.run_statements(change);
      if (!precedes_write) {
        session_.run_statements(kUpdate);
        peer_.run_statements(change);
      }
      EXPECT_EQ(precedes_write ? finish_with(kUpdate) : commit(), "ERROR 40001")
          << change << precedes_write;
    }
  }
}

TEST_F(StatementSnapshotTest, ReaderFailsOnlyAfterWhatPostgresWouldHaveDelayed) {
  for (const auto& [rival, response] : std::vector<std::pair<std::string_view, std::string_view>>{
           {"BEGIN; LOCK notes; COMMIT", "ERROR 40001"},
           {"BEGIN; LOCK notes; ROLLBACK", "ERROR 40001"},
           {"ALTER TABLE notes ADD body text", "ERROR 40001"},
           {"TRUNCATE notes", "ERROR 40001"},
           {"BEGIN; LOCK accounts; COMMIT", "SELECT 1"},
           {"BEGIN; LOCK notes IN EXCLUSIVE MODE; INSERT INTO notes VALUES (1); COMMIT",
            "SELECT 1"},
           {"CREATE INDEX ON notes (total_id)", "SELECT 1"}}) {
    create_tables();
    begin_with("SET TRANSACTION READ ONLY; TABLE notes");
    peer_.run_statements(rival);
    EXPECT_EQ(session_.execute_query(kRead).back(), response) << rival;
    session_.run_statements("ROLLBACK");
  }
}

TEST_F(StatementSnapshotTest, InsertDoesNotCommitAReplacedDomainDefault) {
  session_.run_statements(
      "CREATE DOMAIN grade AS int DEFAULT 1; CREATE TABLE results (id int, score grade)");
  begin_with(kUpdate);
  peer_.run_statements("ALTER DOMAIN grade SET DEFAULT 2");
  EXPECT_EQ(finish_with("INSERT INTO results VALUES (1)"), "ERROR 40001");
}

TEST_F(StatementSnapshotTest, OwnFirstDuplicateKeyDoesNotFailAnEarlierPlainRead) {
  for (const std::string_view clause : {"", "ON CONFLICT DO NOTHING"}) {
    create_tables();
    begin_with(fmt::format("{}{} SAVEPOINT before_insert", kUpdate, kRead));
    session_.execute_query(fmt::format("INSERT INTO accounts VALUES (2) {}", clause));
    session_.run_statements(fmt::format("ROLLBACK TO before_insert; {}", kRead));
    EXPECT_EQ(commit(), "COMMIT") << clause;
  }
}

TEST_F(StatementSnapshotTest, ReadAfterAnInsertWithAGeneratedKeyIsValidated) {
  begin_with(fmt::format("INSERT INTO notes VALUES (NULL); {}", kRead));
  commit_and_apply(kChangeRead);
  EXPECT_EQ(commit(), "ERROR 40001");
}

TEST_F(StatementSnapshotTest, SchemaChangeFailsAPlainReadOfItsRelation) {
  for (const std::string_view change : {"TRUNCATE notes", "DROP TABLE notes CASCADE",
                                        "ALTER TABLE notes ADD body text", "DROP VIEW note_view"}) {
    for (const std::string_view ending : {"", "CREATE TABLE unbuffered ()"}) {
      session_.run_statements("DROP VIEW IF EXISTS note_view; DROP TABLE IF EXISTS unbuffered");
      create_tables();
      session_.run_statements("CREATE VIEW note_view AS TABLE notes");
      begin_with(fmt::format("{} TABLE note_view; {}", kUpdate, ending));
      // Completes the sync point of the read.
      strong_reader_.run_statements(kRead);
      peer_.run_statements(change);
      EXPECT_EQ(commit(), "ERROR 40001") << change << ending;
    }
  }
}

TEST_F(StatementSnapshotTest, TruncateFailsACopyInTheFirstStatement) {
  begin_with("INSERT INTO accounts (id) SELECT -count(*) FROM notes");
  peer_.run_statements("TRUNCATE notes");
  EXPECT_EQ(commit(), "ERROR 40001");
}

TEST_F(StatementSnapshotTest, TruncateAfterACopyLosesNoRow) {
  for (const std::string_view later_read : {std::string_view("SELECT"), kRead}) {
    begin_with(fmt::format(
        "{} UPDATE accounts SET balance = (SELECT count(*) FROM notes) WHERE id = 1", kUpdate));
    commit_and_apply("INSERT INTO notes VALUES (1)");
    EXPECT_EQ(finish_with(fmt::format("{}; TRUNCATE notes", later_read)), "ERROR 40001")
        << later_read;
  }
}

TEST_F(StatementSnapshotTest, LargeUpdateCommitsByItsRetryBesideAnInsertOutsideItsRange) {
  for (const std::string_view index : {"CREATE INDEX ON charges (charged_on)", ""}) {
    session_.run_statements(fmt::format(
        "DROP TABLE IF EXISTS charges;"
        "CREATE TABLE charges (id bigserial PRIMARY KEY, charged_on date, is_billed bool); {}",
        index));
    session_.run_statements(
        "INSERT INTO charges (charged_on) SELECT date '2026-01-01' + n / 70000 FROM "
        "generate_series(1, 72000) n");
    const std::string update = fmt::format(
        "{} UPDATE charges SET is_billed = true WHERE charged_on < '2026-01-02'", kUpdate);
    begin_with(update);
    peer_.run_statements("INSERT INTO charges (charged_on) VALUES ('2027-06-01')");
    if (commit() == "COMMIT") continue;
    begin_with(update);
    EXPECT_EQ(commit(), "COMMIT") << index;
  }
}

}  // namespace
}  // namespace quorate
