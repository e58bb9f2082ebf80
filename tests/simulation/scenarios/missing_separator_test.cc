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

}  // namespace
}  // namespace quorate::simulation
