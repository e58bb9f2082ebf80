// An interactive transaction is placed on newer pages only if what it depends on is unchanged
// (W11).

#include "btree/merge.h"
#include "btree/split.h"
#include "tests/simulation/scenarios/key_value_scenario.h"
#include "txn/pages/page_transaction.h"

namespace quorate::simulation {
namespace {

class RowPlacementTest : public KeyValueScenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    for (const TreeId tree : {table_, other_table_}) {
      for (const char* key : {"b", "d", "f"}) {
        commit_key(kWriterA, tree, key, "initial");
      }
    }
  }

  // Returns the outcome of body on writer A, if each rival commits on writer B before it.
  Outcome run_against(const Body& body, const std::vector<Body>& rivals) {
    return run_around(plan_interactive(body), [&] {
      for (const Body& rival : rivals) {
        commit(kWriterB, plan_one_shot(rival));
      }
    });
  }

  static Body put_key(TreeId tree, const char* key, const char* value = "changed") {
    return [=](Transaction& transaction) { return transaction.put(tree, key, value); };
  }

  static Body lock_key(TreeId tree, const char* key) {
    return [=](Transaction& transaction) -> Result<void> {
      TRY(transaction.get(tree, key, ReadMode::kExclusive));
      return {};
    };
  }

  static Body split_leaf(TreeId tree, const char* key) {
    return [=](Transaction& transaction) {
      return dynamic_cast<PageTransaction&>(transaction).restructure(tree, [&](PageSource& source) {
        return split_at_key(source, tree, key);
      });
    };
  }

  static Body merge_leaf(TreeId tree, const char* key) {
    return [=](Transaction& transaction) {
      return dynamic_cast<PageTransaction&>(transaction).restructure(tree, [&](PageSource& source) {
        return merge_page(source, tree, 0, key);
      });
    };
  }

  // Validates the keys from "b" up to "e" of the other table, and writes the table.
  Body validate_range() {
    return [this](Transaction& transaction) -> Result<void> {
      const auto cursor =
          transaction.scan(other_table_, {"b", "e"}, ScanDirection::kForward, ReadMode::kValidated);
      while (TRY(cursor->advance())) {
      }
      return transaction.put(table_, "b", "written");
    };
  }

  TreeId table_ = get_tree(0);
  TreeId other_table_ = get_tree(1);
};

TEST_F(RowPlacementTest, WriteOfAnotherRowOfTheLeafWins) {
  EXPECT_EQ(run_against(put_key(table_, "b"), {put_key(table_, "f")}), Outcome::kFailed);
}

TEST_F(RowPlacementTest, LockOfAnotherRowOfTheLeafWins) {
  EXPECT_EQ(run_against(put_key(table_, "b"), {lock_key(table_, "f")}), Outcome::kFailed);
}

TEST_F(RowPlacementTest, SplitIsNoWrite) {
  EXPECT_EQ(run_against(put_key(table_, "f"), {split_leaf(table_, "d")}), Outcome::kCommitted);
  EXPECT_EQ(run_against(put_key(table_, "g"), {split_leaf(table_, "f")}), Outcome::kCommitted);
  EXPECT_EQ(read_committed_key(kWriterC, table_, "f"), "changed");
  EXPECT_EQ(read_committed_key(kWriterC, table_, "g"), "changed");
}

TEST_F(RowPlacementTest, MergeIsNoWrite) {
  for (const char* key : {"b", "f"}) {
    commit(kWriterA, plan_one_shot(split_leaf(table_, "d")));
    run_for(50ms);
    EXPECT_EQ(run_against(put_key(table_, key), {merge_leaf(table_, "d")}), Outcome::kCommitted);
    EXPECT_EQ(read_committed_key(kWriterC, table_, key), "changed");
  }
}

TEST_F(RowPlacementTest, SplitDoesNotHideALock) {
  EXPECT_EQ(run_against(put_key(table_, "f"), {split_leaf(table_, "d"), lock_key(table_, "f")}),
            Outcome::kFailed);
}

TEST_F(RowPlacementTest, SplitDoesNotHideAWriteOfItsOwnTransaction) {
  const Body write_and_split = [this](Transaction& transaction) -> Result<void> {
    TRY(put_key(table_, "f", "rival")(transaction));
    return split_leaf(table_, "d")(transaction);
  };
  EXPECT_EQ(run_against(put_key(table_, "f"), {write_and_split}), Outcome::kFailed);
}

TEST_F(RowPlacementTest, ValidatedRangeIgnoresOtherRowsOfItsLeaf) {
  EXPECT_EQ(run_against(validate_range(), {put_key(other_table_, "f")}), Outcome::kCommitted);
  EXPECT_EQ(read_committed_key(kWriterC, table_, "b"), "written");
}

TEST_F(RowPlacementTest, ValidatedRangeConflictsWithAnInsertion) {
  EXPECT_EQ(run_against(validate_range(), {put_key(other_table_, "c")}), Outcome::kFailed);
}

TEST_F(RowPlacementTest, PresenceOfAKeyIgnoresItsValue) {
  const Body reference_key = [this](Transaction& transaction) -> Result<void> {
    TRY(transaction.contains(other_table_, "d", ReadMode::kValidated));
    return transaction.put(table_, "b", "reference");
  };
  EXPECT_EQ(run_against(reference_key, {put_key(other_table_, "d")}), Outcome::kCommitted);
  const Body erase_key = [this](Transaction& transaction) -> Result<void> {
    TRY(transaction.erase(other_table_, "d"));
    return {};
  };
  EXPECT_EQ(run_against(reference_key, {erase_key}), Outcome::kFailed);
}

TEST_F(RowPlacementTest, RolledBackWriteIsNotPlaced) {
  const Body body = [this](Transaction& transaction) -> Result<void> {
    const SavepointId savepoint = transaction.create_savepoint();
    TRY(transaction.put(table_, "d", "rolled back"));
    transaction.roll_back_to(savepoint);
    return validate_range()(transaction);
  };
  EXPECT_EQ(run_against(body, {put_key(other_table_, "f")}), Outcome::kCommitted);
  EXPECT_EQ(read_committed_key(kWriterC, table_, "d"), "initial");
}

TEST_F(RowPlacementTest, KeyThatWasInsertedAndErasedConflictsWithAnUnseenInsert) {
  const TransactionPlan plan = plan_interactive([&](Transaction& transaction) -> Result<void> {
    TRY(transaction.insert(table_, "c", "temporary"));
    TRY(transaction.erase(table_, "c"));
    return transaction.put(other_table_, "b", "changed");
  });
  const auto insert_unseen = [&] {
    run_for(20ms);
    delay<ChosenEntry>(kAnyNode, {kWriterA}, 50ms);
    delay<FetchReply>(kAnyNode, {kWriterA}, 50ms);
    commit_key(kWriterB, table_, "c", "rival");
  };
  EXPECT_EQ(run_around(plan, insert_unseen), Outcome::kFailed);
}

}  // namespace
}  // namespace quorate::simulation
