// A commit that may have happened never gets an error that denies it.

#include "tests/simulation/scenarios/runner_scenario.h"

namespace quorate::simulation {
namespace {

class UnknownOutcomeTest : public RunnerScenario {
  void adjust_options(ClusterOptions& options) override {
    options.storage.silent_writer_timeout = 5s;
    options.storage.log_retention_bytes = 1;
    options.storage.wal_file_bytes = kDiskBlockBytes;
  }
};

TEST_F(UnknownOutcomeTest, SuccessorOfATruncatedCommitIsUnknownToo) {
  commit(kWriterA, plan_increment({kX}));
  const RuleId no_reports = drop<LogStatusReport>(kAnyNode, {kWriterA});
  std::vector<const TransactionRecord*> chain;
  for (int count = 0; count < 2; ++count) {
    chain.push_back(&start(kWriterA, plan_increment({kX})));
    run_for(5ms);
  }
  const RuleId no_messages = drop(kAnyNode, {kWriterA});
  set_paused(kWriterA, true);
  run_for(3s);
  remove_rules({no_reports, no_messages});
  set_paused(kWriterA, false);

  for (const TransactionRecord* transaction : chain) {
    wait_for_outcome(*transaction);
    EXPECT_EQ(transaction->error_code, ErrorCode::kOutcomeUnknown);
  }
  EXPECT_EQ(read_number(kWriterB, kX), 3);
}

TEST_F(UnknownOutcomeTest, ShutdownAfterACancelEndsTheWaitForAnAppendedCommit) {
  drop<AppendRequest>({kWriterA}, kAnyNode);
  run_script([&](TransactionRunner& runner) -> Result<void> {
    const auto interrupt_after = [&](Duration delay, ErrorCode code) {
      get_cluster().find_writer(kWriterA)->loop.schedule(
          delay, [&runner, code] { runner.set_interrupt(make_error(code, "interrupt").value()); });
    };
    interrupt_after(50ms, ErrorCode::kQueryCanceled);
    interrupt_after(300ms, ErrorCode::kAdminShutdown);
    interrupt_after(400ms, ErrorCode::kQueryCanceled);
    const Time start_time = get_time();
    const Result<void> result = runner.run_one_shot(
        {}, [](Transaction& transaction) { return transaction.put(get_tree(0), "key", "value"); });
    EXPECT_TRUE(!result && result.error()->code == ErrorCode::kOutcomeUnknown);
    // The timeout of the log entry is 5 s.
    EXPECT_LT(get_time() - start_time, 4500ms);
    return {};
  });
}

}  // namespace
}  // namespace quorate::simulation
