#include <array>

#include "tests/sql/session/session_fixture.h"
#include "tests/support/engine/test_volume.h"

namespace quorate {
namespace {

class SchemaProposalTest : public SessionFixture {
 protected:
  // The number of commits that precede these, counted from COMMIT.
  static constexpr int kPublicationCommit = 0;
  static constexpr int kFinalCommit = 1;

  SchemaProposalTest() { create_tables(); }

  void create_tables() {
    session_.run_statements(
        "DROP TABLE IF EXISTS parcel, depot, hub; DROP TYPE IF EXISTS speed;"
        "CREATE TABLE depot (id int PRIMARY KEY); INSERT INTO depot VALUES (1), (2), (3);"
        "CREATE TABLE parcel (id int PRIMARY KEY, depot_id int, code int, note text);"
        "INSERT INTO parcel SELECT i, 1, i, 'fragile' FROM generate_series(1, 1100) i");
  }

  Transcript describe_schema() {
    return peer_.select_rows(
        "SELECT conname FROM pg_constraint UNION ALL SELECT indexname FROM pg_indexes UNION ALL "
        "SELECT attname || attnotnull FROM pg_attribute WHERE attrelid = 'parcel'::regclass");
  }

  void expect_consistent_tables() {
    EXPECT_THAT(peer_.select_rows("SELECT quorate_verify_tables()"), has_responses("{}"));
  }
};

TEST_F(SchemaProposalTest, MigrationCommitsDespiteConcurrentWrites) {
  for (const std::string_view isolation : {"REPEATABLE READ", "READ COMMITTED", "SERIALIZABLE"}) {
    for (const std::string_view migration :
         {"CREATE TABLE hub (id int PRIMARY KEY); ALTER TABLE parcel ADD hub_id int REFERENCES hub "
          "INITIALLY DEFERRED; CREATE INDEX ON parcel (hub_id)",
          "CREATE UNIQUE INDEX ON parcel (code); CREATE INDEX ON parcel (length(note))",
          "CREATE TYPE speed AS ENUM ('low', 'high'); ALTER TABLE parcel DROP code, ADD speed "
          "speed DEFAULT 'low' CHECK (speed::text <> 'high' AND speed < 'high')",
          "ALTER TABLE parcel ALTER code SET NOT NULL, ALTER note TYPE varchar",
          "ALTER TABLE parcel ADD FOREIGN KEY (depot_id) REFERENCES depot"}) {
      SCOPED_TRACE(fmt::format("{}: {}", isolation, migration));
      create_tables();
      const Transcript old_schema = describe_schema();
      session_.run_statements(fmt::format("BEGIN ISOLATION LEVEL {}; {}", isolation, migration));
      int commit_count = 0;
      writer_.before_commit = [&] {
        if (++commit_count <= 2) EXPECT_EQ(describe_schema(), old_schema);
        // A repair step that always lost could never finish.
        if (commit_count % 3 == 0) return;
        peer_.run_statements(
            fmt::format("DELETE FROM depot WHERE id = 1 + {0}; DELETE FROM parcel WHERE id = {0};"
                        "UPDATE parcel SET id = -id, note = repeat('x', 5000) WHERE id = 500 + {0};"
                        "UPDATE parcel SET note = note || 'y' WHERE id < 0",
                        commit_count));
      };
      EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"))
          << session_.last_error.message;
      writer_.before_commit = nullptr;
      EXPECT_NE(describe_schema(), old_schema);
      expect_consistent_tables();
    }
  }
}

TEST_F(SchemaProposalTest, ReplayDoesNotBypassAProposal) {
  peer_.run_statements("SET quorate.on_conflict = replay");
  peer_.run_statements("BEGIN; UPDATE parcel SET code = 0 WHERE id = 1");
  session_.run_statements("BEGIN; CREATE INDEX ON parcel (code)");
  run_before_commit(
      [this] { EXPECT_THAT(peer_.execute_query("COMMIT"), has_responses("ERROR 40001")); },
      kFinalCommit);
  session_.run_statements("COMMIT");
  EXPECT_FALSE(writer_.before_commit);
  expect_consistent_tables();
}

TEST_F(SchemaProposalTest, ViolatingWriteSucceedsAndFailsTheWholeMigration) {
  constexpr std::string_view kAddKey =
      "ALTER TABLE parcel ADD FOREIGN KEY (depot_id) REFERENCES depot";
  for (const auto& [migration, write, error] : std::to_array<std::array<std::string_view, 3>>({
           {"CREATE UNIQUE INDEX ON parcel (code)", "INSERT INTO parcel VALUES (0, 1, 9)", "23505"},
           {"CREATE INDEX ON parcel ((1 / code))", "UPDATE parcel SET code = 0 WHERE id = 9",
            "22012"},
           {"CREATE INDEX ON parcel (note)",
            "UPDATE parcel SET note = repeat('x', 2500) WHERE id = 9", "54000"},
           {"ALTER TABLE parcel ALTER code SET NOT NULL", "INSERT INTO parcel VALUES (0)", "23502"},
           {"ALTER TABLE parcel ADD low int DEFAULT 0 CHECK (code > low)",
            "UPDATE parcel SET code = 0 WHERE id = 9", "23514"},
           {kAddKey, "INSERT INTO parcel VALUES (0, 404)", "23503"},
           {kAddKey, "DELETE FROM depot WHERE id = 1", "23503"},
           {"ALTER TABLE parcel ADD hub_id int DEFAULT 2 REFERENCES depot",
            "UPDATE depot SET id = 9 WHERE id = 2", "23503"},
       })) {
    for (const int skipped_count : {kPublicationCommit, kFinalCommit}) {
      SCOPED_TRACE(fmt::format("{} before commit {}", write, skipped_count));
      create_tables();
      const Transcript old_schema = describe_schema();
      session_.run_statements(
          fmt::format("BEGIN; CREATE TABLE hub (id int UNIQUE); {}", migration));
      run_before_commit([this, sql = write] { peer_.run_statements(sql); }, skipped_count);
      EXPECT_THAT(
          session_.execute_query("COMMIT"),
          has_responses(fmt::format("ERROR {}", skipped_count == kFinalCommit ? "40001" : error)));
      EXPECT_EQ(describe_schema(), old_schema);
    }
  }
}

TEST_F(SchemaProposalTest, UncommittedVetoLosesToTheMigration) {
  session_.run_statements("BEGIN; ALTER TABLE parcel ALTER code SET NOT NULL");
  run_before_commit([&] { peer_.run_statements("BEGIN; INSERT INTO parcel VALUES (0)"); },
                    kFinalCommit);
  session_.run_statements("COMMIT");
  EXPECT_THAT(peer_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

// C1 exempts a transaction that alters the table too, so the catalog must make the two conflict.
TEST_F(SchemaProposalTest, WriteBesideOwnSchemaChangeLosesToAnotherSchemaChange) {
  for (const std::string_view change :
       {"ALTER TABLE parcel ADD weight int", "ALTER TABLE parcel ALTER code SET NOT NULL",
        "ALTER TABLE parcel ALTER code DROP DEFAULT",
        "ALTER TABLE depot ADD FOREIGN KEY (id) REFERENCES parcel",
        "SAVEPOINT undone; ALTER TABLE parcel ADD weight int; ROLLBACK TO undone"}) {
    for (const std::string_view rival :
         {"CREATE INDEX ON parcel (note)", "BEGIN; CREATE INDEX ON parcel (note); COMMIT"}) {
      SCOPED_TRACE(fmt::format("{} against {}", change, rival));
      create_tables();
      session_.run_statements(
          fmt::format("BEGIN; INSERT INTO parcel VALUES (0, 1, 0, 'new'); {}", change));
      peer_.run_statements(rival);
      EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
      expect_consistent_tables();
    }
  }
}

TEST_F(SchemaProposalTest, TransactionCanCorrectRowsBeforeAddingTheConstraint) {
  for (const auto& [code, response] :
       {std::pair("7", "COMMIT"), std::pair("NULL", "ERROR 40001")}) {
    create_tables();
    session_.run_statements("UPDATE parcel SET code = NULL WHERE id = 1");
    session_.run_statements(
        "BEGIN; UPDATE parcel SET code = 0 WHERE code IS NULL; ALTER TABLE parcel ALTER code SET "
        "NOT NULL");
    peer_.run_statements(fmt::format("INSERT INTO parcel VALUES (2000, 1, {})", code));
    EXPECT_THAT(session_.execute_query("COMMIT"), has_responses(response));
    expect_consistent_tables();
  }
}

TEST_F(SchemaProposalTest, OwnRowsOfANewColumnLockTheirParents) {
  session_.run_statements(
      "BEGIN; ALTER TABLE parcel ADD hub_id int; UPDATE parcel SET hub_id = 2 WHERE id = 1;"
      "ALTER TABLE parcel ADD FOREIGN KEY (hub_id) REFERENCES depot");
  peer_.run_statements("DELETE FROM depot WHERE id = 2");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(SchemaProposalTest, CascadeOfAnUnvalidatedKeyDoesNotVetoItsValidation) {
  session_.run_statements(
      "INSERT INTO parcel VALUES (0, 2); ALTER TABLE parcel ADD CONSTRAINT added "
      "FOREIGN KEY (depot_id) REFERENCES depot ON DELETE CASCADE NOT VALID");
  session_.run_statements("BEGIN; ALTER TABLE parcel VALIDATE CONSTRAINT added");
  run_before_commit([&] { peer_.run_statements("DELETE FROM depot WHERE id = 2"); }, kFinalCommit);
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
  expect_consistent_tables();
}

TEST_F(SchemaProposalTest, MigrationWhoseAbandonedProposalWasErasedGetsAConflict) {
  session_.run_statements("BEGIN; CREATE UNIQUE INDEX ON parcel (code)");
  run_before_commit(
      [this] {
        // The next step has to add this row to the proposed tree.
        peer_.run_statements("INSERT INTO parcel VALUES (0, 1, 0)");
        writer_.before_transaction = [this, is_first = true]() mutable {
          if (!std::exchange(is_first, false)) return;
          writer_.end_epoch();
          peer_.run_statements("INSERT INTO depot VALUES (4)");
          // Frees the pages of that tree.
          writer_.get_volume().get_cluster().get_scheduler().run_for(std::chrono::seconds(3));
        };
      },
      kPublicationCommit);
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(SchemaProposalTest, ForeignKeyIsPropagatedDespiteACancellationAfterTheCommit) {
  session_.run_statements("BEGIN; CREATE TABLE hub (depot_id int REFERENCES depot)");
  run_before_commit([this] {
    writer_.before_transaction = [this] {
      session_.get_session().interrupt(Error({.code = ErrorCode::kQueryCanceled}));
    };
  });
  session_.run_statements("COMMIT");
  writer_.before_transaction = nullptr;
  session_.run_statements("BEGIN; INSERT INTO hub VALUES (1)");
  peer_.run_statements("INSERT INTO hub VALUES (1)");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(SchemaProposalTest, ProposalOfADeadWriterIsInvisibleAndRemovedLater) {
  session_.run_statements("DROP TABLE parcel, depot");
  const std::size_t initial_entry_count = peer_writer_.count_entries();
  for (const int skipped_count : {kPublicationCommit, kFinalCommit}) {
    create_tables();
    session_.run_statements("BEGIN; CREATE UNIQUE INDEX ON parcel (code)");
    // That commit still succeeds, but no later transaction starts.
    run_before_commit([&] { writer_.is_unavailable = true; }, skipped_count);
    const bool is_committed = skipped_count == kFinalCommit;
    EXPECT_THAT(session_.execute_query("COMMIT"),
                has_responses(is_committed ? "COMMIT" : "ERROR 57P03"));
    EXPECT_THAT(peer_.execute_query("INSERT INTO parcel VALUES (0, 1, 9)"),
                has_responses(is_committed ? "ERROR 23505" : "INSERT 0 1"));
    expect_consistent_tables();
    peer_.run_statements("DROP TABLE parcel, depot");
    EXPECT_EQ(peer_writer_.count_entries(), initial_entry_count);
    writer_.is_unavailable = false;
  }
}

}  // namespace
}  // namespace quorate
