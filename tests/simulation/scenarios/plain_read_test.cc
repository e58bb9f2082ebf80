// W15: the reads of a READ COMMITTED transaction after its first write.

#include "tests/simulation/scenarios/key_value_scenario.h"

namespace quorate::simulation {
namespace {

class PlainReadTest : public KeyValueScenario {
 protected:
  enum class RivalTime : std::uint8_t { kBeforeQuery, kAfterQuery };

  // On writer A, writes one tree and then runs query. Writer B commits rival meanwhile.
  Outcome run_with_rival(StatementKind kind, const Body& query, RivalTime time, const Body& rival) {
    bool is_paused = false;
    const auto pause_at = [&](RivalTime current_time) {
      is_paused = current_time == time;
      while (is_paused) {
        sleep_fiber(100us);
      }
    };
    TransactionPlan plan = plan_interactive([&](Transaction& transaction) -> Result<void> {
      TRY(transaction.begin_statement(StatementKind::kWrite));
      TRY(transaction.put(get_tree(0), "written", ""));
      pause_at(RivalTime::kBeforeQuery);
      TRY(transaction.begin_statement(kind));
      TRY(transaction.begin_query({.may_move = may_move_}));
      TRY(query(transaction));
      TRY(transaction.confirm_result(/*is_row_count=*/false));
      has_result_ = true;
      sleep_fiber(10ms);
      pause_at(RivalTime::kAfterQuery);
      return {};
    });
    plan.options.is_read_committed = true;
    const TransactionRecord& transaction = start(kWriterA, std::move(plan));
    wait_until([&] { return is_paused; });
    commit(kWriterB, plan_one_shot(rival));
    run_for(delay_after_rival_);
    is_paused = false;
    return wait_for_outcome(transaction);
  }

  static Result<void> read_total(Transaction& transaction) {
    TRY(read_key(transaction, get_tree(1), "total"));
    return {};
  }

  static Result<void> write_total(Transaction& transaction) {
    return transaction.put(get_tree(1), "total", "1");
  }

  Duration delay_after_rival_ = 20ms;
  bool may_move_ = true;
  // The query of writer A has been confirmed.
  bool has_result_ = false;
};

TEST_F(PlainReadTest, LaterChangeOfTheResultFailsTheCommit) {
  EXPECT_EQ(run_with_rival(StatementKind::kRead, read_total, RivalTime::kAfterQuery, write_total),
            Outcome::kFailed);
}

TEST_F(PlainReadTest, QuerySeesAnEarlierCommitThatItsWriterHasNotReceived) {
  drop<ChosenEntry>({kWriterB}, {kWriterA});
  delay_after_rival_ = 0ms;
  std::string total;
  const Body query = [&](Transaction& transaction) -> Result<void> {
    total = TRY(read_key(transaction, get_tree(1), "total"));
    return {};
  };
  EXPECT_EQ(run_with_rival(StatementKind::kRead, query, RivalTime::kBeforeQuery, write_total),
            Outcome::kCommitted);
  EXPECT_EQ(total, "1");
}

TEST_F(PlainReadTest, MissedEarlierCommitFailsTheTransaction) {
  drop<ChosenEntry>({kWriterB}, {kWriterA});
  delay_after_rival_ = 0ms;
  may_move_ = false;
  EXPECT_EQ(run_with_rival(StatementKind::kRead, read_total, RivalTime::kBeforeQuery, write_total),
            Outcome::kFailed);
  EXPECT_FALSE(has_result_);
}

TEST_F(PlainReadTest, SharedLockOfTheWrittenTreeFailsTheTransaction) {
  const Body rival = [](Transaction& transaction) {
    transaction.record_row_lock(get_tree(0), "written", RowLockKind::kShare);
    return write_total(transaction);
  };
  EXPECT_EQ(run_with_rival(StatementKind::kRead, read_total, RivalTime::kAfterQuery, rival),
            Outcome::kFailed);
}

TEST_F(PlainReadTest, NewSnapshotSupersedesAnIncludedPendingCommit) {
  commit_key(kWriterA, get_tree(1), "total", "0");
  const RuleId stall = hold<AppendRequest>({kWriterA}, kAnyNode);
  const TransactionRecord& pending = start(kWriterA, plan_one_shot(write_total));
  bool is_paused = false;
  const auto pause = [&] {
    is_paused = true;
    while (is_paused) {
      sleep_fiber(100us);
    }
  };
  std::string total;
  TransactionPlan plan = plan_interactive([&](Transaction& transaction) -> Result<void> {
    TRY(transaction.begin_statement(StatementKind::kWrite));
    TRY(transaction.put(get_tree(0), "written", ""));
    pause();
    TRY(transaction.begin_statement(StatementKind::kRead));
    TRY(transaction.begin_query({.may_move = true}));
    pause();
    total = TRY(read_key(transaction, get_tree(1), "total"));
    return {};
  });
  plan.options.is_read_committed = plan.options.includes_pending_commits = true;
  wait_for_message<AppendRequest>({kWriterA});
  const TransactionRecord& reader = start(kWriterA, std::move(plan));
  wait_until([&] { return is_paused; });
  remove_rule(stall);
  ASSERT_EQ(wait_for_outcome(pending), Outcome::kCommitted);

  commit_key(kWriterA, get_tree(1), "total", "2");
  is_paused = false;
  wait_until([&] { return is_paused; });
  // The read then cannot take the newest version of the leaf.
  commit_key(kWriterA, get_tree(1), "total", "3");
  is_paused = false;
  wait_for_outcome(reader);

  EXPECT_EQ(total, "2");
}

TEST_F(PlainReadTest, NewSnapshotDoesNotAdmitASecondWriterOfALeaf) {
  EXPECT_EQ(
      run_with_rival(StatementKind::kWrite, write_total, RivalTime::kBeforeQuery, write_total),
      Outcome::kFailed);
}

}  // namespace
}  // namespace quorate::simulation
