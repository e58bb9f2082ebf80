#include <future>

#include "tests/cluster/cluster_fixture.h"

namespace quorate {
namespace {

using testing::AnyOf;

class SessionTest : public ClusterTest {
 protected:
  // Calls function with a client of each writer, and that writer's index, concurrently.
  template <typename Function>
  void run_on_every_writer(Function function) {
    std::vector<std::future<void>> futures;
    futures.reserve(kWriterCount);
    for (int writer_index = 0; writer_index < kWriterCount; ++writer_index) {
      futures.push_back(std::async(std::launch::async, [&, writer_index] {
        SqlClient client = connect_to(writer_index);
        function(client, writer_index);
      }));
    }
  }
};

TEST_F(SessionTest, RacingParentDeletesLeaveNoOrphan) {
  SqlClient owner = connect_to(0);
  owner.execute_checked(
      "CREATE TABLE parents (id int PRIMARY KEY);"
      "CREATE TABLE children (id serial PRIMARY KEY, parent_id int REFERENCES parents);"
      "INSERT INTO parents SELECT generate_series(1, 100)");
  run_on_every_writer([](SqlClient& client, int writer_index) {
    for (int id = 1; id <= 100; ++id) {
      const std::string sql = id % kWriterCount == writer_index
                                  ? fmt::format("DELETE FROM parents WHERE id = {}", id)
                                  : fmt::format("INSERT INTO children (parent_id) VALUES ({})", id);
      EXPECT_THAT(client.execute(sql), AnyOf("", "ERROR 23503")) << sql;
    }
  });
  owner.execute_checked("SET quorate.read_consistency = strong");
  // A parent remains exactly if a child got there before its delete.
  EXPECT_EQ(owner.execute("SELECT DISTINCT parent_id FROM children ORDER BY 1"),
            owner.execute("SELECT id FROM parents ORDER BY 1"));
}

TEST_F(SessionTest, OutcomesOfAKilledWriterAreKnown) {
  SqlClient client = connect_to(0);
  const std::string committed_id = client.execute("SELECT pg_current_xact_id()");
  client.execute_checked("BEGIN");
  const std::string open_id = client.execute("SELECT pg_current_xact_id()");
  ASSERT_TRUE(is_success(cluster_.kill_node("writer-1")));

  SqlClient survivor = connect_to(1);
  EXPECT_TRUE(
      survivor.wait_for_result(fmt::format("SELECT pg_xact_status('{}')", open_id), "aborted"));
  EXPECT_EQ(survivor.execute(fmt::format("SELECT pg_xact_status('{}')", committed_id)),
            "committed");
  ASSERT_TRUE(is_success(cluster_.start()));
}

TEST_F(SessionTest, IndexBuildOfAKilledWriterCanBeRepeated) {
  const std::string create_index = "CREATE INDEX IF NOT EXISTS by_code ON items (code)";
  SqlClient survivor = connect_to(1);
  survivor.execute_checked(
      "CREATE TABLE items (id int PRIMARY KEY, code int);"
      "INSERT INTO items SELECT i, i FROM generate_series(1, 50000) i");
  auto build = std::async(std::launch::async, [&] { return connect_to(0).execute(create_index); });
  ASSERT_TRUE(
      survivor.wait_for_result("SELECT count(*) FROM pg_class WHERE relname = 'by_code'", "1"));
  ASSERT_TRUE(is_success(cluster_.kill_node("writer-1")));
  build.wait();

  survivor.execute_checked("UPDATE items SET code = 0 WHERE id % 1000 = 0");
  survivor.execute_checked(create_index);
  const std::string query = "SELECT count(*) FROM items WHERE code BETWEEN 1 AND 50000";
  EXPECT_THAT(survivor.execute("EXPLAIN " + query), testing::HasSubstr("by_code"));
  EXPECT_EQ(survivor.execute(query), "49950");
  ASSERT_TRUE(is_success(cluster_.start()));
}

}  // namespace
}  // namespace quorate
