// Placements that write many leaves of one index take turns on a page that stands for all of them.

#include "base/probe.h"
#include "tests/simulation/scenarios/key_value_scenario.h"

namespace quorate::simulation {
namespace {

class BulkPlacementTest : public KeyValueScenario {
 protected:
  static constexpr std::size_t kEntriesPerBatch = 200;
  static constexpr std::size_t kBatchValueBytes = 20'000;

  void SetUp() override {
    Scenario::SetUp();
    run_loaders({kWriterA}, /*batches_per_client=*/20);
    run_for(100ms);
  }

  // Spreads its entries over the whole index.
  Result<void> write_batch(Transaction& transaction, std::size_t entry_count) {
    const std::size_t batch = batch_count_++;
    written_entry_count_ += entry_count;
    for (std::size_t index = 0; index < entry_count; ++index) {
      TRY(transaction.write_derived(get_tree(0), fmt::format("{:03}/{:04}", index, batch),
                                    std::string(kBatchValueBytes / entry_count, 'x')));
    }
    return {};
  }

  // Runs one client on each writer.
  void run_loaders(const Nodes& writers, std::size_t batches_per_client,
                   std::size_t entries_per_batch = kEntriesPerBatch) {
    std::size_t finished_count = 0;
    for (const NodeId writer : writers) {
      const auto load = [&, writer](RecordingTransaction&) -> Result<void> {
        const auto runner = get_cluster().find_writer(writer)->engine.create_runner();
        for (std::size_t count = 0; count < batches_per_client; ++count) {
          auto transaction = TRY(runner->begin({.requires_current_data = true}));
          TRY(write_batch(*transaction, entries_per_batch));
          TRY(runner->commit(std::move(transaction)));
        }
        ++finished_count;
        return {};
      };
      start(writer, make_interactive({.body = load}));
    }
    wait_until([&] { return finished_count == writers.size(); });
  }

  std::size_t count_entries() {
    std::size_t entry_count = 0;
    TransactionPlan plan = plan_one_shot([&](Transaction& transaction) -> Result<void> {
      const auto cursor =
          transaction.scan(get_tree(0), {}, ScanDirection::kForward, ReadMode::kSnapshot);
      for (entry_count = 0; TRY(cursor->advance());) {
        ++entry_count;
      }
      return {};
    });
    plan.options.is_strong = true;
    commit(kWriterC, plan);
    return entry_count;
  }

  std::size_t batch_count_ = 0;
  std::size_t written_entry_count_ = 0;
};

TEST_F(BulkPlacementTest, LoadersOnThreeWritersRarelyClaimLeavesOrRepeatAPlacement) {
  constexpr std::size_t kBatchesPerClient = 40;
  constexpr std::size_t kBatchCount = 3 * kBatchesPerClient;
  std::size_t release_count = 0;
  const RuleId counter =
      add_rule<ClaimUpdate>(kAnyNode, select_storage({0}), [&](const Envelope& envelope) {
        release_count += envelope.get_if<ClaimUpdate>()->releases.size();
        return true;
      });
  const std::uint64_t initial_placement_count = Probe::get_counts().at("txn.placed_rows");

  run_loaders({kWriterA, kWriterB, kWriterC}, kBatchesPerClient);
  remove_rule(counter);

  EXPECT_LT(release_count, 2 * kBatchCount);
  EXPECT_LT(Probe::get_counts().at("txn.placed_rows") - initial_placement_count,
            kBatchCount * 6 / 5);
  EXPECT_EQ(count_entries(), written_entry_count_);
}

TEST_F(BulkPlacementTest, PlacementsThatAreNotAtomicTakeTurnsToo) {
  const std::uint64_t initial_placement_count = Probe::get_counts().at("txn.placed_rows");

  run_loaders({kWriterA, kWriterA, kWriterB}, /*batches_per_client=*/3,
              /*entries_per_batch=*/33'000);

  EXPECT_LT(Probe::get_counts().at("txn.placed_rows") - initial_placement_count, 2 * 9);
  EXPECT_EQ(count_entries(), written_entry_count_);
}

TEST_F(BulkPlacementTest, AscendingRunsTakeNoTurnsAfterAConflict) {
  const auto get_count = [](const char* probe) { return Probe::get_counts().at(probe); };
  const std::uint64_t initial_turn_count = get_count("contention.wrote_turn_page");
  const std::uint64_t initial_loss_count = get_count("txn.re_executed");
  std::size_t finished_count = 0;
  for (const NodeId writer : {kWriterA, kWriterB}) {
    // Both runs start on the last leaf.
    const auto load = [&, writer](RecordingTransaction&) -> Result<void> {
      const auto runner = get_cluster().find_writer(writer)->engine.create_runner();
      for (std::size_t row = 0; row < 10 * kEntriesPerBatch;) {
        auto transaction = TRY(runner->begin({.requires_current_data = true}));
        do {
          TRY(transaction->write_derived(get_tree(0),
                                         fmt::format("z{}/{:06}", get_node_index(writer), row),
                                         std::string(100, 'x')));
          ++written_entry_count_;
        } while (++row % kEntriesPerBatch != 0);
        TRY(runner->commit(std::move(transaction)));
      }
      ++finished_count;
      return {};
    };
    start(writer, make_interactive({.body = load}));
  }
  wait_until([&] { return finished_count == 2; });

  EXPECT_GT(get_count("txn.re_executed"), initial_loss_count);
  EXPECT_EQ(get_count("contention.wrote_turn_page"), initial_turn_count);
  EXPECT_EQ(count_entries(), written_entry_count_);
}

TEST_F(BulkPlacementTest, LoaderCommitsBesideSmallTransactionsThatIgnoreItsTurn) {
  bool is_loading = true;
  const auto update_repeatedly = [&](RecordingTransaction&) -> Result<void> {
    const auto runner = get_cluster().find_writer(kWriterB)->engine.create_runner();
    for (std::size_t count = 0; is_loading; ++count) {
      TRY(runner->run_one_shot({}, [&](Transaction& transaction) {
        return transaction.put(get_tree(0), fmt::format("{:03}/0000", count * 7 % kEntriesPerBatch),
                               fmt::format("{:100}", count));
      }));
    }
    return {};
  };
  const TransactionRecord& updater = start(kWriterB, make_interactive({.body = update_repeatedly}));

  run_loaders({kWriterA}, /*batches_per_client=*/10);
  is_loading = false;

  EXPECT_EQ(wait_for_outcome(updater), Outcome::kCommitted);
  EXPECT_EQ(count_entries(), written_entry_count_);
}

}  // namespace
}  // namespace quorate::simulation
