#include <csignal>
#include <future>

#include "platform/certificates.h"
#include "tests/cluster/cluster_fixture.h"
#include "tests/support/wait.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

TEST_F(ClusterTest, ShutdownDuringACommitReportsAnUnknownOutcome) {
  connect_to(0).execute_checked("CREATE TABLE parcels (id int PRIMARY KEY)");
  // psql injects the faults itself, so that they follow its login.
  const std::string faults = fmt::format(
      R"(\! '{}' cluster fault --data-dir '{}' stall-disk storage-1,storage-2,storage-3; )"
      "(sleep 2; kill {}) &",
      QUORATE_EXECUTABLE, cluster_.get_directory().native(),
      cluster_.get_node("writer-1").value().pid.value());
  const testing::AssertionResult psql =
      run_to_success({"psql", cluster_.get_dsn(0), "--no-psqlrc", "--set=VERBOSITY=sqlstate",
                      "--command=INSERT INTO parcels VALUES (1)", "--command=" + faults,
                      "--command=INSERT INTO parcels VALUES (2)"});
  EXPECT_THAT(psql.message(), testing::HasSubstr("08007"));
  ASSERT_TRUE(is_success(cluster_.kill_node("writer-1")));
  ASSERT_TRUE(is_success(cluster_.inject_fault({"heal", "storage"})));
  ASSERT_TRUE(is_success(cluster_.start()));
}

class TlsClusterTest : public ClusterTest {
 protected:
  void SetUp() override { ASSERT_TRUE(is_success(cluster_.start({"--writers", "2", "--tls"}))); }

  testing::AssertionResult send_sighup(const std::string& node, const std::string& expected_log) {
    if (!cluster_.signal_node(node, SIGHUP)) return testing::AssertionFailure() << node;
    return is_success(retry_until_success(60s, [&]() -> Result<void> {
      const std::string log =
          TRY(read_whole_file(cluster_.get_directory() / "logs" / (node + ".log")));
      if (log.find(expected_log) != std::string::npos) return {};
      return make_error(ErrorCode::kInternalError, "{} has not logged {}", node, expected_log);
    }));
  }

  const std::filesystem::path tls_directory_ = cluster_.get_directory() / "tls";
};

TEST_F(TlsClusterTest, SighupReloadsCertificatesAndKeepsConnections) {
  SqlClient client = connect_to(0);
  const std::vector<LocalCluster::Node> nodes = cluster_.get_status().value();
  ASSERT_TRUE(is_success(create_certificates(tls_directory_, {{.name = "admin"}})));
  EXPECT_FALSE(client::Connection::open(cluster_.get_dsn(0), 60s));
  for (const LocalCluster::Node& node : nodes) {
    ASSERT_TRUE(is_success(issue_certificates(tls_directory_, {{node.name, {"127.0.0.1"}}})));
    ASSERT_TRUE(send_sighup(node.name, "SIGHUP: reloaded the certificates"));
  }
  client.execute_checked("CREATE TABLE parcels (id int)");
  connect_to(0).execute_checked("INSERT INTO parcels VALUES (1)");

  // A new process trusts only the new authority.
  ASSERT_TRUE(is_success(cluster_.kill_node("writer-2")));
  ASSERT_TRUE(is_success(cluster_.start()));
  connect_to(1).execute_checked("INSERT INTO parcels VALUES (2)");
}

TEST_F(TlsClusterTest, SighupRefusesUnusableFilesAndKeepsTheOldCertificates) {
  const TlsFiles first = get_tls_files(tls_directory_, "writer-1");
  const TlsFiles second = get_tls_files(tls_directory_, "writer-2");
  std::filesystem::permissions(first.private_key, std::filesystem::perms::others_read,
                               std::filesystem::perm_options::add);
  EXPECT_TRUE(send_sighup("writer-1", "writer-1.key contains secrets"));
  std::filesystem::rename(second.private_key, first.private_key);
  std::filesystem::rename(second.certificate, first.certificate);
  EXPECT_TRUE(send_sighup("writer-1", R"(common name "writer-2", expected "writer-1")"));
  connect_to(0).execute_checked("CREATE TABLE parcels (id int)");
}

}  // namespace
}  // namespace quorate
