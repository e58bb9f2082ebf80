#include "tests/simulation/sql/sql_history.h"

#include <gmock/gmock.h>

namespace quorate::simulation {
namespace {

using testing::HasSubstr;
using enum SqlTransactionRecord::Outcome;

class SqlHistoryTest : public testing::Test {
 protected:
  std::string find_violation() {
    const Result<void> result = check_sql_history(history_, state_);
    return result ? "" : result.error()->message;
  }

  SqlHistory history_{.transactions = {{0, kCommitted, {{"a", 1}, {"a/b", 1}, {"a/b/c", 1}}},
                                       {1, kUnknown, {{"a", -1}}},
                                       {2, kNotCommitted, {{"d", 1}}}}};
  SqlFinalState state_{.receipts = {0}, .quantities = history_.transactions[0].changes};
};

TEST_F(SqlHistoryTest, AcceptsBothEndsOfAnUnknownOutcome) {
  EXPECT_EQ(find_violation(), "");
  state_ = {.receipts = {0, 1}};
  EXPECT_EQ(find_violation(), "");
}

TEST_F(SqlHistoryTest, DetectsALostCommit) {
  state_ = {};
  EXPECT_THAT(find_violation(), HasSubstr("0 was acknowledged"));
}

TEST_F(SqlHistoryTest, DetectsFailedWork) {
  state_.quantities["d"] = 1;
  EXPECT_THAT(find_violation(), HasSubstr("d is 1"));
  state_.receipts.insert(2);
  EXPECT_THAT(find_violation(), HasSubstr("2 failed"));
}

TEST_F(SqlHistoryTest, DetectsADirtyRead) {
  history_.observed_ids = {1};
  EXPECT_THAT(find_violation(), HasSubstr("1 was read"));
}

TEST_F(SqlHistoryTest, DetectsAMissedAndAnExcessCascade) {
  state_.quantities.erase("a/b/c");
  EXPECT_THAT(find_violation(), HasSubstr("a/b/c is 0"));
  state_ = {.receipts = {0, 1}, .quantities = {{"a/b/c", 1}}};
  EXPECT_THAT(find_violation(), HasSubstr("a/b/c is 1"));
}

}  // namespace
}  // namespace quorate::simulation
