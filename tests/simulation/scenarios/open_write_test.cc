// The interactive transactions of one writer wait for each other where conflicts are frequent.

#include "tests/simulation/scenarios/key_value_scenario.h"

namespace quorate::simulation {
namespace {

class OpenWriteScenario : public KeyValueScenario {
 protected:
  struct Client {
    // From its start until its last write has returned.
    Duration write_duration{};
    std::optional<bool> is_committed;
  };

  // Makes the trees 0 and 1 contended.
  void cause_conflicts() {
    for (int count = 0; count < 40; ++count) {
      wait_for_clients(
          {start_client({0, 1}, 1ms, /*waits=*/false), start_client({0, 1}, 2ms, /*waits=*/false)});
    }
  }

  // Writes one key in each of the trees, with a pause after each.
  const Client* start_client(const std::vector<int>& tree_indexes, Duration pause,
                             bool waits = true) {
    Client* const client = &clients_.emplace_back();
    WriterProcess* const process = get_cluster().find_writer(kWriterA);
    process->clients.spawn([=, this, start_time = get_time()] {
      const auto runner = process->engine.create_runner();
      const auto run_transaction = [&]() -> Result<void> {
        auto transaction = TRY(runner->begin({.requires_current_data = true}));
        for (const int tree_index : tree_indexes) {
          TRY(transaction->begin_statement(StatementKind::kWrite));
          TRY(transaction->put(get_tree(tree_index), "key", "value"));
          Result<void> result = waits ? runner->wait_for_rivals(*transaction) : Result<void>();
          client->write_duration = get_time() - start_time;
          TRY(std::move(result));
          sleep_fiber(pause);
        }
        return runner->commit(std::move(transaction));
      };
      client->is_committed = run_transaction().has_value();
    });
    return client;
  }

  void wait_for_clients(const std::vector<const Client*>& clients) {
    for (const Client* const client : clients) {
      wait_until([&] { return client->is_committed.has_value(); });
    }
  }

  std::deque<Client> clients_;
};

TEST_F(OpenWriteScenario, FirstConflictsDoNotWait) {
  const Client* const first = start_client({0}, 50ms);
  const Client* const second = start_client({0}, 1ms);
  wait_for_clients({first, second});
  EXPECT_EQ(first->is_committed, false);
  EXPECT_EQ(second->is_committed, true);
}

TEST_F(OpenWriteScenario, WriteToATreeThatWasFreedSinceTheSnapshotIsAConflict) {
  cause_conflicts();
  std::optional<std::vector<ErrorCode>> error_codes;
  WriterProcess* const process = get_cluster().find_writer(kWriterA);
  process->clients.spawn([&] {
    const auto runner = process->engine.create_runner();
    auto updater = runner->begin({.requires_current_data = true}).value();
    auto inserter = runner->begin({.requires_current_data = true}).value();
    ASSERT_TRUE(updater->put(get_tree(0), "key", "value"));
    ASSERT_TRUE(inserter->insert_generated(get_tree(0), "new key", "value"));
    ASSERT_TRUE(process->engine.create_runner()->run_one_shot(
        {}, [&](Transaction& transaction) { return transaction.drop_tree(get_tree(0)); }));
    sleep_fiber(2s);
    const auto get_code = [](const Result<void>& result) {
      return result ? ErrorCode{} : result.error()->code;
    };
    error_codes = {get_code(runner->wait_for_rivals(*updater)),
                   get_code(runner->commit(std::move(inserter)))};
  });
  wait_until([&] { return error_codes.has_value(); });
  EXPECT_EQ(error_codes, std::vector(2, ErrorCode::kSerializationFailure));
}

TEST_F(OpenWriteScenario, SecondWriteFailsWhenTheFirstHasCommitted) {
  cause_conflicts();
  const Client* const first = start_client({0}, 50ms);
  const Client* const second = start_client({0}, 1s);
  run_for(70ms);
  EXPECT_EQ(first->is_committed, true);
  EXPECT_EQ(second->is_committed, false);
  EXPECT_GT(second->write_duration, 50ms);
}

TEST_F(OpenWriteScenario, IdleClientDelaysOnlyOneStatementAndNoOneShotTransaction) {
  cause_conflicts();
  const Client* const idle = start_client({0, 1}, 1s);
  const Client* const second = start_client({0}, 1ms);
  wait_for_clients({second});
  EXPECT_EQ(second->is_committed, true);
  EXPECT_LT(second->write_duration, 110ms);

  wait_until([&] { return idle->write_duration >= 1s; });
  const Time start_time = get_time();
  commit_key(kWriterA, get_tree(1), "key", "one-shot");
  EXPECT_LT(get_time() - start_time, 20ms);
  wait_for_clients({idle});
}

TEST_F(OpenWriteScenario, DeadlockDoesNotWaitForTheTimeout) {
  cause_conflicts();
  const Client* const first = start_client({0, 1}, 2ms);
  const Client* const second = start_client({1, 0}, 3ms);
  run_for(30ms);
  EXPECT_EQ(first->is_committed, false);
  EXPECT_EQ(second->is_committed, true);
}

}  // namespace
}  // namespace quorate::simulation
