// Runs every kind of concurrent statement before every commit of every online schema change.

#include <array>

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class OnlineChangeTest : public SessionFixture {
 protected:
  // The last parcel has depot 2, and the others have depot 1.
  void create_tables(int parcel_count) {
    session_.run_statements(
        fmt::format("DROP TABLE IF EXISTS parcel, depot;"
                    "CREATE TABLE depot (id int PRIMARY KEY); INSERT INTO depot VALUES (1), (2);"
                    "CREATE TABLE parcel (id int PRIMARY KEY, depot_id int, code int);"
                    "INSERT INTO parcel SELECT i, 1 + i / {0}, i FROM generate_series(1, {0}) i",
                    parcel_count));
  }

  // Returns the responses to change, or nullopt if it made at most skipped_count commits.
  std::optional<Transcript> run_interleaved(std::string_view change, std::string_view rival,
                                            int skipped_count) {
    run_before_commit([this, rival] { peer_.execute_query(rival); }, skipped_count);
    Transcript responses = session_.execute_query(change);
    session_.execute_query("ROLLBACK");
    if (std::exchange(writer_.before_commit, nullptr)) return std::nullopt;
    return responses;
  }

  static constexpr std::string_view kAddForeignKey =
      "ALTER TABLE parcel ADD CONSTRAINT added FOREIGN KEY (depot_id) REFERENCES depot";
};

TEST_F(OnlineChangeTest, OrphanCannotMoveBehindTheScan) {
  create_tables(17'000);
  session_.run_statements("DELETE FROM depot WHERE id = 2");
  session_.run_statements(
      "ALTER TABLE parcel ADD CONSTRAINT older FOREIGN KEY (depot_id) REFERENCES depot NOT VALID");
  for (const std::string_view change :
       {kAddForeignKey, std::string_view("ALTER TABLE parcel VALIDATE CONSTRAINT older")}) {
    int operation_count = 0;
    writer_.on_interrupt_check = [&] {
      if (++operation_count == 5000)
        peer_.run_statements("UPDATE parcel SET id = 0 WHERE id = 17000");
    };
    EXPECT_THAT(session_.execute_query(change), has_responses("ERROR 23503")) << change;
    writer_.on_interrupt_check = nullptr;
    EXPECT_THAT(peer_.execute_query("UPDATE parcel SET id = 17000 WHERE id = 0"),
                has_responses("UPDATE 1"));
  }
}

TEST_F(OnlineChangeTest, RewriteThatViolatesTheConstraintFailsItsValidation) {
  for (const auto& [change, rewrite, error] : std::to_array<std::array<std::string_view, 3>>({
           {kAddForeignKey, "ALTER TABLE depot ALTER id TYPE bigint USING id + 9", "ERROR 23503"},
           {kAddForeignKey, "ALTER TABLE parcel ALTER depot_id TYPE int USING 9", "ERROR 23503"},
           {"ALTER TABLE parcel ADD CHECK (code > 0)",
            "ALTER TABLE parcel ALTER code TYPE int USING code - 1", "ERROR 23514"},
       })) {
    for (int skipped_count = 1;; ++skipped_count) {
      SCOPED_TRACE(fmt::format("{} before commit {}", rewrite, skipped_count));
      create_tables(1100);
      const std::optional<Transcript> responses = run_interleaved(change, rewrite, skipped_count);
      if (!responses && skipped_count > 1) break;
      ASSERT_EQ(responses, Transcript{std::string(error)});
    }
  }
}

constexpr auto kRivalStatements = std::to_array<std::string_view>({
    "UPDATE parcel SET id = -id, code = code + 5000 WHERE id % 90 = 0;"
    "DELETE FROM parcel WHERE id % 70 = 0; INSERT INTO parcel VALUES (0, 2, 9000)",
    "INSERT INTO parcel VALUES (0, 404, 1), (5000, 1, -1), (5001, 1, NULL)",
    "DELETE FROM depot WHERE id = 2",
    "ALTER TABLE depot ALTER id TYPE bigint USING id + 1",
    "ALTER TABLE parcel ALTER code TYPE int USING nullif(code / 2, 7)",
    "ALTER TABLE parcel DROP id",
    "TRUNCATE parcel; INSERT INTO parcel VALUES (1, 1, 1)",
    "REINDEX INDEX added",
    "DROP INDEX added",
});

class InterleavingTest : public OnlineChangeTest,
                         public testing::WithParamInterface<std::string_view> {};

TEST_P(InterleavingTest, TablesStayConsistent) {
  int success_count = 0;
  for (const std::string_view rival : kRivalStatements) {
    for (int skipped_count = 0;; ++skipped_count) {
      SCOPED_TRACE(fmt::format("{} before commit {}", rival, skipped_count));
      create_tables(1100);
      if (GetParam().starts_with("REINDEX"))
        session_.run_statements("CREATE UNIQUE INDEX added ON parcel (code)");
      const std::optional<Transcript> responses = run_interleaved(GetParam(), rival, skipped_count);
      ASSERT_THAT(peer_.select_rows("SELECT quorate_verify_tables()"), has_responses("{}"));
      ASSERT_THAT(
          peer_.select_rows("SELECT indexrelid FROM pg_index WHERE NOT indisvalid UNION ALL "
                            "SELECT oid FROM pg_constraint WHERE NOT convalidated"),
          has_responses());
      if (!responses) break;
      if (!responses->back().starts_with("ERROR")) ++success_count;
      // These writes violate nothing.
      if (rival == kRivalStatements.front())
        ASSERT_EQ(success_count, skipped_count + 1) << session_.last_error.message;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Changes, InterleavingTest,
    testing::Values("CREATE INDEX added ON parcel (code) WITH (shard_by_writer = on)",
                    "CREATE UNIQUE INDEX added ON parcel (code)", "REINDEX TABLE parcel",
                    "ALTER TABLE parcel ADD CHECK (code > 0)",
                    "ALTER TABLE parcel ADD FOREIGN KEY (depot_id) REFERENCES depot",
                    "ALTER TABLE parcel ALTER code SET NOT NULL",
                    "BEGIN; CREATE INDEX added ON parcel (code) WITH (shard_by_writer = on) WHERE "
                    "id > 0; COMMIT",
                    "ALTER TABLE parcel ADD UNIQUE (code), ADD extra int DEFAULT 0",
                    "ALTER TABLE parcel ADD extra int DEFAULT 0 CHECK (code > extra)",
                    "BEGIN; ALTER TABLE parcel ADD FOREIGN KEY (depot_id) REFERENCES depot; COMMIT",
                    "REINDEX TABLE parcel; SELECT 1"));

TEST_F(OnlineChangeTest, FailureThatLeavesTheConstraintHasAnUnknownOutcome) {
  create_tables(1100);
  writer_.before_commit = [&] { writer_.is_unavailable = true; };
  EXPECT_THAT(session_.execute_query("ALTER TABLE parcel ADD CHECK (code > 0)"),
              has_responses("ERROR 08007"));
  writer_.before_commit = nullptr;
  writer_.is_unavailable = false;
  EXPECT_THAT(session_.execute_query("UPDATE parcel SET code = 0 WHERE id = 1"),
              has_responses("ERROR 23514"));
}

TEST_F(OnlineChangeTest, CancellationDoesNotInterruptTheCleanupOfAFailedChange) {
  create_tables(1100);
  for (const std::string_view change :
       {"CREATE UNIQUE INDEX added ON parcel (depot_id)", "ALTER TABLE parcel ADD CHECK (code < 9)",
        "REINDEX TABLE parcel", "BEGIN; CREATE INDEX added ON parcel (depot_id); COMMIT"}) {
    session_.run_statements("CREATE INDEX ON parcel (code)");
    const std::size_t entry_count = writer_.count_entries();
    writer_.before_commit = [&] {
      writer_.on_interrupt_check = [&] {
        const auto cancel_statement = [this] {
          session_.get_session().interrupt(Error({.code = ErrorCode::kQueryCanceled}));
        };
        cancel_statement();
        writer_.before_transaction = cancel_statement;
      };
    };
    EXPECT_EQ(session_.execute_query(change).back(), "ERROR 57014") << change;
    writer_.before_commit = writer_.before_transaction = writer_.on_interrupt_check = nullptr;
    EXPECT_EQ(writer_.count_entries(), entry_count) << change;
  }
}

}  // namespace
}  // namespace quorate
