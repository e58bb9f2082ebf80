// Checks that definitions keep their meaning across sessions and later schema changes.

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

using StoredDefinitionTest = SessionFixture;

TEST_F(StoredDefinitionTest, GeneratedColumnsIgnoreIntervalStyle) {
  session_.run_statements(
      "SET IntervalStyle = iso_8601;"
      "CREATE TABLE trip (length interval, label text GENERATED ALWAYS AS (length::text) STORED);"
      "INSERT INTO trip VALUES ('1 day');"
      "ALTER TABLE trip ADD note text GENERATED ALWAYS AS (length::text) STORED");
  EXPECT_THAT(session_.select_rows("SELECT label, note, length::text FROM trip"),
              has_responses("1 day|1 day|P1D"));
}

}  // namespace
}  // namespace quorate
