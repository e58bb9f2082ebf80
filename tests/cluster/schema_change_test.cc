#include <future>

#include "tests/cluster/cluster_fixture.h"

namespace quorate {
namespace {

using SchemaChangeTest = ClusterTest;

TEST_F(SchemaChangeTest, NewTableIsUsableAtOnceOnOpenConnectionsOfOtherWriters) {
  // Without this delay, the test could pass because the cache stream is faster than the client.
  ASSERT_TRUE(
      is_success(cluster_.inject_fault({"delay", "writers", "--peers", "writers", "--ms", "300"})));
  std::vector<SqlClient> clients;
  clients.reserve(kWriterCount);
  for (int index = 0; index < kWriterCount; ++index) {
    clients.push_back(connect_to(index));
  }
  for (int round = 0; round < 6; ++round) {
    const auto get_client = [&](int offset) -> SqlClient& {
      return clients[(round + offset) % kWriterCount];
    };
    EXPECT_EQ(get_client(1).execute("SELECT * FROM parcels"), "ERROR 42P01");
    get_client(0).execute_checked(fmt::format("CREATE TABLE parcels (weight_{} integer)", round));
    EXPECT_EQ(get_client(1).execute(
                  fmt::format("INSERT INTO parcels VALUES (7) RETURNING weight_{}", round)),
              "7");
    get_client(2).execute_checked("DROP TABLE parcels");
  }
}

TEST_F(SchemaChangeTest, NewUniqueIndexIsEnforcedAtOnceOnOtherWriters) {
  SqlClient creator = connect_to(0);
  SqlClient user = connect_to(1);
  creator.execute_checked("CREATE TABLE labels (label_id integer PRIMARY KEY, code text)");
  user.execute_checked("INSERT INTO labels VALUES (1, 'a')");
  creator.execute_checked("CREATE UNIQUE INDEX ON labels (code)");
  EXPECT_EQ(user.execute("INSERT INTO labels VALUES (2, 'a')"), "ERROR 23505");
}

TEST_F(SchemaChangeTest, IndexCreatedUnderLoadCoversEveryRow) {
  ASSERT_TRUE(run_bench({"load", "--scale", "1"}));
  auto load = std::async(std::launch::async, [&] {
    return run_bench(
        {"run", "--clients", "12", "--rate", "600", "--warmup", "0", "--seconds", "4"});
  });
  SqlClient client = connect_to(0);
  ASSERT_TRUE(client.wait_for_result("SELECT count(*) > 200 FROM scan_events", "t"));
  client.execute_checked("CREATE INDEX ON scan_events (shipment_id)");
  ASSERT_TRUE(load.get());

  SqlClient reader = connect_to(1);
  const std::string query = "SELECT count(*), sum(event_id) FROM scan_events";
  EXPECT_EQ(reader.execute(query + " WHERE shipment_id >= 0"), reader.execute(query));
  EXPECT_TRUE(run_bench({"check"}));
}

TEST_F(SchemaChangeTest, IndexWhoseWriterDiedIsMaintainedAndCanBeCompleted) {
  SqlClient survivor = connect_to(1);
  survivor.execute_checked("CREATE TABLE labels (label_id integer PRIMARY KEY, code integer)");
  survivor.execute_checked("INSERT INTO labels SELECT n, n FROM generate_series(1, 50000) n");
  // Keeps the build between its first and last transaction until the writer is killed.
  ASSERT_TRUE(is_success(cluster_.inject_fault({"delay", "writer-1", "--ms", "200"})));
  const std::string create_index = "CREATE INDEX labels_by_code ON labels (code)";
  const std::string is_valid = "SELECT indisvalid FROM pg_index WHERE NOT indisprimary";
  auto build = std::async(std::launch::async, [&] { return connect_to(0).execute(create_index); });
  ASSERT_TRUE(survivor.wait_for_result(is_valid, "f"));
  ASSERT_TRUE(is_success(cluster_.kill_node("writer-1")));
  EXPECT_THAT(build.get(), testing::StartsWith("ERROR"));

  const std::string count_changed = "SELECT count(*) FROM labels WHERE code < 0";
  survivor.execute_checked("UPDATE labels SET code = -code WHERE label_id % 1000 = 0");
  EXPECT_EQ(survivor.execute(is_valid), "f");
  EXPECT_EQ(survivor.execute(count_changed), "50");
  survivor.execute_checked(create_index);
  EXPECT_THAT(survivor.execute("EXPLAIN " + count_changed), testing::HasSubstr("labels_by_code"));
  EXPECT_EQ(survivor.execute(count_changed), "50");
  EXPECT_EQ(survivor.execute("SELECT count(*) FROM labels WHERE code > 0"), "49950");
  ASSERT_TRUE(is_success(cluster_.start({"--writers", std::to_string(kWriterCount)})));
}

}  // namespace
}  // namespace quorate
