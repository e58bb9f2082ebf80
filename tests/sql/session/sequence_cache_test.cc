#include <set>

#include "sql/context/spare_sequence_ranges.h"
#include "tests/sql/session/session_fixture.h"
#include "tests/support/engine/test_volume.h"

namespace quorate {
namespace {

class SequenceCacheTest : public SessionFixture {
 protected:
  SequenceCacheTest() { session_.run_statements("CREATE SEQUENCE ids"); }

  void create_orders() {
    session_.run_statements("CREATE TABLE orders (id bigint DEFAULT nextval('ids'))");
  }

  static Transcript insert_orders(TestSession& session, int count) {
    return session.select_rows(
        fmt::format("INSERT INTO orders SELECT FROM generate_series(1, {}) RETURNING id", count));
  }

  static Transcript generate_values(TestSession& session, int count) {
    return session.select_rows(
        fmt::format("SELECT nextval('ids') FROM generate_series(1, {})", count));
  }
};

TEST_F(SequenceCacheTest, SessionsNeverShareAValue) {
  std::set<std::string> values;
  for (int round = 0; round < 20; ++round) {
    for (TestSession* session : {&session_, &peer_}) {
      std::ranges::copy(generate_values(*session, 7), std::inserter(values, values.end()));
    }
  }
  EXPECT_EQ(values.size(), 20 * 2 * 7);
}

TEST_F(SequenceCacheTest, BusySessionReservesFewRangesWithoutGaps) {
  const std::uint64_t initial_count = writer_.one_shot_count;
  EXPECT_EQ(generate_values(session_, 1000).back(), "1000");
  EXPECT_EQ(writer_.one_shot_count - initial_count, 10);
}

TEST_F(SequenceCacheTest, RangeGrowsToWhatOtherSessionsReservedMeanwhile) {
  create_orders();
  session_.run_statements("BEGIN");
  EXPECT_THAT(insert_orders(session_, 1), has_responses("1"));
  generate_values(peer_, 127);
  const std::uint64_t initial_count = writer_.one_shot_count;
  EXPECT_EQ(insert_orders(session_, 127).back(), "255");
  EXPECT_EQ(writer_.one_shot_count - initial_count, 1);
}

TEST_F(SequenceCacheTest, ContendedReservationTakesALargeRange) {
  create_orders();
  session_.run_statements("BEGIN");
  run_before_commit([&] { generate_values(peer_, 1); });
  EXPECT_THAT(insert_orders(session_, 1), has_responses("2"));
  EXPECT_THAT(generate_values(peer_, 1), has_responses("8194"));
}

TEST_F(SequenceCacheTest, FirstRangeOfAnIntegerSequenceHasOneValueDespiteContention) {
  session_.run_statements("ALTER SEQUENCE ids AS integer");
  create_orders();
  session_.run_statements("BEGIN");
  run_before_commit([&] { generate_values(peer_, 1); });
  EXPECT_THAT(insert_orders(session_, 1), has_responses("2"));
  EXPECT_THAT(generate_values(peer_, 1), has_responses("3"));
}

class SpareRangeTest : public SequenceCacheTest {
 protected:
  static constexpr std::int64_t kRangeSize = SpareSequenceRanges::kRangeSize;

  SpareRangeTest() { create_orders(); }

  static std::int64_t insert_order(TestSession& session) {
    return std::stoll(insert_orders(session, 1).front());
  }

  std::int64_t insert_in_new_session() {
    TestSession session(database_);
    return insert_order(session);
  }

  // Makes reservations of database_ collide until one takes spare ranges. Returns its own value.
  std::int64_t collide_reservations(int collision_count = SpareSequenceRanges::kMinCollisionCount) {
    std::int64_t value = 0;
    for (int count = 0; count < collision_count; ++count) {
      TestSession session(database_);
      session.run_statements("BEGIN");
      run_before_commit([&] { peer_value_ = std::stoll(generate_values(peer_, 1).front()); });
      value = insert_order(session);
    }
    return value;
  }

  // The last value before the spare ranges.
  std::int64_t peer_value_ = 0;
};

TEST_F(SpareRangeTest, NewSessionsTakeEachRangeOnceWithoutAReservation) {
  for (const int increment : {1, -3}) {
    session_.run_statements(fmt::format(
        "ALTER SEQUENCE ids INCREMENT {} MINVALUE -9223372036854775807 RESTART", increment));
    const std::int64_t newest_value = collide_reservations();
    const std::int64_t step = kRangeSize * increment;
    std::int64_t expected_value = peer_value_ + increment;
    for (int count = 0; count < SpareSequenceRanges::kRangeCount; ++count) {
      ASSERT_EQ(insert_in_new_session(), std::exchange(expected_value, expected_value + step));
    }
    EXPECT_EQ(newest_value, expected_value);
    EXPECT_EQ(insert_in_new_session(), newest_value + step);
  }
}

TEST_F(SpareRangeTest, ExplicitCallGetsTheNewestValueAndLaterDefaultsAscend) {
  const std::int64_t newest_value = collide_reservations();
  EXPECT_EQ(insert_order(session_), peer_value_ + 1);
  EXPECT_EQ(std::stoll(generate_values(session_, 1).front()), newest_value + kRangeSize);
  EXPECT_EQ(std::stoll(insert_orders(session_, 3).back()), newest_value + kRangeSize + 3);
  TestSession new_session(database_);
  EXPECT_GT(std::stoll(generate_values(new_session, 1).front()), newest_value + kRangeSize + 3);
}

TEST_F(SpareRangeTest, PositionFromItsValueIsRefused) {
  collide_reservations();
  insert_order(session_);
  EXPECT_THAT(session_.execute_query("SELECT setval('ids', currval('ids') + 3)"),
              has_responses("ERROR 0A000"));
}

TEST_F(SpareRangeTest, ChangeOfTheSequenceOnAnotherWriterDiscardsThem) {
  for (const auto& [statement, expected_value] :
       {std::pair("SELECT setval('ids', 100)", 101), {"ALTER SEQUENCE ids RESTART WITH 7", 7}}) {
    collide_reservations();
    peer_.run_statements(statement);
    EXPECT_EQ(insert_in_new_session(), expected_value) << statement;
    loop_.advance(SpareSequenceRanges::kLifetime);
  }
  const std::int64_t newest_value = collide_reservations();
  peer_.run_statements("ALTER SEQUENCE ids CACHE 1");
  EXPECT_EQ(insert_in_new_session(), newest_value + kRangeSize);
}

TEST_F(SpareRangeTest, UnusedOnesExpire) {
  const std::int64_t newest_value = collide_reservations();
  loop_.advance(SpareSequenceRanges::kLifetime);
  EXPECT_EQ(insert_in_new_session(), newest_value + kRangeSize);
}

TEST_F(SpareRangeTest, EachUseExtendsTheirLifetime) {
  collide_reservations();
  for (int count = 0; count < 4; ++count) {
    loop_.advance(SpareSequenceRanges::kLifetime / 2);
    EXPECT_EQ(insert_in_new_session(), peer_value_ + 1 + count * kRangeSize);
  }
}

TEST_F(SpareRangeTest, NewSessionsReserveThemOnlyAfterACollision) {
  constexpr int kSessionCount = SpareSequenceRanges::kMinCost;
  for (int value = 1; value <= 2 * kSessionCount; ++value) {
    ASSERT_EQ(insert_in_new_session(), value);
  }
  collide_reservations(/*collision_count=*/1);
  for (int count = 0; count < kSessionCount; ++count) {
    insert_in_new_session();
  }
  const Transcript last_value = session_.select_rows("SELECT last_value FROM ids");
  insert_in_new_session();
  EXPECT_EQ(session_.select_rows("SELECT last_value FROM ids"), last_value);
}

TEST_F(SpareRangeTest, SequenceWithFewRemainingValuesHasNone) {
  session_.run_statements("ALTER SEQUENCE ids RESTART WITH 9223372036000000000");
  const std::int64_t newest_value = collide_reservations();
  EXPECT_EQ(newest_value, peer_value_ + 1);
}

TEST_F(SpareRangeTest, OwnSetvalDiscardsThemWithinItsTransaction) {
  collide_reservations();
  session_.run_statements(
      "SELECT setval('ids', 1, false); DELETE FROM orders; INSERT INTO orders DEFAULT VALUES");
  EXPECT_THAT(session_.select_rows("TABLE orders"), has_responses("1"));
}

TEST_F(SpareRangeTest, SequenceOfAnIntegerColumnHasNoLargeRanges) {
  session_.run_statements("CREATE TABLE refunds (id integer DEFAULT nextval('ids'))");
  collide_reservations();
  EXPECT_EQ(insert_in_new_session(), 2 * SpareSequenceRanges::kMinCollisionCount + 1);
}

TEST_F(SequenceCacheTest, RarelyUsedSequenceIsConsecutiveAcrossSessions) {
  for (int value = 1; value <= 6; ++value) {
    EXPECT_THAT(generate_values(value % 2 == 0 ? session_ : peer_, 1),
                has_responses(std::to_string(value)));
    loop_.advance(std::chrono::seconds(10));
  }
}

TEST_F(SequenceCacheTest, OnlySetvalAndRestartDiscardRangesOfOtherWriters) {
  generate_values(session_, 4);
  peer_.run_statements("CREATE TABLE unrelated ()");
  EXPECT_THAT(generate_values(session_, 1), has_responses("5"));
  peer_.run_statements("SELECT setval('ids', 100)");
  EXPECT_THAT(generate_values(session_, 2), has_responses("101", "102"));
  peer_.run_statements("ALTER SEQUENCE ids RESTART WITH 50");
  EXPECT_THAT(generate_values(session_, 1), has_responses("50"));
}

TEST_F(SequenceCacheTest, BlockAllocationBySetvalFollowsTheRangesOfOtherSessions) {
  // The session keeps the values from 5 to 7.
  generate_values(session_, 4);
  EXPECT_THAT(generate_values(peer_, 3), has_responses("8", "9", "10"));
  EXPECT_THAT(session_.select_rows("SELECT setval('ids', nextval('ids') + 3)"),
              has_responses("14"));
}

// The session has cached the values from 5 to 7, and the peer has used those from 8 to 14.
class OutdatedRangeTest : public SequenceCacheTest {
 protected:
  OutdatedRangeTest() {
    create_orders();
    insert_orders(session_, 4);
    insert_orders(peer_, 7);
  }
};

TEST_F(OutdatedRangeTest, ColumnDefaultsUseIt) {
  for (const auto& [statement, value] : {std::pair("INSERT INTO orders DEFAULT VALUES", "5"),
                                         {"INSERT INTO orders VALUES (DEFAULT)", "6"},
                                         {"UPDATE orders SET id = DEFAULT WHERE id = 1", "7"}}) {
    EXPECT_THAT(session_.select_rows(fmt::format("{} RETURNING id", statement)),
                has_responses(value));
  }
}

TEST_F(OutdatedRangeTest, NoExplicitCallUsesIt) {
  session_.run_statements(
      "CREATE VIEW next_id AS SELECT nextval('ids'); PREPARE take AS SELECT nextval('ids');"
      "PREPARE echo (bigint) AS SELECT $1");
  for (const char* query :
       {"SELECT nextval('ids')", "TABLE next_id", "EXECUTE take", "EXECUTE echo (nextval('ids'))",
        "INSERT INTO orders VALUES (nextval('ids')) RETURNING id",
        "INSERT INTO orders DEFAULT VALUES RETURNING nextval('ids')"}) {
    insert_orders(session_, 4);
    const int peer_value = std::stoi(generate_values(peer_, 1).front());
    EXPECT_GT(std::stoi(session_.select_rows(query).front()), peer_value) << query;
  }
}

TEST_F(OutdatedRangeTest, BlockAllocationFromItFailsOnceInATransactionBlock) {
  for (const std::string_view response : {"ERROR 40001", "18"}) {
    session_.run_statements("BEGIN; INSERT INTO orders DEFAULT VALUES");
    EXPECT_EQ(session_.execute_query("SELECT setval('ids', currval('ids') + 3)").front(), response);
    session_.run_statements("ROLLBACK");
  }
}

TEST_F(OutdatedRangeTest, OneShotBlockAllocationFromItIsReexecuted) {
  EXPECT_THAT(session_.execute_query(
                  "INSERT INTO orders DEFAULT VALUES; SELECT setval('ids', lastval() + 3)"),
              has_responses("INSERT 0 1", "18", "SELECT 1"));
}

TEST_F(OutdatedRangeTest, PositionFromTheValueOfAnEarlierTransactionIsRefused) {
  session_.run_statements("CREATE SEQUENCE new_ids");
  insert_orders(session_, 1);
  for (const char* statement :
       {"SELECT setval('ids', currval('ids') + 3)", "SELECT setval('ids', lastval() + 1000)",
        "SELECT setval('new_ids', currval('ids'))",
        "SELECT currval('ids'); ALTER SEQUENCE ids RESTART WITH 6",
        "CREATE TABLE saved AS SELECT lastval(); SELECT setval('ids', lastval + 3) FROM saved"}) {
    EXPECT_EQ(session_.execute_query(statement).back(), "ERROR 0A000") << statement;
  }
  EXPECT_THAT(session_.select_rows("SELECT lastval()"), has_responses("5"));
  EXPECT_THAT(session_.execute_query("SELECT setval('ids', 8)"), has_responses("ERROR 0A000"));
  EXPECT_THAT(generate_values(peer_, 1), has_responses("15"));
}

TEST_F(OutdatedRangeTest, MigrationDoesNotMoveBehindAnInsertThatPostgresWouldBlock) {
  for (const auto& [change, last_statement] :
       {std::pair("ALTER SEQUENCE ids RESTART WITH 5", "COMMIT"),
        {"ALTER SEQUENCE ids MAXVALUE 9999", "SELECT setval('ids', max(id) - 9) FROM orders"},
        {"ALTER TABLE orders ADD note text", "SELECT setval('ids', max(id) - 9) FROM orders"},
        // The session has used up its range.
        {"ALTER SEQUENCE ids MAXVALUE 9999", "SELECT setval('ids', 14)"}}) {
    peer_.run_statements(fmt::format("BEGIN; {}", change));
    insert_orders(session_, 1);
    EXPECT_THAT(peer_.execute_query(last_statement), has_responses("ERROR 40001")) << change;
    peer_.run_statements("ROLLBACK");
    // The next migration is no retry.
    loop_.advance(2 * kRetryWindow);
  }
  peer_.run_statements("BEGIN; ALTER SEQUENCE ids MAXVALUE 9999; SELECT setval('ids', 99)");
  peer_.run_statements("SELECT setval('ids', max(id)) FROM orders; COMMIT");
}

TEST_F(OutdatedRangeTest, RetryOfAMigrationLosesToAnInsertOnlyAtItsCommit) {
  for (const std::string_view response : {"ERROR 40001", "SELECT 1"}) {
    peer_.execute_query("ROLLBACK");
    peer_.run_statements("BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE orders ADD note text");
    insert_orders(session_, 1);
    EXPECT_EQ(peer_.execute_query("SELECT setval('ids', max(id) - 9) FROM orders").back(),
              response);
  }
  EXPECT_THAT(peer_.execute_query("COMMIT"), has_responses("ERROR 40001"));
  EXPECT_THAT(generate_values(peer_, 1), has_responses("15"));
}

TEST_F(OutdatedRangeTest, RetryOfASequenceChangeDoesNotMoveBehindAnInsert) {
  for (const auto& [change, last_statement] :
       {std::pair("ALTER SEQUENCE ids RESTART WITH 5", "SELECT 1"),
        {"ALTER SEQUENCE ids MAXVALUE 9999", "SELECT setval('ids', max(id) - 9) FROM orders"},
        {"ALTER SEQUENCE ids MAXVALUE 9999", "SELECT setval('ids', 14)"}}) {
    for (const bool has_cached_values : {true, false}) {
      SCOPED_TRACE(fmt::format("{}; {}; {}", change, last_statement, has_cached_values));
      loop_.advance(std::chrono::seconds(20));
      session_.run_statements("DROP TABLE orders; DROP SEQUENCE ids; CREATE SEQUENCE ids");
      create_orders();
      insert_orders(session_, 4);
      insert_orders(peer_, 14);
      // The first attempt makes the second a retry.
      peer_.run_statements("BEGIN; ALTER SEQUENCE ids RESTART WITH 5");
      insert_orders(session_, has_cached_values ? 1 : 3);
      ASSERT_THAT(peer_.execute_query("COMMIT"), has_responses("ERROR 40001"));
      loop_.run_on_fiber([&] {
        peer_.run_statements(fmt::format("BEGIN ISOLATION LEVEL REPEATABLE READ; {}", change));
        const std::string id = insert_orders(session_, 1).front();
        EXPECT_EQ(peer_.execute_query(last_statement).back(), "SELECT 1");
        EXPECT_THAT(peer_.execute_query("COMMIT"), has_responses("ERROR 40001"));
        EXPECT_GT(std::stoll(generate_values(peer_, 1).front()), std::stoll(id));
      });
    }
  }
}

TEST_F(OutdatedRangeTest, ResetAfterAReadOfATableIsAccepted) {
  insert_orders(session_, 1);
  session_.run_statements("SELECT lastval()");
  session_.run_statements("DELETE FROM orders WHERE id > 8");
  session_.run_statements("SELECT setval('ids', 8)");
  EXPECT_THAT(insert_orders(peer_, 1), has_responses("9"));
}

TEST_F(SequenceCacheTest, LaterFetchSkipsAnOutdatedRange) {
  session_.run_statements(
      "BEGIN; DECLARE c CURSOR FOR SELECT nextval('ids') FROM generate_series(1, 9); MOVE 4 c");
  generate_values(peer_, 1);
  EXPECT_THAT(session_.select_rows("FETCH c"), has_responses("9"));
}

TEST_F(SequenceCacheTest, AlternatingExplicitCallsLeaveNoGap) {
  for (int value = 1; value <= 20; ++value) {
    EXPECT_THAT(generate_values(value % 2 == 0 ? session_ : peer_, 1),
                has_responses(std::to_string(value)));
  }
}

TEST_F(SequenceCacheTest, ConcurrentInsertsOfFetchedKeysBothCommit) {
  session_.run_statements("CREATE TABLE orders (id bigint PRIMARY KEY)");
  for (TestSession* session : {&session_, &peer_}) {
    session->run_statements("BEGIN");
    session->run_statements(
        fmt::format("INSERT INTO orders VALUES ({})", generate_values(*session, 1).front()));
  }
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
  EXPECT_THAT(peer_.execute_query("COMMIT"), has_responses("COMMIT"));
}

TEST_F(SequenceCacheTest, StatementsOfOneBatchShareTheirReservations) {
  create_orders();
  std::string script = "BEGIN;";
  for (int index = 0; index < 1000; ++index) {
    script += "INSERT INTO orders VALUES (nextval('ids'));";
  }
  const std::uint64_t initial_count = writer_.one_shot_count;
  loop_.run_on_fiber([&] { session_.run_statements(script); });
  EXPECT_EQ(writer_.one_shot_count - initial_count, 10);
}

TEST_F(SequenceCacheTest, LateSetvalDoesNotMoveBehindTheValuesOfARival) {
  session_.run_statements("BEGIN; SELECT nextval('ids'); SELECT 1; SELECT 2");
  generate_values(peer_, 30);
  EXPECT_THAT(session_.execute_query("SELECT setval('ids', 10)"), has_responses("ERROR 40001"));
}

TEST_F(SequenceCacheTest, NewCounterBehindAValueTakenDuringItsMigrationFails) {
  for (const char* migration :
       {"ALTER SEQUENCE ids RESTART; SELECT setval('ids', 4)",
        "DROP SEQUENCE ids; CREATE SEQUENCE ids START 5",
        "ALTER SEQUENCE ids RENAME TO old_ids; CREATE SEQUENCE ids START 5"}) {
    // The peer then needs no reservation for its next value.
    peer_.run_statements("SELECT setval('ids', 1, false)");
    generate_values(peer_, 4);
    session_.run_statements(fmt::format("BEGIN; {}", migration));
    // It waits for a retry until the timeout.
    loop_.run_on_fiber([&] { EXPECT_THAT(generate_values(peer_, 1), has_responses("5")); });
    EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001")) << migration;
  }
  session_.run_statements("BEGIN; ALTER SEQUENCE ids RESTART WITH 100");
  loop_.run_on_fiber([&] { generate_values(peer_, 1); });
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("COMMIT"));
}

constexpr std::string_view kRestartAfterNextValue =
    "DO $$ BEGIN ALTER SEQUENCE ids MAXVALUE 99999;"
    "EXECUTE 'ALTER SEQUENCE ids RESTART WITH ' || nextval('ids') + 1; END $$";

TEST_F(SequenceCacheTest, RestartAfterTheNextValueRepeatsNoValueTakenBeforeAnyOfItsCommits) {
  std::set<std::string> values;
  const auto take_value = [&] { EXPECT_TRUE(values.insert(generate_values(peer_, 1)[0]).second); };
  for (const bool is_interactive : {false, true}) {
    for (int skipped_count = 0; skipped_count < 8; ++skipped_count) {
      SCOPED_TRACE(skipped_count);
      run_before_commit(take_value, skipped_count);
      loop_.run_on_fiber([&] {
        if (is_interactive) session_.run_statements("BEGIN");
        EXPECT_THAT(session_.execute_query(kRestartAfterNextValue), has_responses("DO"));
        if (is_interactive) session_.execute_query("COMMIT");
        writer_.before_commit = nullptr;
        take_value();
      });
      loop_.advance(std::chrono::seconds(20));
    }
  }
}

TEST_F(SequenceCacheTest, NewCounterRepeatsNoValueInItsOwnTransaction) {
  session_.run_statements("BEGIN; ALTER SEQUENCE ids RESTART WITH 1");
  generate_values(session_, 100);
  generate_values(peer_, 1);
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(OutdatedRangeTest, BackwardSetvalUnderALockTakesEffectWithItsCommit) {
  session_.run_statements("CREATE TABLE unrelated ()");
  for (const char* lock :
       {"LOCK orders", "LOCK orders IN SHARE MODE", "LOCK unrelated IN SHARE MODE",
        "TRUNCATE orders", "ALTER TABLE orders ALTER id DROP NOT NULL, ALTER id SET NOT NULL"}) {
    for (const auto& [end, next_value] : {std::pair("ROLLBACK", "101"), {"COMMIT", "22"}}) {
      SCOPED_TRACE(fmt::format("{}; {}", lock, end));
      loop_.run_on_fiber([&] {
        session_.run_statements("SELECT setval('ids', 100)");
        session_.run_statements(fmt::format("BEGIN; {}; SELECT setval('ids', 20)", lock));
        EXPECT_THAT(generate_values(session_, 1), has_responses("21"));
        EXPECT_THAT(session_.select_rows("SELECT last_value FROM ids"), has_responses("21"));
        EXPECT_THAT(peer_.select_rows("SELECT last_value FROM ids"), has_responses("100"));
        EXPECT_THAT(session_.execute_query(end), has_responses(end));
        EXPECT_THAT(generate_values(peer_, 1), has_responses(next_value));
      });
    }
  }
}

TEST_F(OutdatedRangeTest, RolledBackDeferredSetvalStillDiscardsTheRanges) {
  loop_.run_on_fiber([&] {
    peer_.run_statements("BEGIN; LOCK orders; SELECT 1");
    peer_.run_statements("SELECT setval('ids', 6); ROLLBACK");
    EXPECT_THAT(insert_orders(session_, 1), has_responses("15"));
  });
}

TEST_F(OutdatedRangeTest, RollbackDiscardsOnlyTheRewindOfADeferredSetval) {
  for (const char* end : {"ROLLBACK", "ROLLBACK TO step; COMMIT"}) {
    for (const char* advance : {"SELECT setval('ids', 1000)", "SELECT setval('ids', 1001, false)",
                                "SELECT nextval('ids') FROM generate_series(21, 1000)"}) {
      SCOPED_TRACE(fmt::format("{}; {}", advance, end));
      loop_.run_on_fiber([&] {
        session_.run_statements("SELECT setval('ids', 100)");
        session_.run_statements("BEGIN; LOCK orders; SAVEPOINT step; SELECT setval('ids', 20)");
        session_.run_statements(advance);
        session_.run_statements("SELECT setval('ids', 30)");
        session_.run_statements(end);
        EXPECT_THAT(peer_.select_rows("SELECT nextval('ids') > 1000"), has_responses("t"));
      });
    }
  }
}

TEST_F(OutdatedRangeTest, SavepointRestoresTheEarlierPrivateCounter) {
  loop_.run_on_fiber([&] {
    session_.run_statements("SELECT setval('ids', 100)");
    session_.run_statements(
        "BEGIN; LOCK orders; SELECT setval('ids', 20); SAVEPOINT step;"
        "ALTER SEQUENCE ids MAXVALUE 9999; SELECT setval('ids', 1); ROLLBACK TO step");
    session_.run_statements("COMMIT");
    EXPECT_THAT(generate_values(peer_, 1), has_responses("21"));
  });
}

TEST_F(OutdatedRangeTest, PrivateCounterDoesNotReturnTheValueOfARival) {
  loop_.run_on_fiber([&] {
    session_.run_statements("SELECT setval('ids', 100)");
    session_.run_statements("BEGIN; LOCK orders; SELECT setval('ids', 100, false)");
    EXPECT_THAT(generate_values(peer_, 1), has_responses("101"));
    EXPECT_THAT(session_.execute_query("SELECT max(nextval('ids')) FROM generate_series(1, 2)"),
                has_responses("ERROR 40001"));
    session_.run_statements("ROLLBACK");
  });
}

TEST_F(SequenceCacheTest, LaterAssignmentDoesNotHideARepeatedValue) {
  for (const char* assignment :
       {"SELECT setval('ids', 5000)", "ALTER SEQUENCE ids RESTART WITH 5000",
        "DROP SEQUENCE ids; CREATE SEQUENCE ids START 5000"}) {
    session_.run_statements("BEGIN; ALTER SEQUENCE ids RESTART WITH 1");
    generate_values(session_, 100);
    session_.run_statements(assignment);
    generate_values(peer_, 1);
    EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001")) << assignment;
    loop_.advance(std::chrono::seconds(20));
  }
}

TEST_F(SequenceCacheTest, SetvalAfterASkippedChangeLosesToAnInsertOfAFetchedValue) {
  session_.run_statements(
      "CREATE TABLE orders (id bigint); INSERT INTO orders VALUES (nextval('ids'))");
  peer_.run_statements("BEGIN; INSERT INTO orders VALUES (nextval('ids'))");
  session_.run_statements(
      "BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE orders ADD IF NOT EXISTS id bigint;"
      "SELECT setval('ids', max(id)) FROM orders");
  peer_.run_statements("COMMIT");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
  EXPECT_THAT(peer_.select_rows("SELECT nextval('ids') > 2"), has_responses("t"));
}

TEST_F(SequenceCacheTest, DeferredSetvalLosesToAnInsertOfAFetchedValue) {
  session_.run_statements(
      "CREATE TABLE orders (id bigint); INSERT INTO orders VALUES (nextval('ids'))");
  peer_.run_statements("BEGIN; INSERT INTO orders VALUES (nextval('ids'))");
  session_.run_statements(
      "BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE orders ADD note text;"
      "SELECT setval('ids', max(id)) FROM orders");
  peer_.run_statements("COMMIT");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
  EXPECT_THAT(peer_.select_rows("SELECT nextval('ids') > 2"), has_responses("t"));
}

TEST_F(SequenceCacheTest, BlockAllocationSkipsAnOutdatedRangeOfItsOwnTransaction) {
  session_.run_statements("BEGIN");
  generate_values(session_, 4);
  generate_values(peer_, 3);
  EXPECT_THAT(session_.select_rows("SELECT setval('ids', nextval('ids') + 3)"),
              has_responses("14"));
}

TEST_F(SequenceCacheTest, RetryOfABlockAllocationSucceedsOnABusySequence) {
  create_orders();
  for (const std::string_view response : {"ERROR 40001", "SELECT 1"}) {
    session_.run_statements("BEGIN");
    generate_values(session_, 4);
    generate_values(peer_, 30);
    insert_orders(session_, 1);
    EXPECT_EQ(session_.execute_query("SELECT setval('ids', currval('ids') + 3)").back(), response);
    session_.run_statements("ROLLBACK");
  }
}

TEST_F(SequenceCacheTest, BlockAllocationStartsOverAfterAValueBetweenItsTwoCalls) {
  session_.run_statements("CREATE TABLE blocks (last_id bigint)");
  run_before_commit([&] { EXPECT_THAT(generate_values(peer_, 1), has_responses("2")); }, 1);
  EXPECT_THAT(session_.select_rows(
                  "INSERT INTO blocks VALUES (setval('ids', nextval('ids') + 3)) RETURNING *"),
              has_responses("6"));
}

TEST_F(SequenceCacheTest, OneShotBlockAllocationFromAnOutdatedValueIsReexecuted) {
  generate_values(session_, 4);
  generate_values(peer_, 3);
  session_.run_statements(
      "CREATE TABLE blocks AS SELECT nextval('ids'); SELECT setval('ids', currval('ids') + 3)");
  EXPECT_THAT(generate_values(peer_, 1), has_responses("15"));
}

TEST_F(SequenceCacheTest, QueryUnderAnAdvisoryLockSkipsAnOutdatedRange) {
  session_.run_statements("CREATE TABLE tickets (number bigint DEFAULT nextval('ids'))");
  generate_values(session_, 4);
  generate_values(peer_, 3);
  loop_.run_on_fiber([&] {
    session_.run_statements("SELECT pg_advisory_lock(1)");
    EXPECT_THAT(session_.select_rows("INSERT INTO tickets DEFAULT VALUES RETURNING number"),
                has_responses("5"));
    EXPECT_THAT(session_.select_rows("SELECT nextval('ids')"), has_responses("11"));
    session_.run_statements("SELECT pg_advisory_unlock(1)");
  });
}

TEST_F(SequenceCacheTest, QueryAfterASchemaChangeSkipsAnOutdatedRange) {
  generate_values(session_, 4);
  generate_values(peer_, 3);
  session_.run_statements("BEGIN; ALTER SEQUENCE ids RENAME TO old_ids");
  EXPECT_THAT(session_.select_rows("SELECT nextval('old_ids')"), has_responses("11"));
}

// The session has cached the values from 5 to 7.
class ReplacedSequenceTest : public SequenceCacheTest {
 protected:
  ReplacedSequenceTest() {
    session_.run_statements("CREATE TABLE events (id bigint PRIMARY KEY DEFAULT nextval('ids'))");
    generate_values(session_, 4);
  }

  [[nodiscard]] std::string format_migration(std::string_view statement = "") const {
    return fmt::format(
        "{}; {}; CREATE SEQUENCE new_ids; "
        "ALTER TABLE events ALTER id SET DEFAULT nextval('new_ids'); "
        "SELECT setval('new_ids', currval('ids'))",
        first_statement_, statement);
  }

  Transcript commit_migration(std::string_view statement = "") {
    session_.run_statements("BEGIN");
    session_.run_statements(format_migration(statement));
    return session_.execute_query("COMMIT");
  }

  void insert_events() {
    peer_.run_statements("INSERT INTO events SELECT FROM generate_series(1, 3)");
  }

  void expect_unused_next_id() {
    EXPECT_THAT(peer_.select_rows("SELECT nextval('new_ids') > max(id) FROM events"),
                has_responses("t"));
  }

  std::string first_statement_ = "SELECT nextval('ids')";
};

TEST_F(ReplacedSequenceTest, StartAtAnExplicitValueFollowsEveryInsert) {
  insert_events();
  ASSERT_THAT(commit_migration("ALTER SEQUENCE ids OWNED BY NONE"), has_responses("COMMIT"));
  expect_unused_next_id();
}

TEST_F(ReplacedSequenceTest, StartAtAnOutdatedValueFailsOnce) {
  first_statement_ = "INSERT INTO events DEFAULT VALUES";
  for (const std::string_view response : {"ERROR 40001", "SELECT 1"}) {
    insert_events();
    session_.run_statements("BEGIN");
    ASSERT_EQ(session_.execute_query(format_migration("ALTER SEQUENCE ids OWNED BY NONE")).back(),
              response);
    session_.run_statements("COMMIT");
  }
  expect_unused_next_id();
}

TEST_F(ReplacedSequenceTest, OneShotStartAtAnOutdatedValueIsReexecuted) {
  insert_events();
  session_.run_statements(format_migration());
  expect_unused_next_id();
}

TEST_F(ReplacedSequenceTest, ReexecutionDoesNotRepeatTheStartValue) {
  run_before_commit([&] { insert_events(); }, 1);
  session_.run_statements(format_migration());
  expect_unused_next_id();
}

TEST_F(ReplacedSequenceTest, OwnChangesOfTheOldCounterAreNoConflict) {
  for (const std::string_view statement :
       {"", "ALTER SEQUENCE ids OWNED BY NONE", "SELECT setval('ids', 1000)",
        "INSERT INTO events SELECT FROM generate_series(1, 30)"}) {
    ASSERT_THAT(commit_migration(statement), has_responses("COMMIT")) << statement;
    session_.run_statements(
        "ALTER TABLE events ALTER id SET DEFAULT nextval('ids'); DROP SEQUENCE new_ids");
    generate_values(session_, 4);
  }
}

TEST_F(SequenceCacheTest, UnknownOutcomeOfAReservationIsNotThatOfItsTransaction) {
  simulation::SimulatedCluster& cluster = writer_.get_volume().get_cluster();
  const auto filter = cluster.add_filter([](const simulation::Envelope& envelope) {
    return envelope.get_if<AppendRequest>() == nullptr;
  });
  EXPECT_THAT(session_.execute_query("SELECT nextval('ids')"), has_responses("ERROR 57P03"));
  EXPECT_THAT(session_.last_error.message, testing::Not(testing::HasSubstr("unknown")));
  cluster.remove_filter(filter);
}

TEST_F(SequenceCacheTest, LastValueIsTheNewestButDoesNotFallInAReadOnlyTransaction) {
  for (const auto& [mode, lowest_value] : {std::pair("WRITE", "5"), {"ONLY", "10"}}) {
    session_.run_statements("SELECT setval('ids', 10)");
    session_.run_statements(fmt::format("BEGIN READ {}; SELECT 1", mode));
    peer_.run_statements("SELECT setval('ids', 1000)");
    EXPECT_THAT(session_.select_rows("SELECT last_value FROM ids"), has_responses("1000"));
    for (const char* change : {"SELECT setval('ids', 5)", "ALTER SEQUENCE ids RESTART WITH 5"}) {
      peer_.run_statements(change);
      EXPECT_THAT(session_.select_rows("SELECT last_value FROM ids"), has_responses(lowest_value));
    }
    session_.run_statements("COMMIT");
  }
}

TEST_F(SequenceCacheTest, TransactionSeesItsOwnSetvalWithoutAConflict) {
  session_.run_statements("CREATE TABLE tickets (number int)");
  for (const char* isolation : {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}) {
    session_.run_statements("SELECT setval('ids', 1)");
    session_.run_statements(
        fmt::format("BEGIN ISOLATION LEVEL {}; INSERT INTO tickets VALUES (1);"
                    "SELECT setval('ids', greatest(last_value, 1000)) FROM ids",
                    isolation));
    EXPECT_THAT(
        session_.execute_query("SELECT setval('ids', greatest(last_value, 5)) FROM ids; COMMIT"),
        has_responses("1000", "SELECT 1", "COMMIT"));
  }
}

TEST_F(SequenceCacheTest, ReexecutionRepeatsValuesAndCurrval) {
  session_.run_statements("CREATE TABLE pairs (previous bigint, next bigint)");
  generate_values(session_, 2);
  writer_.forced_conflict_count = 2;
  EXPECT_THAT(
      session_.select_rows("INSERT INTO pairs VALUES (currval('ids'), nextval('ids')) RETURNING *"),
      has_responses("2|3"));
}

TEST_F(SequenceCacheTest, RolledBackSequenceLeavesNoStateForItsSuccessor) {
  session_.run_statements("BEGIN; CREATE SEQUENCE other; SELECT nextval('other'); ROLLBACK");
  session_.run_statements("CREATE SEQUENCE other");
  EXPECT_THAT(session_.select_rows("SELECT nextval('other')"), has_responses("1"));
}

TEST_F(SequenceCacheTest, ReexecutionDoesNotRunSetvalAgain) {
  session_.run_statements("CREATE TABLE tickets (number bigint DEFAULT nextval('ids'))");
  session_.run_statements("CREATE TABLE tally AS SELECT 0 AS total");
  // The commits of nextval, setval and nextval precede that of the transaction.
  run_before_commit([&] { peer_.run_statements("UPDATE tally SET total = nextval('ids')"); }, 3);
  session_.run_statements(
      "INSERT INTO tickets DEFAULT VALUES; SELECT setval('ids', 100);"
      "INSERT INTO tickets DEFAULT VALUES; UPDATE tally SET total = -total");
  EXPECT_THAT(session_.select_rows("TABLE tickets UNION ALL TABLE tally ORDER BY 1"),
              has_responses("-102", "1", "101"));
  EXPECT_THAT(generate_values(session_, 1), has_responses("103"));
}

TEST_F(SequenceCacheTest, ReexecutionFailsIfItsSetvalDiffers) {
  for (const char* query :
       {"SELECT setval('ids', total) FROM tally",
        "SELECT setval('ids', 5) FROM tally WHERE total = 1",
        "SELECT CASE total WHEN 2 THEN nextval('ids') END, setval('ids', 5) FROM tally"}) {
    session_.run_statements("DROP TABLE IF EXISTS tally; CREATE TABLE tally AS SELECT 1 AS total");
    run_before_commit([&] { peer_.run_statements("UPDATE tally SET total = 2"); }, 1);
    EXPECT_THAT(session_.execute_query(fmt::format("{}; UPDATE tally SET total = 3", query)),
                has_responses("ERROR 40001"))
        << query;
  }
}

TEST_F(SequenceCacheTest, ReexecutionAfterRivalSetvalKeepsOnlyAReservedBlock) {
  session_.run_statements("CREATE TABLE tally AS SELECT 0 AS total");
  for (const auto& [arguments, is_behind] :
       {std::pair("99", true), {"100, false", true}, {"100", false}, {"101", false}}) {
    SCOPED_TRACE(arguments);
    const std::string rival = fmt::format("UPDATE tally SET total = setval('ids', {})", arguments);
    run_before_commit([&] { peer_.run_statements(rival); }, 1);
    EXPECT_THAT(session_.execute_query("UPDATE tally SET total = -setval('ids', 100)"),
                has_responses("ERROR 40001"));
    session_.run_statements("SELECT setval('ids', 90)");
    run_before_commit([&] { peer_.run_statements(rival); }, 2);
    EXPECT_THAT(
        session_.execute_query("UPDATE tally SET total = -setval('ids', nextval('ids') + 9)"),
        has_responses(is_behind ? "ERROR 40001" : "UPDATE 1"));
  }
}

TEST_F(SequenceCacheTest, OpenTransactionFollowsTheNewestDefinition) {
  // After 3 values the session has no cached value left, and after 4 it has 3.
  for (const int used_count : {3, 4}) {
    for (const char* change : {"ALTER SEQUENCE ids RESTART WITH 5000", "SELECT setval('ids', 4999)",
                               "ALTER SEQUENCE ids INCREMENT 1000; SELECT setval('ids', 4000)"}) {
      session_.run_statements("DROP SEQUENCE ids; CREATE SEQUENCE ids");
      generate_values(session_, used_count);
      session_.run_statements("BEGIN; SELECT 1");
      peer_.run_statements(change);
      EXPECT_THAT(generate_values(session_, 1), has_responses("5000")) << change;
      session_.run_statements("COMMIT");
    }
  }
}

TEST_F(SequenceCacheTest, SetvalInAnOpenTransactionMovesTheRestartedCounter) {
  session_.run_statements("BEGIN; SELECT 1");
  peer_.run_statements("ALTER SEQUENCE ids RESTART WITH 50");
  session_.run_statements("SELECT setval('ids', 70); COMMIT");
  EXPECT_THAT(generate_values(peer_, 1), has_responses("71"));
}

TEST_F(SequenceCacheTest, OpenTransactionGetsNoValueOfADroppedSequence) {
  generate_values(session_, 1);
  session_.run_statements("BEGIN; SELECT 1");
  peer_.run_statements("DROP SEQUENCE ids");
  EXPECT_THAT(session_.execute_query("SELECT nextval('ids')"), has_responses("ERROR 40001"));
}

TEST_F(SequenceCacheTest, OneShotTransactionIsReexecutedIfItsSequenceIsReplaced) {
  session_.run_statements("CREATE TABLE tickets (number bigint); SELECT nextval('ids')");
  run_before_commit(
      [&] { peer_.run_statements("DROP SEQUENCE ids; CREATE SEQUENCE ids START 9"); });
  EXPECT_THAT(session_.select_rows("INSERT INTO tickets VALUES (nextval('ids')) RETURNING *"),
              has_responses("9"));
}

TEST_F(SequenceCacheTest, UncommittedDefinitionCannotMoveTheCounterBackward) {
  generate_values(session_, 3);
  for (const char* options : {"INCREMENT -1", "MAXVALUE 3 CYCLE"}) {
    session_.run_statements(fmt::format("BEGIN; ALTER SEQUENCE ids {}", options));
    EXPECT_THAT(session_.execute_query("SELECT nextval('ids')"), has_responses("ERROR 0A000"));
    session_.run_statements("ROLLBACK");
  }
  EXPECT_THAT(generate_values(peer_, 1), has_responses("4"));
}

TEST_F(SequenceCacheTest, CacheOfOneOrdersValuesAcrossWriters) {
  generate_values(peer_, 2);
  EXPECT_THAT(session_.execute_query("ALTER SEQUENCE ids CACHE 1"),
              has_responses("NOTICE 00000", "ALTER SEQUENCE"));
  for (int value = 4; value <= 40; ++value) {
    EXPECT_THAT(generate_values(value % 3 == 0 ? session_ : peer_, 1),
                has_responses(std::to_string(value)));
  }
}

TEST_F(SequenceCacheTest, RestoreScriptHasOnlyAnExplicitCache) {
  session_.run_statements("CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY (CACHE 1))");
  EXPECT_THAT(session_.select_rows(
                  "SELECT statement FROM quorate_restore_script WHERE statement ~ 'CACHE'"),
              testing::ElementsAre(testing::ContainsRegex("tickets.* CACHE 1")));
}

}  // namespace
}  // namespace quorate
