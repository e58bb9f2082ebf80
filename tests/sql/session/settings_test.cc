#include "tests/sql/session/session_fixture.h"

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

TEST_F(SettingsTest, ResetRestoresStartupValues) {
  TestSession session(database_, {{"client_encoding", "'utf-8'"}, {"quorate.max_retries", "7"}});
  session.run_statements("SET quorate.max_retries = 0; RESET ALL");
  EXPECT_THAT(session.select_rows("SHOW quorate.max_retries"), has_responses("7"));
}

TEST_F(SettingsTest, WeakerIsolationLevelsAreRaised) {
  session_.run_statements("BEGIN ISOLATION LEVEL READ COMMITTED");
  EXPECT_THAT(session_.select_rows("SHOW transaction_isolation"), has_responses("repeatable read"));
}

TEST_F(SettingsTest, RejectsValuesThatItWouldHaveToIgnore) {
  for (const char* sql : {"SET DateStyle = 'German'", "SET client_encoding = 'LATIN1'",
                          "SET standard_conforming_strings = off", "SET search_path = other"}) {
    EXPECT_THAT(session_.execute_query(sql), has_responses("ERROR 0A000")) << sql;
  }
  EXPECT_THAT(session_.execute_query("SET quorate.on_conflict = wait"),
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

}  // namespace
}  // namespace quorate
