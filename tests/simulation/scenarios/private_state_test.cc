// A rollback restores all private state of a transaction, and nothing else can reach that state.

#include "tests/simulation/scenarios/runner_scenario.h"
#include "txn/rows/row_transaction.h"

namespace quorate::simulation {
namespace {

class PrivateStateTest : public RunnerScenario {
 protected:
  static constexpr std::size_t kRowCount = 300;

  void adjust_options(ClusterOptions& options) override {
    options.engine.cache_bytes = 16 * kPageBytes;
    options.engine.merge_delay = 100ms;
    options.engine.spill_page_count = 16;
  }

  static Error make_cancellation() {
    return make_error(ErrorCode::kQueryCanceled, "cancelled").value();
  }
};

TEST_F(PrivateStateTest, MergesDoNotChangeTheSpilledPagesOfANewTree) {
  TreeId tree = PageId::kNone;
  EXPECT_EQ(run(kWriterA, plan_interactive([&](Transaction& transaction) -> Result<void> {
                  tree = TRY(transaction.create_tree());
                  TRY(put_rows(transaction, tree, kRowCount));
                  for (std::size_t row = 0; row < kRowCount; ++row) {
                    TRY(transaction.write_derived(
                        tree, format_key(row), row % 3 == 0 ? std::optional("old") : std::nullopt));
                  }
                  EXPECT_EQ(TRY(count_entries(transaction, tree)), kRowCount / 3);
                  // Spills the remaining pages of tree.
                  TRY(put_rows(transaction, get_tree(0), kRowCount));
                  TRY(transaction.put(tree, format_key(3), "new"));
                  sleep_fiber(3s);
                  EXPECT_EQ(TRY(read_key(transaction, tree, format_key(0))), "old");
                  EXPECT_EQ(TRY(read_key(transaction, tree, format_key(3))), "new");
                  return {};
                })),
            Outcome::kCommitted);
  EXPECT_EQ(read_committed_key(kWriterB, tree, format_key(3)), "new");
  commit(kWriterA,
         plan_one_shot([&](Transaction& transaction) { return transaction.drop_tree(tree); }));
}

TEST_F(PrivateStateTest, ReadCommittedDoesNotConflictWithItsSpilledPages) {
  TransactionPlan plan = plan_interactive([&](Transaction& transaction) -> Result<void> {
    TRY(transaction.begin_statement(StatementKind::kWrite));
    const TreeId tree = TRY(transaction.create_tree());
    TRY(put_rows(transaction, tree, kRowCount));
    TRY(transaction.begin_statement(StatementKind::kWrite));
    TRY(put_rows(transaction, tree, kRowCount));
    TRY(transaction.confirm_statement());
    return transaction.drop_tree(tree);
  });
  plan.options.is_read_committed = true;
  EXPECT_EQ(run(kWriterA, plan), Outcome::kCommitted);
}

TEST_F(PrivateStateTest, RollbackDiscardsTheSeparatorsOfAnInterruptedWrite) {
  run_script([&](TransactionRunner& runner) -> Result<void> {
    std::unique_ptr<Transaction> transaction = TRY(runner.begin({}));
    const TreeId tree = TRY(transaction->create_tree());
    TRY(put_rows(*transaction, tree, kRowCount));
    for (Duration delay = 1us; delay < 50ms; delay += delay / 2 + 1us) {
      // The first leaf is then the only one that needs no fetch.
      TRY(transaction->put(tree, format_key(0), kLargeValue));
      const SavepointId savepoint = transaction->create_savepoint();
      RowBuffer writes;
      for (std::size_t row = 0; row < kRowCount; row += 5) {
        writes.add_write(tree, format_key(row) + "+", kLargeValue);
      }
      get_cluster().find_writer(kWriterA)->loop.schedule(
          delay, [&] { runner.set_interrupt(make_cancellation()); });
      static_cast<void>(
          dynamic_cast<RowTransaction&>(*transaction)
              .get_pages()
              .apply_sorted_writes(writes.list_last_writes(),
                                   [](const RowBuffer::Write&) { return Result<void>(); }));
      sleep_fiber(delay + 1ms);
      runner.set_interrupt(std::nullopt);
      transaction->roll_back_to(savepoint);
      TRY(transaction->put(tree, format_key(0), kLargeValue));
      EXPECT_EQ(TRY(count_entries(*transaction, tree, ScanDirection::kBackward)), kRowCount);
    }
    TRY(transaction->drop_tree(tree));
    return runner.commit(std::move(transaction));
  });
}

TEST_F(PrivateStateTest, InterruptedMoveToPagesKeepsTheBufferedWrites) {
  const TreeId tree = get_tree(0);
  run_script([&](TransactionRunner& runner) -> Result<void> {
    std::unique_ptr<Transaction> transaction = TRY(runner.begin({.requires_current_data = true}));
    TRY(put_rows(*transaction, tree, kRowCount / 2));
    const SavepointId savepoint = transaction->create_savepoint();
    TRY(put_rows(*transaction, tree, kRowCount));
    get_cluster().find_writer(kWriterA)->loop.schedule(
        3ms, [&] { runner.set_interrupt(make_cancellation()); });
    EXPECT_FALSE(transaction->create_tree());
    runner.set_interrupt(std::nullopt);
    transaction->roll_back_to(savepoint);
    EXPECT_EQ(TRY(count_entries(*transaction, tree)), kRowCount / 2);
    TRY(transaction->drop_tree(TRY(transaction->create_tree())));
    EXPECT_EQ(TRY(count_entries(*transaction, tree)), kRowCount / 2);
    return runner.commit(std::move(transaction));
  });
  EXPECT_EQ(read_committed_key(kWriterB, tree, format_key(0)), kLargeValue);
  EXPECT_EQ(read_committed_key(kWriterB, tree, format_key(kRowCount / 2)), "absent");
}

// The parameter says whether each savepoint is released.
class SavepointSpillTest : public PrivateStateTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Release, SavepointSpillTest, testing::Bool());

TEST_P(SavepointSpillTest, PagesOfEarlierSavepointsAreSpilled) {
  const TreeId tree = get_tree(0);
  std::size_t max_entry_bytes = 0;
  const RuleId rule = add_rule<AppendRequest>({kWriterA}, kAnyNode, [&](const Envelope& envelope) {
    max_entry_bytes =
        std::max(max_entry_bytes, envelope.get_if<AppendRequest>()->entry.attempts.size());
    return true;
  });
  commit(kWriterA, make_interactive({.body = [&](RecordingTransaction& recording) -> Result<void> {
           Transaction& transaction = recording.get_transaction();
           for (std::size_t row = 0; row < 2 * kRowCount; ++row) {
             const SavepointId savepoint = transaction.create_savepoint();
             TRY(transaction.put(tree, format_key(row), kLargeValue));
             if (row % 2 == 1) transaction.roll_back_to(savepoint);
             if (GetParam()) transaction.release_savepoint(savepoint);
           }
           return {};
         }}));
  run_for(3s);
  remove_rule(rule);
  EXPECT_LT(max_entry_bytes, kRowCount * kLargeValue.size() / 3);
  commit(kWriterB, plan_one_shot([&](Transaction& transaction) -> Result<void> {
           EXPECT_EQ(TRY(count_entries(transaction, tree)), kRowCount);
           return {};
         }));
}

TEST(WriteBufferTest, ReleasedSavepointsKeepOneCopyOfAPage) {
  WriteBuffer buffer;
  const PageId page{1};
  const auto insert_entry = [&] {
    buffer.add_to_write_set(page, {.id = page, .image = create_empty_page()}, /*is_private=*/false);
    buffer.edit_page(page).apply(InsertEntry{.key = "key"});
  };
  insert_entry();
  const SavepointId outer_savepoint = buffer.create_savepoint();
  for (int count = 0; count < 100; ++count) {
    const SavepointId savepoint = buffer.create_savepoint();
    insert_entry();
    buffer.release_savepoint(savepoint);
  }
  EXPECT_EQ(buffer.get_page_count(), 2);
  buffer.roll_back_to(outer_savepoint);
  EXPECT_EQ(buffer.find_access(page)->image->get_entry_count(), 1);
}

TEST_F(PrivateStateTest, RollbackEndsTheIsolationOfAKey) {
  const TreeId tree = get_tree(0);
  commit_key(kWriterA, tree, "a", "initial");
  const TransactionPlan plan = plan_interactive([&](Transaction& transaction) -> Result<void> {
    const SavepointId savepoint = transaction.create_savepoint();
    TRY(isolate_key(transaction, tree, "a"));
    transaction.roll_back_to(savepoint);
    return transaction.put(tree, "a", "value");
  });
  EXPECT_EQ(run_around(plan, [&] { commit_key(kWriterB, tree, "b", "value"); }), Outcome::kFailed);
}

}  // namespace
}  // namespace quorate::simulation
