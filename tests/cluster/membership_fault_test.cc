// Nodes are lost during a move, or return after their removal.

#include <csignal>

#include "cli/cluster/cluster_directory.h"
#include "cli/cluster/daemon.h"
#include "cli/cluster/membership.h"
#include "cli/cluster/status.h"
#include "node/cluster_file.h"
#include "tests/cluster/cluster_fixture.h"
#include "tests/support/wait.h"

namespace quorate {
namespace {

using testing::HasSubstr;
using Names = std::vector<std::string>;

constexpr auto kTimeout = std::chrono::seconds(120);

class MembershipFaultTest : public ClusterTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(is_success(cluster_.start({"--writers", "1"})));
    SqlClient client = connect_to(0);
    client.execute_checked("CREATE TABLE parcels (id integer PRIMARY KEY)");
    client.execute_checked("INSERT INTO parcels VALUES (1)");
    std::filesystem::copy(directory_.get_cluster_file(), images_.get_cluster_file());
  }

  void TearDown() override {
    const ClusterConfig old_config = images_.load_config().value();
    for (const NodeConfig& node : old_config.nodes) {
      if (const std::optional<pid_t> pid = images_.find_process(node)) kill(*pid, SIGKILL);
    }
    ClusterTest::TearDown();
  }

  // The nodes are down afterwards.
  void save_images(const Names& names) {
    for (const std::string& name : names) {
      ASSERT_TRUE(is_success(cluster_.kill_node(name)));
      std::filesystem::copy(directory_.get_path() / name, images_.get_path() / name,
                            std::filesystem::copy_options::recursive);
    }
  }

  void kill_nodes(const Names& names) {
    for (const std::string& name : names) {
      ASSERT_TRUE(is_success(cluster_.kill_node(name)));
    }
  }

  void wipe_nodes(const Names& names) {
    for (const std::string& name : names) {
      ASSERT_TRUE(is_success(cluster_.wipe_node(name)));
    }
  }

  // Starts the nodes with the cluster file and the data directories in directory.
  static void start_nodes(const ClusterDirectory& directory, const Names& names) {
    for (const std::string& name : names) {
      const NodeConfig node = find_node(directory.load_config().value(), name).value();
      std::filesystem::create_directories(directory.get_lock_file(node).parent_path());
      std::filesystem::create_directories(directory.get_log_file(node).parent_path());
      ASSERT_TRUE(
          is_success(start_daemon({QUORATE_EXECUTABLE, std::string(get_role_name(node.role)),
                                   "--name", name, "--cluster-file", directory.get_cluster_file(),
                                   "--data-dir", directory.get_data_directory(node)},
                                  directory.get_lock_file(node), directory.get_log_file(node))));
    }
  }

  // Waits until the process that was started from the image of name reports that it is excluded.
  Result<void> wait_for_exclusion(const std::string& name, std::string_view expected_detail) {
    const ClusterConfig config = TRY(images_.load_config());
    const ControlCall call{.node = TRY(find_node(config, name))};
    return retry_until_success(kTimeout, [&]() -> Result<void> {
      const std::vector<Result<NodeReport>> reports = TRY(call_nodes(config, {call}, kTimeout));
      const Result<NodeReport>& report = reports.front();
      if (report && !report->is_ready && report->detail.find(expected_detail) != std::string::npos)
        return {};
      return make_error(ErrorCode::kInternalError, "{} reports \"{}\"", name,
                        report ? report->detail : report.error()->message);
    });
  }

  Result<void> wait_for_membership(absl::FunctionRef<bool(const Membership&)> is_expected) {
    return retry_until_success(kTimeout, [&]() -> Result<void> {
      if (is_expected(TRY(query_nodes(TRY(directory_.load_config()))).membership)) return {};
      return make_error(ErrorCode::kInternalError, "the membership is not the expected one");
    });
  }

  // Returns when a learner has just replaced storage-1. Delays keep it from taking over at once.
  Result<void> start_promotion() {
    TRY(cluster_.run_command("add-node", {"storage", "--zone", "a"}));
    const ClusterConfig config = TRY(directory_.load_config());
    const NodeConfig source = TRY(find_node(config, "storage-1"));
    const auto count_replicas = [&](const Membership& membership) -> std::size_t {
      return std::ranges::count_if(membership.groups, [&](const ReplicaGroup& group) {
        return std::ranges::count(group.replicas, source.id, &Assignment::node) > 0;
      });
    };
    std::size_t initial_count = 0;
    TRY(wait_for_membership([&](const Membership& membership) {
      initial_count = count_replicas(membership);
      return membership.count_groups(source.id) < kDefaultSegmentCount;
    }));
    TRY(cluster_.inject_fault(
        {"delay", "storage-4,storage-7", "--peers", "storage", "--ms", "200"}));
    TRY(set_node_draining(config, source, true));
    return wait_for_membership(
        [&](const Membership& membership) { return count_replicas(membership) < initial_count; });
  }

  void expect_recovery(const std::string& expected_row_count) {
    ASSERT_TRUE(is_success(cluster_.start()));
    SqlClient client = connect_to(0);
    EXPECT_TRUE(client.wait_for_result("SELECT count(*) FROM parcels", expected_row_count));
    EXPECT_TRUE(
        client.wait_for_result("INSERT INTO parcels VALUES (9) ON CONFLICT DO NOTHING", ""));
  }

  ClusterDirectory directory_{cluster_.get_directory()};
  TemporaryDirectory image_directory_;
  // The initial cluster file, and old copies of data directories.
  ClusterDirectory images_{image_directory_.get_path()};
};

TEST_F(MembershipFaultTest, ZoneAndOneReplicaAreLostDuringAPromotion) {
  ASSERT_TRUE(is_success(start_promotion()));
  wipe_nodes({"writer-1", "storage-2", "storage-5", "storage-3"});
  ASSERT_TRUE(is_success(cluster_.inject_fault({"heal", "storage-4,storage-7"})));
  expect_recovery("1");
}

TEST_F(MembershipFaultTest, CommitsContinueAfterTwoNodesDieDuringAPromotion) {
  SqlClient client = connect_to(0);
  ASSERT_TRUE(is_success(start_promotion()));
  kill_nodes({"storage-2", "storage-5"});
  ASSERT_TRUE(is_success(cluster_.inject_fault({"heal", "storage-4,storage-7"})));
  EXPECT_TRUE(client.wait_for_result("INSERT INTO parcels VALUES (2) ON CONFLICT DO NOTHING", ""));
  expect_recovery("2");
}

TEST_F(MembershipFaultTest, ImagesOfRemovedNodesFormNoQuorumWithEmptyMembers) {
  const Names removed = {"storage-1", "storage-2", "storage-3"};
  const Names wiped = {"writer-1", "storage-4", "storage-5", "storage-6"};
  save_images(removed);
  ASSERT_TRUE(is_success(cluster_.start()));
  for (const char* zone : {"a", "b", "c"}) {
    ASSERT_TRUE(is_success(cluster_.run_command("add-node", {"storage", "--zone", zone})));
  }
  const ClusterConfig config = directory_.load_config().value();
  ASSERT_TRUE(is_success(wait_for_membership([&](const Membership& membership) {
    return membership.members.size() == config.nodes.size();
  })));
  for (const std::string& name : removed) {
    ASSERT_TRUE(is_success(set_node_draining(config, find_node(config, name).value(), true)));
  }
  for (const std::string& name : removed) {
    ASSERT_TRUE(is_success(cluster_.run_command("remove-node", {name})));
  }
  connect_to(0).execute_checked("INSERT INTO parcels VALUES (2)");

  kill_nodes({"storage-7", "storage-8", "storage-9"});
  wipe_nodes(wiped);
  start_nodes(images_, removed);
  start_nodes(directory_, wiped);
  for (const std::string& name : removed) {
    ASSERT_TRUE(is_success(wait_for_exclusion(name, "was removed")));
  }
  EXPECT_EQ(query_nodes(directory_.load_config().value())->membership.version, 0);
  expect_recovery("2");
}

TEST_F(MembershipFaultTest, NodeThatWasDeclaredDeadTakesNoPartAgain) {
  const auto run_image = [&](const ClusterDirectory& configuration) {
    return run_to_success({"timeout", "60", QUORATE_EXECUTABLE, "storage", "--name", "storage-2",
                           "--cluster-file", configuration.get_cluster_file(), "--data-dir",
                           images_.get_path() / "storage-2"});
  };
  save_images({"storage-2"});
  wipe_nodes({"storage-2"});
  ASSERT_TRUE(
      is_success(run_quorate({"cluster", "move-node", "storage-2", "--host", "127.0.0.2",
                              "--confirm-dead", "--cluster-file", directory_.get_cluster_file()})));
  EXPECT_THAT(run_image(directory_).message(), HasSubstr("belongs to"));

  start_nodes(images_, {"storage-2"});
  EXPECT_TRUE(is_success(wait_for_exclusion("storage-2", "was declared dead")));
  expect_recovery("1");
}

}  // namespace
}  // namespace quorate
