// The routines of a statement run when PostgreSQL runs them, and with the state that they have
// there.

#include <fmt/format.h>

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class StatementStartTest : public SessionFixture {
 protected:
  StatementStartTest() {
    session_.run_statements(
        "CREATE TABLE counters (total int); INSERT INTO counters VALUES (0);"
        "CREATE TABLE parcels (id int PRIMARY KEY); INSERT INTO parcels VALUES (1), (2);"
        "CREATE TABLE charges (note text); CREATE SEQUENCE labels;"
        "CREATE FUNCTION add_charge() RETURNS int LANGUAGE sql"
        "  AS $$ INSERT INTO charges VALUES (current_setting('app.note', true)); SELECT 1 $$;"
        "CREATE PROCEDURE charge() LANGUAGE sql AS 'SELECT add_charge()';"
        "CREATE FUNCTION count_parcels() RETURNS bigint STABLE LANGUAGE sql"
        "  AS 'SELECT count(*) FROM parcels'");
  }

  Transcript commit_after_conflict() {
    peer_.run_statements("UPDATE counters SET total = total + 1");
    return session_.execute_query("COMMIT");
  }
};

TEST_F(StatementStartTest, BindHasNoSideEffect) {
  for (const std::string_view policy : {"error", "replay"}) {
    session_.run_statements(fmt::format("SET quorate.on_conflict = {}", policy));
    for (const std::string_view sql :
         {"CALL charge()", "SELECT 1 LIMIT add_charge()", "SELECT * FROM add_charge()",
          "SELECT add_charge() FROM parcels WHERE id = 1",
          "SELECT add_charge() FROM parcels WHERE id = 1 FOR UPDATE"}) {
      SCOPED_TRACE(fmt::format("{} with {}", sql, policy));
      const std::vector<Request> requests = {ParseRequest{.sql = sql},
                                             BindRequest{.portal_name = "p"}};
      session_.run_statements("DELETE FROM charges");
      session_.execute_batch(requests);
      session_.run_statements("BEGIN");
      session_.execute_batch(requests);
      session_.run_statements("COMMIT");
      EXPECT_THAT(session_.select_rows("TABLE charges"), has_responses());

      session_.run_statements("BEGIN");
      session_.execute_batch(requests);
      session_.run_statements("SET LOCAL app.note = 'later'");
      session_.execute_batch({ExecuteRequest{"p"}});
      session_.run_statements("COMMIT");
      EXPECT_THAT(session_.select_rows("TABLE charges"), has_responses("later"));
    }
  }
}

TEST_F(StatementStartTest, DeclareHasNoSideEffect) {
  session_.run_statements(
      "CREATE TEMP TABLE notes (id int);"
      "BEGIN; DECLARE c CURSOR FOR SELECT 1 LIMIT add_charge(); COMMIT");
  EXPECT_THAT(session_.select_rows("TABLE charges"), has_responses());
}

TEST_F(StatementStartTest, ReplaySkipsPortalWithoutFetch) {
  session_.run_statements("SET quorate.on_conflict = replay");
  session_.run_statements("BEGIN; UPDATE counters SET total = total + 1");
  session_.execute_batch(
      {ParseRequest{.sql = "SELECT 1 LIMIT add_charge()"}, BindRequest{.portal_name = "p"}});
  EXPECT_THAT(commit_after_conflict(), has_responses("COMMIT"));
  EXPECT_THAT(session_.select_rows("TABLE charges"), has_responses());
}

TEST_F(StatementStartTest, ReplayRequiresConsecutiveFetches) {
  session_.run_statements("SET quorate.on_conflict = replay");
  for (const auto& [statement, expected] :
       {std::pair("SET LOCAL app.note = 'later'", "ERROR 40001"),
        std::pair("SELECT nextval('labels')", "ERROR 40001"),
        std::pair("SHOW TimeZone", "COMMIT")}) {
    session_.run_statements("BEGIN; UPDATE counters SET total = total + 1");
    session_.execute_batch({ParseRequest{.sql = "SELECT add_charge() FROM parcels"},
                            BindRequest{.portal_name = "p"}, ExecuteRequest{"p", 1}});
    session_.run_statements(statement);
    session_.execute_batch({ExecuteRequest{"p"}});
    EXPECT_THAT(commit_after_conflict(), has_responses(expected)) << statement;
  }
}

TEST_F(StatementStartTest, ReplayFiresDeferredTriggerWithOriginalSettings) {
  session_.run_statements(
      "CREATE FUNCTION append_note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN"
      "  PERFORM set_config('app.note', concat(current_setting('app.note', true), 'x'), false);"
      "  RETURN NULL; END $$;"
      "CREATE CONSTRAINT TRIGGER append_note AFTER UPDATE ON counters INITIALLY DEFERRED"
      "  FOR EACH ROW EXECUTE FUNCTION append_note(); SET quorate.on_conflict = replay");
  session_.run_statements("BEGIN; UPDATE counters SET total = total + 1");
  EXPECT_THAT(commit_after_conflict(), has_responses("COMMIT"));
  EXPECT_THAT(session_.select_rows("SHOW app.note"), has_responses("x"));
}

TEST_F(StatementStartTest, FailedReplayKeepsSequenceValues) {
  session_.run_statements("CREATE TEMP SEQUENCE tickets; SET quorate.on_conflict = replay");
  session_.run_statements(
      "BEGIN; UPDATE counters SET total = total + 1 RETURNING total;"
      "SELECT nextval('tickets'), nextval('labels')");
  EXPECT_THAT(commit_after_conflict(), has_responses("ERROR 40001"));
  EXPECT_THAT(session_.select_rows("SELECT nextval('tickets'), currval('labels')"),
              has_responses("2|1"));
}

TEST_F(StatementStartTest, ArgumentsAndCreateTableAsSeeEarlierCommit) {
  session_.run_statements("PREPARE echo (bigint) AS SELECT $1");
  for (const std::string_view first : {"SELECT 1", "UPDATE counters SET total = 1"}) {
    for (const std::string_view sql :
         {"EXECUTE echo (count_parcels())",
          "CREATE TABLE report AS SELECT count_parcels(); TABLE report"}) {
      peer_.run_statements("DELETE FROM parcels");
      session_.run_statements(fmt::format("BEGIN ISOLATION LEVEL READ COMMITTED; {}", first));
      peer_.run_statements("INSERT INTO parcels VALUES (1)");
      EXPECT_THAT(session_.execute_query(sql), testing::Contains("1")) << sql << " after " << first;
      session_.run_statements("ROLLBACK");
    }
  }
}

TEST_F(StatementStartTest, BufferedRowDependsOnSettingsThatItsRoutineReads) {
  session_.run_statements(
      "CREATE FUNCTION get_note() RETURNS text STABLE LANGUAGE sql"
      "  AS $$ SELECT current_setting('app.note', true) $$");
  for (const auto& [assignment, expected] :
       {std::pair("app.note = 'later'", "ERROR 0A000"),
        std::pair("TimeZone = 'Asia/Tokyo'", "ERROR 0A000"),
        std::pair("app.other = 'later'", "FETCH 1"), std::pair("work_mem = '8MB'", "FETCH 1")}) {
    session_.run_statements(fmt::format(
        "BEGIN; DECLARE c CURSOR FOR SELECT get_note(); SAVEPOINT s; SET {}", assignment));
    EXPECT_EQ(session_.execute_query("FETCH c").back(), expected) << assignment;
    session_.run_statements("ROLLBACK");
  }
}

TEST_F(StatementStartTest, SessionSettingOverridesSetClause) {
  session_.run_statements(
      "CREATE FUNCTION set_note(note text, is_local bool) RETURNS text SET app.note = 'clause'"
      "  LANGUAGE sql AS $$ SELECT set_config('app.note', note, is_local) $$;"
      "SET app.note = 'session'");
  session_.run_statements("BEGIN; SET LOCAL app.note = 'local'; SELECT set_note('inner', true)");
  EXPECT_THAT(session_.select_rows("SHOW app.note"), has_responses("local"));
  for (const std::string note : {"session", "new"}) {
    session_.run_statements(fmt::format("SELECT set_note('{}', false)", note));
    EXPECT_THAT(session_.select_rows("SHOW app.note"), has_responses(note));
  }
}

}  // namespace
}  // namespace quorate
