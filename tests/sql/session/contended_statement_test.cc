#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class ContendedStatementTest : public SessionFixture {
 protected:
  // Makes counters a contended table.
  ContendedStatementTest() {
    session_.run_statements(
        "CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters VALUES (1, 0);"
        "CREATE TABLE notes (id serial PRIMARY KEY, weight float8); INSERT INTO notes VALUES (0)");
    for (int count = 0; count < 40; ++count) {
      // A session that had lost twice would get a turn.
      TestSession loser(database_);
      loser.run_statements("BEGIN; UPDATE counters SET total = 1");
      rival_.run_statements("UPDATE counters SET total = 0");
      EXPECT_THAT(loser.execute_query("COMMIT"), has_responses("ERROR 40001"));
    }
  }

  // Returns the responses to sql, after a rival has incremented the counter.
  Transcript run_after_rival(std::string_view sql) {
    rival_.run_statements("UPDATE counters SET total = total + 1");
    return session_.execute_query(sql);
  }

  static constexpr std::string_view kLockCounter = "SELECT total FROM counters FOR UPDATE";
  static constexpr std::string_view kBeginReplayable = "SET quorate.on_conflict = replay; BEGIN";

  TestSession rival_{database_};
};

TEST_F(ContendedStatementTest, FailsAtOnceAfterAnEarlierQuery) {
  session_.run_statements("BEGIN; SELECT * FROM notes");
  EXPECT_THAT(run_after_rival(kLockCounter), has_responses("ERROR 40001"));
}

TEST_F(ContendedStatementTest, FirstQueryOfATableRunsAgainFromTheSameState) {
  session_.run_statements("SET app.path = 'a'; BEGIN; SELECT 1");
  EXPECT_THAT(
      run_after_rival(
          "UPDATE counters SET total = total + 10 RETURNING total, nextval('notes_id_seq'), "
          "set_config('app.path', current_setting('app.path') || 'b', false)"),
      has_responses("11|1|ab", "UPDATE 1"));
  session_.run_statements("COMMIT");
  EXPECT_THAT(peer_.select_rows("SELECT total FROM counters"), has_responses("11"));
}

TEST_F(ContendedStatementTest, SequenceValueOfAnEarlierQueryIsNotRepeated) {
  session_.run_statements("BEGIN; SELECT nextval('notes_id_seq')");
  EXPECT_THAT(run_after_rival("UPDATE counters SET total = nextval('notes_id_seq')"),
              has_responses("ERROR 40001"));
}

TEST_F(ContendedStatementTest, ReplaysTheEarlierStatements) {
  session_.run_statements(kBeginReplayable);
  const Transcript note =
      session_.select_rows("INSERT INTO notes (weight) VALUES (random()) RETURNING *");
  EXPECT_THAT(run_after_rival(kLockCounter), has_responses("1", "SELECT 1"));
  session_.run_statements("UPDATE counters SET total = 2; COMMIT");
  EXPECT_EQ(peer_.select_rows("SELECT * FROM notes WHERE id > 0"), note);
}

TEST_F(ContendedStatementTest, ReplayFailsIfAnEarlierResultHasChanged) {
  session_.run_statements(kBeginReplayable);
  session_.run_statements("SELECT total FROM counters");
  EXPECT_THAT(run_after_rival(kLockCounter), has_responses("ERROR 40001"));
}

TEST_F(ContendedStatementTest, ReplayFailsAfterASchemaChange) {
  session_.run_statements(kBeginReplayable);
  session_.run_statements("INSERT INTO notes (weight) VALUES (-1)");
  rival_.run_statements("ALTER TABLE notes ADD CHECK (weight > 0)");
  EXPECT_THAT(run_after_rival(kLockCounter), has_responses("ERROR 40001"));
}

TEST_F(ContendedStatementTest, OpenCursorKeepsTheSnapshot) {
  session_.run_statements(kBeginReplayable);
  session_.run_statements("DECLARE totals CURSOR FOR SELECT total FROM counters");
  EXPECT_THAT(run_after_rival(kLockCounter), has_responses("0", "SELECT 1"));
  EXPECT_THAT(session_.select_rows("FETCH totals"), has_responses("0"));
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(ContendedStatementTest, WriteThatIsRolledBackDoesNotFail) {
  session_.run_statements("BEGIN; SELECT * FROM notes; SAVEPOINT start");
  EXPECT_THAT(run_after_rival("UPDATE counters SET total = 7; ROLLBACK TO start; COMMIT"),
              has_responses("UPDATE 1", "ROLLBACK", "COMMIT"));
}

}  // namespace
}  // namespace quorate
