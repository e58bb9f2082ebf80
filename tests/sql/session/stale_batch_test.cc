// A batch of queries does not synchronize, so its reads are confirmed if it turns out to write.

#include "tests/sql/session/lagging_session_fixture.h"

namespace quorate {
namespace {

class StaleBatchTest : public LaggingSessionFixture,
                       public testing::WithParamInterface<std::string_view> {};

INSTANTIATE_TEST_SUITE_P(
    Queries, StaleBatchTest,
    testing::Values("TABLE depots; SELECT FROM locked_parcels WHERE id = 2",
                    "TABLE depots; SELECT FROM claimed_parcels WHERE id > 1",
                    "TABLE parcels; TABLE locked_depots",
                    "TABLE depots; SELECT setval('parcels_id_seq', max(id)) FROM parcels"));

TEST_P(StaleBatchTest, FailsWithoutAnEffect) {
  session_.run_statements(R"(
      CREATE TABLE parcels (id serial PRIMARY KEY); INSERT INTO parcels VALUES (1);
      CREATE TABLE depots (id int); INSERT INTO depots VALUES (1);
      CREATE VIEW locked_parcels AS SELECT id FROM parcels FOR UPDATE;
      CREATE VIEW claimed_parcels AS SELECT id FROM parcels FOR UPDATE SKIP LOCKED;
      CREATE VIEW locked_depots AS SELECT id FROM depots FOR UPDATE)");
  peer_.run_statements("INSERT INTO parcels VALUES (2)");
  ASSERT_THAT(session_.select_rows("TABLE parcels"), has_responses("1"));

  EXPECT_EQ(session_.execute_query(GetParam()).back(), "ERROR 40001");
  EXPECT_THAT(strong_reader_.select_rows("SELECT is_called FROM parcels_id_seq"),
              has_responses("f"));
}

}  // namespace
}  // namespace quorate
