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

}  // namespace
}  // namespace quorate
