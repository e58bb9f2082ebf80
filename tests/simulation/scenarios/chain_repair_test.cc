// A lost vote aborts the attempts that used the loser's changes, and no others (W16).

#include <gmock/gmock.h>

#include <deque>

#include "base/probe.h"
#include "btree/search.h"
#include "tests/simulation/scenarios/runner_scenario.h"
#include "txn/pages/page_transaction.h"

namespace quorate::simulation {
namespace {

using testing::ElementsAre;

// Writer A submits a loser and its successors before it receives any vote. The loser also writes a
// page whose votes writer B holds. Its re-execution does nothing, so its changes never commit.
class ChainRepairTest : public RunnerScenario {
 protected:
  using Reader = std::function<Result<std::string>(Transaction&)>;
  // One for each execution.
  using Results = std::vector<std::string>;

  // The last leaf of tree_ then has row 3, which takes a third of it, and the keys b, d and f.
  void SetUp() override {
    RunnerScenario::SetUp();
    commit_rows(tree_, 4);
    for (const char* const key : {"b", "d", "f"}) {
      commit_key(kWriterA, tree_, key, "old");
    }
    for (const TreeId tree : {contested_tree_, other_tree_}) {
      commit_key(kWriterA, tree, "key", "old");
    }
    run_for(500ms);
    read_committed_key(kWriterB, tree_, "b");
  }

  void start_loser(Body body) {
    rival_rule_ = hold<AppendRequest>({kWriterB}, kAnyNode);
    start(kWriterB, plan_one_shot([this](Transaction& transaction) {
            return transaction.put(contested_tree_, "key", "rival");
          }));
    run_for(10ms);
    start_successor([this, body = std::move(body),
                     is_first = true](Transaction& transaction) mutable -> Result<std::string> {
      if (!std::exchange(is_first, false)) return "";
      TRY(transaction.put(contested_tree_, "key", "loser"));
      TRY(body(transaction));
      reply_rule_ = hold<VoteReply>(kAnyNode, {kWriterA});
      return "";
    });
    wait_until([&] { return reply_rule_.has_value(); });
    run_for(1ms);
  }

  const Results& start_successor(Reader body) {
    Results& results = results_.emplace_back();
    TransactionPlan plan =
        plan_one_shot([&results, body = std::move(body)](Transaction& transaction) -> Result<void> {
          results.push_back(TRY(body(transaction)));
          return {};
        });
    plan.options.requires_current_data = false;
    transactions_.push_back(&start(kWriterA, std::move(plan)));
    run_for(2ms);
    return results;
  }

  const Results& start_put(const std::string& key, const std::string& value) {
    return start_successor([=, this](Transaction& transaction) -> Result<std::string> {
      TRY(transaction.put(tree_, key, value));
      return "";
    });
  }

  // Stores the result of read in another tree.
  const Results& start_copy(Reader read) {
    return start_successor(
        [this, read = std::move(read)](Transaction& transaction) -> Result<std::string> {
          std::string value = TRY(read(transaction));
          TRY(transaction.put(other_tree_, "key", value));
          return value;
        });
  }

  Body make_put(const std::string& key, const std::string& value = "new") {
    return [=, this](Transaction& transaction) { return transaction.put(tree_, key, value); };
  }

  Body make_erase(const std::string& key) {
    return [=, this](Transaction& transaction) {
      return transaction.write_derived(tree_, key, std::nullopt);
    };
  }

  Reader make_read(const std::string& key) {
    return [=, this](Transaction& transaction) { return read_key(transaction, tree_, key); };
  }

  // Its result is the concatenation of the keys.
  Reader make_scan(const KeyRange& range) {
    return [=, this](Transaction& transaction) -> Result<std::string> {
      const auto cursor =
          transaction.scan(tree_, range, ScanDirection::kForward, ReadMode::kSnapshot);
      std::string keys;
      while (TRY(cursor->advance())) {
        keys += cursor->get_key();
      }
      return keys;
    };
  }

  // Returns when writer A has created a no-op attempt, whose votes the result holds back.
  RuleId abort_loser_and_hold_no_op() {
    const std::uint64_t no_op_count = Probe::get_counts().at("commit.no_op_attempt");
    const RuleId rule = hold<VoteRequest>({kWriterA}, kAnyNode);
    remove_rule(*std::exchange(reply_rule_, {}));
    run_for(5ms);
    EXPECT_EQ(Probe::get_counts().at("commit.no_op_attempt"), no_op_count + 1);
    return rule;
  }

  void finish_transactions() {
    for (std::optional<RuleId>* const rule : {&reply_rule_, &rival_rule_}) {
      if (*rule) remove_rule(*std::exchange(*rule, {}));
      run_for(10ms);
    }
    for (const TransactionRecord* const transaction : transactions_) {
      EXPECT_EQ(wait_for_outcome(*transaction), Outcome::kCommitted);
    }
  }

  // The first request for the votes of earlier_body is lost.
  void expect_wait_for_earlier_attempt(Body earlier_body) {
    const RuleId rule = drop<VoteRequest>({kWriterA}, kAnyNode);
    const TransactionRecord& earlier = start(kWriterA, plan_one_shot(std::move(earlier_body)));
    run_for(700ms);
    remove_rule(rule);
    start_loser(make_put("a"));
    const Results& results = start_put("c", "new");
    remove_rule(abort_loser_and_hold_no_op());
    run_for(20ms);
    EXPECT_FALSE(earlier.has_ended());
    EXPECT_FALSE(transactions_.back()->has_ended());
    finish_transactions();
    EXPECT_EQ(results.size(), 1);
  }

  // Writer A has rebuilt the pages, B applies their redo, and C reads them from storage.
  void expect_keys(const std::string& expected_keys) {
    for (const NodeId writer : {kWriterA, kWriterB, kWriterC}) {
      TransactionPlan plan = plan_one_shot([&](Transaction& transaction) -> Result<void> {
        EXPECT_EQ(TRY(make_scan({.begin = "a"})(transaction)), expected_keys);
        return {};
      });
      plan.options.is_strong = true;
      commit(writer, plan);
    }
  }

  TreeId tree_ = get_tree(0);
  TreeId contested_tree_ = get_tree(1);
  TreeId other_tree_ = get_tree(2);
  std::optional<RuleId> rival_rule_;
  std::optional<RuleId> reply_rule_;
  std::deque<Results> results_;
  std::vector<const TransactionRecord*> transactions_;
};

TEST_F(ChainRepairTest, WritesOfOtherKeysExecuteOnce) {
  start_loser(make_put("a"));
  const Results& insertion = start_put("c", "new");
  const Results& update = start_put("d", "new");
  const Results& erasure = start_successor([this](Transaction& transaction) -> Result<std::string> {
    return TRY(transaction.erase(tree_, "b")) ? "erased" : "absent";
  });
  finish_transactions();
  EXPECT_EQ(insertion.size(), 1);
  EXPECT_EQ(update.size(), 1);
  EXPECT_THAT(erasure, ElementsAre("erased"));
  expect_keys("cdf");
  EXPECT_EQ(read_committed_key(kWriterC, tree_, "d"), "new");
}

TEST_F(ChainRepairTest, ReadOfAnotherRangeExecutesOnce) {
  start_loser(make_put("e"));
  const Results& results = start_copy(make_scan({"a", "e"}));
  finish_transactions();
  EXPECT_THAT(results, ElementsAre("bd"));
}

TEST_F(ChainRepairTest, ReadOfAChangedKeyIsRepeated) {
  start_loser(make_put("b"));
  const Results& results = start_copy(make_read("b"));
  finish_transactions();
  EXPECT_THAT(results, ElementsAre("new", "old"));
}

TEST_F(ChainRepairTest, ReadOfAnErasedKeyIsRepeated) {
  start_loser(make_erase("b"));
  const Results& results = start_copy(make_read("b"));
  finish_transactions();
  EXPECT_THAT(results, ElementsAre("absent", "old"));
}

TEST_F(ChainRepairTest, ReadOfAChangedRangeIsRepeated) {
  start_loser(make_put("c"));
  const Results& results = start_copy(make_scan({"a", "e"}));
  finish_transactions();
  EXPECT_THAT(results, ElementsAre("bcd", "bd"));
}

TEST_F(ChainRepairTest, ReadBeyondTheRecordedKeysIsRepeated) {
  start_loser(make_put("b"));
  const Results& results = start_copy([this](Transaction& transaction) -> Result<std::string> {
    dynamic_cast<PageTransaction&>(transaction).disable_yielding();
    for (int count = 0; count < 300; ++count) {
      TRY(read_key(transaction, other_tree_, "key"));
    }
    return read_key(transaction, tree_, "b");
  });
  finish_transactions();
  EXPECT_THAT(results, ElementsAre("new", "old"));
}

TEST_F(ChainRepairTest, ReadThatRecordsNoKeyIsRepeated) {
  start_loser(make_put("b"));
  const Results& results = start_copy([this](Transaction& transaction) -> Result<std::string> {
    TRY(read_key(transaction, tree_, "d"));
    ReadView& view = dynamic_cast<PageTransaction&>(transaction).get_view();
    const EntryPosition position = TRY(find_position(view, tree_, "b"));
    return std::string(position.page.image->get_value(position.index));
  });
  finish_transactions();
  EXPECT_THAT(results, ElementsAre("new", "old"));
}

TEST_F(ChainRepairTest, ReadsThroughAKeptSuccessorAreRepeated) {
  start_loser(make_put("b"));
  const Results& kept = start_put("c", "new");
  const Results& copy = start_copy(make_read("b"));
  const Results& read_only = start_successor(make_read("b"));
  finish_transactions();
  EXPECT_EQ(kept.size(), 1);
  EXPECT_THAT(copy, ElementsAre("new", "old"));
  EXPECT_THAT(read_only, ElementsAre("new", "old"));
}

TEST_F(ChainRepairTest, SuccessorOfADependentExecutesOnce) {
  start_loser(make_put("b"));
  const Results& dependent = start_put("b", "not");
  const Results& kept = start_put("c", "new");
  finish_transactions();
  EXPECT_EQ(dependent.size(), 2);
  EXPECT_EQ(kept.size(), 1);
  EXPECT_EQ(read_committed_key(kWriterC, tree_, "b"), "not");
}

TEST_F(ChainRepairTest, ValidationOfAnAbortedVersionIsRepeated) {
  start_loser(make_put("b"));
  const Results& results = start_copy([this](Transaction& transaction) {
    return read_key(transaction, tree_, "d", ReadMode::kValidated);
  });
  finish_transactions();
  EXPECT_THAT(results, ElementsAre("old", "old"));
}

TEST_F(ChainRepairTest, InsertionIntoFreedSpaceIsRepeated) {
  commit_key(kWriterA, tree_, "g", kLargeValue);
  commit_key(kWriterA, tree_, "h", kLargeValue);
  start_loser(make_erase("g"));
  const Results& results = start_put("i", kLargeValue);
  finish_transactions();
  EXPECT_EQ(results.size(), 2);
  expect_keys("bdfghi");
}

// The next large value splits the leaf.
class FullLeafRepairTest : public ChainRepairTest {
 protected:
  void SetUp() override {
    ChainRepairTest::SetUp();
    for (const char* const key : {"m", "k"}) {
      commit_key(kWriterA, tree_, key, kLargeValue);
    }
    commit_key(kWriterA, tree_, "x", "old");
  }
};

TEST_F(FullLeafRepairTest, SplitThatMovesNoChangeExecutesOnce) {
  start_loser(make_erase("b"));
  const Results& split = start_put("l", kLargeValue);
  const Results& left = start_put("c", "new");
  const Results& right = start_put("y", "new");
  finish_transactions();
  EXPECT_EQ(split.size() + left.size() + right.size(), 3);
  expect_keys("bcdfklmxy");
}

TEST_F(FullLeafRepairTest, SplitThatMovesAnInsertionIsRepeated) {
  start_loser(make_put("y"));
  const Results& results = start_put("l", kLargeValue);
  finish_transactions();
  EXPECT_EQ(results.size(), 2);
  expect_keys("bdfklmx");
}

TEST_F(FullLeafRepairTest, SplitThatMovesAnErasureIsRepeated) {
  start_loser(make_erase("x"));
  const Results& results = start_put("l", kLargeValue);
  finish_transactions();
  EXPECT_EQ(results.size(), 2);
  expect_keys("bdfklmx");
}

TEST_F(FullLeafRepairTest, WritesAfterAnAbortedSplitExecuteOnce) {
  start_loser(make_put("l", kLargeValue));
  const Results& right = start_put("y", "new");
  const Results& left = start_put("c", "new");
  finish_transactions();
  EXPECT_EQ(left.size() + right.size(), 2);
  expect_keys("bcdfkmxy");
}

TEST_F(FullLeafRepairTest, RepeatedSplitMovesNoAbortedChange) {
  start_loser([this](Transaction& transaction) -> Result<void> {
    TRY(make_erase("x")(transaction));
    TRY(make_put("z")(transaction));
    return make_put("l", kLargeValue)(transaction);
  });
  const Results& results = start_put("y", "new");
  finish_transactions();
  EXPECT_EQ(results.size(), 1);
  expect_keys("bdfkmxy");
}

TEST_F(FullLeafRepairTest, SplitOfATransactionThatHasSpilledIsNotRepeated) {
  start_loser([this](Transaction& transaction) -> Result<void> {
    const std::uint64_t spill_count = Probe::get_counts().at("txn.spilled_pages");
    const TreeId tree = TRY(transaction.create_tree());
    for (std::size_t row = 0; Probe::get_counts().at("txn.spilled_pages") == spill_count; ++row) {
      TRY(transaction.put(tree, format_key(row), kLargeValue));
    }
    sleep_fiber(50ms);
    return make_put("l", kLargeValue)(transaction);
  });
  const Results& left = start_put("c", "new");
  const Results& right = start_put("y", "new");
  finish_transactions();
  EXPECT_EQ(left.size(), 2);
  EXPECT_EQ(right.size(), 2);
  expect_keys("bcdfkmxy");
}

TEST_F(FullLeafRepairTest, SplitOfAnOverwrittenLeafIsNotRepeated) {
  const std::uint64_t split_count = Probe::get_counts().at("commit.kept_split");
  const auto make_body = [this](Body body) {
    return [this, body = std::move(body)](Transaction& transaction) -> Result<void> {
      TRY(transaction.put(contested_tree_, "key", "new"));
      return body(transaction);
    };
  };
  const RuleId rule = drop<VoteRequest>({kWriterA}, kAnyNode);
  transactions_.push_back(&start(kWriterA, plan_one_shot(make_body(make_put("l", kLargeValue)))));
  run_for(2ms);
  start_put("y", "new");
  commit(kWriterB, plan_one_shot(make_body(make_put("z"))));
  run_for(10ms);
  EXPECT_EQ(Probe::get_counts().at("commit.kept_split"), split_count);
  remove_rule(rule);
  finish_transactions();
  expect_keys("bdfklmxyz");
}

// Only the link of the repeated split leads to the successor's entry (S8).
TEST_F(FullLeafRepairTest, SnapshotsIncludeARepeatedSplitWithItsSuccessor) {
  start_loser(make_put("l", kLargeValue));
  start_copy([this](Transaction& transaction) -> Result<std::string> {
    TRY(make_put("y")(transaction));
    return "new";
  });
  Results results;
  TransactionPlan reader = plan_interactive([&](Transaction& transaction) -> Result<void> {
    results.push_back(TRY(read_key(transaction, other_tree_, "key")));
    results.push_back(TRY(read_key(transaction, tree_, "y")));
    return {};
  });
  reader.options = {.includes_pending_commits = true};
  transactions_.push_back(&start(kWriterA, reader));
  run_for(1ms);
  const RuleId no_op_rule = abort_loser_and_hold_no_op();
  transactions_.push_back(&start(kWriterA, reader));
  run_for(1ms);
  remove_rule(no_op_rule);
  finish_transactions();
  EXPECT_THAT(results, ElementsAre("new", "new", "new", "new"));
}

TEST_F(ChainRepairTest, SuccessorWaitsForTheVotesOfTheNoOp) {
  start_loser(make_put("a"));
  const Results& results = start_put("c", "new");
  const RuleId no_op_rule = abort_loser_and_hold_no_op();
  run_for(20ms);
  EXPECT_FALSE(transactions_.back()->has_ended());
  remove_rule(no_op_rule);
  finish_transactions();
  EXPECT_EQ(results.size(), 1);
}

TEST_F(ChainRepairTest, NoOpWaitsForAnEarlierWrite) {
  expect_wait_for_earlier_attempt(make_put("f"));
}

TEST_F(ChainRepairTest, NoOpWaitsForAnEarlierValidation) {
  expect_wait_for_earlier_attempt([this](Transaction& transaction) -> Result<void> {
    TRY(read_key(transaction, tree_, "c", ReadMode::kValidated));
    return transaction.put(other_tree_, "key", "new");
  });
}

// The rival then commits the version number of the leaf that the loser had.
TEST_F(ChainRepairTest, KeptReaderOfASpeculationSeesAllOfTheRivalsAttempt) {
  rival_rule_ = hold<AppendRequest>({kWriterB}, kAnyNode);
  start(kWriterB, plan_one_shot([this](Transaction& transaction) -> Result<void> {
          TRY(transaction.put(contested_tree_, "key", "new"));
          return transaction.put(tree_, "d", "new");
        }));
  run_for(10ms);
  start(kWriterA, plan_one_shot([this](Transaction& transaction) {
          return transaction.put(contested_tree_, "other key", "new");
        }));
  run_for(10ms);
  reply_rule_ = hold<VoteReply>(kAnyNode, {kWriterA});
  start_put("a", "new");
  const Results& results = start_copy([this](Transaction& transaction) -> Result<std::string> {
    const std::string speculated = TRY(read_key(transaction, contested_tree_, "key"));
    return speculated + " " + TRY(read_key(transaction, tree_, "d"));
  });
  finish_transactions();
  EXPECT_EQ(results.front(), "new old");
  EXPECT_EQ(results.back(), "new new");
}

TEST_F(ChainRepairTest, SuccessorAbortsIfARivalTakesTheVersionOfTheNoOp) {
  start_loser(make_put("a"));
  const Results& results = start_put("c", "new");
  const RuleId no_op_rule = abort_loser_and_hold_no_op();
  const RuleId append_rule = hold<AppendRequest>({kWriterC}, kAnyNode);
  start(kWriterC, plan_one_shot(make_put("e")));
  run_for(15ms);
  remove_rule(no_op_rule);
  run_for(10ms);
  remove_rule(append_rule);
  finish_transactions();
  EXPECT_GT(results.size(), 1);
  expect_keys("bcdef");
}

TEST_F(ChainRepairTest, ReplicasThatLoseTheNoticesApplyNoAbortedRedo) {
  start_loser(make_put("a"));
  const Results& results = start_put("c", "new");
  drop<AbortNotice>({kWriterA}, select_storage({0, 1}));
  drop<CommitNotice>({kWriterA}, select_storage({1, 2}));
  finish_transactions();
  EXPECT_EQ(results.size(), 1);
  for (const NodeId replica : select_storage({0, 1, 2})) {
    const RuleId rule = drop<PageRequest>({kWriterC}, get_other_storage({replica}));
    restart({kWriterC});
    wait_until_ready({kWriterC});
    expect_keys("bcdf");
    remove_rule(rule);
  }
}

TEST_F(ChainRepairTest, CrashBeforeTheNoOpWinsCommitsNothing) {
  start_loser(make_put("a"));
  start_put("c", "new");
  const RuleId no_op_rule = abort_loser_and_hold_no_op();
  restart({kWriterA});
  remove_rules({no_op_rule, *rival_rule_});
  wait_until_ready({kWriterA});
  expect_keys("bdf");
}

TEST_F(ChainRepairTest, KeyedRedoSurvivesARestartOfEveryNode) {
  start_loser(make_put("a"));
  start_put("c", "new");
  finish_transactions();
  Nodes nodes = get_cluster().get_storage_nodes();
  nodes.insert(nodes.end(), {kWriterA, kWriterB, kWriterC});
  restart(nodes);
  wait_until_ready(nodes);
  expect_keys("bcdf");
}

}  // namespace
}  // namespace quorate::simulation
