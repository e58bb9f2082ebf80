// Runs writes and reads beside changes of the partitions of a table.

#include <array>

#include "tests/sql/session/session_fixture.h"
#include "tests/support/engine/test_volume.h"

namespace quorate {
namespace {

constexpr std::string_view kCreateThirdDay =
    "CREATE TABLE day_3 PARTITION OF scans FOR VALUES FROM (3) TO (4)";

class PartitionTest : public SessionFixture {
 protected:
  PartitionTest() { create_tables(); }

  void create_tables() {
    session_.run_statements(
        "DROP TABLE IF EXISTS scans, day_1, spare, archive;"
        "CREATE TABLE scans (id int, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);"
        "CREATE TABLE day_1 PARTITION OF scans FOR VALUES FROM (1) TO (2);"
        "CREATE TABLE day_2 PARTITION OF scans FOR VALUES FROM (2) TO (3);"
        "CREATE TABLE other_days PARTITION OF scans DEFAULT;"
        "CREATE TABLE archive (LIKE scans); INSERT INTO scans VALUES (1, 1), (2, 2), (9, 9)");
  }
};

TEST_F(PartitionTest, NewBoundFailsOnlyBesideAWriteThatViolatesIt) {
  for (const auto& [change, violation] : std::to_array<std::array<std::string_view, 2>>({
           {kCreateThirdDay, "INSERT INTO scans VALUES (3, 3)"},
           {"ALTER TABLE scans ATTACH PARTITION archive FOR VALUES FROM (3) TO (4)",
            "INSERT INTO archive VALUES (3, 7)"},
       })) {
    for (const bool is_violated : {false, true}) {
      SCOPED_TRACE(fmt::format("{}, is_violated = {}", change, is_violated));
      create_tables();
      session_.run_statements("ALTER TABLE archive ADD PRIMARY KEY (id, day)");
      session_.run_statements(fmt::format("BEGIN; {}", change));
      peer_.run_statements(is_violated ? violation : "INSERT INTO scans VALUES (8, 8)");
      EXPECT_EQ(session_.execute_query("COMMIT").back(), is_violated ? "ERROR 23514" : "COMMIT");
    }
  }
}

TEST_F(PartitionTest, OpenWriteCannotMissANewPartition) {
  peer_.run_statements("BEGIN; INSERT INTO scans VALUES (3, 3)");
  session_.run_statements(kCreateThirdDay);
  EXPECT_THAT(peer_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(PartitionTest, RemovalAfterACopyLosesToAWrite) {
  for (const std::string_view removal :
       {"DROP TABLE day_1", "ALTER TABLE scans DETACH PARTITION day_1", "TRUNCATE scans",
        "ALTER TABLE scans RENAME TO spare; CREATE TABLE scans AS TABLE archive"}) {
    SCOPED_TRACE(removal);
    create_tables();
    session_.run_statements(
        fmt::format("BEGIN; INSERT INTO archive SELECT * FROM scans WHERE day = 1; {}", removal));
    peer_.run_statements("INSERT INTO scans VALUES (5, 1)");
    EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
  }
}

TEST_F(PartitionTest, RemovalFailsOnlyTheUsersOfItsPartition) {
  for (const std::string_view removal :
       {"DROP TABLE day_1", "ALTER TABLE scans DETACH PARTITION day_1"}) {
    for (const auto& [use, outcome] : std::to_array<std::array<std::string_view, 2>>({
             {"INSERT INTO scans VALUES (5, 1)", "ERROR 40001"},
             {"INSERT INTO archive SELECT * FROM scans WHERE day = 1", "ERROR 40001"},
             {"INSERT INTO scans VALUES (5, 2)", "COMMIT"},
         })) {
      SCOPED_TRACE(fmt::format("{}: {}", removal, use));
      create_tables();
      peer_.run_statements(fmt::format("BEGIN ISOLATION LEVEL READ COMMITTED; {}", use));
      session_.run_statements(removal);
      EXPECT_EQ(peer_.execute_query("COMMIT").back(), outcome);
    }
  }
}

TEST_F(PartitionTest, SerializableScanCannotMissTheRowsOfANewPartition) {
  session_.run_statements("DROP TABLE other_days");
  peer_.run_statements(
      "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM scans WHERE day = 3;"
      "INSERT INTO archive VALUES (0, 0)");
  session_.run_statements(kCreateThirdDay);
  session_.run_statements("INSERT INTO scans VALUES (3, 3)");
  EXPECT_THAT(peer_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(PartitionTest, OpenWriteCannotMissANewStatementTrigger) {
  peer_.run_statements("BEGIN; INSERT INTO scans VALUES (5, 2)");
  session_.run_statements(
      "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no''; END';"
      "CREATE TRIGGER refuse BEFORE INSERT ON scans EXECUTE FUNCTION refuse()");
  EXPECT_THAT(peer_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(PartitionTest, TableLockCoversThePartitions) {
  session_.run_statements("BEGIN; LOCK TABLE scans");
  EXPECT_EQ(peer_.execute_query("BEGIN; LOCK TABLE day_2 NOWAIT").back(), "ERROR 55P03");
}

TEST_F(PartitionTest, CachedPlanFollowsThePartitions) {
  constexpr std::string_view kQuery = "SELECT count(*) FROM scans WHERE day < 5";
  EXPECT_THAT(peer_.select_rows(kQuery), has_responses("2"));
  session_.run_statements(fmt::format("{}; INSERT INTO scans VALUES (3, 3)", kCreateThirdDay));
  EXPECT_THAT(peer_.select_rows(kQuery), has_responses("3"));
  session_.run_statements("TRUNCATE day_2; ALTER TABLE scans DETACH PARTITION day_1");
  EXPECT_THAT(peer_.select_rows(kQuery), has_responses("1"));
}

TEST_F(PartitionTest, ScanUsesTheOwnIndexOfAPartition) {
  session_.run_statements(
      "ALTER TABLE scans ADD weight int DEFAULT 1; CREATE INDEX ON day_2 (weight) WHERE id > 1");
  const std::string query = "SELECT id FROM scans WHERE weight = 1 AND id > 1";
  EXPECT_THAT(session_.select_rows("EXPLAIN " + query).back(),
              testing::HasSubstr("own indexes of 1"));
  EXPECT_THAT(session_.select_rows(query), has_responses("2", "9"));
}

TEST_F(PartitionTest, ExplainShowsThePruning) {
  for (const auto& [condition, text] : std::to_array<std::array<std::string, 2>>({
           {"day = 2", "(1 of 3 partitions: day_2)"},
           {"day IN (1, 7)", "(2 of 3 partitions: day_1, other_days)"},
           {"day >= 1 AND day < 3", "(2 of 3 partitions: day_1, day_2)"},
           {"day = length(current_user)", "(3 of 3 partitions, pruned at execution)"},
       })) {
    EXPECT_THAT(session_.select_rows("EXPLAIN SELECT * FROM scans WHERE " + condition).back(),
                testing::EndsWith(text));
  }
}

}  // namespace
}  // namespace quorate
