// The comparison of the page stores at the first start after an upgrade (E5).

#include "storage/pages/page_keys.h"
#include "tests/simulation/scenarios/scenario.h"

namespace quorate::simulation {
namespace {

constexpr NodeId kForeignNode = get_storage_id(0);

class UnverifiedPagesTest : public Scenario {
 protected:
  void adjust_options(ClusterOptions& options) override {
    options.storage.has_unverified_pages = true;
  }

  // Gives the page of kZ, which follows that of kX, another origin on kForeignNode.
  void SetUp() override {
    Scenario::SetUp();
    commit(kWriterA, plan_increment({kX, kZ}));
    run_for(5s);
    crash({kForeignNode});
    const std::string key = make_store_key(KeyKind::kPage, get_initial_tree(0, kZ));
    auto& values = get_cluster().get_device(kForeignNode).image.store_entries.at(key).values;
    PageRevision revision = decode<PageRevision>(values.at(0)).value();
    revision.origin.index = 1;
    values = {encode(revision)};
    restart({kForeignNode});
    run_for(5s);
  }

  void TearDown() override {
    wipe({kForeignNode});
    Scenario::TearDown();
  }
};

TEST_F(UnverifiedPagesTest, ForeignPagesAreNeitherServedNorCopied) {
  EXPECT_FALSE(get_storage_status(kForeignNode).is_serving_pages);
  EXPECT_EQ(get_storage_status(kForeignNode).nodes_with_other_pages.count(), kReplicaCount - 1);
  EXPECT_EQ(read_from_replica(kForeignNode, kZ), std::nullopt);
  wait_for_message<CheckpointReport>({kForeignNode}, [](const CheckpointReport& report) {
    return !report.incomplete_segments.empty() && report.incomplete_segments[0].held == Snapshot();
  });
}

class StepwisePageComparisonTest : public UnverifiedPagesTest {
  void adjust_options(ClusterOptions& options) override {
    UnverifiedPagesTest::adjust_options(options);
    options.storage.comparison_step_bytes = 16;
  }
};

TEST_F(StepwisePageComparisonTest, ForeignPageBeyondTheFirstStepIsNotServed) {
  EXPECT_FALSE(get_storage_status(kForeignNode).is_serving_pages);
  EXPECT_EQ(get_storage_status(kForeignNode).nodes_with_other_pages.count(), kReplicaCount - 1);
}

}  // namespace
}  // namespace quorate::simulation
