#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class ForeignKeyRaceTest : public SessionFixture {
 protected:
  ForeignKeyRaceTest() {
    session_.run_statements(
        "CREATE TABLE parents (id int PRIMARY KEY);"
        "INSERT INTO parents VALUES (1)");
  }

  // Returns the responses to the commit of loser_sql, which runs first and commits last.
  Transcript race(std::string_view loser_sql, std::string_view winner_sql) {
    session_.run_statements(fmt::format("BEGIN; {}", loser_sql));
    peer_.run_statements(winner_sql);
    return session_.execute_query("COMMIT");
  }

  // Puts the children from id 10 on in another leaf than the lower ones.
  void split_children() {
    session_.run_statements("INSERT INTO children VALUES (0, NULL), (10, NULL)");
    writer_.split_leaves();
  }

  static constexpr std::string_view kCreateChildren =
      "CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents)";
  static constexpr std::string_view kInsertChild = "INSERT INTO children VALUES (1, 1)";
  static constexpr std::string_view kDeleteParent = "DELETE FROM parents";
};

TEST_F(ForeignKeyRaceTest, ChildrenOfOneParentDoNotConflict) {
  session_.run_statements(kCreateChildren);
  split_children();
  EXPECT_THAT(race(kInsertChild, "INSERT INTO children VALUES (12, 1)"), has_responses("COMMIT"));
}

TEST_F(ForeignKeyRaceTest, ChildInsertLosesToParentDelete) {
  session_.run_statements(kCreateChildren);
  EXPECT_THAT(race(kInsertChild, kDeleteParent), has_responses("ERROR 40001"));
}

TEST_F(ForeignKeyRaceTest, ParentDeleteLosesToChildInsert) {
  session_.run_statements(kCreateChildren);
  EXPECT_THAT(race(kDeleteParent, kInsertChild), has_responses("ERROR 40001"));
}

TEST_F(ForeignKeyRaceTest, DeferredCheckLosesToChildInsert) {
  session_.run_statements(
      "CREATE TABLE children (id int, parent_id int REFERENCES parents INITIALLY DEFERRED)");
  EXPECT_THAT(race(kDeleteParent, kInsertChild), has_responses("ERROR 40001"));
}

TEST_F(ForeignKeyRaceTest, ParentKeyUpdateLosesToChildInsertThroughAnIndex) {
  session_.run_statements(fmt::format("{}; CREATE INDEX ON children (parent_id)", kCreateChildren));
  EXPECT_THAT(race("UPDATE parents SET id = 2", kInsertChild), has_responses("ERROR 40001"));
}

TEST_F(ForeignKeyRaceTest, ParentDeleteFromBeforeTheConstraintLoses) {
  EXPECT_THAT(race(kDeleteParent, fmt::format("{}; {}", kCreateChildren, kInsertChild)),
              has_responses("ERROR 40001"));
}

TEST_F(ForeignKeyRaceTest, ChildrenLockTheParentUntilTheConstraintIsPropagated) {
  // The second commit of the statement marks the constraint as propagated.
  run_before_commit([this] { writer_.fails_next_commit = true; }, /*skipped_count=*/1);
  session_.run_statements(kCreateChildren);
  split_children();
  EXPECT_THAT(race(kInsertChild, "INSERT INTO children VALUES (12, 1)"),
              has_responses("ERROR 40001"));

  session_.run_statements("ALTER TABLE children VALIDATE CONSTRAINT children_parent_id_fkey");
  EXPECT_THAT(race(kInsertChild, "INSERT INTO children VALUES (13, 1)"), has_responses("COMMIT"));
}

TEST_F(ForeignKeyRaceTest, DeepCascadeNeedsNoRecursion) {
  session_.run_statements(
      "CREATE TABLE chain (id int PRIMARY KEY, previous int UNIQUE REFERENCES chain ON DELETE "
      "CASCADE); INSERT INTO chain SELECT i, nullif(i - 1, 0) FROM generate_series(1, 3000) i");
  session_.run_statements("DELETE FROM chain WHERE id = 2");
  EXPECT_THAT(session_.select_rows("SELECT id FROM chain"), has_responses("1"));
}

}  // namespace
}  // namespace quorate
