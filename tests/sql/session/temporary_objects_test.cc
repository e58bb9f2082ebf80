// What tests/sql/scripts/temporary_objects.sql cannot compare: conflicts, other sessions and roles.

#include "sql/spill/memory_pool.h"
#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class TemporaryObjectsTest : public SessionFixture {
 protected:
  TemporaryObjectsTest() {
    session_.run_statements(
        "CREATE TABLE accounts (id int PRIMARY KEY, total int); INSERT INTO accounts VALUES (1, 0);"
        "CREATE TEMP TABLE notes (id serial PRIMARY KEY, total int)");
  }

  static constexpr std::string_view kAddAndNote =
      "UPDATE accounts SET total = total + 1; INSERT INTO notes (total) SELECT total FROM accounts";

  // On the writer of session_, whose plans it shares.
  TestSession neighbor_{database_};
};

TEST_F(TemporaryObjectsTest, ReexecutionWritesAndCreatesOnce) {
  run_before_commit([&] { peer_.run_statements("UPDATE accounts SET total = 10"); });
  session_.run_statements(fmt::format("{}; CREATE TEMP TABLE copies AS TABLE notes", kAddAndNote));
  EXPECT_THAT(session_.select_rows("TABLE notes UNION ALL TABLE copies"),
              has_responses("1|11", "1|11"));
}

TEST_F(TemporaryObjectsTest, ReplayWritesOnce) {
  session_.run_statements("SET quorate.on_conflict = replay");
  session_.run_statements(fmt::format("BEGIN; {} RETURNING id", kAddAndNote));
  peer_.run_statements("UPDATE accounts SET total = 10");
  session_.run_statements("COMMIT");
  EXPECT_THAT(session_.select_rows("TABLE notes"), has_responses("1|11"));
}

TEST_F(TemporaryObjectsTest, LostCommitUndoesRowsAndDefinitions) {
  session_.run_statements(fmt::format("BEGIN; {}; CREATE TEMP TABLE copies ()", kAddAndNote));
  peer_.run_statements("UPDATE accounts SET total = 10");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
  EXPECT_THAT(session_.select_rows("SELECT count(*), to_regclass('copies') IS NULL FROM notes"),
              has_responses("0|t"));
}

TEST_F(TemporaryObjectsTest, SessionsHaveSeparateObjectsOfOneName) {
  session_.run_statements("INSERT INTO notes (total) VALUES (5)");
  EXPECT_THAT(session_.select_rows("TABLE notes"), has_responses("1|5"));
  EXPECT_THAT(neighbor_.execute_query("TABLE notes"), has_responses("ERROR 42P01"));
  neighbor_.run_statements("CREATE TEMP TABLE notes AS SELECT 'other' AS name");
  EXPECT_THAT(neighbor_.select_rows("TABLE notes"), has_responses("other"));
  EXPECT_THAT(session_.select_rows("TABLE notes"), has_responses("1|5"));
}

TEST_F(TemporaryObjectsTest, DefinitionsConflictWithNoTransaction) {
  for (TestSession* session : {&session_, &neighbor_, &peer_}) {
    session->run_statements("BEGIN; CREATE TEMP TABLE copies (id int PRIMARY KEY)");
  }
  peer_.run_statements("CREATE TABLE other (); COMMIT");
  for (TestSession* session : {&session_, &neighbor_}) {
    session->run_statements("INSERT INTO copies SELECT id FROM accounts");
    session->run_statements("COMMIT");
    EXPECT_THAT(session->select_rows("TABLE copies"), has_responses("1"));
  }
}

TEST_F(TemporaryObjectsTest, UnrelatedSchemaChangeFailsNoDefinition) {
  for (const char* isolation : {"READ COMMITTED", "SERIALIZABLE"}) {
    session_.run_statements(fmt::format("BEGIN ISOLATION LEVEL {}; DELETE FROM notes", isolation));
    session_.run_statements(
        "CREATE TEMP TABLE copies (id int) ON COMMIT DROP; CREATE INDEX ON copies (id)");
    peer_.run_statements("CREATE TABLE other (); DROP TABLE other");
    session_.run_statements("TRUNCATE copies; UPDATE accounts SET total = 1");
    EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT")) << isolation;
  }
}

TEST_F(TemporaryObjectsTest, CopyOfAChangingTableCommits) {
  session_.run_statements("BEGIN; INSERT INTO notes (total) VALUES (7)");
  session_.run_statements("INSERT INTO notes (total) SELECT total FROM accounts");
  peer_.run_statements("UPDATE accounts SET total = 10");
  session_.run_statements("COMMIT");
  EXPECT_THAT(session_.select_rows("TABLE notes"), has_responses("1|7", "2|0"));
}

TEST_F(TemporaryObjectsTest, CreateTableAsHasItsOwnSnapshotUnderReadCommitted) {
  session_.run_statements("SET quorate.read_consistency = strong");
  session_.run_statements(
      "BEGIN ISOLATION LEVEL READ COMMITTED; CREATE TEMP TABLE earlier AS TABLE accounts");
  peer_.run_statements("UPDATE accounts SET total = 10");
  session_.run_statements("CREATE TEMP TABLE accounts AS TABLE accounts");
  EXPECT_THAT(session_.select_rows("TABLE earlier UNION ALL TABLE accounts"),
              has_responses("1|0", "1|10"));
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(TemporaryObjectsTest, StoredCatalogAndRestoreScriptOmitThem) {
  session_.run_statements(
      "CREATE PUBLICATION everything FOR ALL TABLES;"
      "CREATE TEMP TABLE more_notes (id int); CREATE INDEX ON accounts (total);"
      "INSERT INTO more_notes VALUES (1); UPDATE more_notes SET id = 2");
  for (TestSession* session : {&session_, &peer_}) {
    EXPECT_THAT(session->select_rows("SELECT statement FROM quorate_restore_script "
                                     "WHERE statement ~ 'notes|pg_temp'"),
                has_responses());
    EXPECT_THAT(session->select_rows("SELECT tablename FROM pg_publication_tables"),
                has_responses("accounts"));
  }
  EXPECT_THAT(peer_.select_rows("SELECT relname FROM pg_class WHERE relname ~ 'notes'"),
              has_responses());
}

TEST_F(TemporaryObjectsTest, DroppedDependencyFailsQueriesUntilDiscardAll) {
  for (const char* change : {"DROP DOMAIN amount", "ALTER TABLE accounts DROP total"}) {
    session_.run_statements(
        "DROP DOMAIN IF EXISTS amount; CREATE DOMAIN amount AS int;"
        "CREATE TEMP TABLE amounts (value amount); CREATE TEMP VIEW totals AS TABLE accounts");
    peer_.run_statements("ALTER TABLE accounts ADD IF NOT EXISTS note text");
    EXPECT_THAT(session_.select_rows("SELECT id, total FROM totals"), has_responses("1|0"));
    peer_.run_statements(change);
    EXPECT_THAT(session_.execute_query("TABLE amounts"), has_responses("ERROR 55000")) << change;
    session_.run_statements("DISCARD ALL");
    EXPECT_THAT(session_.execute_query("TABLE amounts"), has_responses("ERROR 42P01")) << change;
  }
}

TEST_F(TemporaryObjectsTest, RenamedDependencyKeepsTheRowsAndExposesNoPermanentTable) {
  session_.run_statements(
      "CREATE FUNCTION get_total() RETURNS int LANGUAGE sql AS 'SELECT 7';"
      "CREATE TEMP TABLE accounts (total int DEFAULT get_total());"
      "INSERT INTO accounts DEFAULT VALUES");
  session_.run_statements("BEGIN ISOLATION LEVEL READ COMMITTED");
  peer_.run_statements("ALTER FUNCTION get_total RENAME TO get_amount");
  EXPECT_THAT(session_.execute_query("DELETE FROM accounts"), has_responses("ERROR 55000"));
  session_.run_statements("ROLLBACK");
  EXPECT_THAT(session_.execute_query("DELETE FROM accounts"), has_responses("ERROR 55000"));
  EXPECT_THAT(peer_.select_rows("TABLE accounts"), has_responses("1|0"));
  peer_.run_statements("ALTER FUNCTION get_amount RENAME TO get_total");
  EXPECT_THAT(session_.select_rows("TABLE accounts"), has_responses("7"));
}

TEST_F(TemporaryObjectsTest, NewOverloadCapturesNoCallOfAView) {
  session_.run_statements(
      "CREATE FUNCTION describe(int8) RETURNS text LANGUAGE sql AS $$ SELECT 'int8' $$;"
      "CREATE TEMP VIEW described AS SELECT describe(1)");
  peer_.run_statements(
      "CREATE FUNCTION describe(int4) RETURNS text LANGUAGE sql AS $$ SELECT 'int4' $$");
  EXPECT_THAT(session_.execute_query("TABLE described"), has_responses("ERROR 55000"));
}

TEST_F(TemporaryObjectsTest, TriggerNeedsThePrivilegeOnItsFunction) {
  session_.run_statements(R"(
      CREATE FUNCTION pay() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN NULL; END';
      REVOKE ALL ON FUNCTION pay FROM PUBLIC;
      CREATE ROLE clerk; SET ROLE clerk; CREATE TEMP TABLE requests ())");
  constexpr std::string_view kCreate =
      "CREATE TRIGGER pay AFTER INSERT ON requests EXECUTE FUNCTION pay()";
  EXPECT_THAT(session_.execute_query(kCreate), has_responses("ERROR 42501"));
  peer_.run_statements("GRANT EXECUTE ON FUNCTION pay TO clerk");
  session_.run_statements(kCreate);
}

TEST_F(TemporaryObjectsTest, OtherRoleChangesOnlyItsOwnObjects) {
  session_.run_statements(
      "CREATE ROLE clerk; CREATE FUNCTION read_total() RETURNS int LANGUAGE sql SECURITY DEFINER "
      "AS 'SELECT total FROM accounts'; SET ROLE clerk");
  for (const char* sql :
       {"TABLE notes", "DROP TABLE notes", "CREATE TABLE other ()", "DROP FUNCTION read_total",
        "ALTER TABLE accounts ADD CHECK (total > 0)", "CREATE TEMP TABLE other AS TABLE accounts",
        "CREATE TEMP VIEW other AS TABLE accounts", "CREATE TEMP TABLE other (LIKE accounts)",
        "CREATE FUNCTION pg_temp.f() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT 1'"}) {
    EXPECT_THAT(session_.execute_query(sql), has_responses("ERROR 42501")) << sql;
  }
  session_.run_statements(R"(
      CREATE TEMP TABLE accounts (id serial, total int); CREATE INDEX ON accounts (total);
      INSERT INTO accounts (total) VALUES (99);
      CREATE FUNCTION pg_temp.f() RETURNS int LANGUAGE sql AS 'SELECT total FROM accounts')");
  EXPECT_THAT(session_.select_rows("SELECT pg_temp.f(), read_total()"), has_responses("99|0"));
  session_.run_statements("TRUNCATE accounts; DROP TABLE accounts; DROP FUNCTION pg_temp.f");
}

TEST_F(TemporaryObjectsTest, DefinerCreatesNoTableThatAPermanentOneHides) {
  session_.run_statements(R"(
      CREATE FUNCTION clear_copy() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS
        'BEGIN CREATE TEMP TABLE accounts () ON COMMIT DROP; DELETE FROM accounts; END';
      CREATE ROLE clerk; SET ROLE clerk; SELECT clear_copy())");
  session_.run_statements("CREATE TEMP TABLE requests ()");
  EXPECT_THAT(session_.execute_query("SELECT clear_copy()"), testing::Contains("ERROR 0A000"));
  EXPECT_THAT(peer_.select_rows("TABLE accounts"), has_responses("1|0"));
}

TEST_F(TemporaryObjectsTest, RowsCountTowardsTheMemoryOfTheWriter) {
  constexpr std::string_view kFill =
      "CREATE TEMP TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, 3000)";
  database_.get_memory_pool().set_limit(std::size_t{8} << 20U);
  {
    TestSession holder(database_);
    holder.run_statements(kFill);
    EXPECT_THAT(session_.execute_query(kFill), has_responses("ERROR 53200"));
  }
  session_.run_statements(kFill);
}

}  // namespace
}  // namespace quorate
