// Values of clock_timestamp() that are read under one row lock ascend in the order of the commits.

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

using ClockOrderTest = SessionFixture;

TEST_F(ClockOrderTest, ReplayedLoserReadsTheClockAgain) {
  session_.run_statements(
      "CREATE TABLE account (id int PRIMARY KEY); INSERT INTO account VALUES (1);"
      "CREATE TABLE event (name text PRIMARY KEY, created_at timestamptz);"
      "SET quorate.on_conflict = replay");
  constexpr std::string_view kTransaction =
      "BEGIN; SELECT FROM account FOR UPDATE; INSERT INTO event VALUES ('{}', clock_timestamp())";
  session_.run_statements(fmt::format(kTransaction, "loser"));
  loop_.advance(std::chrono::milliseconds(10));
  peer_.run_statements(fmt::format(kTransaction, "winner"));
  peer_.run_statements("COMMIT");
  loop_.advance(std::chrono::milliseconds(10));
  session_.run_statements("COMMIT");
  EXPECT_EQ(session_.select_rows("SELECT name FROM event ORDER BY created_at"),
            (Transcript{"winner", "loser"}));
}

}  // namespace
}  // namespace quorate
