// W15: the reads of a READ COMMITTED transaction after its first write.

#include "tests/simulation/scenarios/key_value_scenario.h"

namespace quorate::simulation {
namespace {

class PlainReadTest : public KeyValueScenario {
 protected:
  enum class RivalTime : std::uint8_t { kBeforeQuery, kAfterQuery };

  // On writer A, writes one tree and then runs query. Writer B commits rival meanwhile, and
  // after_rival runs before writer A resumes.
  Outcome run_with_rival(
      StatementKind kind, const Body& query, RivalTime time, const Body& rival,
      absl::FunctionRef<void()> after_rival = [] {}) {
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
      TRY(transaction.begin_query({.may_move = true}));
      TRY(query(transaction));
      sleep_fiber(10ms);
      pause_at(RivalTime::kAfterQuery);
      return {};
    });
    plan.options.is_read_committed = true;
    const TransactionRecord& transaction = start(kWriterA, std::move(plan));
    wait_until([&] { return is_paused; });
    commit(kWriterB, plan_one_shot(rival));
    run_for(delay_after_rival_);
    after_rival();
    is_paused = false;
    return wait_for_outcome(transaction);
  }

  // After the query of writer A and the commit of rival, writer C updates the row that writer A has
  // written. Writer A commits, and writer C rolls back. Returns the result of that rollback.
  Result<void> roll_back_concurrent_update(const Body& rival) {
    bool has_written = false;
    bool may_roll_back = false;
    std::optional<Result<void>> result;
    WriterProcess& writer = *get_cluster().find_writer(kWriterC);
    const auto update_and_roll_back = [&]() -> Result<void> {
      const auto runner = writer.engine.create_runner();
      const auto transaction =
          TRY(runner->begin({.is_read_committed = true, .requires_current_data = true}));
      TRY(transaction->begin_statement(StatementKind::kWrite));
      transaction->record_row_lock(get_tree(0), "written", RowLockKind::kUpdate);
      TRY(transaction->put(get_tree(0), "written", "rolled back"));
      has_written = true;
      while (!may_roll_back) {
        sleep_fiber(100us);
      }
      return runner->publish_rollback(*transaction, /*is_ending=*/true);
    };
    const auto start_update = [&] {
      writer.clients.spawn([&] { result = update_and_roll_back(); });
      wait_until([&] { return has_written; });
    };
    EXPECT_EQ(run_with_rival(StatementKind::kRead, read_total, RivalTime::kAfterQuery, rival,
                             start_update),
              Outcome::kCommitted);
    may_roll_back = true;
    wait_until([&] { return result.has_value(); });
    return std::move(result).value_or(Result<void>());
  }

  static Result<void> read_total(Transaction& transaction) {
    TRY(read_key(transaction, get_tree(1), "total"));
    return {};
  }

  static Result<void> write_total(Transaction& transaction) {
    return transaction.put(get_tree(1), "total", "1");
  }

  Duration delay_after_rival_ = 20ms;
};

TEST_F(PlainReadTest, LaterCommitMayChangeTheResult) {
  EXPECT_EQ(run_with_rival(StatementKind::kRead, read_total, RivalTime::kAfterQuery, write_total),
            Outcome::kCommitted);
}

TEST_F(PlainReadTest, MissedEarlierCommitFailsTheTransaction) {
  drop<ChosenEntry>({kWriterB}, {kWriterA});
  delay_after_rival_ = 0ms;
  EXPECT_EQ(run_with_rival(StatementKind::kRead, read_total, RivalTime::kBeforeQuery, write_total),
            Outcome::kFailed);
}

TEST_F(PlainReadTest, SharedLockOfTheWrittenTreeFailsTheTransaction) {
  const Body rival = [](Transaction& transaction) {
    transaction.record_row_lock(get_tree(0), "written", RowLockKind::kShare);
    return write_total(transaction);
  };
  EXPECT_EQ(run_with_rival(StatementKind::kRead, read_total, RivalTime::kAfterQuery, rival),
            Outcome::kFailed);
}

TEST_F(PlainReadTest, FirstRollbackFailsAfterACommitWithAnOutdatedRead) {
  const Result<void> result = roll_back_concurrent_update(write_total);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error()->code, ErrorCode::kSerializationFailure);
}

TEST_F(PlainReadTest, FirstRollbackSucceedsAfterACommitWithACurrentRead) {
  EXPECT_TRUE(roll_back_concurrent_update(
      [](Transaction& transaction) { return transaction.put(get_tree(2), "unread", ""); }));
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
