// A batch of queries synchronizes only if one of its plans writes.

#include "tests/sql/session/lagging_session_fixture.h"

namespace quorate {
namespace {

class StaleBatchTest : public LaggingSessionFixture,
                       public testing::WithParamInterface<std::string_view> {
 protected:
  StaleBatchTest() {
    session_.run_statements(R"(
        CREATE TABLE parcels (id serial PRIMARY KEY); INSERT INTO parcels VALUES (1);
        CREATE TABLE depots (id int); INSERT INTO depots VALUES (1);
        CREATE SCHEMA writing;
        CREATE VIEW writing.locked_parcels AS SELECT id FROM parcels FOR UPDATE;
        CREATE VIEW writing.claimed_parcels AS SELECT id FROM parcels FOR UPDATE SKIP LOCKED;
        CREATE VIEW writing.locked_depots AS SELECT id FROM depots FOR UPDATE;
        CREATE VIEW writing.assignment AS SELECT setval('parcels_id_seq', max(id)) FROM parcels)");
    for (const std::string view :
         {"locked_parcels", "claimed_parcels", "locked_depots", "assignment"}) {
      session_.run_statements("CREATE VIEW " + view + " AS TABLE depots");
    }
    peer_.run_statements("INSERT INTO parcels VALUES (2)");
    EXPECT_THAT(session_.select_rows("TABLE parcels"), has_responses("1"));
  }

  // The views of sql then write, although they did not when the batch was inspected.
  Transcript execute_with_changed_path(std::string_view sql) {
    return session_.execute_query(
        fmt::format("SELECT set_config('search_path', 'writing, public', true); {}", sql));
  }
};

INSTANTIATE_TEST_SUITE_P(
    Queries, StaleBatchTest,
    testing::Values("TABLE depots; SELECT id FROM locked_parcels WHERE id = 2",
                    "TABLE depots; SELECT id FROM claimed_parcels WHERE id > 1",
                    "TABLE parcels; TABLE locked_depots", "TABLE depots; TABLE assignment"));

TEST_P(StaleBatchTest, SeesCurrentDataIfAPlanWrites) {
  session_.run_statements("SET search_path = writing, public");
  const Transcript responses = session_.execute_query(GetParam());
  EXPECT_THAT(responses, testing::Contains("2"));
  EXPECT_EQ(responses.back(), "SELECT 1");
}

TEST_P(StaleBatchTest, FailsWithoutAnEffect) {
  EXPECT_EQ(execute_with_changed_path(GetParam()).back(), "ERROR 40001");
  EXPECT_THAT(strong_reader_.select_rows("SELECT is_called FROM parcels_id_seq"),
              has_responses("f"));
}

TEST_F(StaleBatchTest, CommitsWithATransactionId) {
  EXPECT_EQ(session_.execute_query("TABLE parcels; SELECT txid_current()").back(), "SELECT 1");
}

TEST_F(StaleBatchTest, CommitsWithASequenceValue) {
  EXPECT_EQ(session_.execute_query("TABLE parcels; SELECT nextval('parcels_id_seq')").back(),
            "SELECT 1");
}

TEST_F(StaleBatchTest, ReadOnlyPlansDoNotSynchronize) {
  EXPECT_EQ(session_.execute_query("TABLE depots; TABLE parcels").back(), "SELECT 1");
}

TEST_F(StaleBatchTest, ErrorInAStreamedRowIsConfirmed) {
  EXPECT_EQ(execute_with_changed_path(
                "TABLE depots; SELECT 1 / (id - (SELECT max(id) FROM parcels)) FROM locked_depots")
                .back(),
            "ERROR 40001");
}

TEST_F(StaleBatchTest, ErrorInAStreamedRowIsConfirmedAfterAWriteUnderReadCommitted) {
  session_.run_statements("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO depots VALUES (2)");
  // The schema change keeps the snapshot from moving.
  peer_.run_statements("CREATE TABLE unrelated (); DELETE FROM parcels WHERE id = 2");
  EXPECT_EQ(session_.execute_query("SELECT 1 / (id - 2) FROM parcels").back(), "ERROR 40001");
}

}  // namespace
}  // namespace quorate
