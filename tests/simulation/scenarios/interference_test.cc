// Long and large transactions make progress beside short ones, at a bounded cost to them.

#include <fmt/format.h>

#include "base/probe.h"
#include "tests/simulation/scenarios/key_value_scenario.h"

namespace quorate::simulation {
namespace {

class InterferenceScenario : public KeyValueScenario {
 protected:
  static std::string make_key(int index) { return fmt::format("{:06}", index); }

  static Result<void> write_rows(Transaction& transaction, int row_count,
                                 const std::string& value) {
    for (int index = 0; index < row_count; ++index) {
      TRY(transaction.put(get_tree(0), make_key(index), value));
    }
    return {};
  }

  void load_rows(NodeId writer, int row_count, const std::string& value) {
    commit(writer, plan_one_shot([=](Transaction& transaction) {
             return write_rows(transaction, row_count, value);
           }));
    run_for(200ms);
  }

  static std::unique_ptr<Cursor> scan_rows(Transaction& transaction) {
    return transaction.scan(get_tree(0), {}, ScanDirection::kForward, ReadMode::kSnapshot);
  }

  // Repeats body as a one-shot transaction until stop_clients.
  void start_client(NodeId writer, Duration pause, Body body) {
    WriterProcess* const process = get_cluster().find_writer(writer);
    ++client_count_;
    process->clients.spawn([this, process, pause, body = std::move(body)] {
      const auto runner = process->engine.create_runner();
      while (!is_stopping_) {
        EXPECT_TRUE(runner->run_one_shot({.requires_current_data = true}, body));
        ++commit_count_;
        sleep_fiber(pause);
      }
      --client_count_;
    });
  }

  void stop_clients() {
    is_stopping_ = true;
    wait_until([&] { return client_count_ == 0; });
  }

  // Returns the executions that a batch of 30 s needs while two writers keep changing its rows.
  int count_batch_executions(bool is_one_shot) {
    constexpr int kRowCount = 100;
    load_rows(kWriterA, kRowCount, std::string(500, 'a'));
    for (const NodeId writer : {kWriterA, kWriterA, kWriterB, kWriterB, kWriterB, kWriterB}) {
      start_client(writer, 100ms, [this](Transaction& transaction) {
        return transaction.put(get_tree(0), make_key(commit_count_ * 7 % kRowCount),
                               fmt::format("{:500}", commit_count_));
      });
    }
    const auto run_batch = [this](Transaction& transaction) -> Result<void> {
      ++batch_execution_count_;
      TRY(write_rows(transaction, kRowCount, std::string(500, 'b')));
      sleep_fiber(30s);
      return {};
    };
    WriterProcess* const process = get_cluster().find_writer(kWriterA);
    ++client_count_;
    process->clients.spawn([=, this] {
      const auto runner = process->engine.create_runner();
      const TransactionOptions options{.requires_current_data = true};
      const auto commit_batch = [&]() -> Result<void> {
        if (is_one_shot) return runner->run_one_shot(options, run_batch);
        std::unique_ptr<Transaction> transaction = TRY(runner->begin(options));
        TRY(run_batch(*transaction));
        return runner->commit(std::move(transaction));
      };
      while (!commit_batch() && !is_stopping_) {
      }
      --client_count_;
    });
    run_for(62s);
    stop_clients();
    return batch_execution_count_;
  }

  bool is_stopping_ = false;
  int client_count_ = 0;
  int commit_count_ = 0;
  int batch_execution_count_ = 0;
};

TEST_F(InterferenceScenario, LongOneShotBatchCommitsAtItsSecondExecution) {
  EXPECT_EQ(count_batch_executions(/*is_one_shot=*/true), 2);
}

TEST_F(InterferenceScenario, LongInteractiveBatchCommitsAtItsSecondExecution) {
  EXPECT_EQ(count_batch_executions(/*is_one_shot=*/false), 2);
}

TEST_F(InterferenceScenario, SuspendedOneShotTransactionIsNotStarvedByItsOwnWriter) {
  const auto write_row = [this](Transaction& transaction) {
    return write_rows(transaction, 1, fmt::format("{:8}", commit_count_));
  };
  start_client(kWriterA, 1ms, write_row);
  int execution_count = 0;
  const TransactionPlan plan = plan_one_shot([&](Transaction& transaction) -> Result<void> {
    ++execution_count;
    TRY(write_row(transaction));
    sleep_fiber(20ms);
    return {};
  });
  EXPECT_EQ(run(kWriterA, plan), Outcome::kCommitted);
  EXPECT_LE(execution_count, 4);
  stop_clients();
}

TEST_F(InterferenceScenario, ClaimsOfALargeTransactionArePacedAndEndWithItsWriter) {
  constexpr int kRowCount = 4000;
  load_rows(kWriterA, kRowCount, std::string(1500, 'a'));
  int execution_count = 0;
  start(kWriterA, plan_one_shot([&](Transaction& transaction) -> Result<void> {
          TRY(write_rows(transaction, kRowCount, std::string(1499, 'a') + 'b'));
          ++execution_count;
          sleep_fiber(3s);
          return {};
        }));
  wait_until([&] { return execution_count == 1; });
  commit_key(kWriterB, get_tree(0), make_key(0), std::string(1500, 'c'));
  wait_until([&] { return execution_count == 2; });

  std::size_t claim_count = 0;
  const RuleId rule =
      add_rule<ClaimUpdate>({kWriterA}, select_storage({0}), [&](const Envelope& envelope) {
        claim_count += envelope.get_if<ClaimUpdate>()->claims.size();
        return true;
      });
  const TransactionRecord& rival =
      start(kWriterB, plan_one_shot([](Transaction& transaction) {
              return transaction.put(get_tree(0), make_key(kRowCount - 1), "d");
            }));
  run_for(50 * kTickInterval);
  remove_rule(rule);
  EXPECT_LE(claim_count, 51 * 128);
  EXPECT_FALSE(rival.has_ended());

  crash({kWriterA});
  run_for(200ms);
  EXPECT_EQ(rival.outcome, Outcome::kCommitted);
}

// A large update has lost once, and a rival on another writer waits for its second execution.
class LargeRetryScenario : public InterferenceScenario {
 protected:
  void SetUp() override {
    InterferenceScenario::SetUp();
    constexpr int kRowCount = 20'000;
    const std::string value(1500, 'a');
    load_rows(kWriterA, kRowCount, value);
    update_ = &start(kWriterA, plan_one_shot([this](Transaction& transaction) -> Result<void> {
                       ++execution_count_;
                       TRY(write_rows(transaction, kRowCount, std::string(1500, 'b')));
                       sleep_fiber(4s);
                       return {};
                     }));
    run_for(1s);
    commit_key(kWriterB, get_tree(0), make_key(0), value);
    wait_until([&] { return execution_count_ == 2; });
    start(kWriterB, plan_one_shot([](Transaction& transaction) {
            return transaction.put(get_tree(0), make_key(1), "d");
          }));
  }

  void expect_commit_of_second_execution() {
    wait_until([&] { return update_->has_ended() || execution_count_ > 2; });
    EXPECT_EQ(execution_count_, 2);
    EXPECT_EQ(update_->outcome, Outcome::kCommitted);
  }

  int execution_count_ = 0;
  const TransactionRecord* update_ = nullptr;
};

TEST_F(LargeRetryScenario, ClaimsOutlastStretchedTicks) {
  for (int count = 0; count < 50; ++count) {
    set_paused(kWriterA, true);
    run_for(30ms);
    set_paused(kWriterA, false);
    run_for(1ms);
  }
  expect_commit_of_second_execution();
}

TEST_F(LargeRetryScenario, ReleaseOfClaimsDoesNotOvertakeTheRecords) {
  const RuleId rule = delay<VoteRequest>({kWriterA}, select_storage({0, 1, 2, 3, 4, 5}), 50ms);
  expect_commit_of_second_execution();
  remove_rule(rule);
}

TEST_F(LargeRetryScenario, ClaimsOutlastTheTransferOfTheRecords) {
  const Nodes replicas = select_storage({0, 1, 2, 3, 4, 5});
  bool is_sending_records = false;
  const auto rules =
      std::to_array({add_rule<VoteRequest>({kWriterA}, replicas,
                                           [&](const Envelope& envelope) {
                                             is_sending_records |=
                                                 envelope.encoded.size() > 1'000'000;
                                             return true;
                                           }),
                     delay<VoteRequest>({kWriterA}, replicas, 300ms),
                     add_rule<ClaimUpdate>({kWriterA}, replicas,
                                           [&](const Envelope&) { return !is_sending_records; })});
  expect_commit_of_second_execution();
  for (const RuleId rule : rules) {
    remove_rule(rule);
  }
}

TEST_F(InterferenceScenario, QueueIsNotSplitAndKeepsFewEmptyLeaves) {
  load_rows(kWriterA, 3000, std::string(100, 'a'));
  const auto initial_counts = Probe::get_counts();
  const auto count_probe = [&](std::string_view name) {
    return Probe::get_counts().at(name) - initial_counts.at(name);
  };
  for (int index = 0; index < 16; ++index) {
    start_client(index % 2 == 0 ? kWriterA : kWriterB, 100us,
                 [](Transaction& transaction) -> Result<void> {
                   const std::unique_ptr<Cursor> cursor = scan_rows(transaction);
                   if (TRY(cursor->advance()))
                     TRY(transaction.erase(get_tree(0), cursor->get_key()));
                   return {};
                 });
  }
  wait_until([&] { return commit_count_ >= 2000; });
  stop_clients();
  EXPECT_EQ(count_probe("contention.requested_split"), 0);
  // A leaf has at most 80 of these rows.
  EXPECT_GE(count_probe("btree.merged_pages"), 2000 / 80 - 3);
}

TEST_F(InterferenceScenario, ScanFetchesOldVersionsConcurrently) {
  constexpr int kRowCount = 1000;
  load_rows(kWriterB, kRowCount, std::string(1500, 'a'));
  const std::uint64_t initial_count = Probe::get_counts().at("txn.fetched_old_version");
  bool is_updated = false;
  int old_row_count = 0;
  TransactionPlan plan = plan_interactive([&](Transaction& transaction) -> Result<void> {
    while (!is_updated) {
      sleep_fiber(1ms);
    }
    for (const auto cursor = scan_rows(transaction); TRY(cursor->advance());) {
      old_row_count += cursor->get_value().starts_with('a') ? 1 : 0;
    }
    return {};
  });
  plan.options = {};
  const TransactionRecord& scan = start(kWriterA, plan);
  run_for(10ms);
  load_rows(kWriterB, kRowCount, std::string(1500, 'b'));
  is_updated = true;
  EXPECT_EQ(wait_for_outcome(scan), Outcome::kCommitted);
  EXPECT_EQ(old_row_count, kRowCount);
  // The probe counts the fetches that did not start ahead, of at least 200.
  EXPECT_LE(Probe::get_counts().at("txn.fetched_old_version") - initial_count, 20);
}

}  // namespace
}  // namespace quorate::simulation
