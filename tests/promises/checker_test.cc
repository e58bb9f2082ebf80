#include "tests/promises/checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <deque>
#include <set>

namespace quorate::promises {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using enum Promise;

constexpr Key kKeyA = 1;
constexpr Key kKeyB = 2;
constexpr Key kKeyC = 3;

Operation make_read(Key key, List list) {
  return {OperationKind::kRead, key, true, std::move(list)};
}

Operation make_locking_read(Key key, List list) {
  return {OperationKind::kReadForUpdate, key, true, std::move(list)};
}

Operation make_append(Key key, List list) {
  return {OperationKind::kAppend, key, true, std::move(list)};
}

Operation make_unanswered_append(Key key) {
  return {.kind = OperationKind::kAppend, .key = key};
}

class CheckerTest : public testing::Test {
 protected:
  // Adds a committed one-shot transaction of a new client, 1 ms after the previous one. IDs count
  // from 0.
  TransactionRecord& add_transaction(std::vector<Operation> operations) {
    const auto id = static_cast<TransactionId>(transactions_.size());
    time_ += 1000;
    return transactions_.emplace_back(TransactionRecord{.id = id,
                                                        .client_index = id,
                                                        .operations = std::move(operations),
                                                        .start_time = time_,
                                                        .end_time = time_ + 500,
                                                        .outcome = Outcome::kCommitted});
  }

  TransactionRecord& add_interactive(std::vector<Operation> operations) {
    TransactionRecord& transaction = add_transaction(std::move(operations));
    transaction.is_interactive = true;
    move_start(transaction, time_);
    transaction.commit_send_time = time_ + 400;
    return transaction;
  }

  static void move_start(TransactionRecord& transaction, Time time) {
    transaction.start_time = time;
    for (Operation& operation : transaction.operations) {
      operation.answer_time = time + 100;
    }
  }

  [[nodiscard]] History build_history() const {
    return {{transactions_.begin(), transactions_.end()}, events_};
  }

  // Adds a final read of the three keys and returns the violated promises.
  std::set<Promise> check_with_final_state(List list_a, List list_b = {}, List list_c = {}) {
    add_transaction({make_read(kKeyA, std::move(list_a)), make_read(kKeyB, std::move(list_b)),
                     make_read(kKeyC, std::move(list_c))})
        .is_final_read = true;
    std::set<Promise> promises;
    for (const Violation& violation : check_history(build_history())) {
      promises.insert(violation.promise);
    }
    transactions_.pop_back();
    return promises;
  }

  Time time_ = 0;
  std::deque<TransactionRecord> transactions_;
  std::vector<Event> events_;
};

TEST_F(CheckerTest, DetectsWriteThatMissesAnAcknowledgedCommit) {
  add_transaction({make_append(kKeyA, {0})});
  TransactionRecord& reader = add_transaction({make_read(kKeyA, {})});
  EXPECT_THAT(check_with_final_state({0}), IsEmpty());
  reader.has_empty_write = true;
  EXPECT_THAT(check_with_final_state({0}), ElementsAre(kCurrentWrite));
  reader.has_empty_write = false;
  reader.operations.push_back(make_append(kKeyB, {1}));
  EXPECT_THAT(check_with_final_state({0}, {1}), ElementsAre(kCurrentWrite));
  reader.outcome = Outcome::kAborted;
  EXPECT_THAT(check_with_final_state({0}), IsEmpty());
  reader.operations.front() = make_locking_read(kKeyA, {});
  EXPECT_THAT(check_with_final_state({0}), ElementsAre(kCurrentWrite));
}

TEST_F(CheckerTest, DetectsLostCommit) {
  add_transaction({make_append(kKeyA, {0})});
  add_transaction({make_append(kKeyA, {0, 1})});
  EXPECT_THAT(check_with_final_state({0, 1}), IsEmpty());
  EXPECT_THAT(check_with_final_state({0}), ElementsAre(kDurability));
}

TEST_F(CheckerTest, RequiresFinalRead) {
  add_transaction({make_append(kKeyA, {0})});
  EXPECT_THAT(check_history(build_history()),
              ElementsAre(testing::Field(&Violation::promise, kDurability)));
}

TEST_F(CheckerTest, UnknownOutcomeMayGoEitherWayButNotBoth) {
  add_transaction({make_unanswered_append(kKeyA), make_unanswered_append(kKeyB)}).outcome =
      Outcome::kUnknown;
  EXPECT_THAT(check_with_final_state({}, {}), IsEmpty());
  EXPECT_THAT(check_with_final_state({0}, {0}), IsEmpty());
  EXPECT_THAT(check_with_final_state({0}, {}), Contains(kAtomicVisibility));
}

TEST_F(CheckerTest, DetectsLossOfUnacknowledgedCommitThatWasRead) {
  add_transaction({make_unanswered_append(kKeyA)}).outcome = Outcome::kUnknown;
  add_transaction({make_read(kKeyA, {0})});
  EXPECT_THAT(check_with_final_state({0}), IsEmpty());
  EXPECT_THAT(check_with_final_state({}), ElementsAre(kDurability));
}

TEST_F(CheckerTest, DetectsPartlyVisibleTransaction) {
  add_transaction({make_append(kKeyA, {0}), make_append(kKeyB, {0})});
  add_transaction({make_read(kKeyA, {0}), make_read(kKeyB, {})});
  EXPECT_THAT(check_with_final_state({0}, {0}), Contains(kAtomicVisibility));
}

TEST_F(CheckerTest, DetectsTwoWinnersEvenIfBothAppendsSurvive) {
  add_interactive({make_append(kKeyA, {0})});
  TransactionRecord& second = add_interactive({make_append(kKeyA, {0, 1})});
  EXPECT_THAT(check_with_final_state({0, 1}), IsEmpty());
  move_start(second, transactions_[0].start_time);
  EXPECT_THAT(check_with_final_state({0, 1}), ElementsAre(kOneWinner, kNoAbortedRead));
  transactions_[0].is_replayed = true;
  EXPECT_THAT(check_with_final_state({0, 1}), ElementsAre(kOneWinner, kNoAbortedRead));
  transactions_[0].operations = {make_unanswered_append(kKeyA)};
  EXPECT_THAT(check_with_final_state({0, 1}), Contains(kOneWinner));
  second.operations = {make_append(kKeyA, {1})};
  EXPECT_THAT(check_with_final_state({1, 0}), IsEmpty());
  transactions_[0].operations = {make_read(kKeyA, {}), make_unanswered_append(kKeyA)};
  EXPECT_THAT(check_with_final_state({1, 0}), Contains(kOneWinner));
}

TEST_F(CheckerTest, DetectsAReplayedLoserWhoseSnapshotMovedPastTheWinner) {
  add_interactive({make_append(kKeyA, {0}), make_append(kKeyB, {0})});
  TransactionRecord& loser = add_interactive({make_read(kKeyC, {}), make_append(kKeyA, {0, 1})});
  move_start(loser, transactions_[0].start_time);
  loser.operations.back().answer_time = transactions_[0].end_time;
  EXPECT_THAT(check_with_final_state({0, 1}, {0}), ElementsAre(kOneWinner));
  loser.is_replayed = true;
  EXPECT_THAT(check_with_final_state({0, 1}, {0}), ElementsAre(kOneWinner));
  loser.operations.front().key = kKeyA;
  EXPECT_THAT(check_with_final_state({0, 1}, {0}), Contains(kOneWinner));
  loser.operations.front().key = kKeyB;
  EXPECT_THAT(check_with_final_state({0, 1}, {0}), Contains(kAtomicVisibility));
}

TEST_F(CheckerTest, DetectsAReplayedLoserThatSawTheWinnerBeforeItsCommit) {
  add_interactive({make_append(kKeyA, {0})});
  TransactionRecord& loser = add_interactive({make_read(kKeyC, {}), make_append(kKeyA, {0, 1})});
  loser.is_replayed = true;
  move_start(loser, transactions_[0].start_time);
  EXPECT_THAT(check_with_final_state({0, 1}), ElementsAre(kOneWinner, kNoAbortedRead));
}

TEST_F(CheckerTest, DetectsLostUpdate) {
  add_transaction({make_append(kKeyA, {0})});
  add_transaction({make_append(kKeyA, {1})});
  EXPECT_THAT(check_with_final_state({0, 1}), Contains(kNoLostUpdate));
}

TEST_F(CheckerTest, DetectsDoubledCommit) {
  add_transaction({make_append(kKeyA, {0})});
  EXPECT_THAT(check_with_final_state({0, 0}), ElementsAre(kNoDoubledCommit));
}

TEST_F(CheckerTest, DetectsVisibleLoserAndVisibleRefusal) {
  TransactionRecord& loser = add_transaction({make_unanswered_append(kKeyA)});
  loser.outcome = Outcome::kAborted;
  for (const char* sqlstate : {"40001", "57P03"}) {
    loser.sqlstate = sqlstate;
    EXPECT_THAT(check_with_final_state({}), IsEmpty());
    EXPECT_THAT(check_with_final_state({0}), ElementsAre(kNoAbortedRead));
  }
}

TEST_F(CheckerTest, DetectsItemThatNobodyAppended) {
  EXPECT_THAT(check_with_final_state({77}), ElementsAre(kNoAbortedRead));
}

TEST_F(CheckerTest, DetectsReadBeforeCommit) {
  add_transaction({make_read(kKeyA, {1})});
  add_interactive({make_append(kKeyA, {1})});
  EXPECT_THAT(check_with_final_state({1}), ElementsAre(kNoAbortedRead));
}

TEST_F(CheckerTest, DetectsChangingSnapshot) {
  add_transaction({make_append(kKeyA, {0})});
  add_interactive({make_read(kKeyA, {}), make_read(kKeyA, {0})});
  EXPECT_THAT(check_with_final_state({0}), Contains(kRepeatableRead));
}

TEST_F(CheckerTest, DetectsInvisibleOwnAppend) {
  add_interactive({make_append(kKeyA, {0}), make_read(kKeyA, {})});
  EXPECT_THAT(check_with_final_state({0}), ElementsAre(kRepeatableRead));
}

TEST_F(CheckerTest, DetectsEffectWithoutItsIndirectCause) {
  add_transaction({make_append(kKeyA, {0})});
  add_transaction({make_read(kKeyA, {0}), make_append(kKeyB, {1})});
  add_transaction({make_read(kKeyB, {1}), make_append(kKeyC, {2})});
  add_transaction({make_read(kKeyC, {2}), make_read(kKeyA, {})});
  EXPECT_THAT(check_with_final_state({0}, {1}, {2}), ElementsAre(kCausalConsistency));
}

TEST_F(CheckerTest, DetectsCircularInformationFlow) {
  add_transaction({make_append(kKeyA, {0}), make_read(kKeyB, {1})});
  add_transaction({make_append(kKeyB, {1}), make_read(kKeyA, {0})});
  EXPECT_THAT(check_with_final_state({0}, {1}), ElementsAre(kCausalConsistency));
}

TEST_F(CheckerTest, JudgesStaleReadByClientModeAndAge) {
  const TransactionRecord& appender = add_transaction({make_append(kKeyA, {0})});
  TransactionRecord& reader = add_transaction({make_read(kKeyA, {})});
  time_ += 2 * kSecond;
  reader.start_time = appender.end_time + kSecond;
  EXPECT_THAT(check_with_final_state({0}), IsEmpty());
  ++reader.start_time;
  EXPECT_THAT(check_with_final_state({0}), ElementsAre(kStalenessBound));

  reader.is_strong = true;
  reader.start_time = appender.end_time - 1;
  EXPECT_THAT(check_with_final_state({0}), IsEmpty());
  reader.start_time = appender.end_time + 1;
  EXPECT_THAT(check_with_final_state({0}), ElementsAre(kStrongRead));

  reader.is_strong = false;
  reader.client_index = appender.client_index;
  reader.writer_index = appender.writer_index + 1;
  EXPECT_THAT(check_with_final_state({0}), ElementsAre(kReadYourWrites));
}

TEST_F(CheckerTest, ComparesServerStatusWithData) {
  TransactionRecord& transaction = add_interactive({make_append(kKeyA, {0})});
  transaction.outcome = Outcome::kUnknown;
  transaction.server_id = "1234";
  transaction.server_status = "committed";
  EXPECT_THAT(check_with_final_state({0}), IsEmpty());
  EXPECT_THAT(check_with_final_state({}), ElementsAre(kTransactionStatus));
  transaction.server_status = "aborted";
  EXPECT_THAT(check_with_final_state({}), IsEmpty());
  EXPECT_THAT(check_with_final_state({0}), ElementsAre(kTransactionStatus));
  transaction.server_status = "in progress";
  EXPECT_THAT(check_with_final_state({}), ElementsAre(kTransactionStatus));
}

TEST_F(CheckerTest, DetectsChangeOfLockedRow) {
  add_transaction({make_append(kKeyA, {0})});
  add_transaction({make_append(kKeyA, {0, 1})});
  TransactionRecord& locker = add_interactive({make_locking_read(kKeyA, {0})});
  move_start(locker, transactions_[1].start_time);
  EXPECT_THAT(check_with_final_state({0, 1}), ElementsAre(kForUpdate));
  locker.outcome = Outcome::kAborted;
  EXPECT_THAT(check_with_final_state({0, 1}), IsEmpty());
}

TEST_F(CheckerTest, PermitsWriteSkewOnlyWithoutLocksAndSerializable) {
  add_transaction({make_append(kKeyA, {0}), make_append(kKeyB, {0})});
  TransactionRecord& first = add_transaction({make_read(kKeyA, {0}), make_append(kKeyB, {0, 1})});
  TransactionRecord& second = add_transaction({make_read(kKeyB, {0}), make_append(kKeyA, {0, 2})});
  move_start(second, first.start_time);
  EXPECT_THAT(check_with_final_state({0, 2}, {0, 1}), IsEmpty());
  first.is_serializable = second.is_serializable = true;
  EXPECT_THAT(check_with_final_state({0, 2}, {0, 1}), ElementsAre(kSerializability));
  first.is_serializable = second.is_serializable = false;
  first.operations[0].kind = second.operations[0].kind = OperationKind::kReadForUpdate;
  EXPECT_THAT(check_with_final_state({0, 2}, {0, 1}), ElementsAre(kForUpdate));
}

TEST_F(CheckerTest, PermitsLongForkOnlyWithoutSerializable) {
  add_transaction({make_append(kKeyA, {0})});
  add_transaction({make_append(kKeyB, {1})});
  add_transaction({make_read(kKeyA, {0}), make_read(kKeyB, {})});
  add_transaction({make_read(kKeyA, {}), make_read(kKeyB, {1})});
  EXPECT_THAT(check_with_final_state({0}, {1}), IsEmpty());
  for (TransactionRecord& transaction : transactions_) {
    transaction.is_serializable = true;
  }
  EXPECT_THAT(check_with_final_state({0}, {1}), ElementsAre(kSerializability));
}

TEST_F(CheckerTest, DetectsSlowFailover) {
  time_ = 10 * kSecond;
  add_transaction({make_append(kKeyA, {0})});
  events_ = {{.kind = EventKind::kWriterCrash, .start_time = 6 * kSecond}};
  EXPECT_THAT(check_with_final_state({0}), IsEmpty());
  events_[0].start_time = 5 * kSecond;
  EXPECT_THAT(check_with_final_state({0}), ElementsAre(kFailover));
}

TEST_F(CheckerTest, DetectsCommitWithoutQuorum) {
  const Time send_time = add_transaction({make_append(kKeyA, {0})}).start_time;
  events_ = {{.kind = EventKind::kQuorumLoss, .start_time = send_time + 1, .end_time = kSecond}};
  EXPECT_THAT(check_with_final_state({0}), IsEmpty());
  events_[0].start_time = send_time;
  EXPECT_THAT(check_with_final_state({0}), ElementsAre(kNoCommitWithoutQuorum));
}

TEST_F(CheckerTest, DetectsMissingReadMode) {
  events_ = {{.kind = EventKind::kFullService, .start_time = -kSecond, .end_time = kSecond}};
  add_transaction({make_append(kKeyA, {0})});
  EXPECT_THAT(check_with_final_state({0}), ElementsAre(kAvailability));
  add_transaction({make_read(kKeyA, {0})}).is_strong = true;
  EXPECT_THAT(check_with_final_state({0}), IsEmpty());
}

TEST_F(CheckerTest, DetectsUndocumentedError) {
  TransactionRecord& transaction = add_transaction({make_unanswered_append(kKeyA)});
  transaction.outcome = Outcome::kAborted;
  transaction.sqlstate = "XX000";
  EXPECT_THAT(check_with_final_state({}), ElementsAre(kDocumentedErrors));
}

TEST_F(CheckerTest, HistorySurvivesItsFile) {
  add_interactive({make_locking_read(kKeyA, {}), make_append(kKeyB, {0})}).server_id = "9";
  events_ = {{EventKind::kQuorumLoss, "three storage nodes down", 1, 2}};
  const std::string path = fmt::format("{}history-{}.jsonl", testing::TempDir(), getpid());
  ASSERT_TRUE(write_history(path, build_history()));

  const Result<History> history = read_history(path);

  std::filesystem::remove(path);
  ASSERT_TRUE(history);
  EXPECT_EQ(describe_transaction(history->transactions.at(0)),
            describe_transaction(transactions_[0]));
  EXPECT_EQ(history->events.at(0).kind, EventKind::kQuorumLoss);
}

}  // namespace
}  // namespace quorate::promises
