// Page stores that are damaged, or that lose values without an error (D1 to D5).

#include "base/codec.h"
#include "page/redo.h"
#include "storage/pages/page_keys.h"
#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

constexpr NodeId kVictim = get_storage_id(0);

class PageDamageTest : public Scenario {
 protected:
  static constexpr std::size_t kRowCount = 30;

  // Leaves kX at 1 and ten leaves of rows, in the page stores only.
  void SetUp() override {
    Scenario::SetUp();
    const auto insert_rows = [](RecordingTransaction& transaction) -> Result<void> {
      for (std::size_t row = 0; row < kRowCount; ++row) {
        TRY(transaction.insert_row(row, /*value_bytes=*/2500));
      }
      return {};
    };
    commit(kWriterA, {.body = insert_rows});
    increment_and_checkpoint();
    for (const auto& [key, entry] : get_image(kVictim).store_entries) {
      if (key.front() == static_cast<char>(KeyKind::kPage) &&
          is_allocated_page(parse_store_key(key).value())) {
        leaf_keys_.push_back(key);
      }
    }
  }

  void increment_and_checkpoint() {
    // The second checkpoint drops the redo of the first from memory.
    for (const RegisterId id : {kX, kZ}) {
      commit(kWriterA, plan_increment({id}));
      run_for(1s);
    }
  }

  DeviceImage& get_image(NodeId node) { return get_cluster().get_device(node).image; }
  const Nodes& get_all_storage() { return get_cluster().get_storage_nodes(); }

  // Reads every row through the empty cache of writer C. The history checker verifies the rows.
  const TransactionRecord& scan_rows() {
    const auto scan = [](RecordingTransaction& transaction) -> Result<void> {
      std::size_t row_count = 0;
      TRY(transaction.scan_rows(0, kRowCount, ScanDirection::kForward, ReadMode::kSnapshot,
                                [&](std::size_t /*row*/) { return ++row_count > 0; }));
      EXPECT_EQ(row_count, kRowCount);
      return {};
    };
    restart({kWriterC});
    wait_until_ready({kWriterC});
    const TransactionRecord& transaction = start(kWriterC, {.body = scan, .is_one_shot = false});
    wait_for_outcome(transaction);
    return transaction;
  }

  Outcome scan_rows_from_replica(NodeId replica) {
    const RuleId rule = drop<PageRequest>({kWriterC}, get_other_storage({replica}));
    const Outcome outcome = scan_rows().outcome;
    remove_rule(rule);
    return outcome;
  }

  const std::string counter_key_ = make_store_key(KeyKind::kPage, get_initial_tree(0, kX));
  std::vector<std::string> leaf_keys_;
};

TEST_F(PageDamageTest, EachPageNeedsOnlyOneIntactReplica) {
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    for (const NodeId node : get_other_storage({get_storage_id(index)})) {
      get_image(node).corrupt_keys.insert(leaf_keys_.at(index));
    }
  }
  EXPECT_EQ(scan_rows().outcome, Outcome::kCommitted);

  run_for(1s);
  wait_until_ready(get_all_storage());
  for (const NodeId node : get_all_storage()) {
    EXPECT_EQ(scan_rows_from_replica(node), Outcome::kCommitted);
    EXPECT_TRUE(get_image(node).lost_keys.empty());
  }
}

TEST_F(PageDamageTest, LostPageIsRefusedAcrossRestartsWhileOthersAreServed) {
  const RuleId no_repair = drop<CopyPagesRequest>({kVictim}, kAnyNode);
  crash({kVictim});
  erase_directory(kVictim);
  get_image(kVictim).store_entries.erase(counter_key_);
  get_image(kVictim).corrupt_keys.insert(counter_key_);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart({kVictim});
    const RuleId no_comparison = drop<PageComparison>(kAnyNode, kAnyNode);
    EXPECT_EQ(read_from_replica(kVictim, kX), std::nullopt);
    EXPECT_EQ(scan_rows_from_replica(kVictim), Outcome::kCommitted);
    EXPECT_FALSE(get_storage_status(kVictim).is_ready);
    remove_rule(no_comparison);
  }
  remove_rule(no_repair);
  wait_until_ready({kVictim});
  EXPECT_EQ(read_from_replica(kVictim, kX), 1);
}

TEST_F(PageDamageTest, ReplicaThatIsBehindDoesNotCompleteARepair) {
  constexpr NodeId kSource = get_storage_id(1);
  const DeviceImage old_image = get_image(kSource);
  increment_and_checkpoint();
  drop<PageComparison>(kAnyNode, kAnyNode);
  drop<CheckpointReport>({kSource}, {kVictim});
  drop<CopyPagesRequest>(kAnyNode, get_other_storage({kSource}));
  crash({kSource});
  get_image(kSource) = old_image;
  restart({kSource});

  erase_directory(kVictim);
  get_image(kVictim).store_entries[counter_key_] = old_image.store_entries.at(counter_key_);
  get_image(kVictim).corrupt_keys.insert(counter_key_);
  wait_for_message<CopyPagesReply>({kSource});

  EXPECT_EQ(read_from_replica(kVictim, kX), std::nullopt);
}

TEST_F(PageDamageTest, ReplicasWithTheSameDamageDoNotRepairEachOther) {
  const Nodes victims = select_storage({0, 1});
  drop<PageComparison>(kAnyNode, kAnyNode);
  drop<CopyPagesRequest>(kAnyNode, get_other_storage(victims));
  crash(victims);
  for (const NodeId node : victims) {
    erase_directory(node);
    get_image(node).store_entries.erase(counter_key_);
    get_image(node).corrupt_keys.insert(counter_key_);
  }
  restart(victims);

  EXPECT_EQ(read_from_replica(kVictim, kX), std::nullopt);
}

TEST_F(PageDamageTest, OmittedPageOrNewestVersionIsFoundByTheRead) {
  drop<PageComparison>(kAnyNode, kAnyNode);
  auto& entries = get_image(kVictim).store_entries;
  const DeviceImage::StoreEntry old_entry = entries.at(counter_key_);
  increment_and_checkpoint();

  entries[counter_key_] = old_entry;
  EXPECT_EQ(read_from_replica(kVictim, kX), 2);
  entries.erase(counter_key_);
  EXPECT_EQ(read_from_replica(kVictim, kX), 2);
  entries[counter_key_] = {.values = {"\xff"}};
  EXPECT_EQ(read_from_replica(kVictim, kX), 2);
}

TEST_F(PageDamageTest, OmittedVersionIsFoundThoughItIsNewerThanTheCachedDirectory) {
  drop<PageComparison>(kAnyNode, kAnyNode);
  ASSERT_EQ(read_from_replica(kVictim, kX), 1);
  auto& entries = get_image(kVictim).store_entries;
  const DeviceImage::StoreEntry old_entry = entries.at(counter_key_);
  increment_and_checkpoint();
  restart({kWriterC});
  wait_until_ready({kWriterC});

  // The read follows at once, before the scrubber can find the loss.
  entries[counter_key_] = old_entry;
  drop<PageRequest>({kWriterC}, get_other_storage({kVictim}));
  EXPECT_EQ(read_number(kWriterC, kX), 2);
}

TEST_F(PageDamageTest, GapInAHistoryIsFoundWithoutTheDirectory) {
  drop<PageComparison>(kAnyNode, kAnyNode);
  erase_directory(kVictim);
  get_image(kVictim).store_entries.erase(counter_key_);
  increment_and_checkpoint();

  EXPECT_EQ(read_from_replica(kVictim, kX), 2);
}

TEST_F(PageDamageTest, CopyFromASourceThatOmitsAPageIsNotComplete) {
  constexpr NodeId kWiped = get_storage_id(1);
  const RuleId rule = drop<CopyPagesRequest>(kAnyNode, get_other_storage({kVictim}));
  drop<PageComparison>(kAnyNode, kAnyNode);
  get_image(kVictim).store_entries.erase(leaf_keys_.back());
  wipe({kWiped});
  restart({kWiped});
  run_for(15s);
  EXPECT_GT(get_storage_status(kWiped).copied_bytes, 0);
  EXPECT_FALSE(get_storage_status(kWiped).is_ready);

  remove_rule(rule);
  wait_until_ready({kWiped});
  EXPECT_EQ(scan_rows_from_replica(kWiped), Outcome::kCommitted);
}

TEST_F(PageDamageTest, ReplicaServesNothingOfASegmentThatItIsCopying) {
  drop<CopyPagesRequest>({kVictim}, kAnyNode);
  wipe({kVictim});
  restart({kVictim});

  EXPECT_EQ(read_from_replica(kVictim, kX), std::nullopt);
}

TEST_F(PageDamageTest, ScrubberRebuildsTheDirectory) {
  drop<PageComparison>(kAnyNode, kAnyNode);
  erase_directory(kVictim);
  run_for(2s);
  get_image(kVictim).store_entries.erase(counter_key_);

  EXPECT_EQ(read_from_replica(kVictim, kX), 1);
}

TEST_F(PageDamageTest, ComparisonFindsALossThatLeftNoLocalEvidence) {
  const DeviceImage::StoreEntry old_entry = get_image(kVictim).store_entries.at(counter_key_);
  increment_and_checkpoint();
  const Nodes victims = select_storage({0, 1, 2});
  for (const NodeId node : victims) {
    erase_directory(node);
    get_image(node).store_entries[counter_key_] = old_entry;
  }
  run_for(5s);

  for (const NodeId node : victims) {
    EXPECT_EQ(read_from_replica(node, kX), 2);
  }
}

// Replicas serve wrong pages here, which the final checks would report.
class UndetectedPageLossTest : public PageDamageTest {
 protected:
  void TearDown() override {}

  // Returns the other three replicas.
  Nodes erase_leaf_from_three_replicas() {
    drop<PageComparison>(kAnyNode, kAnyNode);
    const Nodes victims = select_storage({0, 1, 2});
    for (const NodeId node : victims) {
      erase_directory(node);
      get_image(node).store_entries.erase(leaf_keys_.front());
    }
    return get_other_storage(victims);
  }
};

TEST_F(UndetectedPageLossTest, WriterAsksOtherReplicasForAnAbsentPage) {
  delay<PageReply>(erase_leaf_from_three_replicas(), {kWriterC}, 200ms);

  EXPECT_EQ(scan_rows().outcome, Outcome::kCommitted);
}

TEST_F(UndetectedPageLossTest, WriterWaitsForAFourthReplyAboutAnAbsentPage) {
  const Nodes intact_nodes = erase_leaf_from_three_replicas();
  const Time end_time = get_time() + 3s;
  add_rule<PageReply>(intact_nodes, {kWriterC},
                      [this, end_time](const Envelope&) { return get_time() >= end_time; });

  EXPECT_EQ(scan_rows().outcome, Outcome::kCommitted);
}

TEST_F(UndetectedPageLossTest, PageThatEveryReplicaLacksIsAnErrorAndNotAnEmptyLeaf) {
  for (const NodeId node : get_all_storage()) {
    erase_directory(node);
    get_image(node).store_entries.erase(leaf_keys_.back());
  }
  EXPECT_EQ(scan_rows().error_code, ErrorCode::kDataCorrupted);
}

TEST_F(PageDamageTest, RedoThatDoesNotApplyFailsOnlyItsPage) {
  const std::string redo = encode(PageOperation(EraseEntry{.index = 1000}));
  const std::string revision = encode(PageRevision{.version = 2, .redo = redo});
  const DeviceImage::StoreEntry intact = get_image(kVictim).store_entries.at(counter_key_);
  for (const NodeId node : get_all_storage()) {
    get_image(node).store_entries.at(counter_key_).values.back() += revision;
  }
  restart({kWriterC});
  wait_until_ready({kWriterC});
  const TransactionRecord& increment = start(kWriterC, plan_increment({kX}));
  wait_for_outcome(increment);
  EXPECT_EQ(increment.error_code, ErrorCode::kDataCorrupted);
  EXPECT_EQ(scan_rows().outcome, Outcome::kCommitted);
  EXPECT_TRUE(get_cluster().is_healthy());

  for (const NodeId node : get_all_storage()) {
    erase_directory(node);
    get_image(node).store_entries[counter_key_] = intact;
  }
}

TEST_F(PageDamageTest, CheckpointThatDoesNotDecodeLeavesTheStoreUntouched) {
  const std::string key(kCheckpointKey);
  crash(get_all_storage());
  for (const NodeId node : get_all_storage()) {
    get_image(node).store_entries.at(key).values.back() += 'x';
  }
  restart(get_all_storage());
  run_for(5s);

  for (const NodeId node : get_all_storage()) {
    EXPECT_FALSE(get_storage_status(node).page_store_error.empty());
    get_image(node).store_entries.at(key).values.back().pop_back();
  }
  wait_until_ready(get_all_storage());
  EXPECT_EQ(scan_rows().outcome, Outcome::kCommitted);
}

}  // namespace
}  // namespace quorate::simulation
