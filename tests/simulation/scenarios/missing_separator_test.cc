// Searches do not keep following the right links of leaves whose separators are missing.

#include "base/probe.h"
#include "btree/search.h"
#include "tests/simulation/scenarios/runner_scenario.h"
#include "txn/rows/row_transaction.h"

namespace quorate::simulation {
namespace {

class MissingSeparatorTest : public RunnerScenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    commit_rows(tree_, /*row_count=*/6);
  }

  static std::uint64_t count_followed_links() {
    return Probe::get_counts().at("btree.followed_committed_right_link");
  }

  TreeId tree_ = get_tree(0);
  Body load_ = [this](Transaction& transaction) {
    return put_rows(transaction, tree_, /*row_count=*/300);
  };
  std::string last_key_ = format_key(299);
};

TEST_F(MissingSeparatorTest, SnapshotFollowsEachLinkOnce) {
  run_script([&](TransactionRunner& runner) -> Result<void> {
    TRY(runner.run_one_shot({}, load_));
    const std::unique_ptr<Transaction> transaction = TRY(runner.begin({}));
    ReadView& view = dynamic_cast<RowTransaction&>(*transaction).get_pages().get_view();
    const std::uint64_t initial_count = count_followed_links();
    TRY(find_position(view, tree_, last_key_));
    const std::uint64_t link_count = count_followed_links();
    EXPECT_GT(link_count, initial_count);
    // Replaces the leaf hint.
    TRY(find_position(view, tree_, ""));
    EXPECT_TRUE(TRY(find_position(view, tree_, last_key_)).has_key(last_key_));
    EXPECT_EQ(count_followed_links(), link_count);
    return {};
  });
}

TEST_F(MissingSeparatorTest, OneSearchRestoresTheSeparatorsOfACrashedWriter) {
  commit(kWriterA, plan_one_shot(load_));
  crash({kWriterA});
  const std::uint64_t initial_count = count_followed_links();
  EXPECT_EQ(read_committed_key(kWriterB, tree_, last_key_), kLargeValue);
  run_for(3s);
  const std::uint64_t link_count = count_followed_links();
  EXPECT_GT(link_count, initial_count);
  EXPECT_EQ(read_committed_key(kWriterC, tree_, last_key_), kLargeValue);
  EXPECT_EQ(count_followed_links(), link_count);
}

class SeparatorSampleTest : public MissingSeparatorTest {
 protected:
  static constexpr std::size_t kRowCount = 3000;

  void adjust_options(ClusterOptions& options) override {
    MissingSeparatorTest::adjust_options(options);
    options.engine.spill_page_count = 512;
  }

  Body large_load_ = [this](Transaction& transaction) {
    return put_rows(transaction, tree_, kRowCount);
  };
};

TEST_F(SeparatorSampleTest, SearchFollowsFewLinksAfterTheCrashOfALoadingWriter) {
  commit(kWriterA, plan_one_shot(large_load_));
  crash({kWriterA});
  const std::uint64_t initial_count = count_followed_links();
  EXPECT_EQ(read_committed_key(kWriterB, tree_, format_key(kRowCount - 1)), kLargeValue);
  EXPECT_LE(count_followed_links() - initial_count, 16);

  const auto check_size = [this](Transaction& transaction) -> Result<void> {
    EXPECT_NEAR(TRY(transaction.estimate_size(tree_)).entry_count, kRowCount, 100);
    return {};
  };
  commit(kWriterC, plan_one_shot(check_size));
}

TEST_F(SeparatorSampleTest, ConflictOnAnInnerPageDoesNotRepeatTheLoad) {
  const Body add_high_keys = [this](Transaction& transaction) -> Result<void> {
    for (int count = 0; count < 9; ++count) {
      TRY(transaction.put(tree_, fmt::format("z{:020}", get_time().count() + count), kLargeValue));
    }
    return {};
  };
  commit(kWriterB, plan_one_shot(add_high_keys));
  run_for(500ms);

  // The root changes once the load's attempt has been prepared.
  const RuleId rule = add_rule<VoteRequest>({kWriterA}, kAnyNode, [this](const Envelope& envelope) {
    bool writes_root = false;
    for_each_attempt(envelope.get_if<VoteRequest>()->attempts, [&](const AttemptRecords& attempt) {
      writes_root |= std::ranges::count(attempt.records, tree_, &Record::page) > 0;
    });
    return !writes_root;
  });
  int execution_count = 0;
  const std::uint64_t sample_count = Probe::get_counts().at("txn.sampled_separators");
  const TransactionRecord& load = start(kWriterA, plan_one_shot([&](Transaction& transaction) {
                                          ++execution_count;
                                          return large_load_(transaction);
                                        }));
  wait_until([&] { return Probe::get_counts().at("txn.sampled_separators") > sample_count; });
  const std::uint64_t drop_count = Probe::get_counts().at("txn.dropped_separator_sample");
  commit(kWriterB, plan_one_shot(add_high_keys));

  EXPECT_EQ(wait_for_outcome(load), Outcome::kCommitted);
  remove_rule(rule);
  EXPECT_EQ(Probe::get_counts().at("txn.dropped_separator_sample"), drop_count + 1);
  EXPECT_EQ(execution_count, 1);
  EXPECT_EQ(read_committed_key(kWriterC, tree_, format_key(kRowCount - 1)), kLargeValue);
}

}  // namespace
}  // namespace quorate::simulation
