// Opens what each release stored. create_fixture describes the contents of a fixture.

#include "cli/cluster/init.h"
#include "cli/repository/repository_status.h"
#include "node/cluster_file.h"
#include "tests/cluster/cluster_fixture.h"
#include "tests/support/wait.h"

namespace quorate {
namespace {

class UpgradeTest : public testing::TestWithParam<const char*> {
 protected:
  static std::filesystem::path get_fixture_path(const std::string& name) {
    return std::filesystem::path(QUORATE_FIXTURE_DIRECTORY) / GetParam() / name;
  }

  static testing::AssertionResult extract_fixture(const std::string& archive_name,
                                                  const std::filesystem::path& directory) {
    return run_to_success({"tar", "--extract", "--no-same-owner", "--file",
                           get_fixture_path(archive_name), "--directory", directory});
  }

  // Extracts the data directories and the cluster file, and starts the nodes on free ports.
  void start_released_cluster(const std::string& archive_name = "cluster.tar.xz") {
    ASSERT_TRUE(extract_fixture(archive_name, cluster_.get_directory()));
    const std::filesystem::path cluster_file = cluster_.get_directory() / kClusterFileName;
    Result<ClusterConfig> config = load_cluster_file(cluster_file);
    ASSERT_TRUE(is_success(config));
    int port_count = 0;
    for (NodeConfig& node : config->nodes) {
      node.address = cluster_.get_ports().get_address(++port_count);
      node.metrics_address.reset();
      if (node.sql_address) node.sql_address = cluster_.get_ports().get_address(++port_count);
    }
    ASSERT_TRUE(is_success(update_cluster_file(*config, cluster_file, {})));
    ASSERT_TRUE(is_success(cluster_.start()));
  }

  testing::AssertionResult wait_for_equal_replicas() {
    return is_success(retry_until_success(std::chrono::seconds(60), [&] {
      return cluster_.run_command("verify", {}).map([](const std::string&) {});
    }));
  }

  void expect_script_output(const std::string& script_name, const std::string& output_name) {
    const TemporaryDirectory directory;
    const std::filesystem::path output_file = directory.get_path() / output_name;
    const auto script = std::filesystem::path(QUORATE_FIXTURE_DIRECTORY) / script_name;
    const testing::AssertionResult psql =
        run_to_success({"psql", cluster_.get_dsn(0), "--no-psqlrc", "--quiet", "--no-align",
                        "--tuples-only", "--file", script, "--output", output_file});
    ASSERT_TRUE(psql);
    EXPECT_EQ(read_whole_file(output_file).value(),
              read_whole_file(get_fixture_path(output_name)).value())
        << psql.message();
  }

  void expect_released_results() {
    ASSERT_NO_FATAL_FAILURE(expect_script_output("queries.sql", "queries.out"));
    SqlClient clerk(cluster_.get_dsn(1) + " user=clerk password='clerk password'");
    EXPECT_EQ(clerk.execute("SELECT count(*) FROM events"), "4");
  }

  LocalCluster cluster_;
};

TEST_P(UpgradeTest, OpensDataDirectoriesAndClusterFile) {
  ASSERT_NO_FATAL_FAILURE(start_released_cluster());
  expect_released_results();
  EXPECT_TRUE(wait_for_equal_replicas());
}

TEST_P(UpgradeTest, UpgradedClusterRestartsAndRepairsThreeLostDisks) {
  ASSERT_NO_FATAL_FAILURE(start_released_cluster());
  ASSERT_TRUE(wait_for_equal_replicas());
  ASSERT_TRUE(is_success(cluster_.stop()));
  for (const char* name : {"storage-2", "storage-3", "storage-5"}) {
    ASSERT_TRUE(is_success(cluster_.wipe_node(name)));
  }
  ASSERT_TRUE(is_success(cluster_.start()));
  EXPECT_TRUE(wait_for_equal_replicas());
  expect_released_results();
}

TEST_P(UpgradeTest, RestoresBackup) {
  ASSERT_TRUE(is_success(cluster_.start({"--writers", "2"})));
  ASSERT_TRUE(is_success(run_quorate({"restore", "--data-dir", cluster_.get_directory(), "--input",
                                      get_fixture_path("database.backup")})));
  expect_released_results();
}

INSTANTIATE_TEST_SUITE_P(Releases, UpgradeTest,
                         testing::Values("0.1.0", "9e4685c", "af8ddc8", "ef5b437", "ac15da91"));

class ReleasedRepositoryTest : public UpgradeTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(extract_fixture("repository.tar.xz", directory_.get_path()));
  }

  Result<void> restore_into(LocalCluster& target, std::vector<std::string> options = {}) const {
    options.insert(options.begin(), {"restore", "--repository", repository_, "--data-dir",
                                     target.get_directory(), "--writers=2", "--base-port",
                                     std::to_string(target.get_ports().get_base_port())});
    // The epochs of that release have no ids.
    if (std::string_view(GetParam()) == "9e4685c")
      options.emplace_back("--accept-unverified-history");
    TRY(run_quorate(options));
    return target.start();
  }

  TemporaryDirectory directory_;
  const std::filesystem::path repository_ = directory_.get_path() / "repository";
};

TEST_P(ReleasedRepositoryTest, RestoresToTheEndOfTheArchive) {
  ASSERT_TRUE(is_success(restore_into(cluster_)));
  expect_released_results();
}

TEST_P(ReleasedRepositoryTest, RestoresToATime) {
  std::string time = read_whole_file(get_fixture_path("time_before_logged.txt")).value();
  time.pop_back();
  ASSERT_TRUE(is_success(restore_into(cluster_, {"--to-time", time})));
  EXPECT_EQ(SqlClient(cluster_.get_dsn(0))
                .execute("SELECT count(*), to_regclass('invoices') FROM events"),
            "3|");
}

TEST_P(ReleasedRepositoryTest, AcceptsABackupOfTheUpgradedCluster) {
  ASSERT_NO_FATAL_FAILURE(start_released_cluster());
  SqlClient(cluster_.get_dsn(0)).execute_checked("INSERT INTO events VALUES ('upgraded')");
  ASSERT_TRUE(is_success(run_quorate(
      {"backup", "--data-dir", cluster_.get_directory(), "--repository", repository_})));
  // Without the new backup, the restore needs the released ones and an archive without a gap.
  for (const bool has_new_backup : {true, false}) {
    if (!has_new_backup) std::filesystem::remove_all(repository_ / "backups/000003");
    LocalCluster target;
    ASSERT_TRUE(is_success(restore_into(target)));
    EXPECT_EQ(SqlClient(target.get_dsn(0)).execute("SELECT count(*), max(message) FROM events"),
              "5|upgraded");
  }
}

INSTANTIATE_TEST_SUITE_P(Releases, ReleasedRepositoryTest,
                         testing::Values("9e4685c", "af8ddc8", "ef5b437", "ac15da91"));

using RepositoryWithoutEpochIdsTest = ReleasedRepositoryTest;

TEST_P(RepositoryWithoutEpochIdsTest, FirstBackupAfterTheUpgradeIsFull) {
  ASSERT_NO_FATAL_FAILURE(start_released_cluster());
  for (int backup_count = 0; backup_count < 2; ++backup_count) {
    ASSERT_TRUE(is_success(run_quorate(
        {"backup", "--data-dir", cluster_.get_directory(), "--repository", repository_})));
  }
  EXPECT_THAT(format_backup_table(Repository(repository_)).value(),
              testing::ContainsRegex("\n3 +full .*\n4 +incremental "));
}

INSTANTIATE_TEST_SUITE_P(Releases, RepositoryWithoutEpochIdsTest, testing::Values("9e4685c"));

// See create_key_marker_fixture.
class KeyMarkerTest : public ReleasedRepositoryTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(extract_fixture("key_marker_repository.tar.xz", directory_.get_path()));
  }

  // The writer reads its spill lists twice a second.
  void expect_running_writer() {
    SqlClient client(cluster_.get_dsn(0));
    EXPECT_EQ(client.execute("SELECT pg_sleep(3)"), "");
    EXPECT_EQ(client.execute("DELETE FROM hubs_1 WHERE code_1 < 5 RETURNING code_2"), "4");
    EXPECT_TRUE(is_success(cluster_.run_command("verify", {"--tables"})));
  }
};

TEST_P(KeyMarkerTest, DataDirectoriesOpen) {
  ASSERT_NO_FATAL_FAILURE(start_released_cluster("key_marker_cluster.tar.xz"));
  expect_running_writer();
}

TEST_P(KeyMarkerTest, BackupRestores) {
  ASSERT_TRUE(is_success(restore_into(cluster_)));
  expect_running_writer();
}

INSTANTIATE_TEST_SUITE_P(Releases, KeyMarkerTest, testing::Values("ef5b437"));

using InvalidRedoTest = ReleasedRepositoryTest;

// The fixture is the cluster in which regressions/reload_commits_stale_spilled_page.py made the
// root of an index unreadable, without the tables `parcels` and `scans`.
TEST_P(InvalidRedoTest, ReindexRepairsVerificationAndBackups) {
  ASSERT_NO_FATAL_FAILURE(start_released_cluster("invalid_redo_cluster.tar.xz"));
  std::filesystem::remove_all(repository_);
  const std::vector<std::string> backup_command = {"backup", "--data-dir", cluster_.get_directory(),
                                                   "--repository", repository_};
  EXPECT_FALSE(cluster_.run_command("verify", {}));
  EXPECT_FALSE(run_quorate(backup_command));

  SqlClient(cluster_.get_dsn(0)).execute_checked("REINDEX TABLE events");
  ASSERT_TRUE(wait_for_equal_replicas());
  EXPECT_TRUE(is_success(cluster_.run_command("verify", {"--tables"})));
  ASSERT_TRUE(is_success(run_quorate(backup_command)));
  LocalCluster target;
  ASSERT_TRUE(is_success(restore_into(target)));
  EXPECT_EQ(SqlClient(target.get_dsn(0))
                .execute("SELECT count(*) FROM events WHERE created_at > '2020-01-01'"),
            "32000");
}

INSTANTIATE_TEST_SUITE_P(Releases, InvalidRedoTest, testing::Values("ac15da91"));

using ReleasedCatalogTest = UpgradeTest;

// See catalog.sql.
TEST_P(ReleasedCatalogTest, KeepsEveryKindOfRecord) {
  ASSERT_NO_FATAL_FAILURE(start_released_cluster("catalog_cluster.tar.xz"));
  expect_script_output("catalog_queries.sql", "catalog.out");
}

INSTANTIATE_TEST_SUITE_P(Releases, ReleasedCatalogTest, testing::Values("ef5b437"));

// See system_views.sql.
class ReleasedSystemViewTest : public UpgradeTest {
 protected:
  void expect_released_columns() {
    SqlClient client(cluster_.get_dsn(0));
    for (const auto& [view, column_count] :
         std::map<std::string, std::string>{{"all_conversions", "4"},
                                            {"all_members", "5"},
                                            {"all_operators", "8"},
                                            {"all_subscriptions", "12"},
                                            {"all_tablespaces", "2"},
                                            {"all_triggers", "7"},
                                            {"own_columns", "21"}}) {
      EXPECT_EQ(client.execute(fmt::format("SELECT count(*), (SELECT count(*) >= 0 FROM {0}) FROM "
                                           "own_columns WHERE table_name = '{0}'",
                                           view)),
                column_count + "|t");
    }
  }

  void expect_rows_of_hidden_table() {
    EXPECT_EQ(SqlClient(cluster_.get_dsn(0)).execute("SELECT * FROM user_count, user_ids"),
              "5|1|5");
  }
};

TEST_P(ReleasedSystemViewTest, KeepsItsColumnsAndRelationsAlsoInANewBackup) {
  ASSERT_NO_FATAL_FAILURE(start_released_cluster("system_views_cluster.tar.xz"));
  expect_released_columns();
  expect_rows_of_hidden_table();
  const std::string dsn = cluster_.get_dsn(0);
  SqlClient client(dsn);
  client.execute_checked(
      "CREATE VIEW both_counts AS SELECT count(*), (SELECT count(*) FROM public.pg_user) AS own "
      "FROM pg_user");
  EXPECT_EQ(client.execute("TABLE both_counts"), "1|5");
  EXPECT_TRUE(run_to_success({"pg_dump", "--schema-only", dsn}));
  const std::filesystem::path backup_file = cluster_.get_directory() / "backup";
  ASSERT_TRUE(is_success(run_quorate({"backup", "--dsn", dsn, "--output", backup_file})));
  client.execute_checked("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
  ASSERT_TRUE(is_success(run_quorate({"restore", "--dsn", dsn, "--input", backup_file})));
  expect_released_columns();
  expect_rows_of_hidden_table();
}

TEST_P(ReleasedSystemViewTest, KeepsItsColumnsInAReleasedBackup) {
  ASSERT_TRUE(is_success(cluster_.start({"--writers", "1"})));
  ASSERT_TRUE(is_success(run_quorate({"restore", "--data-dir", cluster_.get_directory(), "--input",
                                      get_fixture_path("system_views.backup")})));
  expect_released_columns();
}

INSTANTIATE_TEST_SUITE_P(Releases, ReleasedSystemViewTest, testing::Values("ef5b437"));

using ReleasedViewTest = UpgradeTest;

// See views.sql.
TEST_P(ReleasedViewTest, KeepsItsColumnsAlsoInABackup) {
  ASSERT_NO_FATAL_FAILURE(start_released_cluster("views_cluster.tar.xz"));
  const std::string dsn = cluster_.get_dsn(0);
  SqlClient client(dsn);
  const auto expect_rows = [&] {
    EXPECT_EQ(client.execute("SELECT min(column_name) FROM parcel_columns"), "delivered_on");
    EXPECT_EQ(client.execute("TABLE parcel_roles"), "quorate|own");
    EXPECT_EQ(client.execute("TABLE deliveries"), "1|2024-02-29 00:00:00");
  };
  expect_rows();
  client.execute_checked("ALTER TABLE parcels ADD note text; ALTER TABLE parcels DROP note");
  EXPECT_TRUE(run_to_success({"pg_dump", "--schema-only", dsn}));
  const std::filesystem::path backup_file = cluster_.get_directory() / "backup";
  ASSERT_TRUE(is_success(run_quorate({"backup", "--dsn", dsn, "--output", backup_file})));
  client.execute_checked("DROP TABLE parcels CASCADE; DROP VIEW parcel_columns");
  ASSERT_TRUE(is_success(run_quorate({"restore", "--dsn", dsn, "--input", backup_file})));
  expect_rows();
}

// See nullif.sql.
TEST_P(ReleasedViewTest, KeepsTheTypeOfANestedNullIf) {
  ASSERT_NO_FATAL_FAILURE(start_released_cluster("nullif_cluster.tar.xz"));
  EXPECT_EQ(SqlClient(cluster_.get_dsn(0)).execute("TABLE delays"), "2 days");
}

INSTANTIATE_TEST_SUITE_P(Releases, ReleasedViewTest, testing::Values("0.1.0"));

// See definitions.sql.
class ReleasedDefinitionTest : public UpgradeTest {
 protected:
  void expect_view_rows() {
    SqlClient client(cluster_.get_dsn(0));
    EXPECT_EQ(client.execute("TABLE currencies"), "1|EUR");
    EXPECT_EQ(client.execute("TABLE amounts"), "1|5");
    EXPECT_EQ(client.execute("TABLE prices"), "1|5|EUR|express");
  }
};

TEST_P(ReleasedDefinitionTest, ViewKeepsTheFieldsOfACompositeColumnAlsoInABackup) {
  ASSERT_NO_FATAL_FAILURE(start_released_cluster("definitions_cluster.tar.xz"));
  expect_view_rows();
  const std::string dsn = cluster_.get_dsn(0);
  EXPECT_TRUE(run_to_success({"pg_dump", "--schema-only", dsn}));
  const std::filesystem::path backup_file = cluster_.get_directory() / "backup";
  ASSERT_TRUE(is_success(run_quorate({"backup", "--dsn", dsn, "--output", backup_file})));
  SqlClient(dsn).execute_checked("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
  ASSERT_TRUE(is_success(run_quorate({"restore", "--dsn", dsn, "--input", backup_file})));
  expect_view_rows();
}

TEST_P(ReleasedDefinitionTest, RoutineGetsTheArrayOfAnElementDomain) {
  ASSERT_NO_FATAL_FAILURE(start_released_cluster("definitions_cluster.tar.xz"));
  SqlClient client(cluster_.get_dsn(0));
  EXPECT_EQ(client.execute("SELECT count_stops(stops) FROM routes"), "0");
  EXPECT_EQ(client.execute("SELECT cardinality(get_stops())"), "0");
}

INSTANTIATE_TEST_SUITE_P(Releases, ReleasedDefinitionTest, testing::Values("ac15da91"));

using DamagedTableTest = UpgradeTest;

// See damaged.sql.
TEST_P(DamagedTableTest, IsReportedAndRepaired) {
  ASSERT_NO_FATAL_FAILURE(start_released_cluster("damaged_cluster.tar.xz"));
  const Result<std::string> report = cluster_.run_command("verify", {"--tables"});
  ASSERT_FALSE(report);
  for (const char* problem : {R"("meter_reading_idx" has entries that match no row (count: 1))",
                              R"(column "body" is unreadable (count: 1, first: Key (id)=(1)))",
                              R"("document_code_key" is unique, but rows have duplicate keys)",
                              R"("draft": overflow chunks belong to no row (count: 4))",
                              R"("draft": overflow chunks belong to several rows (count: 4))"}) {
    EXPECT_THAT(report.error()->message, testing::HasSubstr(problem));
  }
  SqlClient client(cluster_.get_dsn(0));
  EXPECT_EQ(
      client.execute(
          "DELETE FROM document WHERE id = 1; CREATE TABLE saved AS TABLE draft; DELETE FROM draft;"
          "INSERT INTO draft TABLE saved; REINDEX TABLE meter; REINDEX TABLE document;"
          "REINDEX TABLE draft; SELECT sum(length(body)) FROM draft"),
      "18000");
  EXPECT_TRUE(is_success(cluster_.run_command("verify", {"--tables"})));
}

INSTANTIATE_TEST_SUITE_P(Releases, DamagedTableTest, testing::Values("0.1.0"));

}  // namespace
}  // namespace quorate
