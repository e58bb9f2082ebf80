// A cursor sees no commit that was sent after it had been opened.

#include "tests/sql/session/session_fixture.h"
#include "tests/support/engine/test_volume.h"

namespace quorate {
namespace {

using CursorSnapshotTest = SessionFixture;

TEST_F(CursorSnapshotTest, LockingCursorMissesACommitDuringItsSyncRound) {
  // More leaves than TransactionLimits::max_unconfirmed_leaf_count.
  session_.run_statements(
      "CREATE TABLE jobs (id int PRIMARY KEY, note text);"
      "INSERT INTO jobs SELECT generate_series(1, 3000), repeat('x', 1000)");
  // A snapshot that has to load the catalog waits for its sync round.
  session_.run_statements("SELECT 1");
  simulation::SimulatedCluster& cluster = writer_.get_volume().get_cluster();
  cluster.add_filter([&](const simulation::Envelope& envelope) {
    if (envelope.sender != simulation::get_writer_id(0) || !envelope.get_if<SyncRequest>()) {
      return true;
    }
    cluster.get_network().inject(envelope.sender, envelope.destination,
                                 std::string(envelope.encoded), std::chrono::milliseconds(50));
    return false;
  });
  for (const char* level : {"REPEATABLE READ", "READ COMMITTED"}) {
    session_.run_statements(fmt::format(
        "BEGIN ISOLATION LEVEL {}; DECLARE c CURSOR FOR SELECT FROM jobs FOR UPDATE; MOVE c",
        level));
    peer_.run_statements("INSERT INTO jobs VALUES (3001)");
    EXPECT_THAT(session_.execute_query("MOVE ALL c"), has_responses("MOVE 2999")) << level;
    session_.run_statements("ROLLBACK; DELETE FROM jobs WHERE id = 3001");
  }
}

}  // namespace
}  // namespace quorate
