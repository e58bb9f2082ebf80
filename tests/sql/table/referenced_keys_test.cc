// Changes parent rows while an insert of a child is open.

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

// The parameter is the referenced column.
class ReferencedKeysTest : public SessionFixture,
                           public testing::WithParamInterface<std::string_view> {
 protected:
  ReferencedKeysTest() {
    session_.run_statements(fmt::format(
        "CREATE TABLE account (id int PRIMARY KEY, code int UNIQUE, balance int);"
        "INSERT INTO account VALUES (1, 1), (2, 2), (3, 3);"
        "CREATE TABLE charge (account_key int REFERENCES account ({}) ON DELETE CASCADE)",
        GetParam()));
  }

  Transcript commit_child_after(std::string_view sql) {
    session_.run_statements("BEGIN; INSERT INTO charge VALUES (1)");
    peer_.run_statements(sql);
    return session_.execute_query("COMMIT");
  }
};

INSTANTIATE_TEST_SUITE_P(Indexes, ReferencedKeysTest, testing::Values("id", "code"));

TEST_P(ReferencedKeysTest, OpenChildLosesToForUpdateOfItsParent) {
  EXPECT_THAT(commit_child_after("SELECT FROM account WHERE id = 1 FOR UPDATE"),
              has_responses("ERROR 40001"));
  peer_.run_statements("BEGIN; SELECT FROM account WHERE id = 1 FOR UPDATE");
  EXPECT_THAT(commit_child_after("COMMIT"), has_responses("ERROR 40001"));
}

TEST_P(ReferencedKeysTest, OpenChildLosesToTheReplacementOfItsParent) {
  for (const std::string_view removal :
       {"DELETE FROM account", "UPDATE account SET id = 9, code = 9"}) {
    EXPECT_THAT(commit_child_after(
                    fmt::format("{} WHERE id = 1; INSERT INTO account VALUES (1, 1)", removal)),
                has_responses("ERROR 40001"));
  }
}

TEST_P(ReferencedKeysTest, OpenChildLosesToAChangeOfAnotherUniqueColumn) {
  const std::string_view other_column = GetParam() == "id" ? "code" : "id";
  constexpr std::string_view kUpdate = "UPDATE account SET {0} = {1} WHERE {0} = 1";
  EXPECT_THAT(commit_child_after(fmt::format(kUpdate, other_column, 1)), has_responses("COMMIT"));
  EXPECT_THAT(commit_child_after(fmt::format(kUpdate, other_column, 9)),
              has_responses("ERROR 40001"));
}

TEST_P(ReferencedKeysTest, OpenChildLosesToAnUpsertThatNamesAUniqueColumn) {
  constexpr std::string_view kUpsert =
      "INSERT INTO account VALUES (1) ON CONFLICT (id) DO UPDATE SET {}";
  for (const std::string_view clause : {"id = excluded.id", "code = 9 WHERE false"}) {
    EXPECT_THAT(commit_child_after(fmt::format(kUpsert, clause)), has_responses("ERROR 40001"))
        << clause;
  }
  EXPECT_THAT(commit_child_after(fmt::format(kUpsert, "balance = 1")), has_responses("COMMIT"));
}

TEST_P(ReferencedKeysTest, OpenChildCommitsWherePostgresWouldBlockNobody) {
  for (const std::string_view sql :
       {"SELECT FROM account WHERE id = 1 FOR NO KEY UPDATE", "UPDATE account SET balance = 5",
        "SELECT FROM account WHERE id = 2 FOR UPDATE", "DELETE FROM account WHERE id = 3",
        "INSERT INTO charge VALUES (1)"}) {
    EXPECT_THAT(commit_child_after(sql), has_responses("COMMIT")) << sql;
  }
}

constexpr std::string_view kBeginUnbuffered =
    "BEGIN; SAVEPOINT s; CREATE TABLE unbuffered (); ROLLBACK TO s";

TEST_P(ReferencedKeysTest, OpenChildLosesOnlyToTheKeysOfAnUnbufferedTransaction) {
  for (const auto& [sql, expected] : std::vector<std::pair<std::string_view, std::string_view>>{
           {"SELECT FROM account WHERE id = 1 FOR UPDATE", "ERROR 40001"},
           {"DELETE FROM account WHERE id = 1; INSERT INTO account VALUES (1, 1)", "ERROR 40001"},
           {"SELECT FROM account WHERE id = 2 FOR UPDATE", "COMMIT"},
           {"SELECT FROM account FOR UPDATE; ROLLBACK TO s; DELETE FROM account WHERE id = 3",
            "COMMIT"}}) {
    peer_.run_statements(fmt::format("{}; {}", kBeginUnbuffered, sql));
    EXPECT_THAT(commit_child_after("COMMIT"), has_responses(expected)) << sql;
  }
}

TEST_P(ReferencedKeysTest, OpenChildLosesToALockOfManyParents) {
  session_.run_statements("INSERT INTO account SELECT n, n FROM generate_series(4, 2000) n");
  EXPECT_THAT(commit_child_after("SELECT FROM account ORDER BY id DESC FOR UPDATE"),
              has_responses("ERROR 40001"));
}

TEST_P(ReferencedKeysTest, UnbufferedDeleteIgnoresALockOfAnotherLeaf) {
  session_.run_statements("INSERT INTO account SELECT n, n FROM generate_series(4, 2000) n");
  session_.run_statements(fmt::format("{}; DELETE FROM account WHERE id <= 200", kBeginUnbuffered));
  peer_.run_statements("SELECT FROM account WHERE id = 2000 FOR UPDATE");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

}  // namespace
}  // namespace quorate
