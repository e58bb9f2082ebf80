// Interleavings of transactions that would show undecided, stale or unserializable results.

#include "tests/simulation/scenarios/scenario.h"
#include "tests/simulation/workload/programs.h"

namespace quorate::simulation {
namespace {

// kX and kY have no replica in common, so the votes on each can be delayed separately.
class IsolationTest : public Scenario {
 protected:
  Nodes get_replicas_of_y() {
    const ReplicaSet& replicas = get_cluster().get_placement().get_segment_replicas(1);
    return {replicas.begin(), replicas.end()};
  }

  // Fills the caches, so that no later step waits for a page.
  void load_pages() {
    for (const NodeId writer : get_cluster().get_writers()) {
      commit(writer, plan_increment({}, {kX, kY, kZ, kSchema, kRelation}));
    }
    run_for(10ms);
  }

 private:
  void adjust_options(ClusterOptions& options) override {
    options.storage_node_count = 2 * kReplicaCount;
    options.segment_count = 2;
  }
};

TEST_F(IsolationTest, OverwriteOfOwnValidatedReadIsLoggedAfterIt) {
  load_pages();
  const RuleId late_votes = hold<VoteRequest>({kWriterA}, get_replicas_of_y());
  const TransactionRecord& reader = start(kWriterA, plan_increment({kY}, {kX}));
  run_for(5ms);
  const TransactionRecord& overwriter = start(kWriterA, plan_increment({kX}));
  run_for(20ms);
  // Seeing the new kX with the old kY would close a cycle.
  start(kWriterB, plan_increment({}, {kX, kY}));
  run_for(100ms);
  EXPECT_FALSE(overwriter.has_ended());
  remove_rule(late_votes);

  wait_for_outcome(reader);
  wait_for_outcome(overwriter);
}

TEST_F(IsolationTest, ReadOnlyAttemptKeepsItsVotesUntilItsPredecessorHasWon) {
  load_pages();
  const RuleId late_votes = hold<VoteRequest>({kWriterA}, get_replicas_of_y());
  const TransactionRecord& predecessor = start(kWriterA, plan_increment({kY, kZ}));
  run_for(2ms);
  const TransactionRecord& reader = start(kWriterA, plan_increment({}, {kX, kZ}));
  run_for(10ms);
  // It precedes the predecessor, and would follow the reader.
  const TransactionRecord& overwriter =
      start(kWriterB, make_interactive(plan_increment({kX}, {kY})));
  run_for(50ms);
  remove_rule(late_votes);

  wait_for_outcome(predecessor);
  wait_for_outcome(reader);
  EXPECT_EQ(wait_for_outcome(overwriter), Outcome::kFailed);
}

TEST_F(IsolationTest, ConflictCheckStartsAtTheSnapshot) {
  const auto write_later = [](RecordingTransaction& transaction) -> Result<void> {
    TRY(transaction.read_register(kZ));
    sleep_fiber(100ms);
    TRY(transaction.add_to_register(kX, 1));
    return {};
  };
  for (const NodeId rival : {kWriterA, kWriterB}) {
    const TransactionRecord& late = start(kWriterA, {.body = write_later, .is_one_shot = false});
    run_for(10ms);
    commit(rival, plan_increment({kX}));
    wait_for_outcome(late);
    EXPECT_EQ(late.error_code, ErrorCode::kSerializationFailure);
  }
}

TEST_F(IsolationTest, RowsAndErrorsFromUndecidedAttemptAreWithheld) {
  load_pages();
  drop<VoteRequest>({kWriterA}, kAnyNode);
  start(kWriterA, plan_increment({kX}));
  run_for(2ms);
  for (const bool fails : {false, true}) {
    start(kWriterA, {.body = [fails](RecordingTransaction& transaction) -> Result<void> {
            const std::int64_t number = TRY(transaction.read_register(kX))->number;
            if (fails && number > 0) return make_error(kRollbackCode, "kX is {}", number);
            return {};
          }});
  }
  run_for(50ms);
  crash({kWriterA});

  EXPECT_EQ(read_number(kWriterB, kX), 0);
}

TEST_F(IsolationTest, AttemptBuiltOnAnAbortedOneIsAborted) {
  load_pages();
  const RuleId late_votes = hold<VoteRequest>({kWriterA}, get_replicas_of_y());
  const TransactionRecord& loser = start(kWriterA, plan_increment({kX, kY}));
  run_for(2ms);
  const TransactionRecord& successor = start(kWriterA, plan_increment({kX, kZ}));
  run_for(2ms);
  commit(kWriterB, plan_increment({kY}));
  remove_rule(late_votes);

  EXPECT_EQ(wait_for_outcome(loser), Outcome::kCommitted);
  EXPECT_EQ(wait_for_outcome(successor), Outcome::kCommitted);
  EXPECT_EQ(read_number(kWriterC, kX), 2);
}

TEST_F(IsolationTest, ChainsOnTwoWritersDoNotDeadlock) {
  std::vector<const TransactionRecord*> transactions;
  for (int round = 0; round < 50; ++round) {
    for (const auto& registers : {std::vector{kX}, {kX, kY}, {kY, kZ}, {kZ, kX}}) {
      transactions.push_back(&start(kWriterA, plan_increment(registers)));
      transactions.push_back(
          &start(kWriterB, plan_increment({registers.rbegin(), registers.rend()})));
    }
    run_for(1ms);
  }
  for (const TransactionRecord* transaction : transactions) {
    EXPECT_EQ(wait_for_outcome(*transaction), Outcome::kCommitted);
    EXPECT_LT(transaction->end_time - transaction->start_time, 1s);
  }
}

TEST_F(IsolationTest, WriterThatCannotFollowTheLogsStopsReading) {
  load_pages();
  drop<ChosenEntry>(kAnyNode, {kWriterB});
  drop<FetchReply>(kAnyNode, {kWriterB});
  commit(kWriterA, plan_increment({kX}));
  run_for(1001ms);
  EXPECT_EQ(read_number(kWriterB, kX, /*is_strong=*/false), std::nullopt);
}

TEST_F(IsolationTest, SchemaChangeWaitsForWriteUnderTheOldSchema) {
  const RuleId late_append = hold<AppendRequest>({kWriterB}, kAnyNode);
  start(kWriterB, {.body = write_relation});
  wait_for_message<AppendRequest>({kWriterB});
  const TransactionRecord& change = start(kWriterA, {.body = change_schema});
  run_for(300ms);
  EXPECT_FALSE(change.has_ended());
  remove_rule(late_append);

  EXPECT_EQ(wait_for_outcome(change), Outcome::kCommitted);
  EXPECT_EQ(read_number(kWriterA, kRelation, /*is_strong=*/false), 1);
}

TEST_F(IsolationTest, WriterWhoseLogWasClosedAppliesSchemaChangeBeforeItReopens) {
  load_pages();
  const RuleId no_election = drop<EpochRequest>({kWriterA}, kAnyNode);
  const RuleId no_heartbeats = drop<Heartbeat>({kWriterA}, kAnyNode);
  wait_until([&] { return !get_cluster().is_ready(kWriterA); });
  run_for(300ms);
  remove_rule(no_heartbeats);

  // A sync_logs round that starts before the change is answered after the election.
  const RuleId late_replies = hold<SyncReply>(kAnyNode, {kWriterA});
  run_for(110ms);
  drop<ChosenEntry>(kAnyNode, {kWriterA});
  add_rule<FetchReply>(kAnyNode, {kWriterA}, [](const Envelope& envelope) {
    return envelope.get_if<FetchReply>()->slot == get_slot(kWriterA);
  });
  EXPECT_EQ(run(kWriterB, {.body = change_schema}), Outcome::kCommitted);
  remove_rule(no_election);
  wait_for_message<Heartbeat>({kWriterA});
  remove_rule(late_replies);

  EXPECT_EQ(run(kWriterA, {.body = write_relation}), Outcome::kFailed);
}

TEST_F(IsolationTest, SchemaChangeAbortsWriteThatIsStillCollectingVotes) {
  const RuleId late_votes = hold<VoteRequest>({kWriterB}, kAnyNode);
  const TransactionRecord& write = start(kWriterB, {.body = write_relation, .is_one_shot = false});
  wait_for_message<VoteRequest>({kWriterB});
  EXPECT_EQ(run(kWriterA, {.body = change_schema}), Outcome::kCommitted);
  remove_rule(late_votes);

  EXPECT_EQ(wait_for_outcome(write), Outcome::kFailed);
}

}  // namespace
}  // namespace quorate::simulation
