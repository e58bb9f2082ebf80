// Runs writes beside transactions that discard rows, columns or indexes.

#include <array>

#include "tests/sql/session/session_fixture.h"
#include "tests/support/engine/test_volume.h"

namespace quorate {
namespace {

constexpr std::string_view kCopyAndTruncate =
    "INSERT INTO archive SELECT * FROM inbox; TRUNCATE inbox";

constexpr auto kCopyingMigrations = std::to_array<std::string_view>({
    kCopyAndTruncate,
    "ALTER TABLE inbox RENAME TO spare; CREATE TABLE inbox (id int PRIMARY KEY, amount bigint);"
    "INSERT INTO inbox SELECT * FROM spare; DROP TABLE spare",
    "ALTER TABLE inbox RENAME TO spare; CREATE TABLE inbox AS SELECT * FROM spare",
    "CREATE TABLE spare AS SELECT * FROM inbox; DROP TABLE inbox;"
    "ALTER TABLE spare RENAME TO inbox",
    "ALTER TABLE inbox ADD total bigint; UPDATE inbox SET total = amount WHERE amount IS NOT NULL;"
    "ALTER TABLE inbox DROP amount; ALTER TABLE inbox RENAME total TO amount",
    "ALTER TABLE inbox RENAME amount TO old_amount; ALTER TABLE inbox ADD amount bigint;"
    "UPDATE inbox SET amount = old_amount WHERE old_amount IS NOT NULL",
});

class TableRemovalTest : public SessionFixture {
 protected:
  TableRemovalTest() { create_tables(); }

  void create_tables() {
    session_.run_statements(
        "DROP TABLE IF EXISTS inbox, archive, spare, depot;"
        "CREATE TABLE depot (id int PRIMARY KEY); INSERT INTO depot VALUES (1), (42);"
        "CREATE TABLE archive (id int PRIMARY KEY, amount int);"
        "CREATE TABLE inbox (id int PRIMARY KEY, amount int);"
        "INSERT INTO inbox SELECT i, nullif(1 / i, 0) FROM generate_series(1, 1500) i");
  }

  Transcript select_total() {
    return peer_.select_rows(
        "SELECT sum(amount) FROM (SELECT id, amount FROM inbox UNION ALL TABLE archive) t");
  }

  void expect_consistent_tables() {
    EXPECT_THAT(peer_.select_rows("SELECT quorate_verify_tables()"), has_responses("{}"));
  }
};

// The parameter is max_locked_leaf_count, so that the table is either locked or frozen.
class TableExclusionTest : public TableRemovalTest,
                           public testing::WithParamInterface<std::size_t> {
 protected:
  // The write can have to wait for the timeout of a freeze.
  void run_write(std::string_view sql) {
    loop_.run_on_fiber([&] { peer_.run_statements(sql); });
  }

  std::unique_ptr<TestSession> migrator_ =
      TestSession::connect(database_, {.user_name = "quorate", .max_locked_leaf_count = GetParam()})
          .value();
};

INSTANTIATE_TEST_SUITE_P(LeafLimits, TableExclusionTest, testing::Values(1, 1000));

TEST_P(TableExclusionTest, OpenMigrationLosesToAnAcknowledgedWrite) {
  std::vector<std::string_view> migrations = {
      "TRUNCATE inbox",
      "TRUNCATE inbox; INSERT INTO inbox VALUES (0)",
      "DROP TABLE inbox; CREATE TABLE inbox (id int, amount int)",
      "UPDATE archive SET amount = (SELECT max(amount) FROM inbox); DROP TABLE inbox",
      "CREATE TABLE spare AS SELECT (SELECT max(id) FROM inbox) FROM archive; DROP TABLE inbox",
      "ALTER TABLE inbox DROP amount, ADD amount bigint"};
  migrations.insert(migrations.end(), kCopyingMigrations.begin(), kCopyingMigrations.end());
  for (const std::string_view migration : migrations) {
    create_tables();
    for (const auto& [isolation, write] : std::to_array<std::array<std::string_view, 2>>({
             {"READ COMMITTED", "INSERT INTO inbox VALUES (9999, 42)"},
             {"REPEATABLE READ", "UPDATE inbox SET amount = 42 WHERE id = 1400"},
             {"SERIALIZABLE", "DELETE FROM inbox WHERE id = 9999"},
         })) {
      SCOPED_TRACE(fmt::format("{}: {}", isolation, migration));
      migrator_->run_statements(fmt::format("BEGIN ISOLATION LEVEL {}; {}", isolation, migration));
      run_write(write);
      ASSERT_THAT(migrator_->execute_query("COMMIT"), has_responses("ERROR 40001"));
    }
    migrator_->run_statements(fmt::format("BEGIN; {}", migration));
    EXPECT_THAT(migrator_->execute_query("COMMIT"), has_responses("COMMIT")) << migration;
  }
}

TEST_P(TableExclusionTest, ReadCommittedLosesToAWriteBetweenItsReadAndItsTruncate) {
  migrator_->run_statements("BEGIN ISOLATION LEVEL READ COMMITTED; TABLE inbox");
  run_write("INSERT INTO inbox VALUES (9999, 42)");
  EXPECT_EQ(migrator_->execute_query("TABLE archive; TRUNCATE inbox; COMMIT").back(),
            "ERROR 40001");
  for (const std::string_view write : {"INSERT INTO depot VALUES (2)", "DELETE FROM depot"}) {
    migrator_->run_statements("BEGIN ISOLATION LEVEL READ COMMITTED; TABLE inbox");
    run_write(write);
    EXPECT_EQ(migrator_->execute_query("TRUNCATE inbox; COMMIT").back(), "COMMIT");
  }
}

TEST_P(TableExclusionTest, ReadCommittedLosesToAWriteAndARewriteBetweenItsReadAndItsDrop) {
  migrator_->run_statements("BEGIN ISOLATION LEVEL READ COMMITTED; TABLE inbox");
  run_write("INSERT INTO inbox VALUES (9999, 42); ALTER TABLE inbox ALTER amount TYPE bigint");
  EXPECT_EQ(migrator_->execute_query("DROP TABLE inbox; COMMIT").back(), "ERROR 40001");
}

TEST_P(TableExclusionTest, ReadOfOneMemberCountsForItsPartitionHierarchy) {
  constexpr std::string_view kSwap = "ALTER TABLE scans RENAME TO spare; CREATE TABLE scans ()";
  constexpr std::string_view kInsert = "INSERT INTO scans VALUES (2)";
  constexpr std::string_view kInsertIntoNewPartition =
      "CREATE TABLE scans_3 PARTITION OF scans FOR VALUES IN (3); INSERT INTO scans VALUES (3)";
  for (const auto& [read, write, migration, response] :
       std::to_array<std::array<std::string_view, 4>>({
           {"TABLE scans", kInsertIntoNewPartition, "DROP TABLE scans_3", "ERROR 40001"},
           {"TABLE scans_1; TABLE scans_2", kInsertIntoNewPartition, kSwap, "ERROR 40001"},
           {"TABLE scans_1; TABLE scans_2_all", kInsert, kSwap, "ERROR 40001"},
           {"SELECT FROM scans WHERE day = 1", kInsert, "TRUNCATE scans", "ERROR 40001"},
           {"TABLE scans_1", kInsert, "DROP TABLE scans_1", "COMMIT"},
           {"TABLE scans_1", kInsert, "DROP TABLE scans_2", "COMMIT"},
       })) {
    SCOPED_TRACE(fmt::format("{}; {}; {}", read, write, migration));
    for (const bool has_rival : {true, false}) {
      session_.run_statements(
          "DROP TABLE IF EXISTS scans, spare; CREATE TABLE scans (day int) PARTITION BY LIST (day);"
          "CREATE TABLE scans_1 PARTITION OF scans FOR VALUES IN (1);"
          "CREATE TABLE scans_2 PARTITION OF scans FOR VALUES IN (2) PARTITION BY LIST (day);"
          "CREATE TABLE scans_2_all PARTITION OF scans_2 DEFAULT");
      if (!has_rival) run_write(write);
      migrator_->run_statements(fmt::format("BEGIN ISOLATION LEVEL READ COMMITTED; {}", read));
      if (has_rival) run_write(write);
      EXPECT_EQ(migrator_->execute_query(fmt::format("{}; COMMIT", migration)).back(),
                has_rival ? response : "COMMIT");
    }
  }
}

TEST_P(TableExclusionTest, RestartFailsAnOpenInsertWithAnIndirectDefault) {
  session_.run_statements(
      "CREATE SEQUENCE ids; CREATE DOMAIN scan_id AS bigint DEFAULT nextval('ids');"
      "CREATE FUNCTION get_id() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('ids')$$;"
      "CREATE FUNCTION set_id() RETURNS trigger LANGUAGE plpgsql AS"
      "  $$BEGIN NEW.id := nextval('ids'); RETURN NEW; END$$");
  for (const char* definition :
       {"(id scan_id)", "(id bigint DEFAULT nextval('id' || 's'))", "(id bigint DEFAULT get_id())",
        "(id bigint); CREATE TRIGGER ids BEFORE INSERT ON scans FOR EACH ROW EXECUTE FUNCTION "
        "set_id()"}) {
    session_.run_statements(
        fmt::format("DROP TABLE IF EXISTS scans; CREATE TABLE scans {};"
                    "INSERT INTO scans DEFAULT VALUES",
                    definition));
    TestSession inserter(peer_database_);
    inserter.run_statements("BEGIN; INSERT INTO scans DEFAULT VALUES");
    migrator_->run_statements(
        "BEGIN; ALTER SEQUENCE ids RESTART; SELECT setval('ids', max(id)) FROM scans");
    migrator_->run_statements("COMMIT");
    EXPECT_THAT(inserter.execute_query("COMMIT"), has_responses("ERROR 40001")) << definition;
  }
}

TEST_F(TableRemovalTest, RoutineOfAnAlterationReadsTheUnalteredPartitions) {
  session_.run_statements(
      "CREATE TABLE scans (id int PRIMARY KEY, code text) PARTITION BY RANGE (id);"
      "CREATE TABLE scans_1 PARTITION OF scans FOR VALUES FROM (1) TO (2);"
      "CREATE TABLE scans_2 PARTITION OF scans DEFAULT;"
      "INSERT INTO scans VALUES (1, '17'), (2, '42');"
      "CREATE FUNCTION sum_codes() RETURNS int LANGUAGE sql AS"
      "  'SELECT sum(code::int)::int FROM (SELECT * FROM scans OFFSET 0) s';"
      "ALTER TABLE scans ADD CHECK (sum_codes() IN (59, 121));"
      "ALTER TABLE scans ALTER code TYPE int USING sum_codes() + id;"
      "ALTER TABLE scans ADD number serial, ADD total int DEFAULT sum_codes()");
  EXPECT_THAT(session_.select_rows("TABLE scans ORDER BY id"),
              has_responses("1|60|1|121", "2|61|2|121"));
  EXPECT_THAT(session_.execute_query("ALTER TABLE scans ALTER code TYPE numeric USING code + 1"),
              has_responses("ERROR 23514"));
}

TEST_P(TableExclusionTest, RestartFailsAnOpenInsert) {
  session_.run_statements(
      "CREATE TABLE scans (id serial PRIMARY KEY); INSERT INTO scans DEFAULT VALUES");
  TestSession inserter(peer_database_);
  inserter.run_statements("BEGIN; INSERT INTO scans DEFAULT VALUES");
  migrator_->run_statements(
      "BEGIN; ALTER SEQUENCE scans_id_seq RESTART; SELECT setval('scans_id_seq', max(id)) FROM "
      "scans");
  migrator_->run_statements("COMMIT");
  EXPECT_THAT(inserter.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_P(TableExclusionTest, ExistingSequenceAsANewDefaultLosesToAnInsert) {
  session_.run_statements("CREATE SEQUENCE ids");
  migrator_->run_statements(
      "BEGIN; ALTER TABLE inbox ALTER id SET DEFAULT nextval('ids');"
      "SELECT setval('ids', max(id)) FROM inbox");
  run_write("INSERT INTO inbox VALUES (2000)");
  EXPECT_THAT(migrator_->execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_P(TableExclusionTest, NewCounterThatStartsAfterTheRowsLosesToAnInsert) {
  session_.run_statements(
      "CREATE SEQUENCE ids START 2000; ALTER TABLE inbox ALTER id SET DEFAULT nextval('ids')");
  for (const std::string_view migration :
       {"ALTER SEQUENCE ids RESTART; SELECT setval('ids', max(id)) FROM inbox",
        R"(ALTER TABLE inbox ALTER id DROP DEFAULT, ALTER id ADD GENERATED ALWAYS AS IDENTITY;
           SELECT setval('inbox_id_seq', max(id)) FROM inbox)"}) {
    migrator_->run_statements(fmt::format("BEGIN; {}", migration));
    run_write("INSERT INTO inbox DEFAULT VALUES");
    EXPECT_THAT(migrator_->execute_query("COMMIT"), has_responses("ERROR 40001")) << migration;
  }
}

TEST_P(TableExclusionTest, NewCounterThatContinuesTheOldOneLosesToAnInsert) {
  session_.run_statements(
      "CREATE SEQUENCE ids START 2000; ALTER TABLE inbox ALTER id SET DEFAULT nextval('ids')");
  constexpr std::string_view kReplacement =
      "CREATE SEQUENCE new_ids START 3000; ALTER TABLE inbox ALTER id SET DEFAULT "
      "nextval('new_ids')";
  for (const std::string_view read :
       {"nextval('ids')", "last_value FROM ids", "pg_sequence_last_value('ids')"}) {
    for (const std::string_view change : {kReplacement, {"ALTER SEQUENCE ids RESTART 3000"}}) {
      migrator_->run_statements(fmt::format("BEGIN; SELECT {}; {}", read, change));
      run_write("INSERT INTO inbox DEFAULT VALUES");
      ASSERT_THAT(migrator_->execute_query("COMMIT"), has_responses("ERROR 40001"))
          << read << "; " << change;
    }
  }
  migrator_->run_statements(fmt::format("BEGIN; {}; SELECT nextval('new_ids')", kReplacement));
  run_write("INSERT INTO inbox DEFAULT VALUES");
  EXPECT_THAT(migrator_->execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_P(TableExclusionTest, AdvancedSnapshotDoesNotHideAWriteAfterTheCopy) {
  migrator_->run_statements(
      "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO archive TABLE inbox");
  run_write("INSERT INTO inbox VALUES (9999, 42)");
  EXPECT_EQ(
      migrator_->execute_query("TABLE depot FOR UPDATE SKIP LOCKED; TRUNCATE inbox; COMMIT").back(),
      "ERROR 40001");
}

TEST_P(TableExclusionTest, ReadInAReadOnlySavepointCounts) {
  migrator_->run_statements(
      "BEGIN ISOLATION LEVEL READ COMMITTED; SAVEPOINT reading; SET TRANSACTION READ ONLY; TABLE "
      "inbox; RELEASE reading");
  run_write("INSERT INTO inbox VALUES (9999, 42)");
  EXPECT_EQ(migrator_->execute_query("TRUNCATE inbox; COMMIT").back(), "ERROR 40001");
}

TEST_P(TableExclusionTest, ReadCommittedIgnoresAWriteBeforeItsFirstReadOfTheTable) {
  migrator_->run_statements("BEGIN ISOLATION LEVEL READ COMMITTED; TABLE depot");
  run_write("INSERT INTO inbox VALUES (9999, 42)");
  migrator_->run_statements(fmt::format("TABLE inbox; {}; COMMIT", kCopyAndTruncate));
  EXPECT_THAT(select_total(), has_responses("43"));
}

TEST_P(TableExclusionTest, ReadCommittedLosesToAWriteAndASwapBetweenItsReadAndItsTruncate) {
  migrator_->run_statements("BEGIN ISOLATION LEVEL READ COMMITTED; TABLE inbox");
  run_write("INSERT INTO inbox VALUES (9999, 42)");
  run_write(
      "CREATE TABLE spare AS TABLE inbox; DROP TABLE inbox; ALTER TABLE spare RENAME TO inbox");
  EXPECT_EQ(migrator_->execute_query("TRUNCATE inbox; COMMIT").back(), "ERROR 40001");
}

TEST_P(TableExclusionTest, OneShotMigrationKeepsAWriteBeforeAnyOfItsCommits) {
  // Otherwise the votes that confirm the reads of a small table would detect the write.
  migrator_->run_statements("SET quorate.read_consistency = strong");
  for (const std::string_view migration : kCopyingMigrations) {
    for (int skipped_count = 0;; ++skipped_count) {
      SCOPED_TRACE(fmt::format("commit {} of {}", skipped_count, migration));
      create_tables();
      run_before_commit([this] { run_write("INSERT INTO inbox (id, amount) VALUES (9999, 42)"); },
                        skipped_count);
      migrator_->run_statements(migration);
      if (std::exchange(writer_.before_commit, nullptr) && skipped_count > 0) break;
      ASSERT_THAT(select_total(), has_responses("43"));
    }
  }
}

TEST_P(TableExclusionTest, TemporaryIndexDoesNotHideAConcurrentChild) {
  session_.run_statements("ALTER TABLE inbox ADD FOREIGN KEY (amount) REFERENCES depot");
  for (const std::string_view removal : {"DROP INDEX by_amount", "REINDEX INDEX by_amount"}) {
    migrator_->run_statements(
        "BEGIN; CREATE INDEX by_amount ON inbox (amount); DELETE FROM depot WHERE id = 42");
    migrator_->run_statements(removal);
    run_write("INSERT INTO inbox VALUES (9999, 42)");
    ASSERT_THAT(migrator_->execute_query("COMMIT"), has_responses("ERROR 40001")) << removal;
    peer_.run_statements("DELETE FROM inbox WHERE id = 9999");
  }
}

TEST_P(TableExclusionTest, SerializableReadThroughARolledBackIndexIsValidated) {
  migrator_->run_statements(
      "BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT search; CREATE INDEX ON inbox (amount);"
      "SELECT id FROM inbox WHERE amount = 42; ROLLBACK TO search;"
      "INSERT INTO archive VALUES (0, 42)");
  peer_.run_statements("INSERT INTO inbox VALUES (9999, 42)");
  EXPECT_THAT(migrator_->execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(TableRemovalTest, BareRemovalCommitsDespiteAWriteBeforeEachCommit) {
  for (const auto& [first, last] : std::to_array<std::array<std::string_view, 2>>({
           {"SELECT", "TRUNCATE inbox"},
           {"SELECT", "DROP TABLE inbox"},
           {"BEGIN; DROP TABLE inbox", "COMMIT"},
           {"BEGIN; TABLE archive; ALTER TABLE inbox DROP amount", "COMMIT"},
           {"BEGIN; ALTER TABLE inbox RENAME TO spare; CREATE TABLE inbox (id int)", "COMMIT"},
       })) {
    create_tables();
    session_.run_statements(first);
    writer_.before_commit = [this] {
      peer_.execute_query("INSERT INTO inbox SELECT max(id) + 1 FROM inbox");
    };
    EXPECT_THAT(session_.execute_query(last).back(), testing::Not(testing::StartsWith("ERROR")))
        << first << "; " << last << ": " << session_.last_error.message;
    writer_.before_commit = nullptr;
  }
}

TEST_F(TableRemovalTest, CleanupAfterADropDoesNotAbortTheNextDrop) {
  // The publication and the drop precede the removal of the proposal.
  run_before_commit([this] { peer_.run_statements("BEGIN; DROP TABLE archive"); },
                    /*skipped_count=*/2);
  session_.run_statements("DROP TABLE inbox");
  EXPECT_THAT(peer_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(TableRemovalTest, UnrelatedTransactionSurvivesADrop) {
  // So many reads end the buffering, after which conflicts are by page.
  run_before_commit(
      [this] {
        peer_.run_statements("BEGIN; INSERT INTO archive SELECT generate_series(1, 70000)");
      },
      /*skipped_count=*/1);
  session_.run_statements("DROP TABLE inbox");
  EXPECT_THAT(peer_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(TableRemovalTest, RolledBackSchemaChangeDoesNotExemptRowsFromANewCheck) {
  // The removal of proposals after the ALTER TABLE would veto the block, but it can come too late.
  peer_writer_.before_commit = [this] {
    peer_writer_.fails_next_commit =
        !TestSession(peer_database_)
             .select_rows("SELECT 1 FROM pg_constraint WHERE contype = 'c' AND convalidated")
             .empty();
  };
  for (int skipped_count = 0;; ++skipped_count) {
    create_tables();
    session_.run_statements(
        "BEGIN; SAVEPOINT undone; CREATE INDEX ON inbox (amount); ROLLBACK TO undone;"
        "INSERT INTO inbox VALUES (9999, -1)");
    run_before_commit([this] { peer_.execute_query("ALTER TABLE inbox ADD CHECK (amount > 0)"); },
                      skipped_count);
    session_.execute_query("COMMIT");
    if (std::exchange(writer_.before_commit, nullptr)) break;
    expect_consistent_tables();
  }
}

TEST_F(TableRemovalTest, OnlineReindexKeepsTheRowsOfANewPrimaryKey) {
  for (const std::string_view name : {"by_id", "by_id_ccnew"}) {
    for (int skipped_count = 0;; ++skipped_count) {
      SCOPED_TRACE(fmt::format("{} before commit {}", name, skipped_count));
      session_.run_statements(
          "DROP TABLE IF EXISTS spare; CREATE TABLE spare AS TABLE inbox;"
          "CREATE UNIQUE INDEX by_id ON spare (id)");
      run_before_commit(
          [&] {
            peer_.execute_query(fmt::format("REINDEX INDEX {}", name));
            peer_.execute_query(
                fmt::format("ALTER TABLE spare ADD PRIMARY KEY USING INDEX {}", name));
          },
          skipped_count);
      session_.execute_query("REINDEX TABLE spare");
      if (std::exchange(writer_.before_commit, nullptr)) break;
      ASSERT_THAT(peer_.execute_query("SELECT count(*), sum(amount) FROM spare"),
                  has_responses("1500|1", "SELECT 1"));
      expect_consistent_tables();
    }
  }
}

TEST_F(TableRemovalTest, ForeignKeyThatFailsPerformsNoAction) {
  for (const auto& [action, write] : std::to_array<std::array<std::string_view, 2>>({
           {"DELETE CASCADE", "DELETE FROM depot WHERE id = 1"},
           {"DELETE SET NULL", "DELETE FROM depot WHERE id = 1"},
           {"UPDATE CASCADE", "UPDATE depot SET id = 2 WHERE id = 1"},
       })) {
    create_tables();
    session_.run_statements("INSERT INTO inbox VALUES (9999, 404)");
    // The scan is in progress, whether or not a commit has preceded it.
    int check_count = 0;
    writer_.on_interrupt_check = [&, sql = write] {
      if (++check_count == 2000) peer_.run_statements(sql);
    };
    EXPECT_THAT(session_.execute_query(fmt::format(
                    "ALTER TABLE inbox ADD FOREIGN KEY (amount) REFERENCES depot ON {}", action)),
                has_responses("ERROR 23503"));
    writer_.on_interrupt_check = nullptr;
    EXPECT_GE(check_count, 2000);
    EXPECT_THAT(select_total(), has_responses("405")) << action;
  }
}

TEST_F(TableRemovalTest, OnlineForeignKeyIsCompletedAfterATypeChangeHasRenumberedIt) {
  run_before_commit([this] { peer_.run_statements("ALTER TABLE inbox ALTER amount TYPE bigint"); },
                    /*skipped_count=*/1);
  session_.run_statements("ALTER TABLE inbox ADD FOREIGN KEY (amount) REFERENCES depot");
  EXPECT_THAT(peer_.select_rows("SELECT convalidated FROM pg_constraint WHERE contype = 'f'"),
              has_responses("t"));
}

TEST_F(TableRemovalTest, DropIdentityDropsTheSequenceOfItsOwnSchema) {
  session_.run_statements(
      "CREATE SCHEMA billing; CREATE SEQUENCE invoice_id_seq;"
      "CREATE TABLE billing.invoice (id int GENERATED ALWAYS AS IDENTITY);"
      "ALTER TABLE billing.invoice ALTER id DROP IDENTITY");
  EXPECT_THAT(session_.select_rows("SELECT to_regclass('public.invoice_id_seq'),"
                                   "to_regclass('billing.invoice_id_seq')"),
              has_responses("invoice_id_seq|NULL"));
}

TEST_P(TableExclusionTest, SerializableScanOfARolledBackConstraintIsValidated) {
  for (const auto& [isolation, response] :
       {std::pair("SERIALIZABLE", "ERROR 40001"), {"REPEATABLE READ", "COMMIT"}}) {
    create_tables();
    migrator_->run_statements(fmt::format(
        "BEGIN ISOLATION LEVEL {}; SAVEPOINT probe; ALTER TABLE inbox ADD CHECK (amount > 0);"
        "ROLLBACK TO probe; INSERT INTO archive VALUES (0, 42)",
        isolation));
    run_write(
        "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE archive;"
        "INSERT INTO inbox VALUES (9999, -1); COMMIT");
    EXPECT_THAT(migrator_->execute_query("COMMIT"), has_responses(response));
  }
}

TEST_P(TableExclusionTest, ReadCommittedRestartLosesOnlyToAChangeAfterItsRead) {
  session_.run_statements("CREATE TABLE scans (id serial)");
  for (const auto& [change, response] :
       {std::pair("INSERT INTO scans DEFAULT VALUES", "ERROR 40001"),
        {"INSERT INTO depot VALUES (2)", "COMMIT"},
        {"TRUNCATE scans; INSERT INTO scans DEFAULT VALUES", "ERROR 40001"}}) {
    migrator_->run_statements(
        "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT last_value FROM scans_id_seq");
    run_write(change);
    EXPECT_EQ(migrator_->execute_query("ALTER SEQUENCE scans_id_seq RESTART 9; COMMIT").back(),
              response)
        << change;
  }
}

}  // namespace
}  // namespace quorate
