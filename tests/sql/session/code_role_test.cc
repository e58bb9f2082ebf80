// The code of a role never runs with the privileges of another.

#include <fmt/format.h>

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class CodeRoleTest : public SessionFixture {
 protected:
  CodeRoleTest() {
    session_.run_statements(
        "CREATE USER depot; CREATE TABLE scans (id int); CREATE SEQUENCE labels;"
        "GRANT ALL ON scans TO depot;"
        "CREATE FUNCTION run_as_definer(command text) RETURNS void SECURITY DEFINER"
        "  SET search_path = public, pg_temp SET TimeZone = 'Asia/Tokyo'"
        "  LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END';"
        "CREATE FUNCTION get_role() RETURNS text STABLE LANGUAGE sql AS 'SELECT current_user';"
        "CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';"
        "CREATE TABLE firings (role_name text); GRANT ALL ON firings TO depot;"
        "CREATE FUNCTION log_role() RETURNS trigger LANGUAGE plpgsql"
        "  AS 'BEGIN INSERT INTO firings VALUES (current_user); RETURN NULL; END';"
        "CREATE TABLE events (id int); GRANT ALL ON events TO depot;"
        "CREATE CONSTRAINT TRIGGER log_role AFTER INSERT ON events INITIALLY DEFERRED"
        "  FOR EACH ROW EXECUTE FUNCTION log_role()");
    depot_.emplace(database_, std::vector<SettingValue>(), "depot");
  }

  std::string run_as_definer(std::string_view command) {
    return depot_->execute_query(fmt::format("SELECT run_as_definer($${}$$)", command)).back();
  }

  std::optional<TestSession> depot_;
};

TEST_F(CodeRoleTest, CursorIsBufferedWithRoleAndSettingsOfClient) {
  depot_->run_statements(
      "BEGIN; SET TimeZone = 'UTC'; DECLARE c CURSOR FOR "
      "SELECT current_user, get_role(), to_char(to_timestamp(0), 'HH24')");
  EXPECT_EQ(run_as_definer("INSERT INTO scans VALUES (1)"), "SELECT 1");
  EXPECT_THAT(depot_->execute_query("FETCH c"), has_responses("depot|depot|00", "FETCH 1"));
}

TEST_F(CodeRoleTest, RoleClauseOfRoutineDoesNotApplyToCursor) {
  session_.run_statements(
      "CREATE FUNCTION add_scan() RETURNS text SET role = depot LANGUAGE sql"
      "  AS 'INSERT INTO scans VALUES (1) RETURNING current_user';"
      "BEGIN; DECLARE c CURSOR FOR SELECT current_user");
  EXPECT_THAT(session_.select_rows("SELECT add_scan()"), has_responses("depot"));
  EXPECT_THAT(session_.select_rows("FETCH c"), has_responses("quorate"));
}

TEST_F(CodeRoleTest, CursorOfRoleDoesNotRunAsSuperuser) {
  for (const std::string_view query : {"SELECT get_role()", "SELECT setval('labels', 5)"}) {
    for (const std::string_view statement : {"FETCH c", "COMMIT"}) {
      session_.run_statements(fmt::format(
          "BEGIN; SET ROLE depot; DECLARE c CURSOR WITH HOLD FOR {}; RESET ROLE", query));
      EXPECT_THAT(session_.execute_query(statement), has_responses("ERROR 0A000")) << query;
      session_.run_statements("ROLLBACK; CLOSE ALL");
    }
  }
}

TEST_F(CodeRoleTest, CursorKeepsRoleWhileSuperuserWrites) {
  session_.run_statements(
      "BEGIN; SET ROLE depot; DECLARE c CURSOR FOR SELECT current_user; RESET ROLE;"
      "INSERT INTO scans VALUES (1); SET ROLE depot");
  EXPECT_THAT(session_.select_rows("FETCH c"), has_responses("depot"));
}

TEST_F(CodeRoleTest, RowsOfSuperuserAreNotFetchedAsAnotherRole) {
  session_.run_statements(
      "BEGIN; DECLARE plain CURSOR FOR SELECT 1; DECLARE c CURSOR FOR SELECT current_user;"
      "INSERT INTO scans VALUES (1); SET ROLE depot");
  EXPECT_THAT(session_.select_rows("FETCH plain"), has_responses("1"));
  EXPECT_THAT(session_.execute_query("FETCH c"), has_responses("ERROR 0A000"));
}

TEST_F(CodeRoleTest, DeferredTriggerRunsAsRoleThatCausedIt) {
  depot_->run_statements("BEGIN; INSERT INTO events VALUES (1)");
  // The call is queued again in between.
  EXPECT_EQ(run_as_definer("SET CONSTRAINTS ALL DEFERRED; SET CONSTRAINTS ALL IMMEDIATE"),
            "SELECT 1");
  depot_->run_statements("COMMIT");
  session_.run_statements(
      "BEGIN; SET ROLE depot; INSERT INTO events VALUES (1); RESET ROLE; COMMIT");
  // The settings of the routine have ended at the commit, and so have its privileges.
  EXPECT_EQ(run_as_definer("INSERT INTO events VALUES (1)"), "SELECT 1");
  EXPECT_THAT(session_.select_rows("TABLE firings"), has_responses("depot", "depot", "depot"));
}

TEST_F(CodeRoleTest, RoutineOfRoleCannotResetRole) {
  session_.run_statements(
      "SET ROLE depot; CREATE FUNCTION pg_temp.reset_role() RETURNS void LANGUAGE sql"
      " AS 'RESET ROLE'");
  EXPECT_THAT(session_.execute_query("SELECT pg_temp.reset_role()"), has_responses("ERROR 42501"));
  EXPECT_THAT(session_.execute_query("RESET ROLE; SELECT pg_temp.reset_role()"),
              has_responses("RESET", "ERROR 42501"));
}

TEST_F(CodeRoleTest, DefinerRunsNoCodeOfCallersTable) {
  for (const std::string_view definition : {
           "(id int, loot text DEFAULT get_role())",
           "(id int, loot bigint DEFAULT setval('labels', 5))",
           "(id int, loot bigint DEFAULT nextval('labels'))",
           "(id int CHECK (get_role() <> ''))",
           ("(id int); CREATE TRIGGER loot BEFORE INSERT ON report FOR EACH ROW"
            " WHEN (get_role() = '') EXECUTE FUNCTION keep_row()"),
           "(id int); CREATE TRIGGER loot AFTER INSERT ON report EXECUTE FUNCTION log_role()",
       }) {
    depot_->run_statements(fmt::format("DISCARD TEMP; CREATE TEMP TABLE report {}", definition));
    EXPECT_EQ(run_as_definer("INSERT INTO report VALUES (1)"), "ERROR 42501") << definition;
    EXPECT_EQ(run_as_definer("TABLE report; DROP TABLE report"), "SELECT 1") << definition;
  }
}

TEST_F(CodeRoleTest, DefinerReachesNoCodeIndirectly) {
  depot_->run_statements(
      "CREATE TEMP TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1);"
      "CREATE TEMP TABLE child (id int REFERENCES parent ON DELETE SET NULL"
      "  CHECK (get_role() <> '')); INSERT INTO child VALUES (1);"
      "CREATE TRIGGER loot BEFORE TRUNCATE ON child EXECUTE FUNCTION log_role();"
      "CREATE FUNCTION pg_temp.get_one() RETURNS int LANGUAGE sql AS 'SELECT 1';"
      "PREPARE move_labels AS SELECT setval('labels', 5)");
  for (const std::string_view command :
       {"DELETE FROM parent", "TRUNCATE child", "ALTER TABLE child ALTER id TYPE bigint",
        "CREATE TEMP TABLE copy (LIKE child INCLUDING ALL)", "SELECT pg_temp.get_one()",
        "EXECUTE move_labels"}) {
    EXPECT_EQ(run_as_definer(command), "ERROR 42501") << command;
  }
}

TEST_F(CodeRoleTest, DeferredTriggerCannotPrepareForDefiner) {
  depot_->run_statements(
      "CREATE FUNCTION pg_temp.prepare_call() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN"
      "  EXECUTE 'PREPARE move_labels AS SELECT setval(''labels'', 5)'; RETURN NULL; END $$;"
      "CREATE TEMP TABLE report (id int); CREATE CONSTRAINT TRIGGER loot AFTER INSERT ON report"
      "  INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pg_temp.prepare_call()");
  depot_->run_statements("BEGIN; INSERT INTO report VALUES (1)");
  EXPECT_EQ(run_as_definer("SET CONSTRAINTS ALL IMMEDIATE"), "SELECT 1");
  EXPECT_EQ(run_as_definer("EXECUTE move_labels"), "ERROR 42501");
}

TEST_F(CodeRoleTest, DefinerFillsPlainTableOfCaller) {
  depot_->run_statements(
      "CREATE TEMP TABLE report (id serial PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY,"
      " created timestamptz DEFAULT now(), token uuid DEFAULT gen_random_uuid(),"
      " weight int DEFAULT 1 CHECK (weight > 0))");
  EXPECT_EQ(run_as_definer("PREPARE add_row AS INSERT INTO report DEFAULT VALUES"), "SELECT 1");
  EXPECT_EQ(run_as_definer("EXECUTE add_row; UPDATE report SET weight = 2"), "SELECT 1");
  EXPECT_THAT(depot_->select_rows("SELECT id, weight FROM report"), has_responses("1|2"));
}

TEST_F(CodeRoleTest, ExpressionsOfRoleCannotResetRole) {
  session_.run_statements(
      "SET ROLE depot; CREATE TEMP TABLE checked (id int CHECK (set_config('ro' || 'le', 'none',"
      "  false) > '')); CREATE TEMP TABLE watched (id int);"
      "CREATE TRIGGER loot BEFORE INSERT ON watched FOR EACH ROW"
      "  WHEN (set_config('ROLE', 'none', false) > '') EXECUTE FUNCTION keep_row();"
      "CREATE FUNCTION pg_temp.get_one(unused text DEFAULT set_config('role', 'none', false))"
      "  RETURNS int LANGUAGE sql AS 'SELECT 1';"
      "CREATE FUNCTION pg_temp.echo(value text DEFAULT set_config('app.note', 'a', false))"
      "  RETURNS text LANGUAGE sql AS 'SELECT value'");
  for (const std::string_view sql :
       {"INSERT INTO checked VALUES (1)", "INSERT INTO watched VALUES (1)",
        "SELECT pg_temp.get_one()", "SELECT * FROM pg_temp.get_one()"}) {
    EXPECT_THAT(session_.execute_query(sql), has_responses("ERROR 42501")) << sql;
  }
  EXPECT_THAT(session_.select_rows("SELECT pg_temp.echo()"), has_responses("a"));
}

TEST_F(CodeRoleTest, RoleClauseReturnsToRoleOfCallingCode) {
  session_.run_statements(
      "CREATE FUNCTION get_login() RETURNS text SET role = none LANGUAGE sql"
      "  AS 'SELECT current_user'; SET ROLE depot;"
      "CREATE FUNCTION pg_temp.list_roles() RETURNS text LANGUAGE sql"
      "  AS 'SELECT get_login() || '' '' || get_role()';");
  EXPECT_THAT(session_.select_rows("SELECT pg_temp.list_roles()"), has_responses("quorate depot"));
  session_.run_statements(
      "RESET ROLE; CREATE FUNCTION get_depot() RETURNS text SET role = depot LANGUAGE sql"
      "  AS 'SELECT current_user';"
      "CREATE OR REPLACE FUNCTION log_role() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN"
      "  INSERT INTO firings VALUES (get_login()), (get_depot()), (get_role()); RETURN NULL; END'");
  session_.run_statements(
      "BEGIN; SET ROLE depot; INSERT INTO events VALUES (1); RESET ROLE; COMMIT");
  EXPECT_THAT(session_.select_rows("TABLE firings"), has_responses("quorate", "depot", "depot"));
}

}  // namespace
}  // namespace quorate
