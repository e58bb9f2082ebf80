#include <gmock/gmock.h>

#include <csignal>

#include "cli/cluster/daemon.h"
#include "node/cluster_file.h"
#include "platform/tcp.h"
#include "tests/support/local_cluster.h"
#include "tests/support/postgres_server.h"
#include "tests/support/result_assertions.h"
#include "tests/support/wait.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::Field;
using testing::HasSubstr;
using testing::Not;

std::string get_error_message(const auto& result) {
  return result ? "no error" : result.error()->message;
}

class ClusterCommandsTest : public testing::Test {
 protected:
  Result<void> start_cluster(std::vector<std::string> arguments = {}) {
    arguments.insert(arguments.end(), {"--writers", "2", "--cache-mb", "32"});
    return cluster_.start(arguments);
  }

  // Returns the first value of the result, or the error message.
  std::string execute_sql(const std::string& sql) {
    const PostgresResult result = PostgresConnection(cluster_.get_multi_host_dsn()).execute(sql);
    return result.rows.empty() ? result.error_message : result.rows.at(0).at(0).value();
  }

  Result<void> wait_for_state(const std::string& name, const std::string& state) {
    return retry_until_success(60s, [&]() -> Result<void> {
      const LocalCluster::Node node = TRY(cluster_.get_node(name));
      if (node.state == state) return {};
      return make_error(ErrorCode::kInternalError, "{} is {}", name, node.state);
    });
  }

  [[nodiscard]] std::filesystem::path get_cluster_file() const {
    return cluster_.get_directory() / "cluster.toml";
  }

  LocalCluster cluster_;
};

TEST_F(ClusterCommandsTest, StopAndStartKeepData) {
  ASSERT_TRUE(is_success(start_cluster()));
  ASSERT_EQ(execute_sql("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (42)"), "");
  ASSERT_TRUE(is_success(cluster_.signal_node("storage-1", SIGSTOP)));

  ASSERT_TRUE(is_success(cluster_.stop()));
  EXPECT_THAT(cluster_.get_status().value(),
              Each(testing::AllOf(Field(&LocalCluster::Node::state, "down"),
                                  Field(&LocalCluster::Node::pid, std::nullopt))));

  ASSERT_TRUE(is_success(cluster_.start()));
  EXPECT_EQ(execute_sql("SELECT k FROM t"), "42");
}

TEST_F(ClusterCommandsTest, StartLaunchesOnlyNodesThatAreDown) {
  ASSERT_TRUE(is_success(start_cluster()));
  const std::optional<pid_t> survivor_pid = cluster_.get_node("writer-2").value().pid;
  ASSERT_TRUE(is_success(cluster_.wipe_node("storage-3")));
  ASSERT_TRUE(is_success(cluster_.wipe_node("writer-1")));

  ASSERT_TRUE(is_success(cluster_.start()));

  EXPECT_EQ(cluster_.get_node("writer-2").value().pid, survivor_pid);
  EXPECT_TRUE(is_success(wait_for_state("storage-3", "up")));
  EXPECT_THAT(get_error_message(cluster_.start({"--segments", "3"})), HasSubstr("differs"));
}

TEST_F(ClusterCommandsTest, StatusAnswersWhileNodeIsPaused) {
  ASSERT_TRUE(is_success(start_cluster()));
  ASSERT_TRUE(is_success(cluster_.signal_node("storage-2", SIGSTOP)));
  const LocalCluster::Node node = cluster_.get_node("storage-2").value();
  EXPECT_EQ(node.state, "down");
  EXPECT_EQ(node.zone, "b");
  EXPECT_TRUE(node.pid);
  EXPECT_THAT(run_quorate({"cluster", "status", "--cluster-file", get_cluster_file()}).value(),
              HasSubstr("16 segments with 5 of 6 replicas up"));
}

TEST_F(ClusterCommandsTest, PartitionedWriterIsNotReadyUntilHealed) {
  ASSERT_TRUE(is_success(start_cluster()));
  ASSERT_TRUE(is_success(cluster_.inject_fault({"partition", "writer-1"})));
  EXPECT_TRUE(is_success(wait_for_state("writer-1", "recovering")));
  ASSERT_TRUE(is_success(cluster_.inject_fault({"heal"})));
  EXPECT_TRUE(is_success(wait_for_state("writer-1", "up")));
}

TEST_F(ClusterCommandsTest, NodeStartedByHandRefusesFaults) {
  ASSERT_TRUE(is_success(start_cluster()));
  ASSERT_TRUE(is_success(cluster_.kill_node("writer-1")));
  ASSERT_TRUE(is_success(start_daemon(
      {QUORATE_EXECUTABLE, "writer", "--cluster-file", get_cluster_file(), "--name", "writer-1"},
      cluster_.get_directory() / "run/writer-1.lock",
      cluster_.get_directory() / "logs/writer-1.log")));
  ASSERT_TRUE(is_success(wait_for_state("writer-1", "up")));
  EXPECT_THAT(get_error_message(cluster_.inject_fault({"heal", "writer-1"})),
              HasSubstr("only nodes launched by `cluster start`"));
}

TEST_F(ClusterCommandsTest, TlsClusterServesVerifyingClientsAndKeepsSecrets) {
  ASSERT_TRUE(is_success(start_cluster({"--tls"})));
  ASSERT_THAT(cluster_.get_multi_host_dsn(), HasSubstr("sslmode=verify-full"));
  EXPECT_EQ(execute_sql("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1) RETURNING k"),
            "1");

  const ClusterConfig config = load_cluster_file(get_cluster_file()).value();
  const std::vector<LocalCluster::Node> nodes = cluster_.get_status().value();
  for (const LocalCluster::Node& node : nodes) {
    const std::string text =
        read_whole_file(fmt::format("/proc/{}/cmdline", node.pid.value())).value() +
        read_whole_file(cluster_.get_directory() / "logs" / (node.name + ".log")).value();
    EXPECT_THAT(text,
                Not(testing::AnyOf(HasSubstr(config.secret), HasSubstr(config.sql_password))));
  }
}

TEST_F(ClusterCommandsTest, PortInUseIsReportedAndStartCanBeRepeated) {
  EpollEventLoop loop;
  const auto listener = create_tcp_listener(loop, cluster_.get_ports().get_address(3), nullptr);
  ASSERT_TRUE(is_success(listener->open([](auto) {})));
  EXPECT_THAT(get_error_message(start_cluster()), HasSubstr("choose another --base-port"));
  listener->close();
  ASSERT_TRUE(is_success(start_cluster()));

  ASSERT_TRUE(is_success(cluster_.kill_node("writer-1")));
  ASSERT_TRUE(is_success(listener->open([](auto) {})));
  EXPECT_THAT(get_error_message(cluster_.start()),
              testing::AllOf(HasSubstr("writer-1 exited"), HasSubstr("already in use")));
}

TEST_F(ClusterCommandsTest, LostClusterFileNeverRecreatesTheVolume) {
  ASSERT_TRUE(is_success(start_cluster()));
  ASSERT_TRUE(is_success(cluster_.stop()));
  std::filesystem::remove(get_cluster_file());
  EXPECT_THAT(get_error_message(start_cluster()), HasSubstr("already belongs to a cluster"));
}

TEST_F(ClusterCommandsTest, InvalidOptionsAreRefused) {
  for (const auto& [option, value] :
       {std::pair("--writers", "17"), std::pair("--storage-nodes", "5"),
        std::pair("--segments", "0"), std::pair("--zone-rtt-ms", "nan")}) {
    EXPECT_THAT(get_error_message(cluster_.start({option, value})), HasSubstr(option));
  }
  EXPECT_FALSE(is_existing_path(get_cluster_file()));
}

TEST_F(ClusterCommandsTest, IntegerWithALeadingZeroIsDecimal) {
  ASSERT_TRUE(is_success(start_cluster({"--segments", "010", "--replace-after-s=090"})));
  const ClusterConfig config = load_cluster_file(get_cluster_file()).value();
  EXPECT_EQ(config.segment_count, 10);
  EXPECT_EQ(config.replace_after_s, 90);
}

TEST(ClusterInitTest, CreatesClusterFileAndCertificates) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(is_success(
      run_quorate({"cluster", "init", "--output-dir", directory.get_path(), "--writers", "w1.test",
                   "--storage-nodes", "a.test,b.test,c.test,a.test,b.test,c.test"})));
  const ClusterConfig config = load_cluster_file(directory.get_path() / "cluster.toml").value();
  EXPECT_EQ(find_node(config, "storage-4").value().address, SocketAddress({"a.test", 5502}));
  EXPECT_NE(load_credentials(config, kControlClientId, kControlClientName).value().tls, nullptr);
}

}  // namespace
}  // namespace quorate
