// A transaction begins, or is interrupted, while a commit of the same writer is in progress.

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

class PendingCommitScenario : public Scenario {
 protected:
  // Returns when an increment of kX and kY has been submitted on writer A.
  const TransactionRecord& start_pending_commit() {
    commit(kWriterA, plan_increment({kX, kY}));
    const TransactionRecord& transaction = start(kWriterA, plan_increment({kX, kY}));
    wait_for_message<VoteRequest>({kWriterA});
    return transaction;
  }

  const TransactionRecord& start_interactive(TransactionPlan plan) {
    plan.options.includes_pending_commits = true;
    return start(kWriterA, make_interactive(std::move(plan)));
  }

  // Reads kX at once and kY a second later.
  const TransactionRecord& start_reader() {
    return start_interactive({.body = [this](RecordingTransaction& transaction) -> Result<void> {
      numbers_.push_back(TRY(transaction.read_register(kX))->number);
      sleep_fiber(1s);
      numbers_.push_back(TRY(transaction.read_register(kY))->number);
      return {};
    }});
  }

  std::vector<std::int64_t> numbers_;
};

TEST_F(PendingCommitScenario, WriterFollowsItInsteadOfLosing) {
  start_pending_commit();
  EXPECT_EQ(wait_for_outcome(start_interactive(plan_increment({kX}))), Outcome::kCommitted);
  EXPECT_EQ(read_number(kWriterB, kX), 3);
}

TEST_F(PendingCommitScenario, ReaderSeesAllOfItAndNothingLater) {
  start_pending_commit();
  const TransactionRecord& reader = start_reader();
  run_for(1ms);
  commit(kWriterA, plan_increment({kY}));
  wait_for_outcome(reader);
  EXPECT_EQ(numbers_, (std::vector<std::int64_t>{2, 2}));
}

TEST_F(PendingCommitScenario, ReaderThatStopsWaitingSeesNoneOfIt) {
  const TransactionRecord& pending = start_pending_commit();
  const RuleId stall = hold<AppendRequest>({kWriterA}, kAnyNode);
  const TransactionRecord& reader = start_reader();
  run_for(200ms);
  EXPECT_EQ(numbers_.size(), 1);
  remove_rule(stall);
  EXPECT_EQ(wait_for_outcome(pending), Outcome::kCommitted);
  wait_for_outcome(reader);
  EXPECT_EQ(numbers_, (std::vector<std::int64_t>{1, 1}));
}

TEST_F(PendingCommitScenario, ReaderThatPassesItAfterALostEpochSeesNoneOfIt) {
  const TransactionRecord& pending = start_pending_commit();
  const std::vector<RuleId> hidden_outcome = {
      drop<LogStatusReport>(select_storage({1, 2, 3, 4, 5}), {kWriterA}),
      drop<FetchReply>(kAnyNode, {kWriterA}), drop<RelayedPacket>(kAnyNode, {kWriterA})};
  const TransactionRecord& reader =
      start_interactive({.body = [this](RecordingTransaction& transaction) -> Result<void> {
        for (const RegisterId id : {kX, kY}) {
          sleep_fiber(3s);
          numbers_.push_back(TRY(transaction.read_register(id))->number);
        }
        return {};
      }});
  wait_for_message<AppendRequest>({kWriterA});
  run_for(10ms);
  const RuleId silence = drop({kWriterA}, kAnyNode);
  run_for(2s);
  remove_rule(silence);
  wait_until([&] { return numbers_.size() == 1; });
  remove_rules(hidden_outcome);
  wait_for_outcome(pending);
  wait_for_outcome(reader);
  EXPECT_EQ(read_number(kWriterB, kY), 2);
  EXPECT_EQ(numbers_, (std::vector<std::int64_t>{1, 1}));
}

TEST_F(PendingCommitScenario, SuccessorOfACommitTooLargeToIncludeIsLeftOut) {
  const TransactionPlan large = {.body = [](RecordingTransaction& recording) -> Result<void> {
    for (std::size_t index = 20; index < 60; ++index) {
      TRY(recording.get_transaction().put(get_initial_tree(0, index), "key", "value"));
    }
    return plan_increment({kX, kY}).body(recording);
  }};
  commit(kWriterA, large);
  start(kWriterA, large);
  start(kWriterA, plan_increment({kX}));
  wait_for_message<VoteRequest>({kWriterA});
  wait_for_outcome(start_reader());
  EXPECT_EQ(numbers_, (std::vector<std::int64_t>{1, 1}));
}

class InterruptedCommitScenario : public Scenario {
 protected:
  static TreeId get_tree() { return get_initial_tree(0, 20); }

  // Interrupts a commit while messages of type T are held. Returns its result, and whether its row
  // exists afterwards.
  template <typename T>
  std::pair<Result<void>, bool> interrupt_stalled_commit() {
    WriterProcess& writer = *get_cluster().find_writer(kWriterA);
    const std::shared_ptr<TransactionRunner> runner = writer.engine.create_runner();
    std::optional<Result<void>> result;
    const RuleId stall = hold<T>({kWriterA}, kAnyNode);
    writer.clients.spawn([&] {
      result = runner->run_one_shot(
          {}, [](Transaction& transaction) { return transaction.put(get_tree(), "key", "value"); });
    });
    run_for(50ms);
    runner->set_interrupt(make_error(ErrorCode::kQueryCanceled, "canceled").value());
    run_for(200ms);
    remove_rule(stall);
    wait_until([&] { return result.has_value(); });
    run_for(200ms);
    bool has_row = false;
    commit(kWriterB, {.body = [&](RecordingTransaction& recording) -> Result<void> {
             has_row = TRY(recording.get_transaction().get(get_tree(), "key", ReadMode::kSnapshot))
                           .has_value();
             return {};
           }});
    return {std::move(result).value_or(Result<void>()), has_row};
  }
};

TEST_F(InterruptedCommitScenario, AttemptThatIsVotingIsCanceled) {
  const auto [result, has_row] = interrupt_stalled_commit<VoteRequest>();
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error()->code, ErrorCode::kQueryCanceled);
  EXPECT_FALSE(has_row);
}

TEST_F(InterruptedCommitScenario, AppendedAttemptCommits) {
  const auto [result, has_row] = interrupt_stalled_commit<AppendRequest>();
  EXPECT_TRUE(result);
  EXPECT_TRUE(has_row);
}

}  // namespace
}  // namespace quorate::simulation
