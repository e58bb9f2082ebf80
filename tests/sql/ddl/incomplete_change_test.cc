// Runs statements that meet the incomplete index or the proposal of another schema change.

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

constexpr std::string_view kCreateIndex =
    "CREATE UNIQUE INDEX IF NOT EXISTS by_code ON route (code)";

class IncompleteChangeTest : public SessionFixture {
 protected:
  IncompleteChangeTest() {
    session_.run_statements(
        "CREATE TABLE route (id int PRIMARY KEY, code int, pattern text);"
        "INSERT INTO route SELECT i, i, 'a' FROM generate_series(1, 1100) i;"
        "CREATE TABLE depot (id int PRIMARY KEY); INSERT INTO depot SELECT generate_series(0, "
        "1100)");
  }
};

TEST_F(IncompleteChangeTest, RepeatedCreateIndexCompletesARunningBuild) {
  for (int skipped_count = 0; !writer_.before_commit; ++skipped_count) {
    SCOPED_TRACE(skipped_count);
    run_before_commit([this] { peer_.run_statements(kCreateIndex); }, skipped_count);
    ASSERT_EQ(session_.execute_query(kCreateIndex).back(), "CREATE INDEX");
    EXPECT_THAT(peer_.select_rows("SELECT count(*), bool_and(indisvalid), quorate_verify_tables() "
                                  "FROM pg_index WHERE indrelid = 'route'::regclass"),
                has_responses("2|t|{}"));
    peer_.run_statements("DROP INDEX by_code");
  }
}

TEST_F(IncompleteChangeTest, BuildThatAnotherDefinitionReplacesGetsASerializationFailure) {
  run_before_commit([this] { peer_.run_statements("CREATE INDEX by_code ON route (pattern)"); }, 1);
  EXPECT_THAT(session_.execute_query(kCreateIndex), has_responses("ERROR 40001"));
}

TEST_F(IncompleteChangeTest, FailedValidationKeepsAConstraintThatAnotherHasValidated) {
  for (const auto& [definition, commit_count] :
       {std::pair("CHECK (code > 0)", 1), {"FOREIGN KEY (code) REFERENCES depot", 2}}) {
    SCOPED_TRACE(definition);
    session_.run_statements("UPDATE route SET code = -1 WHERE id = 1100");
    // The scan fails after commit_count commits, and the next one would drop the constraint.
    run_before_commit(
        [this] {
          peer_.run_statements("UPDATE route SET code = 1 WHERE id = 1100");
          peer_.run_statements("ALTER TABLE route VALIDATE CONSTRAINT known_code");
        },
        commit_count);
    EXPECT_THAT(session_.execute_query(
                    fmt::format("ALTER TABLE route ADD CONSTRAINT known_code {}", definition)),
                testing::ElementsAre(testing::StartsWith("ERROR 23")));
    EXPECT_THAT(
        peer_.select_rows("SELECT convalidated FROM pg_constraint WHERE conname = 'known_code'"),
        has_responses("t"));
    session_.run_statements("ALTER TABLE route DROP CONSTRAINT IF EXISTS known_code");
  }
}

TEST_F(IncompleteChangeTest, DoNothingSkipsTheDuplicatesOfAnIncompleteIndex) {
  // The index has been loaded before the third commit, and is maintained after it.
  run_before_commit(
      [this] {
        peer_.run_statements("UPDATE route SET code = -8 WHERE id = 8");
        run_before_commit([this] {
          EXPECT_THAT(peer_.execute_query("INSERT INTO route VALUES (2007, 7), (2008, 8) "
                                          "ON CONFLICT DO NOTHING RETURNING code"),
                      has_responses("8", "INSERT 0 1"));
        });
      },
      /*skipped_count=*/2);
  session_.run_statements(kCreateIndex);
  EXPECT_FALSE(writer_.before_commit);
}

TEST_F(IncompleteChangeTest, ErrorOfAProposedCheckFailsOnlyTheMigration) {
  session_.run_statements("BEGIN; ALTER TABLE route ADD CHECK ('' !~ pattern)");
  run_before_commit(
      [this] {
        EXPECT_THAT(peer_.execute_query(R"(INSERT INTO route VALUES (0, 0, '(a)\1'))"),
                    has_responses("INSERT 0 1"));
      },
      /*skipped_count=*/1);
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(IncompleteChangeTest, NextWriteRemovesTheProposalOfAnEndedEpoch) {
  session_.run_statements("BEGIN; ALTER TABLE route ADD FOREIGN KEY (code) REFERENCES depot");
  run_before_commit([this] { writer_.is_unavailable = writer_.fails_next_commit = true; }, 1);
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
  writer_.end_epoch();
  writer_.is_unavailable = false;
  peer_.run_statements("INSERT INTO depot VALUES (-1)");
  peer_.run_statements("BEGIN; DELETE FROM depot WHERE id = 0");
  session_.run_statements("UPDATE route SET pattern = 'b' WHERE id = 5");
  EXPECT_THAT(peer_.execute_query("COMMIT"), has_responses("COMMIT"));
}

}  // namespace
}  // namespace quorate
