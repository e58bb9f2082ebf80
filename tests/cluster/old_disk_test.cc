#include <csignal>
#include <future>
#include <nlohmann/json.hpp>

#include "runtime/file.h"
#include "tests/cluster/cluster_fixture.h"
#include "tests/support/wait.h"

namespace quorate {
namespace {

using testing::HasSubstr;
using Names = std::vector<std::string>;

const Names kZoneA = {"storage-1", "storage-4"};
const Names kZoneB = {"storage-2", "storage-5"};
const Names kStorageNodes = {"storage-1", "storage-2", "storage-3",
                             "storage-4", "storage-5", "storage-6"};
const Names kWriters = {"writer-1", "writer-2", "writer-3"};

class OldDiskTest : public ClusterTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterTest::SetUp());
    connect_to(0).execute_checked("CREATE TABLE parcels (id int PRIMARY KEY)");
    insert_rows(90);
  }

  // Each row is a transaction, and the writers take turns.
  void insert_rows(int row_count) {
    std::vector<SqlClient> clients;
    clients.reserve(kWriterCount);
    for (int index = 0; index < kWriterCount; ++index) {
      clients.push_back(connect_to(index));
    }
    for (int index = 0; index < row_count; ++index) {
      clients[index % kWriterCount].execute_checked(
          fmt::format("INSERT INTO parcels VALUES ({})", next_id_++));
    }
  }

  void expect_row_count(int row_count) {
    for (int index = 0; index < kWriterCount; ++index) {
      EXPECT_EQ(connect_to(index).execute("SELECT count(*) FROM parcels"),
                std::to_string(row_count));
    }
  }

  void kill_nodes(const Names& names) {
    for (const std::string& name : names) {
      EXPECT_TRUE(is_success(cluster_.kill_node(name)));
    }
  }

  void signal_nodes(const Names& names, int signal_number) {
    for (const std::string& name : names) {
      EXPECT_TRUE(is_success(cluster_.signal_node(name, signal_number)));
    }
  }

  void save_directories(const Names& names) {
    kill_nodes(names);
    for (const std::string& name : names) {
      copy(cluster_.get_directory() / name, copies_.get_path() / name,
           std::filesystem::copy_options::recursive);
    }
    EXPECT_TRUE(is_success(cluster_.start()));
  }

  // Kills the nodes. suffix selects a subdirectory.
  void restore_directories(const Names& names, const std::string& suffix = "") {
    kill_nodes(names);
    for (const std::string& name : names) {
      remove_all(cluster_.get_directory() / (name + suffix));
      rename(copies_.get_path() / (name + suffix), cluster_.get_directory() / (name + suffix));
    }
  }

  testing::AssertionResult wait_for_status(const std::string& expected) {
    return is_success(retry_until_success(std::chrono::seconds(60), [&]() -> Result<void> {
      const std::string status = TRY(cluster_.run_command("status", {}));
      if (status.find(expected) != std::string::npos) return {};
      return make_error(ErrorCode::kInternalError, "\"{}\" is not in\n{}", expected, status);
    }));
  }

  // Commits 90 more rows, and leaves them only in zone b, which is paused. Zone a has been rolled
  // back, and zone c never had them. Returns the `cluster start` that is waiting.
  std::future<Result<void>> hide_commits_in_zone_b(const Names& killed_writers) {
    save_directories(kZoneA);
    EXPECT_TRUE(is_success(cluster_.inject_fault({"partition", "storage-3,storage-6"})));
    insert_rows(90);
    kill_nodes(killed_writers);
    restore_directories(kZoneA);
    signal_nodes(kZoneB, SIGSTOP);
    std::string healed_names = "storage-3,storage-6";
    if (killed_writers.empty()) healed_names += ",writers";
    EXPECT_TRUE(is_success(cluster_.inject_fault({"heal", healed_names})));
    auto start = std::async(std::launch::async, [this] { return cluster_.start(); });
    EXPECT_TRUE(wait_for_status("A restart waits for storage-2, storage-5,"));
    return start;
  }

  // Returns the command's output if it fails, and otherwise an empty string.
  std::string force_restart(const Names& arguments) {
    const Result<std::string> output = cluster_.run_command("force-restart", arguments);
    return output ? "" : output.error()->message;
  }

 private:
  TemporaryDirectory copies_;
  int next_id_ = 0;
};

TEST_F(OldDiskTest, RestartFromOldDisksWaitsForThePausedZone) {
  auto start = hide_commits_in_zone_b(kWriters);
  EXPECT_EQ(start.wait_for(std::chrono::seconds(3)), std::future_status::timeout);
  const auto status = nlohmann::json::parse(cluster_.run_command("status", {"--json"}).value());
  EXPECT_EQ(status.at("restart_waits_for").get<Names>(), kZoneB);
  EXPECT_EQ(cluster_.get_node("writer-1").value().state, "recovering");

  signal_nodes(kZoneB, SIGCONT);
  ASSERT_TRUE(is_success(cluster_.inject_fault({"heal"})));
  ASSERT_TRUE(is_success(start.get()));
  expect_row_count(180);
}

TEST_F(OldDiskTest, ForcedRestartFencesThePausedZone) {
  EXPECT_THAT(force_restart({"--without", "storage-2", "--accept-data-loss"}),
              HasSubstr("none of the remaining nodes is waiting"));
  auto start = hide_commits_in_zone_b({});
  EXPECT_THAT(force_restart({"--without", "storage-2,storage-5,storage-3", "--accept-data-loss"}),
              HasSubstr("4 are required"));
  EXPECT_THAT(force_restart({"--without", "storage-2,storage-5"}),
              HasSubstr("can lose acknowledged commits"));
  EXPECT_TRUE(is_success(run_quorate({"cluster", "force-restart", "--cluster-file",
                                      cluster_.get_directory() / "cluster.toml", "--without",
                                      "storage-2,storage-5", "--accept-data-loss"})));
  ASSERT_TRUE(is_success(start.get()));
  expect_row_count(90);
  insert_rows(120);

  signal_nodes(kZoneB, SIGCONT);
  ASSERT_TRUE(is_success(cluster_.inject_fault({"heal"})));
  EXPECT_TRUE(wait_for_status("fenced: the disk holds later entries"));
  EXPECT_THAT(force_restart({"--without", "storage-1,storage-4", "--accept-data-loss"}),
              HasSubstr("is fenced"));
  expect_row_count(210);

  for (const std::string& name : kZoneB) {
    ASSERT_TRUE(is_success(cluster_.wipe_node(name)));
  }
  ASSERT_TRUE(is_success(cluster_.start()));
  EXPECT_TRUE(wait_for_status("16 segments with 6 of 6 replicas up"));
  EXPECT_TRUE(is_success(cluster_.run_command("verify", {})));
}

TEST_F(OldDiskTest, WalsBehindTheirPageStoresAreRefused) {
  save_directories(kStorageNodes);
  insert_rows(90);
  // This waits until every page store holds the rows.
  ASSERT_TRUE(is_success(cluster_.run_command("verify", {})));
  ASSERT_TRUE(is_success(cluster_.stop()));
  restore_directories(kStorageNodes, "/wal");

  const Result<void> start = cluster_.start();
  ASSERT_FALSE(start);
  EXPECT_THAT(start.error()->message, HasSubstr("commits are lost"));
  const std::vector<LocalCluster::Node> nodes = cluster_.get_status().value();
  for (const LocalCluster::Node& node : nodes) {
    EXPECT_EQ(node.state, "recovering") << node.name;
  }
  EXPECT_THAT(read_whole_file(cluster_.get_directory() / "logs" / "storage-1.log").value(),
              HasSubstr("commits are lost"));
}

TEST_F(OldDiskTest, OneIntactDiskIsSalvaged) {
  ASSERT_TRUE(is_success(cluster_.run_command("verify", {})));
  ASSERT_TRUE(is_success(cluster_.stop()));
  for (const std::string& name : std::span(kStorageNodes).subspan(1)) {
    ASSERT_TRUE(is_success(cluster_.wipe_node(name)));
  }
  const Result<void> start = cluster_.start();
  ASSERT_FALSE(start);
  EXPECT_THAT(start.error()->message, HasSubstr("empty or damaged disks"));

  ASSERT_EQ(force_restart({"--accept-data-loss"}), "");
  ASSERT_TRUE(is_success(cluster_.start()));
  insert_rows(3);
  expect_row_count(93);
}

}  // namespace
}  // namespace quorate
