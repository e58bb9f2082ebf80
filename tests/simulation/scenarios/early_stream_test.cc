// Entries that are streamed to the other writers before they are chosen (S11).

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

class EarlyStreamTest : public Scenario {
 protected:
  void adjust_options(ClusterOptions& options) override {
    options.engine.early_stream_round_count = 0;
  }

  // Afterwards, writer B has kX in its cache and gets the early stream of writer A.
  void SetUp() override {
    Scenario::SetUp();
    commit(kWriterA, plan_increment({kX}));
    ASSERT_EQ(read_number(kWriterB, kX), 1);
    run_for(300ms);
  }

  // Leaves writer B with an entry of writer A that no log replica has.
  RuleId stream_unchosen_entry() {
    const RuleId rule = drop<AppendRequest>({kWriterA}, kAnyNode);
    start(kWriterA, plan_increment({kX}));
    wait_for_message<EarlyEntry>({kWriterA});
    run_for(20ms);
    return rule;
  }
};

TEST_F(EarlyStreamTest, RoundCompletesBeforeTheAuthorKnowsThatItsEntryIsChosen) {
  hold<LogStatusReport>(kAnyNode, {kWriterA});
  drop<FetchReply>(kAnyNode, kAnyNode);
  start(kWriterA, plan_increment({kX}));
  run_for(20ms);
  EXPECT_EQ(read_number(kWriterB, kX), 2);
}

TEST_F(EarlyStreamTest, NoticeAppliesTheEntryWithoutARound) {
  drop<SyncReply>(kAnyNode, {kWriterB});
  drop<FetchReply>(kAnyNode, {kWriterB});
  drop<ChosenEntry>(kAnyNode, {kWriterB});
  commit(kWriterA, plan_increment({kX}));
  run_for(10ms);
  EXPECT_EQ(read_number(kWriterB, kX, /*is_strong=*/false), 2);
}

TEST_F(EarlyStreamTest, NoticeOfALostEntryCausesAFetch) {
  drop<SyncReply>(kAnyNode, {kWriterB});
  drop<EarlyEntry>(kAnyNode, {kWriterB});
  commit(kWriterA, plan_increment({kX}));
  run_for(30ms);
  EXPECT_EQ(read_number(kWriterB, kX, /*is_strong=*/false), 2);
}

TEST_F(EarlyStreamTest, UnchosenEntryIsNotApplied) {
  stream_unchosen_entry();
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

TEST_F(EarlyStreamTest, EntryThatALaterEpochReplacedIsNotApplied) {
  const RuleId append_rule = stream_unchosen_entry();
  // Writer B learns of the later epoch from the statuses alone.
  const std::vector<RuleId> rules = {drop<FetchReply>(kAnyNode, {kWriterB}),
                                     drop({kWriterA}, {kWriterB})};
  crash({kWriterA});
  remove_rule(append_rule);
  restart({kWriterA});
  wait_until_ready({kWriterA});
  run_for(200ms);
  remove_rules(rules);
  EXPECT_EQ(read_number(kWriterB, kX), 1);
}

class DefaultStreamTest : public Scenario {
 protected:
  // Returns the early entries that writer B gets for one commit, after strong reads on it.
  std::size_t count_early_entries(Duration read_interval) {
    for (const Time end_time = get_time() + 500ms; get_time() < end_time; run_for(read_interval)) {
      EXPECT_TRUE(read_number(kWriterB, kZ).has_value());
    }
    std::size_t entry_count = 0;
    const RuleId rule = add_rule<EarlyEntry>({kWriterA}, kAnyNode, [&](const Envelope&) {
      ++entry_count;
      return true;
    });
    commit(kWriterA, plan_increment({kX}));
    remove_rule(rule);
    return entry_count;
  }
};

TEST_F(DefaultStreamTest, OnlyAWriterWithFrequentRoundsGetsEarlyEntries) {
  EXPECT_EQ(count_early_entries(10ms), 0U);
  EXPECT_EQ(count_early_entries(100us), 1U);
  EXPECT_EQ(count_early_entries(10ms), 0U);
}

}  // namespace
}  // namespace quorate::simulation
