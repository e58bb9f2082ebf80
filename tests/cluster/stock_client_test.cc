#include <csignal>
#include <fstream>
#include <future>

#include "tests/cluster/cluster_fixture.h"

namespace quorate {
namespace {

using testing::HasSubstr;

using StockClientTest = ClusterTest;

TEST_F(StockClientTest, PgbenchInitializesAndRunsItsDefaultScript) {
  ASSERT_TRUE(run_to_success({"pgbench", "--initialize", cluster_.get_dsn(0)}));
  for (const auto& [writer_index, protocol] :
       {std::pair(0, "simple"), {1, "extended"}, {2, "prepared"}}) {
    const testing::AssertionResult result =
        run_to_success({"pgbench", "--client=3", "--transactions=20", "--max-tries=1000",
                        "--protocol", protocol, cluster_.get_dsn(writer_index)});
    ASSERT_TRUE(result);
    EXPECT_THAT(result.message(), HasSubstr("actually processed: 60/60"));
  }

  SqlClient client = connect_to(0);
  // pgbench empties the history before each run.
  EXPECT_EQ(client.execute("SELECT count(*) FROM pgbench_history"), "60");
  EXPECT_EQ(client.execute("SELECT count(*) FROM pgbench_accounts"), "100000");
  const std::string total = client.execute("SELECT sum(abalance) FROM pgbench_accounts");
  EXPECT_EQ(client.execute("SELECT sum(tbalance) FROM pgbench_tellers"), total);
  EXPECT_EQ(client.execute("SELECT sum(bbalance) FROM pgbench_branches"), total);
}

TEST_F(StockClientTest, PgbenchPipelinesOnAllWritersNeverSeeAConflict) {
  SqlClient client = connect_to(0);
  client.execute_checked("CREATE TABLE totals (total_id integer PRIMARY KEY, total bigint)");
  client.execute_checked("INSERT INTO totals VALUES (1, 0), (2, 0)");
  const std::string script_path = cluster_.get_directory() / "transfer.sql";
  std::ofstream(script_path) << R"(\set amount 3
\startpipeline
UPDATE totals SET total = total + :amount WHERE total_id = 1;
UPDATE totals SET total = total - :amount WHERE total_id = 2;
\endpipeline
)";
  std::vector<std::future<testing::AssertionResult>> runs;
  runs.reserve(kWriterCount);
  for (int index = 0; index < kWriterCount; ++index) {
    runs.push_back(std::async(std::launch::async, [&, dsn = cluster_.get_dsn(index)] {
      return run_to_success({"pgbench", "--no-vacuum", "--protocol=prepared", "--client=4",
                             "--transactions=50", "--file", script_path, dsn});
    }));
  }
  for (auto& run : runs) {
    EXPECT_TRUE(run.get());
  }
  EXPECT_EQ(connect_to(1).execute("SELECT total FROM totals ORDER BY total_id"), "1800\n-1800");
}

TEST_F(StockClientTest, PsqlCopiesInOnOneWriterAndOutOnAnother) {
  const std::string input_path = cluster_.get_directory() / "depots.csv";
  std::ofstream(input_path) << "1,North\r\n2,\"South, East\"\r\n";
  ASSERT_TRUE(run_to_success({"psql", "-X", "-v", "ON_ERROR_STOP=1", "-d", cluster_.get_dsn(0),
                              "-c", "CREATE TABLE depots (depot_id integer PRIMARY KEY, name text)",
                              "-c", fmt::format("\\copy depots FROM '{}' CSV", input_path)}));
  EXPECT_STREQ(
      run_to_success({"psql", "-Xq", "-d", cluster_.get_dsn(1), "-c", "COPY depots TO STDOUT"})
          .message(),
      "1\tNorth\n2\tSouth, East\n");
}

TEST_F(StockClientTest, ConnectTimeoutMovesLibpqPastASilentWriter) {
  ASSERT_TRUE(is_success(cluster_.signal_node("writer-1", SIGSTOP)));
  const testing::AssertionResult result =
      run_to_success({"psql", "-XAt", "-d", cluster_.get_multi_host_dsn() + " connect_timeout=2",
                      "-c", "SELECT 7"});
  ASSERT_TRUE(is_success(cluster_.signal_node("writer-1", SIGCONT)));
  EXPECT_STREQ(result.message(), "7\n");
}

}  // namespace
}  // namespace quorate
