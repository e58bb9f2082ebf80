#include "tests/cluster/cluster_fixture.h"
#include "tests/support/port_range.h"
#include "tests/support/temporary_directory.h"

namespace quorate {
namespace {

class WorkloadTest : public ClusterTest {
 protected:
  testing::AssertionResult run_briefly(std::vector<std::string> options) {
    options.insert(options.begin(), {"run", "--clients", "18", "--warmup", "0", "--seconds", "2"});
    return run_bench(options);
  }
};

TEST_F(WorkloadTest, EveryMixKeepsTheInvariantsInBothModes) {
  ASSERT_TRUE(run_bench({"load", "--scale", "1"}));
  for (const char* mix : {"freight", "regional", "hot"}) {
    for (const char* mode : {"one-shot", "interactive"}) {
      ASSERT_TRUE(run_briefly({"--mix", mix, "--mode", mode})) << mix << ", " << mode;
    }
  }
  EXPECT_TRUE(run_bench({"check"}));
}

TEST_F(WorkloadTest, EveryFeatureKeepsTheInvariants) {
  ASSERT_TRUE(
      run_bench({"load", "--scale", "1", "--with",
                 "tracking,random-index,timestamp-index,status-index,upserts,serial-keys"}));
  ASSERT_TRUE(run_briefly({"--weight", "track=20", "--routing", "random", "--region-skew", "1",
                           "--interactive-percent", "20"}));
  ASSERT_TRUE(run_briefly({"--mode", "interactive", "--set", "quorate.on_conflict=replay"}));
  ASSERT_TRUE(run_briefly({"--set", "default_transaction_isolation=serializable"}));
  ASSERT_TRUE(run_briefly({"--set", "quorate.max_retries=0", "--routing", "random"}));
  ASSERT_TRUE(run_briefly({"--bulk-update-interval", "0.5", "--bulk-update-rows", "2000"}));
  EXPECT_TRUE(run_bench({"check"}));
}

TEST_F(WorkloadTest, ApplicationMixesKeepTheInvariants) {
  ASSERT_TRUE(run_bench({"load", "--scale", "1", "--regions", "2", "--mix", "application", "--with",
                         "inserts,orm,batch-load"}));
  ASSERT_TRUE(run_briefly({"--mix", "application", "--retry", "backoff"}));
  ASSERT_TRUE(
      run_briefly({"--mix", "inserts", "--weight", "scan_own_parcel=1", "--retry", "never"}));
  ASSERT_TRUE(run_bench({"run", "--mix", "batch-load", "--clients", "3", "--warmup", "0",
                         "--seconds", "1", "--timeout-ms", "60000"}));
  EXPECT_TRUE(run_bench({"check"}));
}

TEST_F(WorkloadTest, ServicesAndHotRowsKeepTheInvariants) {
  ASSERT_TRUE(run_bench(
      {"load", "--scale", "1", "--regions", "2", "--mix", "services", "--with", "hot-rows"}));
  ASSERT_TRUE(run_briefly({"--mix", "services", "--weight", "read_last_order=10"}));
  ASSERT_TRUE(run_briefly({"--mix", "hot-rows"}));
  EXPECT_TRUE(run_bench({"check"}));
}

TEST_F(WorkloadTest, TpccKeepsItsConsistencyConditions) {
  ASSERT_TRUE(run_bench({"load", "--mix", "tpcc", "--warehouses", "1"}));
  for (const char* option : {"--isolation=repeatable-read", "--isolation=read-committed",
                             "--set=quorate.on_conflict=replay"}) {
    ASSERT_TRUE(run_bench({"run", "--mix", "tpcc", "--clients", "4", "--routing", "random",
                           "--warmup", "0", "--seconds", "1", option}))
        << option;
  }
  EXPECT_TRUE(run_bench({"check"}));
}

TEST_F(WorkloadTest, TpccAsFunctionsKeepsItsConsistencyConditions) {
  ASSERT_TRUE(run_bench({"load", "--mix", "tpcc-functions", "--warehouses", "1"}));
  ASSERT_TRUE(run_bench({"run", "--mix", "tpcc-functions", "--clients", "4", "--routing", "random",
                         "--warmup", "0", "--seconds", "2"}));
  EXPECT_TRUE(run_bench({"check"}));
}

TEST(DemoTest, PassesAndRemovesItsDirectory) {
  const PortRange ports;
  const TemporaryDirectory directory;
  const testing::AssertionResult result =
      run_to_success({"env", "TMPDIR=" + directory.get_path().string(), QUORATE_EXECUTABLE, "demo",
                      "--seconds", "4", "--scale", "1", "--clients", "24", "--writers", "3",
                      "--base-port", std::to_string(ports.get_base_port())});
  ASSERT_TRUE(result);
  EXPECT_THAT(result.message(), testing::HasSubstr("Killed writer-1"));
  EXPECT_THAT(result.message(), testing::HasSubstr("All invariants hold"));
  EXPECT_TRUE(is_empty(directory.get_path()));
}

}  // namespace
}  // namespace quorate
