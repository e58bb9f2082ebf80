#include <future>
#include <nlohmann/json.hpp>

#include "cli/cluster/cluster_directory.h"
#include "cli/cluster/daemon.h"
#include "tests/cluster/cluster_fixture.h"
#include "tests/support/wait.h"

namespace quorate {
namespace {

using testing::HasSubstr;

constexpr auto kTimeout = std::chrono::seconds(120);

class MembershipTest : public ClusterTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(is_success(cluster_.start(
        {"--writers", "3", "--storage-nodes", "7", "--replace-after-s", "5", "--tls"})));
  }

  testing::AssertionResult run_command(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {QUORATE_EXECUTABLE, "cluster"});
    arguments.insert(arguments.end(), {"--data-dir", cluster_.get_directory()});
    return run_to_success(arguments);
  }

  // Waits until every segment has six replicas up, nothing moves, and the node holds its share.
  Result<void> wait_for_replicas(const std::string& name, int min_count, int max_count) {
    return retry_until_success(kTimeout, [&]() -> Result<void> {
      const nlohmann::json status = nlohmann::json::parse(TRY(
          run_quorate({"cluster", "status", "--json", "--data-dir", cluster_.get_directory()})));
      for (const nlohmann::json& node : status["nodes"]) {
        if (node["name"] == name && node["replicas"] >= min_count &&
            node["replicas"] <= max_count && status["moves"].empty() &&
            status["segments_by_replicas_up"][kReplicaCount] == kDefaultSegmentCount) {
          return {};
        }
      }
      return make_error(ErrorCode::kInternalError, "unexpected status {}", status.dump());
    });
  }

  // Runs operate under load, then checks the data and compares the replicas. down_node stays down.
  void run_under_load(absl::FunctionRef<void()> operate, const std::string& down_node = "") {
    ASSERT_TRUE(run_bench({"load", "--scale", "1"}));
    std::atomic<bool> is_finished = false;
    std::future<void> load = std::async(std::launch::async, [&] {
      while (!is_finished) {
        EXPECT_TRUE(run_bench(
            {"run", "--clients", "12", "--warmup", "0", "--seconds", "4", "--rate", "500"}));
      }
    });
    operate();
    is_finished = true;
    load.get();
    EXPECT_TRUE(run_bench({"check"}));
    const testing::AssertionResult verification = run_command({"verify"});
    if (down_node.empty()) {
      EXPECT_TRUE(verification);
      return;
    }
    EXPECT_THAT(verification.message(), testing::AllOf(HasSubstr("segments are identical"),
                                                       HasSubstr(down_node + " is down")));
  }
};

TEST_F(MembershipTest, AddedNodeTakesOverFromARemovedOne) {
  run_under_load([&] {
    EXPECT_THAT(run_command({"remove-node", "storage-2"}).message(), HasSubstr("at least 2"));
    EXPECT_THAT(run_command({"add-node", "storage"}).message(), HasSubstr("storage-8 in zone b"));
    EXPECT_TRUE(is_success(wait_for_replicas("storage-8", 10, 11)));
    EXPECT_TRUE(run_command({"remove-node", "storage-2"}));
    EXPECT_TRUE(is_success(wait_for_replicas("storage-8", 16, 16)));
  });

  ASSERT_TRUE(is_success(cluster_.stop()));
  ASSERT_TRUE(is_success(cluster_.start()));
  EXPECT_TRUE(run_bench({"check"}));
  EXPECT_THAT(run_command({"add-node", "storage"}).message(), HasSubstr("storage-9"));
}

TEST_F(MembershipTest, DestroyedNodeIsReplacedWithoutAnOperator) {
  run_under_load(
      [&] {
        EXPECT_TRUE(is_success(cluster_.wipe_node("storage-1")));
        EXPECT_TRUE(is_success(wait_for_replicas("storage-1", 0, 0)));
      },
      "storage-1");

  ASSERT_TRUE(is_success(cluster_.start()));
  EXPECT_TRUE(is_success(wait_for_replicas("storage-1", 10, 11)));
  EXPECT_TRUE(run_command({"drain", "storage-1"}));
  EXPECT_THAT(run_command({"drain", "storage-4"}).message(), HasSubstr("at least 2"));
  EXPECT_TRUE(run_command({"drain", "storage-1", "--cancel"}));
  EXPECT_TRUE(is_success(wait_for_replicas("storage-1", 10, 11)));
  EXPECT_TRUE(run_bench({"check"}));
}

TEST_F(MembershipTest, WritersAreAddedAndRemovedWhileOthersKeepTheirConnections) {
  SqlClient client = connect_to(1);
  client.execute_checked("CREATE TABLE parcels (id integer PRIMARY KEY)");
  ASSERT_TRUE(run_command({"add-node", "writer"}));
  SqlClient added(cluster_.get_node("writer-4").value().dsn);
  added.execute_checked("INSERT INTO parcels VALUES (1)");

  ASSERT_TRUE(run_command({"remove-node", "writer-1"}));
  client.execute_checked("INSERT INTO parcels VALUES (2)");
  EXPECT_FALSE(cluster_.get_node("writer-1"));
  EXPECT_TRUE(client.wait_for_result("SELECT count(*) FROM parcels", "2"));
  EXPECT_TRUE(added.wait_for_result("SELECT count(*) FROM parcels", "2"));
}

TEST_F(MembershipTest, MovedIdentityRestoresTheQuorumWithThreeReplicasLeft) {
  const std::filesystem::path cluster_file = cluster_.get_directory() / "cluster.toml";
  const auto move_node = [&] {
    return run_to_success({QUORATE_EXECUTABLE, "cluster", "move-node", "storage-2", "--host",
                           "127.0.0.2", "--confirm-dead", "--cluster-file", cluster_file});
  };
  SqlClient client = connect_to(0);
  client.execute_checked("CREATE TABLE parcels (id integer PRIMARY KEY)");
  client.execute_checked("INSERT INTO parcels VALUES (1)");
  EXPECT_THAT(move_node().message(), HasSubstr("storage-2 is running"));
  for (const char* name : {"storage-2", "storage-3", "storage-5"}) {
    ASSERT_TRUE(is_success(cluster_.wipe_node(name)));
  }
  ASSERT_TRUE(client.wait_for_result("TABLE parcels", "ERROR 57P03"));

  ASSERT_TRUE(move_node());
  const ClusterDirectory directory(cluster_.get_directory());
  const NodeConfig node = find_node(directory.load_config().value(), "storage-2").value();
  ASSERT_TRUE(
      is_success(start_daemon({QUORATE_EXECUTABLE, "storage", "--name", node.name, "--cluster-file",
                               cluster_file, "--data-dir", directory.get_data_directory(node)},
                              directory.get_lock_file(node), directory.get_log_file(node))));

  EXPECT_TRUE(client.wait_for_result("INSERT INTO parcels VALUES (2) ON CONFLICT DO NOTHING", ""));
  EXPECT_TRUE(client.wait_for_result("SELECT count(*) FROM parcels", "2"));
  ASSERT_TRUE(is_success(cluster_.start()));
}

}  // namespace
}  // namespace quorate
