#include "tests/sql/session/simulated_session_fixture.h"

namespace quorate {
namespace {

using std::chrono_literals::operator""ms;

// Moves the last row of events to a spilled leaf.
constexpr const char* kSpillingInsertion =
    "INSERT INTO events SELECT generate_series(1, 200), repeat('x', 1000)";

// Rule Q4: only a transaction that does not wait can fail the reads of one that does.
class ProtectedReadTest : public SimulatedSessionFixture {
 protected:
  ProtectedReadTest() : SimulatedSessionFixture({.engine = {.spill_page_count = 2}}) {
    optimistic_.run_statements(
        {"CREATE TABLE events (id int PRIMARY KEY, note text)",
         "INSERT INTO events VALUES (999); CREATE TABLE totals (total int)"});
    waiting_.run_statements({"SET quorate.on_conflict = wait"});
    reader_.run_statements({"SET quorate.on_conflict = wait", "BEGIN",
                            "INSERT INTO totals VALUES (1)",
                            "SELECT * FROM events WHERE id = 999"});
  }

  Client& reader_ = connect_client(0);
  Client& waiting_ = connect_client(1);
  Client& optimistic_ = connect_client(1);
};

TEST_F(ProtectedReadTest, FindsAnOptimisticWriteThatHasMovedToASpilledLeaf) {
  optimistic_.run_statements({"UPDATE events SET note = 'new'"});
  waiting_.run_statements({kSpillingInsertion});
  cluster_.get_scheduler().run_for(100ms);
  EXPECT_THAT(reader_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(ProtectedReadTest, IgnoresASpillOfAWaitingSession) {
  waiting_.run_statements({"UPDATE events SET note = 'new'", kSpillingInsertion});
  cluster_.get_scheduler().run_for(100ms);
  reader_.run_statements({"COMMIT"});
}

TEST_F(ProtectedReadTest, IgnoresTheOutcomeOfARolledBackTransaction) {
  for (const char* ending : {"ROLLBACK", "COMMIT"}) {
    waiting_.run_statements(
        {"BEGIN", "SELECT pg_current_xact_id()", "UPDATE events SET note = 'new'", ending});
    cluster_.get_scheduler().run_for(1000ms);
  }
  reader_.run_statements({"COMMIT"});
}

TEST_F(ProtectedReadTest, FindsTheWriteOfASessionThatHasPassedATableLock) {
  reader_.run_statements({"ROLLBACK"});
  optimistic_.run_statements({"CREATE TABLE periods (id int PRIMARY KEY, total int)",
                              "INSERT INTO periods VALUES (1); ALTER TABLE events ADD period_id "
                              "int REFERENCES periods"});
  for (const char* query :
       {"SELECT count(*) FROM events", "INSERT INTO totals SELECT count(*) FROM events",
        "SAVEPOINT undone; TABLE events; ROLLBACK TO undone"}) {
    reader_.run_statements({"BEGIN", "LOCK periods IN EXCLUSIVE MODE", query});
    waiting_.run_statements({"INSERT INTO events SELECT max(id) + 1, '', 1 FROM events"});
    EXPECT_EQ(reader_.execute_query("UPDATE periods SET total = 1; COMMIT").back(), "ERROR 40001")
        << query;
    reader_.execute_query("ROLLBACK");
  }
}

}  // namespace
}  // namespace quorate
