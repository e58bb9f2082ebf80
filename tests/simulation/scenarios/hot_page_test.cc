// Writers take turns on one page.

#include <deque>

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

using HotPageScenario = Scenario;

TEST_F(HotPageScenario, NextClaimantLearnsACommitFromFourLogReplicas) {
  EXPECT_EQ(read_number(kWriterA, kX), read_number(kWriterB, kX));
  run_for(500ms);
  drop<ChosenEntry>({kWriterA}, {kWriterB});
  drop<FetchReply>(kAnyNode, {kWriterB});
  // Gossip would copy the entry to the other replicas.
  drop<CopyLogReply>(kAnyNode, kAnyNode);
  const RuleId first_three = hold<AppendRequest>({kWriterA}, select_storage({0, 1, 2}));
  const RuleId fourth = hold<AppendRequest>({kWriterA}, select_storage({3}));
  drop<AppendRequest>({kWriterA}, select_storage({4, 5}));
  start(kWriterA, plan_increment({kX}));
  run_for(5ms);
  const TransactionRecord& claimant = start(kWriterB, plan_increment({kX}));
  wait_for_message<WatchRequest>({kWriterB});

  remove_rule(first_three);
  run_for(20ms);
  EXPECT_FALSE(claimant.has_ended());

  remove_rule(fourth);
  run_for(20ms);
  EXPECT_EQ(claimant.outcome, Outcome::kCommitted);
}

TEST_F(HotPageScenario, ClaimantBuildsOnAnEntryThatOnlyItKnowsToBeChosen) {
  EXPECT_EQ(read_number(kWriterA, kX), read_number(kWriterB, kX));
  run_for(500ms);
  const RuleId no_reports =
      add_rule<LogStatusReport>(kAnyNode, kAnyNode, [](const Envelope& envelope) {
        return envelope.get_if<LogStatusReport>()->status.slot != 0;
      });
  const TransactionRecord& rival = start(kWriterA, plan_increment({kX}));
  run_for(5ms);
  EXPECT_EQ(run(kWriterB, plan_increment({kX})), Outcome::kCommitted);
  run_for(5ms);
  EXPECT_FALSE(rival.has_ended());
  const ProtocolObserver& observer = get_cluster().get_observer();
  EXPECT_FALSE(observer.is_chosen_snapshot_closed());

  crash({kWriterA});
  remove_rule(no_reports);
  wait_until([&] { return observer.is_chosen_snapshot_closed(); });
  observer.check_served_pages();
  EXPECT_EQ(read_number(kWriterC, kX), 2);
}

TEST_F(HotPageScenario, MemberOfALongQueueKeepsItsOtherPageFromAYoungerRival) {
  EXPECT_EQ(run(kWriterB, plan_increment({kX, kZ})), Outcome::kCommitted);
  EXPECT_EQ(read_number(kWriterA, kX), read_number(kWriterC, kZ));
  run_for(500ms);
  const RuleId first_commit = hold<AppendRequest>({kWriterA}, kAnyNode);
  const RuleId turn = hold<TurnNotice>(kAnyNode, {kWriterB});
  const RuleId rival_commit = hold<AppendRequest>({kWriterC}, kAnyNode);
  start(kWriterA, plan_increment({kX}));
  run_for(5ms);
  for (int count = 0; count < 4; ++count) {
    start(kWriterB, plan_increment({kX}));
  }
  const TransactionRecord& member = start(kWriterB, plan_increment({kX, kZ}));
  run_for(10ms);
  const TransactionRecord& rival = start(kWriterC, plan_increment({kZ}));
  run_for(5ms);

  remove_rules({first_commit, turn});
  run_for(30ms);
  EXPECT_EQ(member.outcome, Outcome::kCommitted);
  remove_rule(rival_commit);
  EXPECT_EQ(wait_for_outcome(rival), Outcome::kCommitted);
}

TEST_F(HotPageScenario, LongLoserAdmitsSteadyValidationsAndStillCommits) {
  int execution_count = 0;
  const TransactionRecord& loser =
      start(kWriterA, {.body = [&](RecordingTransaction& transaction) -> Result<void> {
              ++execution_count;
              TRY(transaction.add_to_register(kX, 1));
              transaction.pause(2s);
              return {};
            }});
  run_for(100ms);
  commit(kWriterB, plan_increment({kX}));
  wait_until([&] { return execution_count == 2; });
  // Their claims to write precede those of the readers.
  start(kWriterB, plan_increment({kX}));
  start(kWriterC, plan_increment({kX}));

  const TransactionPlan validation{.body = [](RecordingTransaction& transaction) -> Result<void> {
    TRY(transaction.read_register(kX, ReadMode::kValidated));
    return {};
  }};
  // The replicas then always hold the vote of a validation.
  delay<VoteReply>(kAnyNode, {kWriterC}, 10ms);
  std::deque<const TransactionRecord*> readers;
  while (!loser.has_ended()) {
    readers.push_back(&start(kWriterC, validation));
    run_for(5ms);
    if (readers.size() < 100) continue;
    ASSERT_EQ(readers.front()->outcome, Outcome::kCommitted);
    readers.pop_front();
  }
  EXPECT_EQ(loser.outcome, Outcome::kCommitted);
  EXPECT_EQ(execution_count, 2);
}

}  // namespace
}  // namespace quorate::simulation
