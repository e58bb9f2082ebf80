#include <gtest/gtest.h>

#include "tests/support/engine/test_writer.h"
#include "tests/support/manual_event_loop.h"
#include "tests/support/test_session.h"

namespace quorate {
namespace {

// Returns whether a transaction that ran query can commit after another has run statement. The
// query is its first, whose other reads are not validated.
bool can_commit_after(const std::string& query, const std::string& statement) {
  ManualEventLoop loop;
  TestWriter manager;
  Database database(loop, manager);
  return loop.run_on_fiber([&] {
    TestSession first(database);
    TestSession second(database);
    first.run_statements(
        "CREATE TABLE t (id integer PRIMARY KEY, rank integer); CREATE TABLE log (id integer);"
        "INSERT INTO t VALUES (1, 30), (2, 10), (3, 20)");
    manager.split_leaves();
    first.run_statements("BEGIN; " + query + "; INSERT INTO log VALUES (1)");
    second.run_statements(statement);
    return first.execute_query("COMMIT") == Transcript{"COMMIT"};
  });
}

TEST(RowLockingTest, OnlyReturnedRowsAreLocked) {
  for (const std::string strength : {"UPDATE", "SHARE"}) {
    const std::string query = "SELECT id FROM t WHERE id > 1 ORDER BY rank LIMIT 1 FOR " + strength;
    EXPECT_TRUE(can_commit_after(query, "UPDATE t SET rank = 0 WHERE id IN (1, 3)"));
    EXPECT_FALSE(can_commit_after(query, "UPDATE t SET rank = 0 WHERE id = 2"));
  }
}

TEST(RowLockingTest, SharedLocksConflictOnlyWithExclusiveOnes) {
  const std::string query = "SELECT FROM t WHERE id = 1 FOR ";
  EXPECT_TRUE(can_commit_after(query + "SHARE", query + "SHARE"));
  EXPECT_FALSE(can_commit_after(query + "SHARE", query + "UPDATE"));
  EXPECT_FALSE(can_commit_after(query + "UPDATE", query + "UPDATE"));
}

TEST(RowLockingTest, LockAppliesToNamedTablesAndInsideSubqueries) {
  const std::string query =
      "SELECT FROM t, (SELECT id FROM t) s WHERE t.id = 1 AND s.id = 2 FOR UPDATE OF s";
  EXPECT_TRUE(can_commit_after(query, "DELETE FROM t WHERE id = 1"));
  EXPECT_FALSE(can_commit_after(query, "DELETE FROM t WHERE id = 2"));
}

TEST(RowLockingTest, OuterConditionDoesNotNarrowTheLocksOfACommonTable) {
  const std::string query =
      "WITH locked AS (SELECT * FROM t WHERE id < 3 FOR UPDATE) SELECT FROM locked WHERE rank = 10";
  EXPECT_FALSE(can_commit_after(query, "UPDATE t SET rank = 0 WHERE id = 1"));
  EXPECT_TRUE(can_commit_after(query, "UPDATE t SET rank = 0 WHERE id = 3"));
}

TEST(RowLockingTest, OuterSortLocksAllRowsOfALockingSubquery) {
  const std::string statement = "UPDATE t SET rank = 0 WHERE id = 3";
  EXPECT_FALSE(
      can_commit_after("SELECT FROM (TABLE t FOR UPDATE) s ORDER BY id LIMIT 1", statement));
  EXPECT_TRUE(
      can_commit_after("SELECT FROM (TABLE t) s ORDER BY id LIMIT 1 FOR UPDATE", statement));
}

TEST(RowLockingTest, UpsertLocksARowThatItsConditionRejects) {
  const std::string query =
      "INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET rank = 0 WHERE false";
  EXPECT_FALSE(can_commit_after(query, "DELETE FROM t WHERE id = 1"));
  EXPECT_FALSE(can_commit_after(query, query));
  EXPECT_TRUE(can_commit_after(query, "DELETE FROM t WHERE id = 3"));
}

}  // namespace
}  // namespace quorate
