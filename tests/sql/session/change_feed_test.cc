#include "tests/sql/session/session_fixture.h"
#include "tests/support/engine/test_volume.h"
#include "tests/support/pgoutput_decoder.h"

namespace quorate {
namespace {

constexpr std::string_view kGetChanges =
    "SELECT data FROM pg_logical_slot_get_changes('slot', NULL, NULL, 'include-xids', 'off')";

std::string format_insertion(int id) {
  return fmt::format("table public.t: INSERT: id[integer]:{}", id);
}

class ChangeFeedTest : public SessionFixture {
 protected:
  ChangeFeedTest() {
    session_.run_statements(
        "CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t");
    session_.run_statements("SELECT pg_create_logical_replication_slot('slot', 'test_decoding')");
  }

  Transcript get_changes() { return peer_.select_rows(kGetChanges); }

  // Returns the first byte of each message of the pgoutput slot "binary".
  Transcript peek_message_types(std::string_view publication_name) {
    return peer_.select_rows(fmt::format(
        "SELECT coalesce(string_agg(chr(get_byte(data, 0)), ''), '') FROM "
        "pg_logical_slot_peek_binary_changes('binary', NULL, NULL, 'proto_version', '1', "
        "'publication_names', '{}')",
        publication_name));
  }
};

TEST_F(ChangeFeedTest, RolledBackChangesAreAbsent) {
  session_.run_statements("BEGIN; INSERT INTO t VALUES (1); ROLLBACK");
  session_.run_statements(
      "BEGIN; INSERT INTO t VALUES (2); SAVEPOINT s; INSERT INTO t VALUES (3); TRUNCATE t; "
      "ROLLBACK TO s; INSERT INTO t VALUES (4); COMMIT");
  session_.run_statements(
      "DO $$ BEGIN INSERT INTO t VALUES (5), (2); EXCEPTION WHEN unique_violation THEN END $$");
  EXPECT_THAT(session_.execute_query("INSERT INTO t VALUES (6), (2)"),
              has_responses("ERROR 23505"));
  EXPECT_THAT(get_changes(),
              has_responses("BEGIN", format_insertion(2), format_insertion(4), "COMMIT"));
  EXPECT_THAT(get_changes(), has_responses());
}

TEST_F(ChangeFeedTest, ReexecutionAndReplayRecordOnce) {
  writer_.forced_conflict_count = 2;
  session_.run_statements("INSERT INTO t VALUES (1)");
  for (const char* sql : {"SET quorate.on_conflict = replay", "BEGIN", "INSERT INTO t VALUES (2)"})
    session_.run_statements(sql);
  writer_.forced_conflict_count = 1;
  session_.run_statements("COMMIT");
  EXPECT_THAT(get_changes(), has_responses("BEGIN", format_insertion(1), "COMMIT", "BEGIN",
                                           format_insertion(2), "COMMIT"));
}

TEST_F(ChangeFeedTest, ReexecutionConsumesChangesOnce) {
  session_.run_statements("CREATE TABLE audit (line text); INSERT INTO t VALUES (1)");
  writer_.repeats_one_shot_bodies = true;
  session_.run_statements(fmt::format("INSERT INTO audit {}", kGetChanges));
  EXPECT_THAT(session_.select_rows("SELECT count(*) FROM audit"), has_responses("3"));
}

TEST_F(ChangeFeedTest, RetryOfAFailedTransactionGetsTheSameChanges) {
  session_.run_statements("CREATE TABLE audit (line text); INSERT INTO t VALUES (1)");
  const std::string consume = fmt::format("INSERT INTO audit {}", kGetChanges);
  for (const std::string& sql :
       {consume, fmt::format("{}; {}", kGetChanges, consume + " UNION ALL SELECT 'end'"),
        std::string("INSERT INTO audit VALUES ('end'); "
                    "SELECT pg_replication_slot_advance('slot', pg_current_wal_lsn())")}) {
    session_.run_statements("BEGIN");
    session_.run_statements(sql);
    writer_.forced_conflict_count = 1;
    EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
  }
  EXPECT_THAT(session_.execute_query(consume + "; SELECT 1 / 0").back(), "ERROR 22012");
  session_.run_statements(consume);
  EXPECT_THAT(session_.select_rows("SELECT count(*) FROM audit"), has_responses("3"));
  EXPECT_THAT(
      get_changes(),
      has_responses("BEGIN", "table public.audit: INSERT: line[text]:'BEGIN'",
                    fmt::format("table public.audit: INSERT: line[text]:'{}'", format_insertion(1)),
                    "table public.audit: INSERT: line[text]:'COMMIT'", "COMMIT"));
}

TEST_F(ChangeFeedTest, PositionIsPartOfTheCommit) {
  session_.run_statements("CREATE TABLE audit (line text); INSERT INTO t VALUES (1)");
  // The second kind of transaction writes private leaves.
  for (const char* sql : {"SELECT 1", "CREATE TABLE other ()"}) {
    const Transcript lsn = session_.select_rows("SELECT pg_current_wal_lsn()");
    session_.run_statements("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE audit");
    session_.run_statements(fmt::format("INSERT INTO audit {}; {}", kGetChanges, sql));
    // The release of the slot follows the commit.
    Transcript stored_lsn;
    run_before_commit(
        [&] {
          stored_lsn = peer_.select_rows("SELECT confirmed_flush_lsn FROM pg_replication_slots");
        },
        /*skipped_count=*/1);
    session_.run_statements("COMMIT");
    EXPECT_EQ(stored_lsn, lsn) << sql;
  }
}

TEST_F(ChangeFeedTest, CommitFailsAfterItsWriterHasLostTheSlot) {
  session_.run_statements("CREATE TABLE audit (line text); INSERT INTO t VALUES (1)");
  session_.run_statements("BEGIN ISOLATION LEVEL READ COMMITTED");
  EXPECT_EQ(session_.select_rows(kGetChanges).size(), 3);
  writer_.end_epoch();
  EXPECT_EQ(get_changes().size(), 3);
  session_.run_statements("INSERT INTO audit VALUES ('copied')");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(ChangeFeedTest, ConflictInASavepointKeepsThePositionOnlyForACommit) {
  session_.run_statements("CREATE TABLE audit (line text); INSERT INTO t VALUES (1)");
  session_.run_statements("CREATE SEQUENCE numbers");
  const std::string consume =
      fmt::format("INSERT INTO audit {} WHERE data LIKE '%INSERT: id%'", kGetChanges);
  for (const char* end : {"ROLLBACK", "COMMIT"}) {
    session_.run_statements("BEGIN ISOLATION LEVEL REPEATABLE READ");
    session_.run_statements(consume + "; SAVEPOINT s");
    writer_.fails_next_commit = true;
    EXPECT_EQ(session_.execute_query("SELECT nextval('numbers')").back(), "ERROR 40001");
    session_.run_statements(fmt::format("ROLLBACK TO s; {}", end));
  }
  EXPECT_THAT(session_.select_rows("TABLE audit"), has_responses(format_insertion(1)));
  EXPECT_THAT(get_changes(), testing::Not(testing::Contains(format_insertion(1))));
}

TEST_F(ChangeFeedTest, TransactionOwnsAConsumedSlotUntilItsRollback) {
  session_.run_statements("INSERT INTO t VALUES (1)");
  session_.run_statements("BEGIN");
  EXPECT_EQ(session_.select_rows(kGetChanges).size(), 3);
  EXPECT_THAT(session_.select_rows(kGetChanges), has_responses());
  EXPECT_EQ(peer_.execute_query(kGetChanges).back(), "ERROR 55006");
  session_.run_statements("ROLLBACK");
  EXPECT_THAT(get_changes(), has_responses());

  session_.run_statements("INSERT INTO t VALUES (2)");
  session_.run_statements(fmt::format("{}; SELECT pg_drop_replication_slot('slot')", kGetChanges));
  EXPECT_THAT(peer_.select_rows("SELECT slot_name FROM pg_replication_slots"), has_responses());
}

TEST_F(ChangeFeedTest, EachChangeHasTheDefinitionOfItsTime) {
  session_.run_statements(
      "INSERT INTO t VALUES (1); ALTER TABLE t ADD note text DEFAULT 'old'; "
      "UPDATE t SET id = 2; ALTER TABLE t RENAME TO u; ALTER TABLE u ALTER id TYPE bigint; "
      "DELETE FROM u; DROP TABLE u");
  EXPECT_THAT(get_changes(),
              has_responses("BEGIN", format_insertion(1),
                            "table public.t: UPDATE: old-key: id[integer]:1 new-tuple: "
                            "id[integer]:2 note[text]:'old'",
                            "table public.u: DELETE: id[bigint]:2", "COMMIT"));
}

TEST_F(ChangeFeedTest, OnlyPublishedTablesAndEventsAreRecorded) {
  session_.run_statements("SELECT pg_create_logical_replication_slot('binary', 'pgoutput')");
  session_.run_statements("SELECT pg_drop_replication_slot('slot')");
  const Transcript lsn = session_.select_rows("SELECT pg_current_wal_lsn()");
  session_.run_statements("CREATE TABLE other (id int); INSERT INTO other VALUES (1)");
  session_.run_statements("ALTER PUBLICATION p SET (publish = 'delete'); INSERT INTO t VALUES (1)");
  session_.run_statements("DROP PUBLICATION p; DELETE FROM t");
  EXPECT_EQ(session_.select_rows("SELECT pg_current_wal_lsn()"), lsn);
  session_.run_statements(
      "CREATE PUBLICATION p FOR ALL TABLES; CREATE TABLE new AS SELECT 1 AS id");
  PgoutputDecoder decoder;
  Transcript changes;
  for (const std::string& message : peer_.select_rows(
           "SELECT data FROM pg_logical_slot_get_binary_changes('binary', NULL, NULL, "
           "'proto_version', '1', 'publication_names', 'p')")) {
    if (const auto change = decoder.decode_message(message)) changes.push_back(*change);
  }
  EXPECT_THAT(changes, has_responses("BEGIN", "table public.new: INSERT: id[23]:'1'", "COMMIT"));
}

TEST_F(ChangeFeedTest, FirstTestDecodingSlotDoesNotFailItsImplicitTransaction) {
  session_.run_statements("CREATE TABLE audit (line text)");
  const std::string call = "pg_create_logical_replication_slot('slot', 'test_decoding')";
  for (const std::string& sql :
       {"INSERT INTO audit SELECT slot_name FROM " + call,
        "SELECT " + call + "; INSERT INTO audit VALUES ('slot')",
        "DO $$ BEGIN PERFORM " + call + "; INSERT INTO audit VALUES ('slot'); END $$"}) {
    session_.run_statements("SELECT pg_drop_replication_slot('slot')");
    EXPECT_THAT(session_.execute_query(sql).back(), testing::Not(testing::StartsWith("ERROR")))
        << sql;
    EXPECT_THAT(get_changes(),
                has_responses("BEGIN", "table public.audit: INSERT: line[text]:'slot'", "COMMIT"));
  }
}

TEST_F(ChangeFeedTest, DuplicateSlotNameFailsNoOtherTransaction) {
  session_.run_statements("SELECT pg_drop_replication_slot('slot')");
  session_.run_statements("SELECT pg_create_logical_replication_slot('binary', 'pgoutput')");
  session_.run_statements("CREATE TABLE audit (line text)");
  peer_.run_statements("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO audit VALUES ('')");
  EXPECT_EQ(
      session_.execute_query("SELECT pg_create_logical_replication_slot('binary', 'test_decoding')")
          .back(),
      "ERROR 42710");
  EXPECT_THAT(peer_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(ChangeFeedTest, OnlyAnUnfinishedCursorKeepsItsChangesAtARollback) {
  session_.run_statements("INSERT INTO t VALUES (1)");
  for (const auto& [fetch, remaining_count] :
       {std::pair("FETCH ALL c", 3), {"FETCH c; CLOSE c", 3}, {"FETCH c", 0}}) {
    session_.run_statements(fmt::format("BEGIN; DECLARE c CURSOR FOR {}", kGetChanges));
    session_.run_statements(fmt::format("SAVEPOINT s; {}; ROLLBACK TO s; COMMIT", fetch));
    EXPECT_THAT(
        peer_.select_rows("SELECT count(*) FROM pg_logical_slot_peek_changes('slot', NULL, NULL)"),
        has_responses(std::to_string(remaining_count)))
        << fetch;
  }
}

TEST_F(ChangeFeedTest, CursorBehindDiscardedChangesFails) {
  session_.run_statements("INSERT INTO t VALUES (1)");
  session_.run_statements("INSERT INTO t VALUES (2)");
  session_.run_statements(fmt::format("BEGIN; DECLARE c CURSOR FOR {}; SAVEPOINT s", kGetChanges));
  session_.run_statements("SELECT FROM pg_logical_slot_get_changes('slot', NULL, 1)");
  session_.run_statements("FETCH c; ROLLBACK TO s");
  EXPECT_EQ(session_.execute_query("FETCH c").back(), "ERROR 55000");
  session_.run_statements("ROLLBACK TO s; COMMIT");
  EXPECT_EQ(get_changes().size(), 6);
}

TEST_F(ChangeFeedTest, TestDecodingShowsEveryTableAndEvent) {
  session_.run_statements("SELECT pg_drop_replication_slot('slot')");
  session_.run_statements(
      "ALTER PUBLICATION p SET (publish = 'delete'); CREATE TABLE keyless (id int)");
  for (const char* name : {"slot", "other"}) {
    session_.run_statements(
        fmt::format("SELECT pg_create_logical_replication_slot('{}', 'test_decoding')", name));
  }
  session_.run_statements("SELECT pg_create_logical_replication_slot('binary', 'pgoutput')");
  session_.run_statements("SELECT pg_drop_replication_slot('other')");
  session_.run_statements(
      "INSERT INTO t VALUES (1); INSERT INTO keyless VALUES (2); UPDATE keyless SET id = 3; "
      "DELETE FROM keyless; TRUNCATE keyless; CREATE TABLE new AS SELECT 4 AS id; "
      "CREATE TEMPORARY TABLE private AS SELECT 5 AS id");
  EXPECT_THAT(peek_message_types("p"), has_responses(""));
  EXPECT_THAT(get_changes(), has_responses("BEGIN", format_insertion(1),
                                           "table public.keyless: INSERT: id[integer]:2",
                                           "table public.keyless: UPDATE: id[integer]:3",
                                           "table public.keyless: DELETE: (no-tuple-data)",
                                           "table public.keyless: TRUNCATE: (no-flags)",
                                           "table public.new: INSERT: id[integer]:4", "COMMIT"));
}

TEST_F(ChangeFeedTest, SlotCreationOutlastsTheEndOfTheRecording) {
  session_.run_statements("CREATE TABLE other (id int)");
  run_before_commit([&] { peer_.run_statements("SELECT pg_drop_replication_slot('slot')"); });
  session_.run_statements("SELECT pg_create_logical_replication_slot('new', 'test_decoding')");
  session_.run_statements("INSERT INTO other VALUES (1)");
  EXPECT_THAT(
      session_.select_rows("SELECT count(*) FROM pg_logical_slot_get_changes('new', NULL, NULL)"),
      has_responses("3"));
}

TEST_F(ChangeFeedTest, TransactionThatDropsItsSlotKeepsTheLastChanges) {
  session_.run_statements("CREATE TABLE audit (line text); INSERT INTO t VALUES (1)");
  session_.run_statements(fmt::format("BEGIN; INSERT INTO audit {}", kGetChanges));
  session_.run_statements("SELECT pg_drop_replication_slot('slot')");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
  EXPECT_THAT(session_.select_rows("SELECT count(*) FROM audit"), has_responses("3"));
}

TEST_F(ChangeFeedTest, EarlierChangesFollowTheRenamingOfTheirPublication) {
  session_.run_statements("SELECT pg_create_logical_replication_slot('binary', 'pgoutput')");
  for (const char* sql : {"INSERT INTO t VALUES (1)", "ALTER TABLE t ADD note text",
                          "ALTER PUBLICATION p RENAME TO q", "INSERT INTO t VALUES (2)",
                          "ALTER PUBLICATION q RENAME TO r", "CREATE PUBLICATION p"}) {
    session_.run_statements(sql);
  }
  EXPECT_THAT(peek_message_types("r"), has_responses("BRICBRIC"));
  EXPECT_THAT(peek_message_types("p"), has_responses("BRIC"));
}

TEST_F(ChangeFeedTest, OldSnapshotDoesNotHideTheRenamingOfAPublication) {
  session_.run_statements("SELECT pg_create_logical_replication_slot('binary', 'pgoutput')");
  session_.run_statements("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t");
  peer_.run_statements("ALTER PUBLICATION p RENAME TO q");
  peer_.run_statements("INSERT INTO t VALUES (1)");
  EXPECT_EQ(session_
                .execute_query("SELECT FROM pg_logical_slot_get_binary_changes('binary', NULL, "
                               "NULL, 'proto_version', '1', 'publication_names', 'p')")
                .back(),
            "ERROR 42704");
}

TEST_F(ChangeFeedTest, RollbackToASavepointRestoresThePosition) {
  session_.run_statements("INSERT INTO t VALUES (1)");
  session_.run_statements("BEGIN");
  EXPECT_EQ(session_.select_rows(kGetChanges).size(), 3);
  peer_.run_statements("INSERT INTO t VALUES (2)");
  session_.run_statements("SAVEPOINT s");
  EXPECT_EQ(session_.select_rows(kGetChanges).size(), 3);
  EXPECT_EQ(session_.execute_query("SELECT 1 / 0").back(), "ERROR 22012");
  session_.run_statements("ROLLBACK TO s; COMMIT");
  EXPECT_THAT(get_changes(), has_responses("BEGIN", format_insertion(2), "COMMIT"));
}

TEST_F(ChangeFeedTest, LimitsEndAtWholeTransactions) {
  session_.run_statements("INSERT INTO t VALUES (1), (2)");
  const std::string lsn = session_.select_rows("SELECT pg_current_wal_lsn()").at(0);
  session_.run_statements("INSERT INTO t VALUES (3)");
  const auto count_changes = [&](std::string_view limits) {
    return session_.select_rows(
        fmt::format("SELECT count(*) FROM pg_logical_slot_peek_changes('slot', {})", limits));
  };
  EXPECT_THAT(count_changes("NULL, 1"), has_responses("4"));
  EXPECT_THAT(count_changes(fmt::format("'{}', NULL", lsn)), has_responses("4"));
  EXPECT_THAT(count_changes("NULL, NULL"), has_responses("7"));
  // A position inside a transaction keeps all of it.
  session_.run_statements(
      fmt::format("SELECT pg_replication_slot_advance('slot', '{}'::pg_lsn - 1)", lsn));
  EXPECT_THAT(count_changes("NULL, NULL"), has_responses("7"));
  session_.run_statements(fmt::format("SELECT pg_replication_slot_advance('slot', '{}')", lsn));
  EXPECT_THAT(count_changes("NULL, NULL"), has_responses("3"));
}

TEST_F(ChangeFeedTest, TemporarySlotBelongsToItsSession) {
  auto owner = std::make_unique<TestSession>(database_);
  owner->run_statements("SELECT pg_create_logical_replication_slot('own', 'pgoutput', true)");
  EXPECT_THAT(peer_.execute_query("SELECT pg_drop_replication_slot('own')"),
              has_responses("ERROR 55006"));
  owner.reset();
  EXPECT_THAT(session_.select_rows("SELECT slot_name FROM pg_replication_slots"),
              has_responses("slot"));
}

TEST_F(ChangeFeedTest, SlotsRequireTheReplicationAttribute) {
  session_.run_statements("CREATE ROLE reader; SET ROLE reader");
  EXPECT_THAT(session_.execute_query(kGetChanges), has_responses("ERROR 42501"));
  session_.run_statements("RESET ROLE; ALTER ROLE reader REPLICATION; SET ROLE reader");
  EXPECT_THAT(session_.select_rows(kGetChanges), has_responses());
}

TEST_F(ChangeFeedTest, InvalidReplicationCommandsFail) {
  const auto session =
      TestSession::connect(database_, {.user_name = "quorate", .is_replication = true}).value();
  for (const auto& [command, sqlstate] : std::vector<std::pair<std::string, std::string>>{
           {"CREATE_REPLICATION_SLOT slot LOGICAL pgoutput", "42710"},
           {R"(CREATE_REPLICATION_SLOT "Slot" LOGICAL pgoutput)", "42602"},
           {"CREATE_REPLICATION_SLOT other LOGICAL wal2json", "0A000"},
           {"CREATE_REPLICATION_SLOT other PHYSICAL", "0A000"},
           {"CREATE_REPLICATION_SLOT other LOGICAL pgoutput (TWO_PHASE)", "0A000"},
           {"CREATE_REPLICATION_SLOT other LOGICAL pgoutput USE_SNAPSHOT", "25001"},
           {"CREATE_REPLICATION_SLOT other LOGICAL pgoutput (SNAPSHOT", "42601"},
           {"DROP_REPLICATION_SLOT other", "42704"},
           {"START_REPLICATION 0/0", "0A000"},
           {"START_REPLICATION SLOT slot LOGICAL 0/0 (unknown 'x')", "22023"},
           {"START_REPLICATION SLOT slot LOGICAL 0/G", "22P02"},
           {"BASE_BACKUP", "0A000"}}) {
    EXPECT_THAT(session->execute_query(command), has_responses("ERROR " + sqlstate)) << command;
  }
}

// Without a conflict, an insertion would be discarded, but could follow the truncation in the
// feed.
TEST_F(ChangeFeedTest, TruncationFollowsEveryWriteThatItDiscards) {
  // The first record of a writer would wait for the other writer's lane count.
  session_.run_statements("INSERT INTO t VALUES (-1)");
  get_changes();
  peer_writer_.waits_for_replication = false;
  simulation::SimulatedCluster& cluster = writer_.get_volume().get_cluster();
  const auto insert_rows = [&] {
    // The truncating writer learns of no commit for a while.
    const auto end_time = cluster.get_scheduler().get_time() + std::chrono::milliseconds(300);
    cluster.add_filter([&cluster, end_time](const simulation::Envelope& envelope) {
      const bool has_entry = envelope.get_if<ChosenEntry>() != nullptr ||
                             envelope.get_if<FetchReply>() != nullptr ||
                             envelope.get_if<WatchReply>() != nullptr;
      return !has_entry || envelope.destination != simulation::get_writer_id(0) ||
             cluster.get_scheduler().get_time() > end_time;
    });
    for (int id = 0; id < 3; ++id) {
      peer_.run_statements(fmt::format("INSERT INTO t VALUES ({})", id));
    }
    // The replicas release the votes of the insertions.
    cluster.get_scheduler().run_for(std::chrono::milliseconds(30));
  };
  // The first commit publishes the schema proposal.
  run_before_commit(insert_rows, /*skipped_count=*/1);
  session_.run_statements("TRUNCATE t");
  const Transcript changes = get_changes();
  ASSERT_EQ(changes.size(), 12);
  EXPECT_EQ(changes[10], "table public.t: TRUNCATE: (no-flags)");
}

}  // namespace
}  // namespace quorate
