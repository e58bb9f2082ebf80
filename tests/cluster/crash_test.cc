#include <csignal>
#include <future>

#include "tests/cluster/cluster_fixture.h"

namespace quorate {
namespace {

class CrashTest : public ClusterTest {
 protected:
  // Loads the freight workload and returns once a run of it has committed something.
  void start_load(const std::string& timeout_ms = "5000") {
    ASSERT_TRUE(run_bench({"load", "--scale", "1"}));
    load_ = std::async(std::launch::async, [this, timeout_ms] {
      return run_bench({"run", "--clients", "24", "--warmup", "0", "--seconds", "5", "--weight",
                        "hot=5", "--interactive-percent", "20", "--timeout-ms", timeout_ms});
    });
    SqlClient client = connect_to(0);
    ASSERT_TRUE(client.wait_for_result("SELECT count(*) > 100 FROM scan_events", "t"));
  }

  // Requires that the run had to fail over, and that it resolved every unknown outcome, so that
  // the check compares exact counts.
  void check_after_load() {
    const testing::AssertionResult run = load_.get();
    ASSERT_TRUE(run);
    EXPECT_THAT(run.message(), testing::HasSubstr("SQLSTATE 08006"));
    EXPECT_THAT(run.message(), testing::Not(testing::ContainsRegex("\"unresolved\":[1-9]")));
    EXPECT_TRUE(run_bench({"check"}));
  }

  std::future<testing::AssertionResult> load_;
};

TEST_F(CrashTest, AcknowledgedCommitsSurviveSigkillOfEveryProcess) {
  ASSERT_NO_FATAL_FAILURE(start_load());
  const std::vector<LocalCluster::Node> nodes = cluster_.get_status().value();
  for (const LocalCluster::Node& node : nodes) {
    ASSERT_EQ(kill(*node.pid, SIGKILL), 0);
  }
  for (const LocalCluster::Node& node : nodes) {
    ASSERT_TRUE(is_success(cluster_.kill_node(node.name)));
  }
  ASSERT_TRUE(is_success(cluster_.start()));
  check_after_load();
}

TEST_F(CrashTest, AcknowledgedCommitsSurviveStopAndStart) {
  ASSERT_NO_FATAL_FAILURE(start_load());
  ASSERT_TRUE(is_success(cluster_.stop()));
  ASSERT_TRUE(is_success(cluster_.start()));
  check_after_load();
}

TEST_F(CrashTest, ClientDeadlineMovesClientsOffASilentWriter) {
  ASSERT_NO_FATAL_FAILURE(start_load("1000"));
  ASSERT_TRUE(is_success(cluster_.signal_node("writer-1", SIGSTOP)));
  load_.wait();
  // The writer now reads the requests that its former clients have since sent elsewhere.
  ASSERT_TRUE(is_success(cluster_.signal_node("writer-1", SIGCONT)));
  ASSERT_TRUE(is_success(cluster_.start()));
  check_after_load();
}

}  // namespace
}  // namespace quorate
