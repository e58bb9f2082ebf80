// A transaction that allocates thousands of pages commits them ahead of itself.

#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

class LargeTransactionTest : public Scenario {
 protected:
  // Three rows fill a page.
  static constexpr std::size_t kRowCount = 8000;
  static constexpr std::size_t kRowBytes = 2500;

  static TransactionPlan plan_bulk_load() {
    return {.body = [](RecordingTransaction& recording) -> Result<void> {
      Transaction& transaction = recording.get_transaction();
      const TreeId tree = TRY(transaction.create_tree());
      for (std::size_t row = 0; row < kRowCount; ++row) {
        TRY(transaction.insert(tree, fmt::format("{:08}", row),
                               fmt::format("{:{}}", row, kRowBytes)));
      }
      return recording.write_register(kX, {.row_tree = tree});
    }};
  }

  // Returns the number of intact rows in the tree that kX names.
  std::size_t count_rows(NodeId writer) {
    std::size_t row_count = 0;
    const auto scan = [&](RecordingTransaction& recording) -> Result<void> {
      row_count = 0;
      const std::optional<TreeId> tree = TRY(recording.read_register(kX))->row_tree;
      if (!tree) return {};
      const auto cursor =
          recording.get_transaction().scan(*tree, {}, ScanDirection::kForward, ReadMode::kSnapshot);
      while (TRY(cursor->advance()) &&
             cursor->get_value() == fmt::format("{:{}}", row_count, kRowBytes)) {
        ++row_count;
      }
      return {};
    };
    commit(writer, {.body = scan, .options = {.is_strong = true}});
    return row_count;
  }

  void wait_for_early_commit() {
    wait_for_message<ChosenEntry>(
        {kWriterA}, [](const ChosenEntry& chosen) { return !chosen.entry.attempts.empty(); });
  }
};

TEST_F(LargeTransactionTest, CommitsAtomicallyAcrossAReplicaRestart) {
  const TransactionRecord& load = start(kWriterA, plan_bulk_load());
  wait_for_early_commit();
  EXPECT_FALSE(load.has_ended());
  restart(select_storage({0, 1}));
  EXPECT_EQ(wait_for_outcome(load), Outcome::kCommitted);
  EXPECT_EQ(count_rows(kWriterB), kRowCount);
}

TEST_F(LargeTransactionTest, PagesOfACrashedTransactionAreNeitherVisibleNorReused) {
  start(kWriterA, plan_bulk_load());
  wait_for_early_commit();
  restart({kWriterA});
  EXPECT_EQ(count_rows(kWriterB), 0);

  commit(kWriterA, plan_bulk_load());
  EXPECT_EQ(count_rows(kWriterB), kRowCount);
}

class EarlySpillTest : public Scenario {
 protected:
  static TransactionPlan plan_put_rows(std::size_t begin_row, std::size_t end_row) {
    return {.body = [=](RecordingTransaction& transaction) -> Result<void> {
      for (std::size_t row = begin_row; row < end_row; ++row) {
        TRY(transaction.put_row(row, 2500));
      }
      return {};
    }};
  }

  static TransactionPlan plan_read_row(std::size_t row) {
    return {.body = [=](RecordingTransaction& transaction) {
      return transaction.read_row(row, ReadMode::kSnapshot);
    }};
  }

 private:
  void adjust_options(ClusterOptions& options) override { options.engine.spill_page_count = 2; }
};

TEST_F(EarlySpillTest, SearchThroughAnUndecidedLeafLinksNoSpilledPageIntoTheTree) {
  commit(kWriterA, plan_put_rows(0, 6));
  run_for(100ms);
  // Spills have priority 0, and the first attempt with another is the load itself.
  std::optional<AttemptSequence> load_sequence;
  const RuleId no_votes =
      add_rule<VoteRequest>({kWriterA}, kAnyNode, [&](const Envelope& envelope) {
        bool has_load = false;
        for_each_attempt(envelope.get_if<VoteRequest>()->attempts,
                         [&](const AttemptRecords& attempt) {
                           if (!load_sequence && attempt.priority != 0) {
                             load_sequence = attempt.sequence;
                           }
                           has_load = has_load || attempt.sequence == load_sequence;
                         });
        return !has_load;
      });
  start(kWriterA, plan_put_rows(6, 40));
  wait_until([&] { return load_sequence.has_value(); });
  start(kWriterA, plan_read_row(39));
  run_for(100ms);
  crash({kWriterA});
  remove_rule(no_votes);

  EXPECT_EQ(run(kWriterB, plan_read_row(30)), Outcome::kCommitted);
}

}  // namespace
}  // namespace quorate::simulation
