// Changes the columns of a table that an open block has prepared a statement on, or has locked.

#include <array>

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

using DescribedRelationsTest = SessionFixture;

TEST_F(DescribedRelationsTest, CommitFailsUnlessTheOldColumnsAreAPrefix) {
  for (const char* isolation : {"READ COMMITTED", "REPEATABLE READ"}) {
    for (const char* use : {"PREPARE p AS TABLE weighings", "LOCK weighings IN ACCESS SHARE MODE",
                            "PREPARE p AS INSERT INTO weighings VALUES ($1, $2)"}) {
      for (const auto& [change, response] : std::to_array<std::array<std::string_view, 2>>({
               {"ALTER TABLE weighings DROP weight, ADD weight int", "ERROR 40001"},
               {"DROP TABLE weighings; CREATE TABLE weighings (depot int, weight int)",
                "ERROR 40001"},
               {"CREATE TABLE other ()", "COMMIT"},
           })) {
        SCOPED_TRACE(fmt::format("{}; {}; {}", isolation, use, change));
        loop_.run_on_fiber([&] {
          session_.run_statements(
              "DEALLOCATE ALL; DROP TABLE IF EXISTS weighings, other;"
              "CREATE TABLE weighings (weight int, depot int)");
          session_.run_statements(fmt::format("BEGIN ISOLATION LEVEL {}; {}", isolation, use));
          peer_.run_statements(change);
          EXPECT_EQ(session_.execute_query("INSERT INTO weighings VALUES (1500, 7); COMMIT").back(),
                    response);
          session_.execute_query("ROLLBACK");
        });
      }
    }
  }
}

TEST_F(DescribedRelationsTest, OwnChangeAndNewLastColumnAreNoConflict) {
  session_.run_statements("CREATE TABLE weighings (weight int, depot int)");
  session_.run_statements("BEGIN ISOLATION LEVEL READ COMMITTED; PREPARE p AS TABLE weighings");
  peer_.run_statements("ALTER TABLE weighings ADD note text");
  session_.run_statements(
      "INSERT INTO weighings VALUES (1500, 7); ALTER TABLE weighings DROP weight");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

}  // namespace
}  // namespace quorate
