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

  std::string commit() { return session_.execute_query("COMMIT").back(); }
};

TEST_F(StatementSnapshotTest, PlainReadsSeeLaterCommitsAndFailNoCommit) {
  begin_with(kUpdate);
  for (int total = 0; total < 50; ++total) {
    EXPECT_THAT(session_.select_rows(kRead), has_responses(std::to_string(total)));
    commit_and_apply(kChangeRead);
  }
  EXPECT_EQ(commit(), "COMMIT");
}

TEST_F(StatementSnapshotTest, ForeignKeyFindsAParentThatFollowsTheFirstWrite) {
  begin_with(kUpdate);
  commit_and_apply("INSERT INTO totals VALUES (2)");
  session_.run_statements("INSERT INTO notes VALUES (2)");
  EXPECT_EQ(commit(), "COMMIT");
}

TEST_F(StatementSnapshotTest, StaleReadFailsOnceAndThenSynchronizes) {
  for (const auto& [total, outcome] : {std::pair("0", "ERROR 40001"), {"2", "COMMIT"}}) {
    begin_with(kUpdate);
    peer_.run_statements(kChangeRead);
    EXPECT_THAT(session_.select_rows(kRead), has_responses(total));
    EXPECT_EQ(commit(), outcome);
  }
}

TEST_F(StatementSnapshotTest, PageChecksStartAtTheFirstWrite) {
  for (const std::string_view sql :
       {"INSERT INTO totals VALUES (2)",
        "INSERT INTO totals VALUES (2); CREATE TABLE unbuffered ()",
        "TABLE totals; CREATE TABLE unbuffered (); INSERT INTO totals VALUES (2)"}) {
    begin_with(kUpdate);
    commit_and_apply(kChangeRead);
    session_.run_statements(sql);
    EXPECT_EQ(commit(), "ERROR 40001") << sql;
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
    // The first iteration learns of the rival at its commit, and the second before its read.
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

TEST_F(StatementSnapshotTest, FirstRollbackFailsIfItsWriteHasPassedAnOutdatedRead) {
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
      ASSERT_EQ(commit(), "COMMIT") << write << prefix << rival;
      EXPECT_EQ(peer_.execute_query(suffix).back(), "ERROR 40001")
          << write << prefix << rival << suffix;
      peer_.run_statements("ROLLBACK");
    }
  }
}

TEST_F(StatementSnapshotTest, FirstRollbackSucceedsIfPostgresAllowsItsResults) {
  // The read is still current, or the rollback is that of another row.
  for (const bool changes_read : {false, true}) {
    create_tables();
    begin_with(fmt::format("{}{}", kUpdate, kRead));
    strong_reader_.run_statements(kRead);
    if (changes_read) peer_.run_statements(kChangeRead);
    peer_.run_statements(
        fmt::format("BEGIN; UPDATE accounts SET balance = 7 WHERE id = {}", changes_read ? 2 : 1));
    ASSERT_EQ(commit(), "COMMIT");
    EXPECT_EQ(peer_.execute_query("ROLLBACK").back(), "ROLLBACK") << changes_read;
  }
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
      session_.run_statements(kUpdate);
      if (!precedes_write) peer_.run_statements(change);
      EXPECT_EQ(commit(), "ERROR 40001") << change << precedes_write;
    }
  }
}

TEST_F(StatementSnapshotTest, InsertDoesNotCommitAReplacedDomainDefault) {
  session_.run_statements(
      "CREATE DOMAIN grade AS int DEFAULT 1; CREATE TABLE results (id int, score grade)");
  begin_with(kUpdate);
  peer_.run_statements("ALTER DOMAIN grade SET DEFAULT 2");
  session_.run_statements("INSERT INTO results VALUES (1)");
  EXPECT_EQ(commit(), "ERROR 40001");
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

TEST_F(StatementSnapshotTest, ReadAfterAnInsertWithAGeneratedKeyIsPlain) {
  begin_with(fmt::format("INSERT INTO notes VALUES (NULL); {}", kRead));
  commit_and_apply(kChangeRead);
  EXPECT_EQ(commit(), "COMMIT");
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
    session_.run_statements(fmt::format("{}; TRUNCATE notes", later_read));
    EXPECT_EQ(commit(), "ERROR 40001") << later_read;
  }
}

TEST_F(StatementSnapshotTest, LargeUpdateCommitsBesideAnInsertOutsideItsRange) {
  for (const std::string_view index : {"CREATE INDEX ON charges (charged_on)", ""}) {
    session_.run_statements(fmt::format(
        "DROP TABLE IF EXISTS charges;"
        "CREATE TABLE charges (id bigserial PRIMARY KEY, charged_on date, is_billed bool); {}",
        index));
    session_.run_statements(
        "INSERT INTO charges (charged_on) SELECT date '2026-01-01' + n / 70000 FROM "
        "generate_series(1, 72000) n");
    begin_with(fmt::format("{} UPDATE charges SET is_billed = true WHERE charged_on < '2026-01-02'",
                           kUpdate));
    peer_.run_statements("INSERT INTO charges (charged_on) VALUES ('2027-06-01')");
    EXPECT_EQ(commit(), "COMMIT") << index;
  }
}

}  // namespace
}  // namespace quorate
