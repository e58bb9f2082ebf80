// An INSERT computes rows ahead of their insertion, which must not change its errors.

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

using RowLookaheadTest = SessionFixture;

TEST_F(RowLookaheadTest, ErrorOfTheFirstInvalidRowIsReported) {
  session_.run_statements("CREATE TABLE label (code int PRIMARY KEY, ratio int)");
  const auto insert_rows = [&](int duplicate_row, int invalid_row) {
    return session_.execute_query(fmt::format(
        "INSERT INTO label SELECT CASE i WHEN {} THEN 37 ELSE i * 37 % 401 END, 1 / (i - {}) "
        "FROM generate_series(1, 400) i",
        duplicate_row, invalid_row));
  };
  EXPECT_THAT(insert_rows(200, 201), has_responses("ERROR 23505"));
  EXPECT_THAT(insert_rows(201, 200), has_responses("ERROR 22012"));
  EXPECT_THAT(insert_rows(500, 500), has_responses("INSERT 0 400"));
}

TEST_F(RowLookaheadTest, VolatileDefaultSeesEveryEarlierRow) {
  session_.run_statements(
      "CREATE FUNCTION count_labels() RETURNS int LANGUAGE plpgsql AS "
      "$$ BEGIN RETURN (SELECT count(*) FROM label); END $$;"
      "CREATE TABLE label (code int PRIMARY KEY, earlier_count int DEFAULT count_labels());"
      "INSERT INTO label (code) SELECT i * 37 % 101 FROM generate_series(1, 100) i");
  EXPECT_THAT(session_.select_rows("SELECT count(DISTINCT earlier_count) FROM label"),
              has_responses("100"));
}

}  // namespace
}  // namespace quorate
