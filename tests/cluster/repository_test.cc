#include "cli/repository/repository.h"

#include <sys/resource.h>

#include <csignal>

#include "protocol/placement.h"
#include "runtime/file.h"
#include "tests/cluster/cluster_fixture.h"
#include "tests/support/file_damage.h"
#include "tests/support/wait.h"

namespace quorate {
namespace {

using testing::HasSubstr;
using testing::Not;
using Arguments = std::vector<std::string>;

constexpr auto kTimeout = std::chrono::seconds(120);
constexpr const char* kSummaryQuery =
    "SELECT count(*), md5(string_agg(id || md5(note), '' ORDER BY id)) FROM notes";

std::string get_error_text(const Result<std::string>& result) {
  return result ? "success" : result.error()->message;
}

testing::AssertionResult wait_until(absl::FunctionRef<bool()> is_satisfied) {
  return is_success(retry_until_success(kTimeout, [&]() -> Result<void> {
    if (is_satisfied()) return {};
    return make_error(ErrorCode::kInternalError, "timed out");
  }));
}

class RepositoryTest : public ClusterTest {
 protected:
  void SetUp() override {
    ClusterTest::SetUp();
    connect_to(0).execute_checked("CREATE TABLE notes (id serial PRIMARY KEY, note text)");
  }

  [[nodiscard]] Arguments make_command(Arguments arguments, const LocalCluster& cluster) const {
    arguments.insert(arguments.end(), {"--data-dir", cluster.get_directory(), "--repository",
                                       repository_.get_path()});
    return arguments;
  }

  // Returns the progress messages.
  std::string run_backup() {
    QuorateProcess backup(make_command({"backup"}, cluster_));
    EXPECT_TRUE(is_success(backup.wait_for_output()));
    return backup.read_error_output();
  }

  // Options have the form --name=value.
  Result<std::string> restore_into(LocalCluster& target, Arguments options = {}) const {
    options.insert(options.begin(), {"restore", "--writers=1", "--base-port",
                                     std::to_string(target.get_ports().get_base_port())});
    TRY(run_quorate(make_command(options, target)));
    TRY(target.start());
    return SqlClient(target.get_dsn(0)).execute(kSummaryQuery);
  }

  // Returns the summary of the restored table, or the error.
  [[nodiscard]] std::string summarize_restore(const Arguments& options = {}) const {
    LocalCluster target;
    const Result<std::string> summary = restore_into(target, options);
    return summary.value_or(get_error_text(summary));
  }

  [[nodiscard]] std::string get_status_error() const {
    return get_error_text(
        run_quorate({"repository", "status", "--repository", repository_.get_path()}));
  }

  testing::AssertionResult wait_for_archive() const {
    return wait_until([this, now = get_unix_time()] {
      const Result<ArchiveState> state = repository_.read_state();
      return state && state->end.complete_time >= now;
    });
  }

  // Each row has about 1,000 bytes that do not compress well.
  void insert_notes(int row_count, int writer_index = 0) {
    connect_to(writer_index)
        .execute_checked(
            fmt::format("INSERT INTO notes (note) SELECT string_agg(md5(random()::text), '') "
                        "FROM generate_series(0, {}) i GROUP BY i / 32",
                        32 * row_count - 1));
  }

  std::string get_time_option() {
    return "--to-time=" + connect_to(0).execute("SELECT clock_timestamp()");
  }

  TemporaryDirectory directory_;
  const Repository repository_{directory_.get_path() / "repository"};
};

TEST_F(RepositoryTest, RestoresToJustBeforeADeleteUnderLoadAndFaults) {
  ASSERT_TRUE(run_bench({"load", "--scale", "1", "--with", "random-index,serial-keys"}));
  const QuorateProcess archiver(make_command({"archive"}, cluster_));
  std::optional<QuorateProcess> load(
      Arguments{"bench", "run", "--data-dir", cluster_.get_directory(), "--clients=12",
                "--warmup=0", "--seconds=600", "--rate=1000", "--weight=hub_transfer=30"});
  SqlClient source = connect_to(0);
  ASSERT_TRUE(source.wait_for_result("SELECT count(*) > 100 FROM scan_events", "t"));
  // The ledger of an unfinished run makes the check accept any number of commits.
  const std::filesystem::path ledger_file = directory_.get_path() / "ledger.json";
  std::filesystem::copy_file(cluster_.get_directory() / "bench-ledger.json", ledger_file);

  QuorateProcess backup(make_command({"backup", "--node-mb-per-s=2"}, cluster_));
  ASSERT_TRUE(wait_until([&] { return is_existing_path(repository_.get_start_path(1)); }));
  ASSERT_TRUE(is_success(cluster_.kill_node("storage-2")));
  ASSERT_TRUE(is_success(cluster_.kill_node("writer-3")));
  ASSERT_TRUE(is_success(backup.wait_for_output()));
  ASSERT_TRUE(is_success(cluster_.signal_node("storage-4", SIGSTOP)));

  source.execute_checked("SET quorate.read_consistency = strong");
  const std::string scan_count = source.execute("SELECT count(*) FROM scan_events");
  source.execute_checked("INSERT INTO notes (note) VALUES ('the last commit')");
  const std::string expected = source.execute(kSummaryQuery);
  const std::string time = source.execute("SELECT clock_timestamp()");
  source.execute_checked("DELETE FROM notes; DELETE FROM routes");
  ASSERT_TRUE(wait_for_archive());
  load.reset();
  ASSERT_TRUE(is_success(cluster_.signal_node("storage-4", SIGCONT)));
  ASSERT_TRUE(is_success(cluster_.start()));

  LocalCluster target;
  const auto summary = restore_into(target, {"--to-time=" + time, "--storage-nodes=9", "--tls"});
  ASSERT_TRUE(is_success(summary));
  EXPECT_EQ(*summary, expected);
  SqlClient restored(target.get_dsn(0));
  EXPECT_EQ(restored.execute("SELECT count(*) >= " + scan_count + " FROM scan_events"), "t");
  EXPECT_TRUE(is_success(run_quorate(
      {"bench", "check", "--data-dir", target.get_directory(), "--ledger", ledger_file})));
  EXPECT_TRUE(is_success(target.run_command("verify", {"--tables"})));
}

TEST_F(RepositoryTest, FollowsMembershipChangesAndGivesTheRestoredVolumeItsOwn) {
  insert_notes(2000);
  const QuorateProcess archiver(make_command({"archive"}, cluster_));
  QuorateProcess backup(make_command({"backup", "--node-mb-per-s=1"}, cluster_));
  ASSERT_TRUE(is_success(cluster_.run_command("add-node", {"storage", "--zone", "a"})));
  ASSERT_TRUE(wait_until([&] { return cluster_.get_node("storage-1")->replica_count < 16; }));
  ASSERT_TRUE(is_success(backup.wait_for_output()));
  insert_notes(10, /*writer_index=*/2);
  ASSERT_TRUE(wait_for_archive());

  LocalCluster target;
  ASSERT_EQ(restore_into(target).value_or(""), connect_to(0).execute(kSummaryQuery));
  ASSERT_TRUE(is_success(target.run_command("add-node", {"writer"})));
  EXPECT_THAT(target.run_command("status", {"--json"}).value(), Not(HasSubstr("storage-7")));
  // The new pages must not overwrite restored ones, and a wiped node must copy both kinds.
  SqlClient restored(target.get_dsn(0));
  restored.execute_checked("INSERT INTO notes (note) SELECT note FROM notes");
  ASSERT_TRUE(is_success(target.wipe_node("storage-1")));
  ASSERT_TRUE(is_success(target.start()));
  ASSERT_TRUE(wait_until([&] { return target.get_node("storage-1")->state == "up"; }));
  EXPECT_TRUE(is_success(target.run_command("verify", {})));
  EXPECT_EQ(restored.execute("SELECT count(*), count(DISTINCT note) FROM notes"), "4020|2010");

  EXPECT_THAT(get_error_text(run_quorate(make_command({"backup"}, target))),
              HasSubstr("the repository belongs to the cluster"));
  EXPECT_THAT(get_error_text(run_quorate(make_command({"restore"}, target))),
              HasSubstr("already holds a cluster"));
  const auto restore_over = [&](const LocalCluster& cluster) {
    return get_error_text(
        run_quorate({"restore", "--repository", repository_.get_path(), "--cluster-file",
                     cluster.get_directory() / "cluster.toml"}));
  };
  EXPECT_THAT(restore_over(target), HasSubstr("does not await a restore"));
  EXPECT_THAT(restore_over(cluster_), HasSubstr("has the cluster_id"));

  // A failure in the last step leaves this marker on some nodes.
  ASSERT_TRUE(
      is_success(replace_file(target.get_directory() / "storage-1" / "awaits-restore", "")));
  const auto names_remedy = HasSubstr("storage nodes; restore into a new directory");
  EXPECT_THAT(get_error_text(run_quorate(make_command({"restore"}, target))), names_remedy);
  EXPECT_THAT(get_error_text(target.run_command("start", {})), names_remedy);
}

TEST_F(RepositoryTest, ResumesAKilledBackupAndAddsOnlyChangedPages) {
  insert_notes(8000);
  {
    const QuorateProcess killed(make_command({"backup", "--node-mb-per-s=1"}, cluster_));
    ASSERT_TRUE(wait_until([&] {
      std::error_code ignored;
      return std::ranges::count_if(
                 std::filesystem::directory_iterator(repository_.get_backup_path(1), ignored),
                 [](const auto& file) { return file.path().extension() != ".tmp"; }) > 1;
    }));
  }
  EXPECT_THAT(summarize_restore(), HasSubstr("has no complete backup"));
  connect_to(1).execute_checked("UPDATE notes SET note = 'first' WHERE id % 100 = 0");
  EXPECT_THAT(run_backup(), AllOf(HasSubstr("resuming backup 1"), Not(HasSubstr("(0 reused)"))));

  connect_to(2).execute_checked("UPDATE notes SET note = 'second' WHERE id % 200 = 1");
  EXPECT_THAT(run_backup(), AllOf(HasSubstr("incremental backup 2"), HasSubstr(", 0 MB in ")));
  ASSERT_TRUE(is_success(run_quorate(
      {"repository", "prune", "--keep-days=0", "--repository", repository_.get_path()})));
  EXPECT_FALSE(is_existing_path(repository_.get_log_file_path(0)));

  // A restore that has failed halfway leaves no cluster that starts, and can be repeated.
  LocalCluster target;
  const std::filesystem::path file = repository_.get_page_file_path(1, get_first_page(15));
  ASSERT_TRUE(is_success(flip_bit(file, 40)));
  EXPECT_THAT(get_error_text(restore_into(target)), HasSubstr(file.native() + " is damaged"));
  EXPECT_THAT(get_error_text(target.run_command("start", {})), HasSubstr("has not finished"));
  ASSERT_TRUE(is_success(flip_bit(file, 40)));
  EXPECT_EQ(restore_into(target).value_or(""), connect_to(0).execute(kSummaryQuery));
}

TEST_F(RepositoryTest, RestoresASpilledTransactionWhollyOrNotAtAll) {
  const QuorateProcess archiver(make_command({"archive"}, cluster_));
  SqlClient large = connect_to(1);
  large.execute_checked("BEGIN");
  large.execute_checked(
      "INSERT INTO notes (note) SELECT repeat(md5(i::text), 32) FROM generate_series(1, 60000) i");
  EXPECT_THAT(run_backup(), Not(HasSubstr(" 0 MB scanned,"))) << "no page was spilled";
  const std::string before_commit = get_time_option();
  large.execute_checked("COMMIT");
  ASSERT_TRUE(wait_for_archive());

  EXPECT_EQ(summarize_restore({before_commit}), "0|");
  EXPECT_EQ(summarize_restore(), large.execute(kSummaryQuery));
}

TEST_F(RepositoryTest, ReportsAnUnwritableArchiveAndCatchesUpAfterAClusterRestart) {
  QuorateProcess archiver(make_command({"archive"}, cluster_));
  ASSERT_TRUE(wait_for_archive());
  EXPECT_THAT(get_status_error(), HasSubstr("nothing can be restored yet"));
  run_backup();
  rlimit file_size_limit{.rlim_cur = 100'000, .rlim_max = RLIM_INFINITY};
  ASSERT_EQ(prlimit(archiver.get_pid(), RLIMIT_FSIZE, &file_size_limit, nullptr), 0);
  insert_notes(1000);
  ASSERT_TRUE(wait_until([&] {
    return testing::Value(archiver.read_error_output(), HasSubstr("the archive is stalled"));
  }));
  EXPECT_THAT(archiver.read_error_output(), HasSubstr("cannot write"));
  EXPECT_THAT(get_status_error(), HasSubstr("the archive is stalled"));
  EXPECT_THAT(summarize_restore({get_time_option()}), HasSubstr("may lack commits"));

  ASSERT_TRUE(is_success(cluster_.stop()));
  ASSERT_TRUE(is_success(cluster_.start()));
  insert_notes(10);
  file_size_limit.rlim_cur = RLIM_INFINITY;
  ASSERT_EQ(prlimit(archiver.get_pid(), RLIMIT_FSIZE, &file_size_limit, nullptr), 0);
  ASSERT_TRUE(wait_for_archive());
  EXPECT_TRUE(wait_until([&] { return get_status_error() == "success"; }));
  EXPECT_EQ(summarize_restore(), connect_to(0).execute(kSummaryQuery));
  kill(archiver.get_pid(), SIGTERM);
  EXPECT_TRUE(is_success(archiver.wait_for_output()));
}

TEST_F(RepositoryTest, ReportsAGapUntilTheNextBackup) {
  ASSERT_TRUE(is_success(cluster_.stop()));
  const std::filesystem::path cluster_file = cluster_.get_directory() / "cluster.toml";
  ASSERT_TRUE(is_success(replace_file(
      cluster_file, "log_retention_mb = 1\n" + read_whole_file(cluster_file).value())));
  ASSERT_TRUE(is_success(cluster_.start()));
  insert_notes(10);
  run_backup();
  const std::string before_gap = connect_to(0).execute(kSummaryQuery);
  const std::string gap_start = format_unix_time(repository_.read_state()->end.complete_time);
  insert_notes(4000);
  const std::string within_gap = get_time_option();
  // This waits for the checkpoints, after which the nodes truncate their logs.
  ASSERT_TRUE(is_success(cluster_.run_command("verify", {})));
  ASSERT_TRUE(wait_until([&] {
    return testing::Value(cluster_.run_command("status", {"--json"}).value(),
                          Not(testing::ContainsRegex("\"log_bytes\": [0-9]{7}")));
  }));

  const QuorateProcess archiver(make_command({"archive"}, cluster_));
  ASSERT_TRUE(wait_for_archive());
  EXPECT_THAT(get_status_error(), HasSubstr("has a gap after " + gap_start));
  EXPECT_THAT(summarize_restore(), HasSubstr("has a gap after " + gap_start));

  EXPECT_THAT(run_backup(), HasSubstr("incremental backup 2"));
  EXPECT_TRUE(wait_until([&] { return get_status_error() == "success"; }));
  EXPECT_THAT(summarize_restore({within_gap}), HasSubstr("has a gap"));
  EXPECT_EQ(summarize_restore({"--to-time=" + gap_start}), before_gap);
  EXPECT_EQ(summarize_restore(), connect_to(0).execute(kSummaryQuery));
}

TEST_F(RepositoryTest, EndsTheArchiveAtAForcedRestart) {
  QuorateProcess archiver(make_command({"archive"}, cluster_));
  ASSERT_TRUE(wait_for_archive());
  for (const char* name : {"storage-1", "storage-2", "storage-3", "storage-4"}) {
    ASSERT_TRUE(is_success(cluster_.wipe_node(name)));
  }
  ASSERT_FALSE(cluster_.start());
  ASSERT_TRUE(is_success(cluster_.run_command("force-restart", {"--accept-data-loss"})));
  EXPECT_THAT(get_error_text(archiver.wait_for_output()), HasSubstr("has had a forced restart"));
  EXPECT_THAT(get_error_text(run_quorate(make_command({"backup"}, cluster_))),
              HasSubstr("has had a forced restart"));
}

}  // namespace
}  // namespace quorate
