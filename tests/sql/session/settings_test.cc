#include "tests/sql/session/session_fixture.h"
#include "tests/support/postgres_server.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

class SettingsTest : public SessionFixture {
 protected:
  Transcript take_changes() {
    Transcript changes;
    for (const auto& [name, value] : session_.get_session().take_changed_settings()) {
      changes.push_back(fmt::format("{}={}", name, value));
    }
    return changes;
  }
};

TEST_F(SettingsTest, ReportsEverythingFirstAndThenOnlyChanges) {
  EXPECT_THAT(take_changes(), testing::IsSupersetOf({"client_encoding=UTF8", "DateStyle=ISO, MDY",
                                                     "session_authorization=quorate"}));
  session_.run_statements("SET statement_timeout = 5");
  EXPECT_THAT(take_changes(), has_responses());
  session_.run_statements("BEGIN; SET timezone = 'europe/berlin'");
  EXPECT_THAT(take_changes(), has_responses("TimeZone=Europe/Berlin"));
  session_.run_statements("ROLLBACK");
  EXPECT_THAT(take_changes(), has_responses("TimeZone=UTC"));
}

TEST_F(SettingsTest, ReportsAChoiceOfMonthFirstUntilAPoolerRestoresTheDefault) {
  take_changes();
  session_.run_statements("SET DateStyle='ISO, MDY';");
  EXPECT_THAT(take_changes(), has_responses("DateStyle=ISO,MDY"));
  EXPECT_THAT(session_.select_rows("SHOW DateStyle"), has_responses("ISO, MDY"));
  for (const char* sql : {"SET DateStyle='ISO, MDY'", "SET DateStyle = 'ISO, MDY';",
                          "SET DateStyle='ISO,MDY';", "SET DateStyle='ISO, MDY'; SELECT 1;"}) {
    session_.run_statements(sql);
    EXPECT_THAT(take_changes(), has_responses()) << sql;
  }
  session_.run_statements("SET DateStyle='ISO, MDY';SET TimeZone='UTC';");
  EXPECT_THAT(take_changes(), has_responses("DateStyle=ISO, MDY"));
}

TEST_F(SettingsTest, ResetRestoresStartupValues) {
  TestSession session(database_, {{"client_encoding", "'utf-8'"}, {"quorate.max_retries", "7"}});
  session.run_statements("SET quorate.max_retries = 0; RESET ALL");
  EXPECT_THAT(session.select_rows("SHOW quorate.max_retries"), has_responses("7"));
}

TEST_F(SettingsTest, IndexOnTheTextOfAnIntervalIgnoresIntervalStyle) {
  session_.run_statements(
      "CREATE TABLE trip (length interval); CREATE INDEX ON trip ((length::text))");
  session_.run_statements("SET IntervalStyle = iso_8601; INSERT INTO trip VALUES ('1 day')");
  EXPECT_THAT(peer_.select_rows("SELECT quorate_verify_tables()"), has_responses("{}"));
}

TEST_F(SettingsTest, ReadCommittedIsALevelOfItsOwn) {
  session_.run_statements("BEGIN ISOLATION LEVEL READ COMMITTED");
  EXPECT_THAT(session_.select_rows("SHOW transaction_isolation"), has_responses("read committed"));
}

TEST_F(SettingsTest, RejectsValuesThatItWouldHaveToIgnore) {
  for (const char* sql : {"SET DateStyle = 'German'", "SET client_encoding = 'LATIN1'",
                          "SET standard_conforming_strings = off"}) {
    EXPECT_THAT(session_.execute_query(sql), has_responses("ERROR 0A000")) << sql;
  }
  EXPECT_THAT(session_.execute_query("SET quorate.on_conflict = block"),
              has_responses("ERROR 22023"));
  EXPECT_THAT(session_.execute_query("SET quorate.max_retry = 1"), has_responses("ERROR 42704"));
}

TEST_F(SettingsTest, IdleTimeoutDependsOnTransactionStatus) {
  session_.run_statements("SET idle_in_transaction_session_timeout = '2s'");
  EXPECT_FALSE(session_.get_session().get_idle_timeout());
  session_.run_statements("BEGIN");
  const std::optional<IdleTimeout> timeout = session_.get_session().get_idle_timeout();
  ASSERT_TRUE(timeout);
  EXPECT_EQ(timeout->duration, 2s);
  EXPECT_EQ(timeout->error->code, ErrorCode::kIdleInTransactionTimeout);
}

TEST_F(SettingsTest, NoSettingOfPostgresIsUnrecognized) {
  const PostgresResult settings =
      PostgresServer::get_shared().connect().execute("SELECT upper(name) FROM pg_settings");
  ASSERT_GT(settings.rows.size(), 300);
  for (const PostgresResult::Row& row : settings.rows) {
    const std::string name = row.at(0).value_or("");
    EXPECT_NE(session_.execute_query(fmt::format(R"(RESET "{}")", name)).front(), "ERROR 42704")
        << name;
    EXPECT_NE(
        session_.execute_query(fmt::format("SELECT current_setting('{}', true)", name)).front(),
        "NULL")
        << name;
  }
}

TEST_F(SettingsTest, RefusesDeferrableOnlyWhereItWouldPreventAFailure) {
  for (const char* sql :
       {"BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE",
        "BEGIN READ ONLY, DEFERRABLE; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY, "
        "DEFERRABLE; COMMIT; BEGIN; SELECT 1"}) {
    EXPECT_EQ(session_.execute_query(sql).back(), "ERROR 0A000") << sql;
    session_.run_statements("ROLLBACK");
  }
  EXPECT_THAT(session_.select_rows("SELECT 1"), has_responses("1"));
  EXPECT_EQ(session_.execute_query("BEGIN READ WRITE; SELECT 1").back(), "SELECT 1");
}

TEST_F(SettingsTest, RemoteApplyMakesACommitVisibleOnEveryWriter) {
  session_.run_statements("CREATE TABLE parcels (id int)");
  peer_.run_statements("TABLE parcels");
  writer_.waits_for_replication = false;
  session_.run_statements("INSERT INTO parcels VALUES (1)");
  EXPECT_THAT(peer_.select_rows("TABLE parcels"), has_responses());
  session_.run_statements("BEGIN; INSERT INTO parcels VALUES (2)");
  session_.run_statements("SET LOCAL synchronous_commit = remote_apply; COMMIT");
  EXPECT_THAT(peer_.select_rows("TABLE parcels"), has_responses("1", "2"));
  session_.run_statements("SET synchronous_commit = remote_apply; DELETE FROM parcels");
  EXPECT_THAT(peer_.select_rows("TABLE parcels"), has_responses());
}

}  // namespace
}  // namespace quorate
