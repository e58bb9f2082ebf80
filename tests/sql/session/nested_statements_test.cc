#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class NestedStatementTest : public SessionFixture {
 protected:
  NestedStatementTest() {
    session_.run_statements(
        "CREATE FUNCTION run_nested(statement text, parameter int) RETURNS int LANGUAGE plpgsql AS "
        "$$ "
        "DECLARE total int; BEGIN EXECUTE statement USING parameter; GET DIAGNOSTICS total = "
        "ROW_COUNT; RETURN total; END $$");
    session_.run_statements(
        "CREATE TABLE depots (id int PRIMARY KEY, total int); INSERT INTO depots VALUES (1, 0), "
        "(2, 0);"
        "CREATE TABLE parcels (depot_id int REFERENCES depots ON DELETE CASCADE);"
        "INSERT INTO parcels VALUES (1), (1), (2)");
  }

  static constexpr std::string_view kIncrement =
      "SELECT run_nested('UPDATE depots SET total = total + 1 WHERE id = $1', 1)";
};

TEST_F(NestedStatementTest, WritingSelectIsReexecutedAndTakesEffectOnce) {
  run_before_commit([&] { peer_.run_statements("UPDATE depots SET total = 10"); });
  EXPECT_THAT(session_.execute_query(kIncrement), has_responses("1", "SELECT 1"));
  EXPECT_THAT(session_.select_rows("SELECT total FROM depots"), has_responses("11", "10"));
}

TEST_F(NestedStatementTest, ReplayRepeatsANestedWriteOnce) {
  session_.run_statements("SET quorate.on_conflict = replay");
  session_.run_statements(fmt::format("BEGIN; {}", kIncrement));
  peer_.run_statements("UPDATE depots SET total = 10");
  session_.run_statements("COMMIT");
  EXPECT_THAT(session_.select_rows("SELECT total FROM depots"), has_responses("11", "10"));
}

TEST_F(NestedStatementTest, EachStatementEnforcesItsOwnForeignKeys) {
  session_.run_statements("BEGIN ISOLATION LEVEL READ COMMITTED");
  EXPECT_THAT(session_.select_rows("SELECT run_nested('DELETE FROM depots WHERE id = $1', id), "
                                   "run_nested('TABLE parcels', 0) FROM generate_series(1, 2) id"),
              has_responses("1|1", "1|0"));
  EXPECT_THAT(session_.execute_query("SELECT run_nested('INSERT INTO parcels VALUES ($1)', 3), "
                                     "run_nested('INSERT INTO depots VALUES ($1)', 3)"),
              has_responses("ERROR 23503"));
}

TEST_F(NestedStatementTest, CallerKeepsItsPendingEvents) {
  session_.run_statements("DELETE FROM depots RETURNING run_nested('SELECT $1', id)");
  EXPECT_THAT(session_.select_rows("TABLE parcels"), has_responses());
}

TEST_F(NestedStatementTest, UnsupportedUsesFail) {
  session_.run_statements(
      "CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2';"
      "CREATE VIEW doubled AS SELECT twice(id) FROM depots;"
      "CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql AS 'SELECT $1'");
  for (const char* sql :
       {"SELECT run_nested('COMMIT', 0)",
        "UPDATE depots SET total = run_nested('CREATE TABLE docks ()', 0)",
        "CREATE TABLE docks AS SELECT run_nested('DELETE FROM parcels', 0)",
        "CREATE INDEX ON depots (twice(total))",
        "ALTER TABLE depots ADD doubled int GENERATED ALWAYS AS (twice(id)) STORED",
        "ALTER FUNCTION twice RENAME TO double",
        "CREATE FUNCTION twice(int8) RETURNS int LANGUAGE sql AS 'SELECT 1'",
        "SELECT lower('A'::varchar)", "CREATE FUNCTION one() RETURNS int RETURN 1",
        "CREATE TRIGGER a AFTER INSERT ON depots REFERENCING NEW ROW n EXECUTE FUNCTION f()"}) {
    EXPECT_THAT(session_.execute_query(sql), has_responses("ERROR 0A000")) << sql;
  }
}

TEST_F(NestedStatementTest, ScanKeepsItsSnapshotUnderReadCommitted) {
  for (const char* mode : {"READ ONLY", "READ WRITE"}) {
    session_.run_statements(fmt::format("BEGIN ISOLATION LEVEL READ COMMITTED, {}", mode));
    EXPECT_THAT(session_.select_rows(
                    "SELECT run_nested('SELECT FROM parcels WHERE depot_id = $1', id) FROM depots"),
                has_responses("2", "1"));
    session_.run_statements("COMMIT");
  }
}

class TriggerTest : public NestedStatementTest {
 protected:
  TriggerTest() {
    session_.run_statements(
        "CREATE TABLE audit (name text, total int);"
        "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ "
        "BEGIN INSERT INTO audit VALUES (TG_NAME, NEW.total); RETURN NEW; END $$");
  }

  void expect_one_audit_of_total(int total) {
    EXPECT_THAT(session_.select_rows(
                    "SELECT total, string_agg(name, '' ORDER BY name) FROM audit GROUP BY 1"),
                has_responses(fmt::format("{}|abd", total)));
  }

  static constexpr std::string_view kUpdate = "UPDATE depots SET total = total + 1 WHERE id = 1";
  static constexpr std::string_view kCreateTriggers =
      "CREATE TRIGGER b BEFORE UPDATE OF total ON depots FOR EACH ROW WHEN (NEW.total <> 10) "
      "EXECUTE FUNCTION audit();"
      "CREATE TRIGGER a AFTER UPDATE ON depots FOR EACH ROW WHEN (NEW.total <> 10) EXECUTE "
      "FUNCTION audit();"
      "CREATE CONSTRAINT TRIGGER d AFTER UPDATE ON depots INITIALLY DEFERRED FOR EACH ROW WHEN "
      "(NEW.total <> 10) EXECUTE FUNCTION audit()";
};

TEST_F(TriggerTest, ReexecutionFiresEachTriggerOnce) {
  session_.run_statements(kCreateTriggers);
  run_before_commit([&] { peer_.run_statements("UPDATE depots SET total = 10"); });
  session_.run_statements(kUpdate);
  expect_one_audit_of_total(11);
}

TEST_F(TriggerTest, ReplayFiresEachTriggerOnce) {
  session_.run_statements(kCreateTriggers);
  session_.run_statements("SET quorate.on_conflict = replay");
  session_.run_statements(fmt::format("BEGIN; {}", kUpdate));
  peer_.run_statements("UPDATE depots SET total = 10");
  session_.run_statements("COMMIT");
  expect_one_audit_of_total(11);
}

TEST_F(NestedStatementTest, RecursionIsBounded) {
  constexpr std::string_view kCall = "SELECT run_nested(current_setting('app.sql'), 0)";
  // A deep expression in each statement reaches the limit of the stack before that of the depth.
  // AddressSanitizer makes each stack frame several times as large.
  constexpr int kDeepOperandCount = __has_feature(address_sanitizer) != 0 ? 300 : 900;
  for (const int operand_count : {0, kDeepOperandCount}) {
    std::string sql(kCall);
    for (int index = 0; index < operand_count; ++index) {
      sql += " + 1";
    }
    session_.run_statements(fmt::format("SET app.sql = $${}$$", sql));
    EXPECT_THAT(session_.execute_query(kCall), has_responses("ERROR 54001"));
  }
  EXPECT_THAT(session_.execute_query(kIncrement), has_responses("1", "SELECT 1"));
}

}  // namespace
}  // namespace quorate
