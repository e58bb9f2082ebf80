#include "tests/cluster/cluster_fixture.h"

namespace quorate {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr const char* kConflict = "ERROR 40001";

// Two sessions and a table whose rows share one page. The parameter is the writer of the second
// session; the first is on writer 0.
class ConflictTest : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterTest::SetUp());
    first_ = connect_to(0);
    first_->execute_checked("CREATE TABLE stock (item_id integer PRIMARY KEY, quantity integer)");
    first_->execute_checked("INSERT INTO stock VALUES (1, 0), (2, 0)");
    second_ = connect_to(GetParam());
  }

  static std::string make_increment(int item_id, int amount) {
    return fmt::format("UPDATE stock SET quantity = quantity + {} WHERE item_id = {};", amount,
                       item_id);
  }

  // Runs both transactions up to their commits, commits the first, and returns the second's result.
  std::string commit_overlapping(const std::string& first_sql, const std::string& second_sql) {
    first_->execute_checked("BEGIN;" + first_sql);
    second_->execute_checked("BEGIN;" + second_sql);
    first_->execute_checked("COMMIT");
    return second_->execute("COMMIT");
  }

  std::string read_quantities() {
    return connect_to(2).execute("SELECT quantity FROM stock ORDER BY item_id");
  }

  std::optional<SqlClient> first_;
  std::optional<SqlClient> second_;
};

TEST_P(ConflictTest, OneWriterOfARowCommitsAndTheOtherSucceedsOnRetry) {
  EXPECT_EQ(commit_overlapping(make_increment(1, 1), make_increment(1, 10)), kConflict);
  EXPECT_THAT(second_->get_last_error_message(), AllOf(HasSubstr("stock"), HasSubstr("writer-1")));
  EXPECT_EQ(read_quantities(), "1\n0");

  second_->execute_checked("BEGIN;" + make_increment(1, 10));
  second_->execute_checked("COMMIT");
  EXPECT_EQ(read_quantities(), "11\n0");
}

TEST_P(ConflictTest, OneWriterOfAPageCommits) {
  EXPECT_EQ(commit_overlapping(make_increment(1, 1), make_increment(2, 10)), kConflict);
  EXPECT_EQ(read_quantities(), "1\n0");
}

TEST_P(ConflictTest, LoserLeavesNothingOnItsOtherPages) {
  second_->execute_checked("CREATE TABLE notes (note_id integer PRIMARY KEY)");
  EXPECT_EQ(commit_overlapping(make_increment(1, 1),
                               "INSERT INTO notes VALUES (1);" + make_increment(1, 10)),
            kConflict);
  EXPECT_EQ(connect_to(2).execute("SELECT count(*) FROM notes"), "0");
}

TEST_P(ConflictTest, WritersOfDifferentPagesBothCommit) {
  second_->execute_checked("CREATE TABLE notes (note_id integer PRIMARY KEY)");
  EXPECT_EQ(commit_overlapping(make_increment(1, 1), "INSERT INTO notes VALUES (1)"), "");
}

TEST_P(ConflictTest, ForUpdateConflictsWithAWrite) {
  EXPECT_EQ(
      commit_overlapping(make_increment(1, 1), "SELECT * FROM stock WHERE item_id = 1 FOR UPDATE"),
      kConflict);
}

TEST_P(ConflictTest, OnlySerializablePreventsWriteSkew) {
  first_->execute_checked("CREATE TABLE notes (note_id integer PRIMARY KEY)");
  const auto commit_write_skew = [&](int number) {
    return commit_overlapping(
        "SELECT * FROM notes;" + make_increment(1, number),
        fmt::format("SELECT * FROM stock; INSERT INTO notes VALUES ({})", number));
  };
  EXPECT_EQ(commit_write_skew(1), "");
  for (SqlClient* client : {&*first_, &*second_}) {
    client->execute_checked("SET default_transaction_isolation = serializable");
    client->execute_checked("SET quorate.read_consistency = strong");
  }
  EXPECT_EQ(commit_write_skew(2), kConflict);
}

TEST_P(ConflictTest, ReplayCommitsOnlyIfResultsAreUnchanged) {
  second_->execute_checked("SET quorate.on_conflict = replay");
  EXPECT_EQ(commit_overlapping(make_increment(1, 1), make_increment(1, 10)), "");
  first_->execute_checked("SET quorate.read_consistency = strong");
  EXPECT_EQ(
      commit_overlapping(make_increment(1, 100), "SELECT * FROM stock;" + make_increment(1, 1000)),
      kConflict);
  EXPECT_EQ(read_quantities(), "111\n0");
}

TEST_P(ConflictTest, ThirdWriterReportsBothOutcomes) {
  first_->execute_checked("BEGIN;" + make_increment(1, 1));
  second_->execute_checked("BEGIN;" + make_increment(1, 10));
  const std::string winner_id = first_->execute("SELECT pg_current_xact_id()");
  const std::string loser_id = second_->execute("SELECT pg_current_xact_id()");
  const auto make_query = [](const std::string& id) {
    return fmt::format("SELECT pg_xact_status('{}')", id);
  };
  SqlClient observer = connect_to(2);
  EXPECT_EQ(observer.execute(make_query(winner_id)), "in progress");

  first_->execute_checked("COMMIT");
  ASSERT_EQ(second_->execute("COMMIT"), kConflict);

  EXPECT_EQ(observer.execute(make_query(winner_id)), "committed");
  EXPECT_TRUE(observer.wait_for_result(make_query(loser_id), "aborted"));
}

INSTANTIATE_TEST_SUITE_P(Writers, ConflictTest, testing::Values(0, 1), [](const auto& parameter) {
  return parameter.param == 0 ? "SameWriter" : "DifferentWriters";
});

}  // namespace
}  // namespace quorate
