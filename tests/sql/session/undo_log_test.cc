// Every way back restores the session's state together.

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class UndoLogTest : public SessionFixture {
 protected:
  UndoLogTest() {
    session_.run_statements(
        "CREATE TABLE parcels (id serial); INSERT INTO parcels DEFAULT VALUES; SET app.key = old");
  }

  static constexpr std::string_view kSelectState =
      "SELECT count(*), current_setting('app.key'), to_regclass('notes'), lastval() FROM parcels";
  static constexpr std::string_view kChangeState =
      "INSERT INTO parcels DEFAULT VALUES; SET app.key = new; CREATE TABLE notes ();"
      "PREPARE statement AS SELECT 7";
};

TEST_F(UndoLogTest, RollbackKeepsOnlySequenceValuesAndPreparedStatements) {
  session_.run_statements(
      fmt::format("BEGIN; SAVEPOINT first; SAVEPOINT second; {}; RELEASE second; ROLLBACK TO first",
                  kChangeState));
  EXPECT_THAT(session_.select_rows(kSelectState), has_responses("1|old|NULL|2"));
  EXPECT_THAT(session_.select_rows("EXECUTE statement"), has_responses("7"));
  EXPECT_THAT(session_.execute_query("ROLLBACK TO second"), has_responses("ERROR 3B001"));
}

TEST_F(UndoLogTest, ReexecutionKeepsNothing) {
  writer_.repeats_one_shot_bodies = true;
  EXPECT_THAT(
      session_.execute_query(fmt::format("{}; {}", kSelectState, kChangeState)),
      has_responses("1|old|NULL|1", "SELECT 1", "INSERT 0 1", "SET", "CREATE TABLE", "PREPARE"));
}

TEST_F(UndoLogTest, SavepointEndsWithItsTransaction) {
  session_.run_statements("BEGIN; SAVEPOINT first; COMMIT; BEGIN");
  EXPECT_THAT(session_.execute_query("ROLLBACK TO first"), has_responses("ERROR 3B001"));
}

}  // namespace
}  // namespace quorate
