// Index builds, validations and verifications of a table that has several ranges.

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

constexpr std::string_view kCreateIndex = "CREATE UNIQUE INDEX by_code ON parcel (code)";

std::unique_ptr<TestSession> connect_with_small_ranges(Database& database,
                                                       std::size_t max_memory_run_count = 0) {
  return TestSession::connect(database, {.user_name = "quorate",
                                         .rows_per_scan_step = 10,
                                         .rows_per_scan_range = 10,
                                         .max_memory_run_count = max_memory_run_count})
      .value();
}

class RangedScanTest : public SessionFixture {
 protected:
  static constexpr int kRangeCount = 10;

  RangedScanTest() {
    session_.run_statements(
        "CREATE TABLE parcel (id int PRIMARY KEY, code int);"
        "INSERT INTO parcel SELECT i, i * 37 % 101 FROM generate_series(1, 100) i");
  }

  // Lets writer_ fail at the commit after skipped_count others. Returns false if sql succeeds.
  bool interrupt_statement(std::string_view sql, int skipped_count) {
    run_before_commit([this] { writer_.is_unavailable = writer_.fails_next_commit = true; },
                      skipped_count);
    const bool has_failed = builder_->execute_query(sql).back().starts_with("ERROR");
    writer_.is_unavailable = false;
    writer_.before_commit = nullptr;
    return has_failed;
  }

  void expect_complete_index() {
    EXPECT_THAT(peer_.select_rows("SELECT count(*), bool_and(indisvalid), quorate_verify_tables() "
                                  "FROM pg_index WHERE indrelid = 'parcel'::regclass"),
                has_responses("2|t|{}"));
  }

  std::unique_ptr<TestSession> builder_ = connect_with_small_ranges(database_);
  std::unique_ptr<TestSession> peer_builder_ = connect_with_small_ranges(peer_database_);
};

TEST_F(RangedScanTest, AnotherWriterResumesABuildAfterEveryCommit) {
  const std::size_t entry_count = writer_.count_entries();
  for (const std::string_view sql :
       {kCreateIndex,
        std::string_view("CREATE INDEX by_code ON parcel (code) WITH (shard_by_writer = on)")}) {
    std::vector<std::uint64_t> written_key_counts;
    for (int skipped_count = 2; interrupt_statement(sql, skipped_count); ++skipped_count) {
      SCOPED_TRACE(skipped_count);
      peer_.run_statements("UPDATE parcel SET code = -code WHERE id % 30 = 1");
      peer_writer_.written_key_count = 0;
      peer_builder_->run_statements(sql);
      written_key_counts.push_back(peer_writer_.written_key_count);
      expect_complete_index();
      peer_.run_statements("DROP INDEX by_code");
      ASSERT_EQ(writer_.count_entries(), entry_count);
    }
    // The runs and the index have 100 entries each.
    EXPECT_GT(written_key_counts.front(), written_key_counts.back() + 200);
    peer_.run_statements("DROP INDEX by_code");
  }
}

// The parameter is max_memory_run_count.
class RunLocationTest : public RangedScanTest, public testing::WithParamInterface<std::size_t> {
 protected:
  RunLocationTest() { builder_ = connect_with_small_ranges(database_, GetParam()); }
};

INSTANTIATE_TEST_SUITE_P(TreesAndMemory, RunLocationTest, testing::Values(0, 64));

TEST_P(RunLocationTest, SecondSessionCompletesARunningBuild) {
  for (int skipped_count = 1; !writer_.before_commit; ++skipped_count) {
    SCOPED_TRACE(skipped_count);
    run_before_commit([this] { peer_builder_->run_statements("REINDEX INDEX by_code"); },
                      skipped_count);
    builder_->run_statements(kCreateIndex);
    expect_complete_index();
    peer_.run_statements("DROP INDEX by_code");
  }
}

TEST_F(RangedScanTest, DropOfAnInterruptedBuildFreesItsRuns) {
  const std::size_t entry_count = writer_.count_entries();
  ASSERT_TRUE(interrupt_statement(kCreateIndex, 2 + kRangeCount));
  ASSERT_GT(writer_.count_entries(), entry_count + 100);
  peer_.run_statements("DROP INDEX by_code");
  EXPECT_EQ(writer_.count_entries(), entry_count);
}

TEST_P(RunLocationTest, KeyThatPassesBetweenRangesIsNoDuplicate) {
  for (const bool returns_key : {false, true}) {
    const auto pass_key = [this](int old_id, int new_id) {
      peer_.run_statements(
          fmt::format("UPDATE parcel SET code = NULL WHERE id = {};"
                      "UPDATE parcel SET code = 500 WHERE id = {}",
                      old_id, new_id));
    };
    pass_key(100, 1);
    // The first run has been stored. The nested action precedes the maintenance of the index.
    run_before_commit(
        [&] {
          pass_key(1, 100);
          if (returns_key) run_before_commit([&] { pass_key(100, 1); }, kRangeCount - 1);
        },
        /*skipped_count=*/4);
    builder_->run_statements(kCreateIndex);
    expect_complete_index();
    peer_.run_statements("DROP INDEX by_code");
  }
}

TEST_P(RunLocationTest, DuplicateFailsEitherItsUpdateOrTheBuild) {
  for (int skipped_count = 0; !writer_.before_commit; ++skipped_count) {
    SCOPED_TRACE(skipped_count);
    bool is_updated = false;
    run_before_commit(
        [&] {
          is_updated =
              peer_.execute_query("UPDATE parcel SET code = 37 WHERE id = 50").back() == "UPDATE 1";
        },
        skipped_count);
    const Transcript responses = builder_->execute_query(kCreateIndex);
    EXPECT_THAT(responses, has_responses(is_updated ? "ERROR 23505" : "CREATE INDEX"));
    peer_.execute_query("DROP INDEX by_code");
    peer_.run_statements("UPDATE parcel SET code = 0 WHERE id = 50");
  }
}

TEST_F(RangedScanTest, ValidationResumesWithItsUnfinishedRanges) {
  ASSERT_TRUE(interrupt_statement("ALTER TABLE parcel ADD CONSTRAINT low CHECK (id < 100)", 8));
  constexpr std::string_view kValidate = "ALTER TABLE parcel VALIDATE CONSTRAINT low";
  peer_writer_.written_key_count = 0;
  EXPECT_THAT(peer_builder_->execute_query(kValidate), has_responses("ERROR 23514"));
  // Each range that it finishes writes one key.
  EXPECT_LT(peer_writer_.written_key_count, kRangeCount - 1);
  peer_.run_statements("DELETE FROM parcel WHERE id = 100");
  peer_builder_->run_statements(kValidate);
}

TEST_F(RangedScanTest, AllRangesOfAForeignKeyHaveOneSnapshot) {
  session_.run_statements(
      "CREATE TABLE depot (id int PRIMARY KEY); INSERT INTO depot SELECT code FROM parcel;"
      "UPDATE parcel SET code = 404 WHERE id = 100");
  bool has_moved = false;
  bool is_in_hook = false;
  writer_.on_interrupt_check = [&] {
    if (has_moved || std::exchange(is_in_hook, true)) return;
    has_moved = session_.select_rows(
                    "SELECT relid::regclass, phase, done, total FROM quorate_scan_progress") ==
                Transcript{"parcel|validating ranges|3|10"};
    is_in_hook = false;
    if (has_moved) peer_.run_statements("UPDATE parcel SET id = 0 WHERE id = 100");
  };
  EXPECT_THAT(builder_->execute_query("ALTER TABLE parcel ADD FOREIGN KEY (code) REFERENCES depot"),
              has_responses("ERROR 23503"));
  writer_.on_interrupt_check = nullptr;
  EXPECT_TRUE(has_moved);
}

}  // namespace
}  // namespace quorate
