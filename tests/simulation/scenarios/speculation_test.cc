// The end of a speculation aborts the attempts that saw part of the rival's, and no others (W9).

#include "base/probe.h"
#include "tests/simulation/scenarios/key_value_scenario.h"

namespace quorate::simulation {
namespace {

class SpeculationScenario : public KeyValueScenario {
 protected:
  // Writer A changes hot_ and cold_ together, and writer B speculates on hot_. A transaction of B
  // then reads cold_, and tree after an undecided write. Returns the values of cold_ that it saw.
  std::vector<std::string> read_beside_speculation(TreeId tree) {
    for (const TreeId initial_tree : {hot_, cold_, local_, target_}) {
      commit_key(kWriterB, initial_tree, "key", "old");
    }
    run_for(500ms);
    std::vector rules = {hold<AppendRequest>({kWriterA}, kAnyNode)};
    start(kWriterA, plan_one_shot([this](Transaction& transaction) -> Result<void> {
            TRY(transaction.put(hot_, "key", "new"));
            return transaction.put(cold_, "key", "new");
          }));
    run_for(10ms);
    const auto start_write = [this](TreeId written_tree) {
      start(kWriterB, plan_one_shot([=](Transaction& transaction) {
              return transaction.put(written_tree, "other key", "value");
            }));
      run_for(10ms);
    };
    const std::uint64_t speculation_count = Probe::get_counts().at("speculation.started");
    start_write(hot_);
    EXPECT_EQ(Probe::get_counts().at("speculation.started"), speculation_count + 1);
    rules.push_back(hold<VoteReply>(kAnyNode, {kWriterB}));
    start_write(local_);

    std::vector<std::string> values;
    TransactionPlan plan = plan_one_shot([&](Transaction& transaction) -> Result<void> {
      TRY(read_key(transaction, tree, "key"));
      values.push_back(TRY(read_key(transaction, cold_, "key")));
      return transaction.put(target_, "key", values.back());
    });
    plan.options.requires_current_data = false;
    const TransactionRecord& reader = start(kWriterB, plan);
    for (const RuleId rule : rules) {
      run_for(10ms);
      remove_rule(rule);
    }
    EXPECT_EQ(wait_for_outcome(reader), Outcome::kCommitted);
    return values;
  }

  TreeId hot_ = get_tree(0);
  TreeId cold_ = get_tree(1);
  TreeId local_ = get_tree(2);
  TreeId target_ = get_tree(3);
};

TEST_F(SpeculationScenario, IndirectDependentIsReexecuted) {
  EXPECT_EQ(read_beside_speculation(hot_), (std::vector<std::string>{"old", "new"}));
}

TEST_F(SpeculationScenario, IndependentChainIsNotAborted) {
  EXPECT_EQ(read_beside_speculation(local_), std::vector<std::string>{"old"});
}

TEST_F(SpeculationScenario, ConflictErrorNamesTheAuthor) {
  commit_key(kWriterB, hot_, "key", "old");
  run_for(500ms);
  const auto write_key = [this](Transaction& transaction) -> Result<void> {
    return transaction.put(hot_, "key", TRY(read_key(transaction, hot_, "key")) + "+");
  };
  const RuleId rule = hold<AppendRequest>({kWriterA}, kAnyNode);
  start(kWriterA, plan_one_shot(write_key));
  const TransactionRecord& loser =
      start(kWriterB, plan_interactive([&](Transaction& transaction) -> Result<void> {
              TRY(write_key(transaction));
              sleep_fiber(20ms);
              return {};
            }));
  run_for(10ms);
  const std::uint64_t speculation_count = Probe::get_counts().at("speculation.started");
  start(kWriterB, plan_one_shot(write_key));
  run_for(40ms);
  remove_rule(rule);
  wait_for_outcome(loser);
  EXPECT_EQ(Probe::get_counts().at("speculation.started"), speculation_count + 1);
  const StorageNode& node =
      get_cluster().find_storage(get_cluster().get_storage_nodes()[0])->storage_node;
  const Member& winner = *node.get_placement().get_membership().find_member(kWriterA);
  EXPECT_TRUE(loser.error_message.ends_with(" on " + winner.info.name)) << loser.error_message;
}

}  // namespace
}  // namespace quorate::simulation
