// The order of the turns on a hot page, and what a turn survives.

#include <random>

#include "base/probe.h"
#include "tests/simulation/scenarios/key_value_scenario.h"

namespace quorate::simulation {
namespace {

class TurnOrderTest : public KeyValueScenario {
 protected:
  // A connection whose requests the script starts one at a time.
  struct Client {
    NodeId writer{};
    std::unique_ptr<TransactionRunner> runner;
    std::unique_ptr<Transaction> transaction;
    // Empty while a request runs.
    std::optional<Result<void>> result;
  };
  using Request = std::function<Result<void>(Client&)>;

  // The reservation of a retry lasts twice as long.
  static constexpr Duration kLoserDuration = 200ms;
  static constexpr Duration kRequestDuration = 20ms;

  static Result<void> begin_transaction(Client& client) {
    client.transaction =
        TRY(client.runner->begin({.is_read_committed = true, .requires_current_data = true}));
    return {};
  }

  static Result<void> begin_statement(Client& client) {
    TRY(client.transaction->begin_statement(StatementKind::kWrite));
    return client.runner->begin_query(*client.transaction, /*fingerprint=*/1, /*may_wait=*/true);
  }

  static Result<void> increment_row(Transaction& transaction) {
    return transaction.put(get_tree(0), "row",
                           TRY(read_key(transaction, get_tree(0), "row")) + "+");
  }

  static Result<void> update_row(Client& client) {
    if (!client.transaction) TRY(begin_transaction(client));
    TRY(begin_statement(client));
    return increment_row(*client.transaction);
  }

  static Result<void> commit_transaction(Client& client) {
    return client.runner->commit(std::move(client.transaction));
  }

  Client& add_client(NodeId writer) {
    return clients_.emplace_back(writer, get_cluster().find_writer(writer)->engine.create_runner());
  }

  // Returns nullopt if the request is still waiting after timeout, or else its success.
  std::optional<bool> send_request(Client& client, const Request& request,
                                   Duration timeout = kRequestDuration) {
    client.result.reset();
    get_cluster().find_writer(client.writer)->clients.spawn([&client, request] {
      client.result = request(client);
    });
    run_for(timeout);
    return client.result ? std::optional(client.result->has_value()) : std::nullopt;
  }

  bool wait_for_success(Client& client) {
    wait_until([&] { return client.result.has_value(); });
    return client.result->has_value();
  }

  // Makes the next transaction of each client a retry with a reservation.
  void lose_twice(const std::vector<Client*>& losers) {
    for (int count = 0; count < 2; ++count) {
      for (Client* const client : losers) {
        EXPECT_EQ(send_request(*client, update_row), true);
        client->runner->release_turn();
      }
      commit(kWriterC, plan_one_shot(increment_row));
      run_for(kLoserDuration);
      for (Client* const client : losers) {
        EXPECT_EQ(send_request(*client, commit_transaction), false);
      }
    }
  }

  void TearDown() override {
    wait_until([&] {
      return std::ranges::all_of(clients_, [](const Client& client) { return !!client.result; });
    });
    clients_.clear();
    KeyValueScenario::TearDown();
  }

  std::deque<Client> clients_;
};

TEST_F(TurnOrderTest, OlderFirstAttemptDoesNotPassAReservation) {
  Client& first_attempt = add_client(kWriterB);
  Client& retry = add_client(kWriterA);
  EXPECT_EQ(send_request(first_attempt, begin_transaction), true);
  lose_twice({&retry});
  EXPECT_EQ(send_request(retry, update_row), true);
  // Its writer must not know the signature, or it would count as a retry.
  EXPECT_EQ(send_request(first_attempt, update_row), true);
  EXPECT_EQ(send_request(first_attempt, commit_transaction), std::nullopt);
  EXPECT_EQ(send_request(retry, commit_transaction), true);
  EXPECT_FALSE(wait_for_success(first_attempt));
}

TEST_F(TurnOrderTest, OlderRetryWaitsForATurnThatHasStarted) {
  Client& older = add_client(kWriterB);
  Client& holder = add_client(kWriterA);
  lose_twice({&older, &holder});
  EXPECT_EQ(send_request(older, update_row), true);
  older.runner->release_turn();
  commit(kWriterC, plan_one_shot(increment_row));
  EXPECT_EQ(send_request(older, commit_transaction), false);

  EXPECT_EQ(send_request(holder, update_row), true);
  EXPECT_EQ(send_request(older, update_row), std::nullopt);
  EXPECT_EQ(send_request(holder, commit_transaction), true);
  EXPECT_TRUE(wait_for_success(older));
  EXPECT_EQ(send_request(older, commit_transaction), true);
}

TEST_F(TurnOrderTest, RetryKeepsItsTurnAfterALostVoteOnAnotherPage) {
  const TreeId index = get_tree(1);
  commit_key(kWriterA, index, "first", "");
  Client& holder = add_client(kWriterA);
  Client& successor = add_client(kWriterB);
  lose_twice({&holder, &successor});
  const auto insert_entry = [&](Client& client) -> Result<void> {
    TRY(update_row(client));
    return client.transaction->write_derived(index, "entry", "");
  };
  EXPECT_EQ(send_request(holder, insert_entry), true);
  EXPECT_EQ(send_request(successor, update_row), std::nullopt);
  const RuleId rival_commit = hold<AppendRequest>({kWriterC}, kAnyNode);
  start(kWriterC,
        plan_one_shot([&](Transaction& rival) { return rival.put(index, "other entry", ""); }));
  run_for(5ms);
  const RuleId rejections = hold<VoteReply>(kAnyNode, {kWriterA});
  EXPECT_EQ(send_request(holder, commit_transaction), std::nullopt);
  EXPECT_FALSE(successor.result);

  remove_rules({rejections, rival_commit});
  EXPECT_TRUE(wait_for_success(holder));
  EXPECT_TRUE(wait_for_success(successor));
  EXPECT_EQ(send_request(successor, commit_transaction), true);
}

TEST_F(TurnOrderTest, OneShotTransactionsFollowTheHolderOnTheirWriter) {
  Client& holder = add_client(kWriterA);
  Client& successor = add_client(kWriterA);
  lose_twice({&holder, &successor});
  EXPECT_EQ(send_request(holder, update_row), true);
  EXPECT_EQ(send_request(successor, update_row), std::nullopt);
  const TransactionRecord& one_shot = start(kWriterA, plan_one_shot(increment_row));
  run_for(kRequestDuration);
  EXPECT_FALSE(one_shot.has_ended());
  EXPECT_EQ(send_request(holder, commit_transaction), true);
  EXPECT_EQ(one_shot.outcome, Outcome::kCommitted);
  EXPECT_TRUE(wait_for_success(successor));
  EXPECT_EQ(send_request(successor, commit_transaction), true);
}

TEST_F(TurnOrderTest, StatementFailsOnAReservedPageOnlyBesideManyRetries) {
  std::vector<Client*> retries;
  while (retries.size() < 4) {
    retries.push_back(&add_client(kWriterA));
  }
  lose_twice(retries);
  Client& first_attempt = add_client(kWriterA);
  for (Client* const retry : std::span(retries).first(3)) {
    send_request(*retry, update_row);
  }
  // It has another statement, so it is not taken for the fourth retry.
  const auto update_row_differently = [](Client& client) -> Result<void> {
    TRY(begin_transaction(client));
    TRY(client.transaction->begin_statement(StatementKind::kWrite));
    TRY(client.runner->begin_query(*client.transaction, /*fingerprint=*/2, /*may_wait=*/true));
    return increment_row(*client.transaction);
  };
  EXPECT_EQ(send_request(first_attempt, update_row_differently), true);
  EXPECT_EQ(send_request(first_attempt, begin_statement), true);
  send_request(*retries.back(), update_row);
  const auto begin_read = [](Client& client) -> Result<void> {
    TRY(client.transaction->begin_statement(StatementKind::kRead));
    return client.runner->begin_query(*client.transaction, /*fingerprint=*/3, /*may_wait=*/true);
  };
  EXPECT_EQ(send_request(first_attempt, begin_read), true);
  ASSERT_EQ(send_request(first_attempt, begin_statement), false);
  EXPECT_EQ(first_attempt.result->error()->code, ErrorCode::kSerializationFailure);
  first_attempt.runner->record_loss(*first_attempt.transaction);
  first_attempt.transaction.reset();

  EXPECT_EQ(send_request(first_attempt, update_row), std::nullopt);
  retries.push_back(&first_attempt);
  for (Client* const retry : retries) {
    EXPECT_TRUE(wait_for_success(*retry));
    EXPECT_EQ(send_request(*retry, commit_transaction), true);
  }
}

// The row has had a loser on writer A, and writer B holds a vote on it.
class ExpectedVersionTest : public TurnOrderTest {
 protected:
  void start_rival() {
    rival_commit_ = hold<AppendRequest>({kWriterB}, kAnyNode);
    start(kWriterB, plan_one_shot(increment_row));
    run_for(5ms);
  }

  Client& add_former_loser() {
    Client& client = add_client(kWriterA);
    lose_twice({&client});
    EXPECT_EQ(send_request(client, update_row), true);
    EXPECT_EQ(send_request(client, commit_transaction), true);
    return client;
  }

  RuleId rival_commit_{};
};

TEST_F(ExpectedVersionTest, OpeningStatementStartsAfterACommitInProgress) {
  Client& client = add_former_loser();
  start_rival();
  EXPECT_EQ(send_request(client, update_row, 10ms), std::nullopt);
  remove_rule(rival_commit_);
  EXPECT_TRUE(wait_for_success(client));
  EXPECT_EQ(send_request(client, commit_transaction), true);
}

TEST_F(ExpectedVersionTest, WaitForAStalledCommitTimesOut) {
  Client& client = add_former_loser();
  start_rival();
  EXPECT_EQ(send_request(client, update_row, 60ms), true);
  remove_rule(rival_commit_);
  EXPECT_EQ(send_request(client, commit_transaction), false);
}

TEST_F(ExpectedVersionTest, CommitFailsWithoutAVoteRound) {
  Client& client = add_former_loser();
  EXPECT_EQ(send_request(client, update_row), true);
  start_rival();
  const RuleId votes = drop<VoteRequest>({kWriterA}, kAnyNode);
  EXPECT_EQ(send_request(client, commit_transaction), false);
  remove_rules({votes, rival_commit_});
}

TEST_F(TurnOrderTest, RetryClaimsItsPageDuringTheRoundOfItsFirstWrite) {
  Client& retry = add_client(kWriterA);
  lose_twice({&retry});
  const RuleId round = hold<SyncReply>(kAnyNode, {kWriterA});
  EXPECT_EQ(send_request(retry, update_row), std::nullopt);
  const TransactionRecord& rival = start(kWriterB, plan_one_shot(increment_row));
  run_for(kRequestDuration);
  EXPECT_FALSE(rival.has_ended());
  remove_rule(round);
  EXPECT_TRUE(wait_for_success(retry));
  EXPECT_EQ(send_request(retry, commit_transaction), true);
}

TEST_F(TurnOrderTest, SlowRoundDoesNotUseUpTheTurnOfARetry) {
  Client& retry = add_client(kWriterA);
  lose_twice({&retry});
  const RuleId round = hold<SyncReply>(kAnyNode, {kWriterA});
  EXPECT_EQ(send_request(retry, update_row, 3 * kLoserDuration), std::nullopt);
  remove_rule(round);
  EXPECT_TRUE(wait_for_success(retry));
  start(kWriterB, plan_one_shot(increment_row));
  run_for(kLoserDuration);
  EXPECT_EQ(send_request(retry, commit_transaction), true);
}

// A speculation on an outdated notice stalled every chain of its writer for 100 ms.
TEST_F(TurnOrderTest, NoSpeculationTimesOutWithoutAFault) {
  constexpr std::uint64_t kTreeCount = 12;
  const auto initial_counts = Probe::get_counts();
  std::mt19937_64 random(1);
  std::vector<const TransactionRecord*> transactions;
  for (std::size_t index = 0; index < 1500; ++index) {
    const std::array trees = {random() % kTreeCount, random() % kTreeCount, random() % kTreeCount};
    transactions.push_back(&start(
        get_writer_id(index % 3), plan_one_shot([=](Transaction& writer) -> Result<void> {
          for (const std::uint64_t tree : trees) {
            TRY(writer.put(get_tree(tree), std::to_string(index % 50), std::to_string(index)));
          }
          return {};
        })));
    run_for(300us);
  }
  for (const TransactionRecord* const transaction : transactions) {
    EXPECT_EQ(wait_for_outcome(*transaction), Outcome::kCommitted);
  }
  const auto counts = Probe::get_counts();
  EXPECT_GT(counts.at("speculation.refuted"), initial_counts.at("speculation.refuted"));
  EXPECT_EQ(counts.at("speculation.timed_out"), initial_counts.at("speculation.timed_out"));
}

}  // namespace
}  // namespace quorate::simulation
