// Interactive transactions on different rows of one leaf stop conflicting once it has been split.

#include "base/probe.h"
#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

class ContentionSplitScenario : public Scenario {
 protected:
  static constexpr std::size_t kClientCount = 24;
  using ClientWrite = std::function<Result<void>(Transaction&, std::size_t client)>;

  void adjust_options(ClusterOptions& options) override { options.engine.merge_delay = 1s; }

  static TreeId get_tree() { return get_initial_tree(0, 20); }

  static NodeId get_writer(std::size_t client) { return client % 2 == 0 ? kWriterA : kWriterB; }

  // Starts one interactive transaction per client at once, and then retries the losers one at a
  // time. Returns the number of losers.
  std::size_t run_round(const ClientWrite& write) {
    const auto plan_write = [&](std::size_t client) {
      return make_interactive({.body =
                                   [write, client](RecordingTransaction& recording) {
                                     return write(recording.get_transaction(), client);
                                   },
                               .options = {.requires_current_data = true}});
    };
    std::vector<const TransactionRecord*> transactions;
    for (std::size_t client = 0; client < kClientCount; ++client) {
      transactions.push_back(&start(get_writer(client), plan_write(client)));
    }
    std::vector<std::size_t> losers;
    for (std::size_t client = 0; client < kClientCount; ++client) {
      if (wait_for_outcome(*transactions[client]) != Outcome::kCommitted) losers.push_back(client);
    }
    for (const std::size_t client : losers) {
      run_for(10ms);
      commit(get_writer(client), plan_write(client));
    }
    run_for(100ms);
    return losers.size();
  }

  // Each client writes row_count consecutive rows, from its own on.
  static ClientWrite make_transfer(std::size_t row_count, std::size_t round) {
    return [=](Transaction& transaction, std::size_t client) -> Result<void> {
      // With the value of its neighbour, a client would change fewer rows.
      const std::string value = fmt::format("{}-{:02}", round, client);
      for (std::size_t row = client; row < client + row_count; ++row) {
        TRY(transaction.put(get_tree(), fmt::format("{:02}", row % kClientCount), value));
      }
      return {};
    };
  }

  void insert_client_rows() {
    commit(kWriterA, {.body = [](RecordingTransaction& recording) -> Result<void> {
             for (std::size_t client = 0; client < kClientCount; ++client) {
               TRY(recording.get_transaction().put(get_tree(), fmt::format("{:02}", client), "0"));
             }
             return {};
           }});
    run_for(100ms);
  }
};

TEST_F(ContentionSplitScenario, UpdatesOfDifferentRowsStopConflicting) {
  insert_client_rows();
  std::size_t round = 0;
  const ClientWrite update = [&](Transaction& transaction, std::size_t client) {
    return transaction.put(get_tree(), fmt::format("{:02}", client), std::to_string(round + 1));
  };
  EXPECT_GE(run_round(update), kClientCount - 2);
  for (round = 1; round < 10; ++round) {
    run_round(update);
  }
  EXPECT_EQ(run_round(update), 0);
}

TEST_F(ContentionSplitScenario, AscendingInsertionsOfDifferentClientsStopConflicting) {
  std::size_t round = 0;
  const ClientWrite insert = [&](Transaction& transaction, std::size_t client) {
    return transaction.put(get_tree(), fmt::format("{:02}-{:03}", client, round), "value");
  };
  EXPECT_GE(run_round(insert), kClientCount - 2);
  for (round = 1; round < 10; ++round) {
    run_round(insert);
  }
  EXPECT_EQ(run_round(insert), 0);
}

// A placement that had requested a leaf from its own key on could not move that key to a new leaf.
TEST_F(ContentionSplitScenario, InsertionsOfScatteredGeneratedKeysNeverFail) {
  const auto plan_insertion = [](std::size_t number) {
    return make_interactive(
        {.body = [number](RecordingTransaction& recording) -> Result<void> {
           const std::string key = std::to_string(number * 7919 % 10'007);
           TRY(recording.get_transaction().insert_generated(get_tree(), key, ""));
           return {};
         },
         .options = {.requires_current_data = true}});
  };
  std::vector<const TransactionRecord*> transactions;
  for (std::size_t number = 0; number < 6000; ++number) {
    transactions.push_back(&start(get_writer_id(number % 3), plan_insertion(number)));
    run_for(20us);
  }
  const auto has_failed = [&](const TransactionRecord* transaction) {
    return wait_for_outcome(*transaction) != Outcome::kCommitted;
  };
  EXPECT_EQ(std::ranges::count_if(transactions, has_failed), 0);
}

TEST_F(ContentionSplitScenario, LeavesAreMergedOnlyWhenNoLongerWritten) {
  std::size_t round = 0;
  const ClientWrite replace = [&](Transaction& transaction, std::size_t client) -> Result<void> {
    // The deletions, which make the leaves candidates for merging, end early.
    if (round == 9) {
      TRY(transaction.erase(get_tree(), fmt::format("{:02}", client)));
      return {};
    }
    return transaction.put(get_tree(), fmt::format("{:02}", client), std::to_string(round + 1));
  };
  const auto get_merge_count = [] { return Probe::get_counts().at("btree.merged_pages"); };
  insert_client_rows();
  const std::uint64_t initial_merge_count = get_merge_count();
  for (; round < 40; ++round) {
    run_round(replace);
  }
  EXPECT_EQ(get_merge_count(), initial_merge_count);
  run_for(3s);
  EXPECT_GT(get_merge_count(), initial_merge_count);
}

TEST_F(ContentionSplitScenario, ManyRowsWrittenTogetherStayOnOneLeaf) {
  insert_client_rows();
  for (std::size_t round = 0; round < 6; ++round) {
    EXPECT_EQ(run_round(make_transfer(/*row_count=*/5, round)), kClientCount - 1);
  }
}

TEST_F(ContentionSplitScenario, PairsOfInteractiveLosersAreSeparated) {
  insert_client_rows();
  for (std::size_t round = 0; round < 5; ++round) {
    run_round(make_transfer(/*row_count=*/2, round));
  }
  EXPECT_LT(run_round(make_transfer(/*row_count=*/2, /*round=*/5)), kClientCount - 1);
}

}  // namespace
}  // namespace quorate::simulation
