#include <fcntl.h>

#include <csignal>
#include <future>

#include "tests/cluster/cluster_fixture.h"
#include "tests/support/wait.h"

namespace quorate {
namespace {

Result<void> damage_tables(const std::filesystem::path& data_directory) {
  std::error_code ignored_error;
  for (const auto& file :
       std::filesystem::directory_iterator(data_directory / "pages", ignored_error)) {
    if (file.path().extension() != ".sst") continue;
    TRY(write_at_offset(TRY(open_file(file, O_WRONLY)), file, 20, "damage"));
  }
  return {};
}

class RollingRestartTest : public ClusterTest {
 protected:
  static constexpr auto kTimeout = std::chrono::seconds(60);

  // Sends SIGTERM and waits until the process has exited.
  Result<void> stop_node(const std::string& name) {
    TRY(cluster_.signal_node(name, SIGTERM));
    return retry_until_success(kTimeout, [&]() -> Result<void> {
      if (!TRY(cluster_.get_node(name)).pid) return {};
      return make_error(ErrorCode::kInternalError, "{} is still running", name);
    });
  }

  Result<void> restart_node(const std::string& name) {
    TRY(stop_node(name));
    TRY(cluster_.start());
    return wait_until_up(name);
  }

  Result<void> wait_until_up(const std::string& name) {
    return retry_until_success(kTimeout, [&]() -> Result<void> {
      if (TRY(cluster_.get_node(name)).state == "up") return {};
      return make_error(ErrorCode::kInternalError, "{} is not up", name);
    });
  }

  testing::AssertionResult run_verify() {
    return run_to_success(
        {QUORATE_EXECUTABLE, "cluster", "verify", "--data-dir", cluster_.get_directory()});
  }
};

TEST_F(RollingRestartTest, LosesNothingAndLeavesIdenticalReplicas) {
  ASSERT_TRUE(run_bench({"load", "--scale", "1", "--with", "random-index"}));
  // Runs follow each other, so that the load outlasts the restarts on a machine of any speed.
  std::atomic<bool> is_finished = false;
  std::future<void> load = std::async(std::launch::async, [&] {
    while (!is_finished) {
      const testing::AssertionResult run =
          run_bench({"run", "--clients", "24", "--warmup", "0", "--seconds", "20", "--rate", "2000",
                     "--interactive-percent", "20"});
      EXPECT_TRUE(run);
      EXPECT_THAT(run.message(), testing::Not(testing::ContainsRegex("\"unresolved\":[1-9]")));
    }
  });
  EXPECT_TRUE(connect_to(0).wait_for_result("SELECT count(*) > 100 FROM scan_events", "t"));

  const std::vector<LocalCluster::Node> nodes = cluster_.get_status().value();
  for (const LocalCluster::Node& node : nodes) {
    EXPECT_TRUE(is_success(restart_node(node.name)));
  }
  EXPECT_TRUE(run_verify());
  is_finished = true;
  load.get();

  EXPECT_TRUE(run_bench({"check"}));
  const testing::AssertionResult verification = run_verify();
  EXPECT_TRUE(verification);
  EXPECT_THAT(verification.message(), testing::Not(testing::HasSubstr(": 0 pages")));
}

TEST_F(RollingRestartTest, StoppingWriterAcknowledgesItsCommitInFlight) {
  SqlClient committing = connect_to(0);
  SqlClient idle = connect_to(0);
  committing.execute_checked("CREATE TABLE parcels (id integer PRIMARY KEY)");
  committing.execute_checked("BEGIN; INSERT INTO parcels VALUES (1)");
  ASSERT_TRUE(is_success(cluster_.inject_fault({"stall-disk", "storage"})));
  std::future<std::string> commit =
      std::async(std::launch::async, [&] { return committing.execute("COMMIT"); });
  ASSERT_EQ(commit.wait_for(std::chrono::milliseconds(300)), std::future_status::timeout);

  ASSERT_TRUE(is_success(cluster_.signal_node("writer-1", SIGTERM)));
  EXPECT_TRUE(idle.wait_for_result("SELECT 1", "ERROR 08006"));
  EXPECT_FALSE(client::Connection::open(cluster_.get_dsn(0), kTimeout));
  ASSERT_TRUE(is_success(cluster_.inject_fault({"heal", "storage"})));

  EXPECT_EQ(commit.get(), "");
  EXPECT_TRUE(connect_to(1).wait_for_result("TABLE parcels", "1"));
  ASSERT_TRUE(is_success(cluster_.kill_node("writer-1")));
  ASSERT_TRUE(is_success(cluster_.start()));
}

TEST_F(RollingRestartTest, DamageThatNobodyReadsIsFoundAndRepaired) {
  ASSERT_TRUE(run_bench({"load", "--scale", "1"}));
  // Returns once every node has checkpointed the data.
  ASSERT_TRUE(run_verify());
  const std::filesystem::path directory = cluster_.get_node("storage-2")->data_directory;
  const std::filesystem::path log = cluster_.get_directory() / "logs/storage-2.log";

  // Repeated, because a compaction can remove a table that it has already read.
  EXPECT_TRUE(is_success(retry_until_success(kTimeout, [&]() -> Result<void> {
    if (TRY(read_whole_file(log)).find("found damage") != std::string::npos) return {};
    TRY(damage_tables(directory));
    return make_error(ErrorCode::kInternalError, "storage-2 has not found the damage");
  })));
  ASSERT_TRUE(is_success(wait_until_up("storage-2")));
  EXPECT_TRUE(run_verify());
}

}  // namespace
}  // namespace quorate
