// Two writers each win half of the running replicas of one page.

#include "base/probe.h"
#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

// The number of replicas on each side. The others are down.
class SplitVoteTest : public Scenario, public testing::WithParamInterface<std::ptrdiff_t> {
 protected:
  using Pair = std::array<const TransactionRecord*, 2>;

  // Stops the replicas that are on neither side.
  std::pair<Nodes, Nodes> divide_replicas() {
    const auto first = get_cluster().get_storage_nodes().begin();
    crash(Nodes(first + 2 * GetParam(), first + kReplicaCount));
    return {Nodes(first, first + GetParam()), Nodes(first + GetParam(), first + 2 * GetParam())};
  }

  // Starts plan on writers A and B. Each side of the replicas gets one writer's request first.
  Pair start_split_vote(const TransactionPlan& plan) {
    const auto [side_a, side_b] = divide_replicas();
    EXPECT_EQ(read_number(kWriterA, kX), read_number(kWriterB, kX));
    std::array<std::ptrdiff_t, 2> acceptance_counts{};
    const RuleId counter =
        add_rule<VoteReply>(kAnyNode, {kWriterA, kWriterB}, [&](const Envelope& envelope) {
          acceptance_counts.at(get_slot(envelope.destination)) +=
              std::ssize(envelope.get_if<VoteReply>()->acceptances);
          return true;
        });
    const RuleId late_at_b = hold<VoteRequest>({kWriterA}, side_b);
    const RuleId late_at_a = hold<VoteRequest>({kWriterB}, side_a);

    const Pair transactions = {&start(kWriterA, plan), &start(kWriterB, plan)};
    wait_until([&] { return std::ranges::min(acceptance_counts) == GetParam(); });
    for (const RuleId rule : {counter, late_at_a, late_at_b}) {
      remove_rule(rule);
    }
    return transactions;
  }
};

TEST_P(SplitVoteTest, NeitherSideCommitsOnThatVote) {
  TransactionPlan plan = make_interactive(plan_increment({kX}));
  plan.options.max_retries = 0;
  for (const TransactionRecord* transaction : start_split_vote(plan)) {
    wait_for_outcome(*transaction);
    EXPECT_EQ(transaction->error_code, ErrorCode::kSerializationFailure);
  }
  EXPECT_EQ(read_number(kWriterC, kX), 0);
}

TEST_P(SplitVoteTest, ExactlyOneInteractiveTransactionWinsALaterVote) {
  TransactionPlan plan = make_interactive(plan_increment({kX}));
  for (const bool is_buffered : {false, true}) {
    plan.options.requires_current_data = is_buffered;
    const auto [first, second] = start_split_vote(plan);
    EXPECT_NE(wait_for_outcome(*first), wait_for_outcome(*second));
    EXPECT_EQ(read_number(kWriterC, kX), is_buffered ? 2 : 1);
    run_for(500ms);
  }
}

TEST_P(SplitVoteTest, RetriesCommitBothOnce) {
  for (std::int64_t round = 1; round <= 10; ++round) {
    const Time start_time = get_time();
    for (const TransactionRecord* transaction : start_split_vote(plan_increment({kX}))) {
      EXPECT_EQ(wait_for_outcome(*transaction), Outcome::kCommitted);
    }
    EXPECT_LT(get_time() - start_time, 200ms);
    EXPECT_EQ(read_number(kWriterC, kX), 2 * round);
    run_for(500ms);
  }
}

// A steady load would split only its first vote, because the writers then take turns. These bursts
// are far enough apart for the writers to stop doing so.
TEST_P(SplitVoteTest, BurstsOf2000WritesPerSecondKeepUpThoughEachSplits) {
  constexpr std::int64_t kBurstCount = 20;
  constexpr std::int64_t kBurstSize = 400;
  const auto [side_a, side_b] = divide_replicas();
  EXPECT_EQ(read_number(kWriterA, kX), read_number(kWriterB, kX));
  delay({kWriterA}, side_b, 2ms);
  delay({kWriterB}, side_a, 2ms);
  for (std::int64_t burst = 0; burst < kBurstCount; ++burst) {
    const std::uint64_t split_count = Probe::get_counts().at("commit.split_vote");
    std::vector<const TransactionRecord*> transactions;
    for (std::int64_t index = 0; index < kBurstSize; ++index) {
      transactions.push_back(&start(index % 2 == 0 ? kWriterA : kWriterB, plan_increment({kX})));
    }
    run_for(200ms);
    ASSERT_EQ(std::ranges::count(transactions, Outcome::kCommitted, &TransactionRecord::outcome),
              kBurstSize);
    EXPECT_GE(Probe::get_counts().at("commit.split_vote"), split_count + 2);
  }
  EXPECT_EQ(read_number(kWriterC, kX), kBurstCount * kBurstSize);
}

TEST_P(SplitVoteTest, SurvivorCommitsWhenItsRivalDiesHoldingVotes) {
  drop<AbortNotice>({kWriterA}, kAnyNode);
  const Pair transactions = start_split_vote(plan_increment({kX}));
  crash({kWriterA});
  EXPECT_EQ(wait_for_outcome(*transactions[1]), Outcome::kCommitted);
  EXPECT_EQ(read_number(kWriterC, kX), 1);
}

INSTANTIATE_TEST_SUITE_P(ReplicasPerSide, SplitVoteTest, testing::Values(3, 2));

}  // namespace
}  // namespace quorate::simulation
