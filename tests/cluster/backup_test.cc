#include <absl/strings/str_split.h>

#include <future>
#include <map>

#include "cli/backup/backup_file.h"
#include "tests/cluster/cluster_fixture.h"

namespace quorate {
namespace {

using testing::HasSubstr;
using testing::Not;

int count_scans(SqlClient& client) {
  client.execute_checked("SET quorate.read_consistency = strong");
  return std::stoi(client.execute("SELECT count(*) FROM scan_events"));
}

class BackupTest : public ClusterTest {
 protected:
  [[nodiscard]] testing::AssertionResult run_backup() const {
    return run_to_success({QUORATE_EXECUTABLE, "backup", "--data-dir", cluster_.get_directory(),
                           "--output", backup_file_});
  }

  // Creates restored_ if it does not exist.
  testing::AssertionResult run_restore() {
    testing::AssertionResult result =
        run_to_success({QUORATE_EXECUTABLE, "restore", "--input", backup_file_, "--data-dir",
                        restored_.get_directory(), "--writers", "2", "--base-port",
                        std::to_string(restored_.get_ports().get_base_port())});
    EXPECT_TRUE(is_success(restored_.start({"--writers", "2"})));
    return result;
  }

  // Expects the same rows from both clusters, and no error.
  void expect_same_result(const std::string& sql) {
    const std::string expected = connect_to(0).execute(sql);
    ASSERT_THAT(expected, Not(testing::StartsWith("ERROR"))) << sql;
    const std::string actual = SqlClient(restored_.get_dsn(0)).execute(sql);
    constexpr std::size_t kMaxPrintedBytes = 4000;
    EXPECT_TRUE(actual == expected) << sql << "\nexpected:\n"
                                    << expected.substr(0, kMaxPrintedBytes) << "\nactual:\n"
                                    << actual.substr(0, kMaxPrintedBytes);
  }

  TemporaryDirectory directory_;
  const std::filesystem::path backup_file_ = directory_.get_path() / "backup";
  LocalCluster restored_;
};

TEST_F(BackupTest, EveryKindOfObjectSurvives) {
  SqlClient source = connect_to(0);
  source.execute_checked(
      read_whole_file(QUORATE_SOURCE_DIRECTORY "/tests/cluster/backup_schema.sql").value());
  ASSERT_TRUE(run_backup());
  ASSERT_TRUE(run_restore());

  const std::vector<std::string> relations = absl::StrSplit(
      source.execute("SELECT quote_ident(relname) FROM pg_class "
                     "WHERE relkind IN ('r', 'v') AND relnamespace = 'public'::regnamespace"),
      '\n');
  ASSERT_EQ(relations.size(), 20);
  for (const std::string& relation : relations) {
    expect_same_result(fmt::format("SELECT count(*) FROM public.{}", relation));
    if (relation == "no_columns") continue;
    const bool has_key = relation != R"("Odd ""name"" ; --")";
    expect_same_result(fmt::format("TABLE public.{} {}", relation, has_key ? "" : "ORDER BY 2"));
  }
  expect_same_result(
      "SELECT relname, relkind, relacl, obj_description(oid) FROM pg_class ORDER BY 1, 2, 3");
  expect_same_result(
      "SELECT attrelid::regclass::text, attname, format_type(atttypid, atttypmod), attnotnull,"
      " col_description(attrelid, attnum),"
      " attidentity, pg_get_expr(adbin, adrelid) FROM pg_attribute LEFT JOIN pg_attrdef"
      " ON adrelid = attrelid AND adnum = attnum WHERE NOT attisdropped ORDER BY 1, attnum, 2");
  expect_same_result(R"(TABLE "Old Depot".old_parcels)");
  expect_same_result("SELECT nspname, nspacl, obj_description(oid) FROM pg_namespace ORDER BY 1");
  expect_same_result(
      "SELECT typname, typnotnull, typdefault, obj_description(t.oid), pg_get_constraintdef(c.oid)"
      " FROM pg_type t LEFT JOIN pg_constraint c ON contypid = t.oid ORDER BY 1, 5");
  expect_same_result("SELECT indexdef FROM pg_indexes ORDER BY 1");
  expect_same_result(
      "SELECT relname, inhparent::regclass::text, relpartbound, pg_get_partkeydef(inhparent)"
      " FROM pg_inherits JOIN pg_class ON oid = inhrelid ORDER BY 1");
  expect_same_result(
      "SELECT conrelid::regclass::text, conname, conislocal FROM pg_constraint ORDER BY 1, 2");
  expect_same_result("INSERT INTO scans (taken) VALUES ('2024-02-02') RETURNING site");
  expect_same_result(
      "SELECT conname, convalidated, pg_get_constraintdef(oid) FROM pg_constraint ORDER BY 1");
  expect_same_result(
      "SELECT pg_get_functiondef(oid), proacl, obj_description(oid) FROM pg_proc ORDER BY 1");
  expect_same_result(
      "SELECT pg_get_triggerdef(oid), tgenabled, obj_description(oid) FROM pg_trigger ORDER BY 1");
  expect_same_result("SELECT viewname, definition FROM pg_views ORDER BY 1");
  expect_same_result(
      "SELECT seqrelid::regclass::text, seqtypid, seqstart, seqincrement, seqmin, seqmax,"
      " seqcycle FROM pg_sequence ORDER BY 1");
  expect_same_result(
      "SELECT objid::regclass::text, refobjid::regclass, deptype FROM pg_depend"
      " WHERE classid = 'pg_class'::regclass AND refclassid = classid ORDER BY 1");
  expect_same_result("SELECT rolname, rolsuper, rolcanlogin FROM pg_roles ORDER BY 1");
  expect_same_result("SELECT nextval('countdown'), nextval('unused'), nextval('restarted')");
  expect_same_result("INSERT INTO parcels (weight) VALUES (0.25) RETURNING id, part");

  SqlClient target(restored_.get_dsn(1));
  EXPECT_EQ(target.execute("SELECT nextval('exhausted')"), "ERROR 2200H");
  EXPECT_EQ(target.execute("SELECT indexname, substring(indexdef from 'WITH.*') FROM pg_indexes "
                           "WHERE indexdef LIKE '%WITH%' ORDER BY 1"),
            "parcels_by_id|WITH (shard_by_writer='on')\n"
            "parcels_by_part|WITH (shard_by_writer='on') WHERE (weight > 5)\n"
            "parcels_by_time_unsharded|WITH (shard_by_writer='off')");
  SqlClient clerk(restored_.get_dsn(0) + " user=clerk password='clerk secret'");
  EXPECT_EQ(clerk.execute("SELECT count(*) FROM heavy"), "2");
  EXPECT_EQ(clerk.execute("SELECT state FROM old_parcels"), "stored");
  EXPECT_EQ(clerk.execute("TABLE parcels"), "ERROR 42501");
  EXPECT_EQ(clerk.execute("TABLE quorate_restore_script"), "ERROR 42501");
}

TEST_F(BackupTest, BackupUnderLoadPassesTheFreightCheck) {
  ASSERT_TRUE(
      run_bench({"load", "--scale", "1", "--with", "random-index,timestamp-index,serial-keys"}));
  std::future<testing::AssertionResult> load = std::async(std::launch::async, [this] {
    return run_bench(
        {"run", "--clients", "12", "--warmup", "0", "--seconds", "4", "--rate", "2000"});
  });
  SqlClient source = connect_to(0);
  ASSERT_TRUE(source.wait_for_result("SELECT count(*) > 100 FROM scan_events", "t"));
  // The ledger of an unfinished run makes the check accept any number of commits.
  const std::filesystem::path ledger_file = directory_.get_path() / "ledger.json";
  std::filesystem::copy_file(cluster_.get_directory() / "bench-ledger.json", ledger_file);
  const int count_before_backup = count_scans(source);
  ASSERT_TRUE(run_backup());
  const int count_after_backup = count_scans(source);
  ASSERT_TRUE(load.get());
  ASSERT_LT(count_before_backup, count_after_backup) << "the backup did not overlap the load";

  ASSERT_TRUE(run_restore());

  SqlClient target(restored_.get_dsn(0));
  EXPECT_GE(count_scans(target), count_before_backup);
  EXPECT_LE(count_scans(target), count_after_backup);
  EXPECT_TRUE(run_to_success({QUORATE_EXECUTABLE, "bench", "check", "--data-dir",
                              restored_.get_directory(), "--ledger", ledger_file}));
  EXPECT_EQ(
      target.execute("SELECT nextval('audit_log_entry_id_seq') > max(entry_id) FROM audit_log"),
      "t");
}

TEST_F(BackupTest, KeepsItsSnapshotThroughAPartitionOfItsWriter) {
  connect_to(1).execute_checked(
      "CREATE TABLE parcels AS SELECT n AS id, 0 AS weight, repeat('x', 1000) AS note "
      "FROM generate_series(1, 5000) n");
  // The writer must fetch every page, slowly.
  ASSERT_TRUE(is_success(cluster_.kill_node("writer-1")));
  ASSERT_TRUE(is_success(cluster_.start()));
  ASSERT_TRUE(is_success(cluster_.inject_fault({"delay", "writer-1", "--ms", "200"})));
  SqlClient observer = connect_to(0);
  auto backup = std::async(std::launch::async, [this] {
    return run_to_success(
        {QUORATE_EXECUTABLE, "backup", "--dsn", cluster_.get_dsn(0), "--output", backup_file_});
  });
  ASSERT_TRUE(observer.wait_for_result(
      "SELECT value > 100 FROM quorate_counters WHERE name = 'pages.fetched'", "t"));

  ASSERT_TRUE(is_success(cluster_.inject_fault({"partition", "writer-1"})));
  connect_to(1).execute_checked("UPDATE parcels SET weight = 1");
  // Longer than a page fetch waits.
  EXPECT_EQ(backup.wait_for(std::chrono::seconds(7)), std::future_status::timeout);
  ASSERT_TRUE(is_success(cluster_.inject_fault({"heal"})));

  ASSERT_TRUE(backup.get());
  ASSERT_TRUE(run_restore());
  EXPECT_EQ(SqlClient(restored_.get_dsn(0))
                .execute("SELECT count(*), count(DISTINCT id), sum(weight) FROM parcels"),
            "5000|5000|0");
}

TEST_F(BackupTest, ConnectionStringAndClusterFileLocateTheDatabase) {
  const std::vector<std::pair<std::string, std::string>> locations = {
      {"--dsn", cluster_.get_dsn(1)},
      {"--cluster-file", cluster_.get_directory() / "cluster.toml"}};
  SqlClient client = connect_to(0);
  client.execute_checked("CREATE TABLE depots AS SELECT 'north' AS name");
  for (const auto& [option, location] : locations) {
    std::filesystem::remove(backup_file_);
    ASSERT_TRUE(
        run_to_success({QUORATE_EXECUTABLE, "backup", option, location, "--output", backup_file_}));
    client.execute_checked("DROP TABLE depots");
    ASSERT_TRUE(
        run_to_success({QUORATE_EXECUTABLE, "restore", option, location, "--input", backup_file_}));
    EXPECT_EQ(connect_to(2).execute("TABLE depots"), "north") << option;
  }
}

TEST_F(BackupTest, BackupWithoutALocaleKeepsAsciiCase) {
  BackupWriter writer = BackupWriter::create(backup_file_).value();
  for (const char* sql : {"CREATE TABLE customers (email) AS VALUES ('müller'), ('MÜLLER')",
                          "CREATE UNIQUE INDEX ON customers (lower(email))"}) {
    ASSERT_TRUE(writer.append_step({.stage = "tables", .statement = sql}));
  }
  ASSERT_TRUE(writer.finish());
  // A stored setting does not make the target non-empty, and does not apply to the restore.
  connect_to(0).execute_checked("ALTER DATABASE quorate SET default_transaction_read_only = on");
  ASSERT_TRUE(run_to_success(
      {QUORATE_EXECUTABLE, "restore", "--dsn", cluster_.get_dsn(0), "--input", backup_file_}));
  EXPECT_EQ(connect_to(1).execute("SHOW lc_ctype"), "C");
}

TEST_F(BackupTest, ColumnLimitsAndSequenceNamesRejectInvalidValues) {
  SqlClient client = connect_to(0);
  client.execute_checked("CREATE TABLE pairs (first integer, second integer)");
  for (const auto& [sql, sqlstate] : std::map<std::string, std::string>{
           {"CREATE VIEW v WITH (visible_columns.pairs = 3) AS TABLE pairs", "22023"},
           {"CREATE VIEW v WITH (visible_columns.pairs = -1) AS TABLE pairs", "22023"},
           {"CREATE VIEW v WITH (visible_columns.pairs) AS TABLE pairs", "22023"},
           {"CREATE VIEW v WITH (visible_columns.absent = 1) AS TABLE pairs", "42P01"},
           {"CREATE VIEW v WITH (visible_columns.pairs = 1) AS SELECT second FROM pairs", "42703"},
           {"CREATE VIEW v WITH (security_invoker) AS TABLE pairs", "0A000"},
           {"CREATE SEQUENCE s SEQUENCE NAME other", "42601"},
           {"CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME t))", "42P07"},
           {"CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME pairs))", "42P07"},
       }) {
    EXPECT_EQ(client.execute(sql), "ERROR " + sqlstate) << sql;
  }
}

TEST_F(BackupTest, DamagedBackupAndNonEmptyTargetAreRefused) {
  connect_to(0).execute_checked("CREATE TABLE numbers AS SELECT generate_series(1, 1000) AS id");
  ASSERT_TRUE(run_backup());
  EXPECT_THAT(run_backup().message(), HasSubstr("File exists"));

  const std::string contents = read_whole_file(backup_file_).value();
  ASSERT_TRUE(is_success(replace_file(backup_file_, contents.substr(0, contents.size() - 1))));
  testing::AssertionResult restore = run_restore();
  EXPECT_FALSE(restore);
  EXPECT_THAT(restore.message(), HasSubstr("is incomplete"));
  SqlClient target(restored_.get_dsn(0));
  EXPECT_EQ(target.execute("SELECT count(*) FROM pg_tables"), "0");

  ASSERT_TRUE(is_success(replace_file(backup_file_, contents)));
  EXPECT_TRUE(run_restore());
  restore = run_restore();
  EXPECT_FALSE(restore);
  EXPECT_THAT(restore.message(), HasSubstr("is not empty"));
  EXPECT_EQ(target.execute("SELECT count(*) FROM numbers"), "1000");
}

TEST_F(BackupTest, RejectedStatementDoesNotKeepTheRestFromBeingRestored) {
  connect_to(0).execute_checked(
      "CREATE TABLE offers (expires_at timestamptz CHECK (expires_at > now()));"
      "INSERT INTO offers VALUES (now() + interval '1 microsecond'); CREATE ROLE clerk");
  ASSERT_TRUE(run_backup());

  const testing::AssertionResult restore = run_restore();

  EXPECT_FALSE(restore);
  EXPECT_THAT(restore.message(), HasSubstr("VALIDATE CONSTRAINT offers_expires_at_check failed"));
  expect_same_result("TABLE offers");
  expect_same_result("SELECT rolname FROM pg_roles");
  EXPECT_EQ(SqlClient(restored_.get_dsn(0)).execute("INSERT INTO offers VALUES (now())"),
            "ERROR 23514");
}

}  // namespace
}  // namespace quorate
