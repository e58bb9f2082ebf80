#include <random>

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

using testing::Contains;
using testing::HasSubstr;

// The table is large enough for a standalone statement to work online.
class SchemaChangeTest : public SessionFixture {
 protected:
  SchemaChangeTest() {
    session_.run_statements(
        "CREATE TABLE items (id int PRIMARY KEY, code int);"
        "INSERT INTO items SELECT i, i FROM generate_series(1, 1500) i");
  }

  bool uses_index() {
    return testing::Value(peer_.select_rows("EXPLAIN SELECT id FROM items WHERE code = 5"),
                          Contains(HasSubstr("items_by_code")));
  }

  void expect_complete_index() {
    ASSERT_TRUE(uses_index());
    const std::string_view query = "SELECT code, id FROM items WHERE {} >= 0 ORDER BY {}, id";
    EXPECT_EQ(peer_.select_rows(fmt::format(fmt::runtime(query), "code", "code")),
              peer_.select_rows(fmt::format(fmt::runtime(query), "code + 0", "code + 0")));
  }

  // The number of commits of an online index build that precede these.
  static constexpr int kLoadCommit = 1;
  static constexpr int kRepairCommit = 3;
  static constexpr std::string_view kCreateIndex = "CREATE INDEX items_by_code ON items (code)";
  static constexpr std::string_view kCreateUniqueIndex =
      "CREATE UNIQUE INDEX items_by_code ON items (code)";
};

TEST_F(SchemaChangeTest, UncommittedChangeIsPrivateAndRollsBack) {
  session_.run_statements("BEGIN; CREATE TABLE drafts (id int); DROP TABLE items");
  TestSession neighbor(database_);
  EXPECT_THAT(neighbor.execute_query("TABLE drafts"), has_responses("ERROR 42P01"));
  session_.run_statements("ROLLBACK");
  EXPECT_THAT(session_.select_rows("SELECT count(*) FROM items"), has_responses("1500"));
}

TEST_F(SchemaChangeTest, OpenTransactionKeepsItsCatalog) {
  session_.run_statements("BEGIN; SELECT 1");
  peer_.run_statements("ALTER TABLE items DROP code");
  EXPECT_THAT(session_.select_rows("SELECT * FROM items WHERE id = 3"), has_responses("3|3"));
}

TEST_F(SchemaChangeTest, ConcurrentSchemaChangesConflict) {
  session_.run_statements("BEGIN; CREATE TABLE first ()");
  peer_.run_statements("CREATE TABLE second ()");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

// schema_proposal_test.cc has the changes that need no lock.
TEST_F(SchemaChangeTest, LockingScanConflictsWithConcurrentInsert) {
  for (const std::string_view sql :
       {"CREATE INDEX ON items (code); DELETE FROM items WHERE id = 1",
        "CREATE INDEX ON items (code); SELECT id FROM items WHERE code = 1",
        "CREATE UNIQUE INDEX ON items (code); CREATE TABLE t (code int REFERENCES items (code))",
        "ALTER TABLE items ADD FOREIGN KEY (code) REFERENCES items; INSERT INTO items VALUES (0)",
        "ALTER TABLE items ADD CHECK (code >= random())",
        "ALTER TABLE items ADD CHECK (code <> 'items'::regclass::int)",
        "ALTER TABLE items DROP CONSTRAINT items_pkey"}) {
    session_.run_statements(fmt::format("BEGIN; {}", sql));
    peer_.run_statements("INSERT INTO items SELECT max(id) + 1, max(id) + 1 FROM items");
    EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001")) << sql;
  }
}

class OnlineIndexTest : public SchemaChangeTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Sharding, OnlineIndexTest, testing::Bool());

TEST_P(OnlineIndexTest, IsCompleteDespiteConcurrentWrites) {
  std::mt19937 random(1);
  int commit_count = 0;
  writer_.before_commit = [&] {
    if (++commit_count % 3 == 0) return;
    EXPECT_FALSE(uses_index());
    peer_.run_statements(fmt::format(
        "DELETE FROM items WHERE id % 97 = {}; UPDATE items SET code = code / 2 WHERE id % 89 = {};"
        "UPDATE items SET id = -id WHERE id > 0 AND id % 83 = {};"
        "INSERT INTO items VALUES (2000 + {}, 7)",
        random() % 97, random() % 89, random() % 83, commit_count));
  };
  session_.run_statements(fmt::format("{} WITH (shard_by_writer = {})", kCreateIndex, GetParam()));
  // At least two repairs, then the commit that makes the index readable.
  EXPECT_GE(commit_count, kRepairCommit + 3);
  expect_complete_index();
}

TEST_F(SchemaChangeTest, OnlineIndexSurvivesAConcurrentRewrite) {
  for (int skipped_count = kLoadCommit; skipped_count <= kRepairCommit; ++skipped_count) {
    SCOPED_TRACE(skipped_count);
    run_before_commit(
        [this] {
          peer_.run_statements("ALTER TABLE items ADD extra serial; ALTER TABLE items DROP extra");
          peer_.run_statements("UPDATE items SET code = code + 1");
        },
        skipped_count);
    session_.run_statements(kCreateIndex);
    EXPECT_FALSE(writer_.before_commit);
    expect_complete_index();
    session_.run_statements("DROP INDEX items_by_code");
  }
}

TEST_F(SchemaChangeTest, OnlineIndexSurvivesAConcurrentChangeOfTheRowKeys) {
  run_before_commit(
      [this] { peer_.run_statements("ALTER TABLE items DROP CONSTRAINT items_pkey"); },
      kRepairCommit);
  session_.run_statements(kCreateIndex);
  EXPECT_FALSE(writer_.before_commit);
  expect_complete_index();
}

TEST_F(SchemaChangeTest, FailedOnlineBuildLeavesNothing) {
  session_.run_statements("INSERT INTO items VALUES (2000, 1)");
  EXPECT_THAT(session_.execute_query(kCreateUniqueIndex), has_responses("ERROR 23505"));
  EXPECT_THAT(session_.execute_query("ALTER TABLE items ADD CHECK (id < 1400)"),
              has_responses("ERROR 23514"));
  EXPECT_THAT(peer_.execute_query("INSERT INTO items VALUES (2001, 1)"),
              has_responses("INSERT 0 1"));
}

TEST_F(SchemaChangeTest, DuplicateThatIsAddedAfterTheLoadFailsTheBuild) {
  run_before_commit([this] { peer_.run_statements("INSERT INTO items VALUES (2000, 1)"); },
                    kLoadCommit);
  EXPECT_THAT(session_.execute_query(kCreateUniqueIndex), has_responses("ERROR 23505"));
}

TEST_F(SchemaChangeTest, WritesAllowForStaleAndMissingEntries) {
  const auto write_before_repair = [this] {
    // The entries of codes 1 to 100 are stale, and that of code 200 is of the older of two rows.
    peer_.run_statements(
        "INSERT INTO items VALUES (3000, 1); UPDATE items SET code = 2 WHERE id = 2;"
        "DELETE FROM items WHERE id = 2000");
    for (const int code : {1, 2, 200}) {
      EXPECT_THAT(peer_.execute_query(fmt::format("INSERT INTO items VALUES (3001, {})", code)),
                  has_responses("ERROR 23505"));
    }
  };
  run_before_commit(
      [&] {
        peer_.run_statements(
            "UPDATE items SET code = code + 5000 WHERE id <= 100;"
            "INSERT INTO items VALUES (2000, 200)");
        // Transactions are counted, because the hook also runs for each re-execution.
        writer_.before_commit = [&, load_count = writer_.one_shot_count] {
          if (writer_.one_shot_count < load_count + kRepairCommit - kLoadCommit) return;
          writer_.before_commit = nullptr;
          write_before_repair();
        };
      },
      kLoadCommit);
  session_.run_statements(kCreateUniqueIndex);
  EXPECT_FALSE(writer_.before_commit);
  expect_complete_index();
}

TEST_F(SchemaChangeTest, BuildThatLosesItsWriterIsUnusedAndCanBeRepeated) {
  run_before_commit([this] { writer_.is_unavailable = true; }, /*skipped_count=*/2);
  EXPECT_THAT(session_.execute_query(kCreateIndex), has_responses("ERROR 08007"));
  EXPECT_FALSE(uses_index());
  peer_.run_statements("UPDATE items SET code = 0 WHERE id % 2 = 0");
  peer_.run_statements(kCreateIndex);
  expect_complete_index();
}

TEST_F(SchemaChangeTest, OnlineConstraintIsEnforcedBeforeItIsValidated) {
  run_before_commit(
      [this] {
        EXPECT_THAT(peer_.execute_query("INSERT INTO items VALUES (0, 9999)"),
                    has_responses("ERROR 23503"));
      },
      /*skipped_count=*/1);
  EXPECT_THAT(session_.execute_query("ALTER TABLE items ADD FOREIGN KEY (code) REFERENCES items"),
              has_responses("ALTER TABLE"));
  EXPECT_FALSE(writer_.before_commit);
}

TEST_F(SchemaChangeTest, AddingAndDroppingColumnsWritesNoRow) {
  const std::uint64_t initial_count = writer_.written_key_count;
  session_.run_statements("ALTER TABLE items DROP code, ADD weight int NOT NULL DEFAULT 5");
  // The catalog header and the table's definition.
  EXPECT_EQ(writer_.written_key_count - initial_count, 2);
  EXPECT_THAT(peer_.select_rows("SELECT * FROM items WHERE id = 3"), has_responses("3|5"));
}

TEST_F(SchemaChangeTest, DropLeavesOnlyTheCatalogHeaderAndTheLocale) {
  session_.run_statements(
      "ALTER TABLE items ADD serial_id serial UNIQUE, ADD note text DEFAULT repeat('x', 9000)");
  session_.run_statements("UPDATE items SET code = 0 WHERE id = 1");
  session_.run_statements("ALTER SEQUENCE items_serial_id_seq CACHE 5");
  session_.run_statements("DROP TABLE items");
  EXPECT_EQ(writer_.count_entries(), 2);
}

TEST_F(SchemaChangeTest, UnsupportedStatementsNameTheirFeature) {
  for (const auto& [sql, feature] : std::vector<std::pair<std::string, std::string>>{
           {"create or replace rule r as on insert to t do nothing", "CREATE OR REPLACE RULE"},
           {"CREATE TEMP TABLE t (a int) PARTITION BY LIST (a)", "temporary"},
           {"CREATE TABLE t (a int UNIQUE DEFERRABLE)", "deferrable"},
           {"CLUSTER items", "CLUSTER"}}) {
    EXPECT_THAT(session_.execute_query(sql), has_responses("ERROR 0A000")) << sql;
    EXPECT_THAT(session_.last_error.message, HasSubstr(feature));
  }
}

}  // namespace
}  // namespace quorate
