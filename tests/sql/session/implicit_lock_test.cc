#include "tests/sql/session/simulated_session_fixture.h"

namespace quorate {
namespace {

// The row locks of statements that wait, and what those statements read under them.
class ImplicitLockTest : public SimulatedSessionFixture {
 protected:
  ImplicitLockTest() {
    holder_.run_statements(
        {"CREATE TABLE seats (id serial PRIMARY KEY, code int UNIQUE, price int)",
         "INSERT INTO seats VALUES (101, 1, 0), (102, 2, 0), (103, 3, 0)",
         "CREATE TABLE tickets (seat_id int REFERENCES seats, code int REFERENCES seats (code))",
         "CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; "
         "END'"});
    for (Client* client : {&holder_, &waiter_}) {
      client->run_statements({"SET quorate.on_conflict = wait"});
    }
  }

  // Returns whether waiter_sql waits for the transaction of holder_sql.
  bool is_blocked(const std::string& holder_sql, const std::string& waiter_sql) {
    holder_.run_statements({"BEGIN", holder_sql});
    waiter_.run_statements({"BEGIN"});
    const bool is_running = waiter_.start_blocked_query(waiter_sql);
    holder_.run_statements({"ROLLBACK"});
    EXPECT_THAT(waiter_.wait_for_responses().back(), testing::Not(testing::StartsWith("ERROR")));
    waiter_.run_statements({"ROLLBACK"});
    return is_running;
  }

  Client& holder_ = connect_client(0);
  Client& waiter_ = connect_client(1);
};

TEST_F(ImplicitLockTest, KeyThatNoDefaultHasProducedIsLocked) {
  const std::string insert = "INSERT INTO seats (id) VALUES (7)";
  holder_.run_statements({"CREATE SEQUENCE numbers START 7"});
  EXPECT_TRUE(is_blocked("INSERT INTO seats (id) VALUES (nextval('numbers'))", insert));
  EXPECT_TRUE(is_blocked("UPDATE seats SET id = 7 WHERE id = 101", insert));
  holder_.run_statements(
      {"CREATE FUNCTION set_id() RETURNS trigger LANGUAGE plpgsql AS "
       "'BEGIN NEW.id := 7; RETURN NEW; END'",
       "CREATE TRIGGER set_id BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION set_id()"});
  EXPECT_TRUE(is_blocked("INSERT INTO seats DEFAULT VALUES", insert));
}

TEST_F(ImplicitLockTest, CancelledChangeOfAKeyBlocksForeignKeyChecks) {
  holder_.run_statements(
      {"CREATE TRIGGER skip_row BEFORE UPDATE OR DELETE ON seats "
       "FOR EACH ROW EXECUTE FUNCTION skip_row()"});
  for (const char* check :
       {"INSERT INTO tickets VALUES (101, NULL)", "INSERT INTO tickets VALUES (NULL, 1)",
        "SELECT FROM seats WHERE id = 101 FOR KEY SHARE"}) {
    EXPECT_TRUE(is_blocked("DELETE FROM seats WHERE id = 101", check)) << check;
    EXPECT_TRUE(is_blocked("UPDATE seats SET code = 9 WHERE id = 101", check)) << check;
    EXPECT_FALSE(is_blocked("UPDATE seats SET price = 9 WHERE id = 101", check)) << check;
  }
}

TEST_F(ImplicitLockTest, CursorSkipsOnlyTheChangesOfItsOwnTransaction) {
  waiter_.run_statements(
      {"BEGIN", "DECLARE seat_ids CURSOR FOR SELECT id FROM seats ORDER BY id FOR KEY SHARE",
       "FETCH seat_ids"});
  holder_.run_statements({"UPDATE seats SET price = 5 WHERE id = 103"});
  waiter_.run_statements({"DELETE FROM seats WHERE id = 102"});
  EXPECT_THAT(waiter_.execute_query("FETCH ALL seat_ids"), has_responses("103", "FETCH 1"));
  waiter_.run_statements({"COMMIT"});
}

TEST_F(ImplicitLockTest, QueryKeepsARowThatItsRoutineChangesAfterwards) {
  waiter_.run_statements(
      {"CREATE FUNCTION raise_price(int) RETURNS int LANGUAGE sql AS "
       "'UPDATE seats SET price = price + 1 WHERE id = $1; SELECT $1'",
       "BEGIN"});
  EXPECT_THAT(waiter_.execute_query("SELECT raise_price(id - 1) FROM seats ORDER BY id FOR UPDATE"),
              has_responses("100", "101", "102", "SELECT 3"));
}

TEST_F(ImplicitLockTest, LoopSkipsARowThatItHasDeleted) {
  waiter_.run_statements({"INSERT INTO seats (id) SELECT generate_series(104, 120)", "BEGIN",
                          R"(DO $$ DECLARE seat record; row_count int := 0; BEGIN
                            FOR seat IN SELECT * FROM seats ORDER BY id FOR UPDATE LOOP
                              DELETE FROM seats WHERE id IN (105, 115);
                              row_count := row_count + 1;
                            END LOOP;
                            ASSERT row_count = 19;
                          END $$)",
                          "COMMIT"});
}

TEST_F(ImplicitLockTest, ReexecutedLoopFetchesOneRowAtATime) {
  waiter_.run_statements({R"(DO $$ DECLARE seat record; BEGIN
                            FOR seat IN SELECT * FROM seats ORDER BY id FOR UPDATE LOOP
                              DELETE FROM seats WHERE id <> seat.id;
                            END LOOP;
                          END $$)"});
  EXPECT_THAT(waiter_.execute_query("SELECT id FROM seats"), has_responses("101", "SELECT 1"));
}

// A volatile routine takes an advisory lock, under a statement that has to keep its snapshot.
class RoutineLockTest : public SimulatedSessionFixture {
 protected:
  RoutineLockTest() {
    holder_.run_statements(
        {"CREATE TABLE bookings (seat int); CREATE TABLE notes (id int PRIMARY KEY)",
         "INSERT INTO notes VALUES (1), (2)",
         R"(CREATE FUNCTION count_bookings() RETURNS bigint STABLE LANGUAGE sql
            AS 'SELECT count(*) FROM bookings')",
         R"(CREATE FUNCTION lock_and_count() RETURNS bigint LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_advisory_xact_lock(7); RETURN count_bookings(); END')",
         R"(CREATE FUNCTION call_stably() RETURNS bigint STABLE LANGUAGE sql
            AS 'SELECT lock_and_count()')"});
    waiter_.run_statements({"SET default_transaction_isolation = 'read committed'"});
  }

  // Returns the responses to sql, which waits for a holder that adds a booking.
  Transcript execute_after_wait(const std::string& sql) {
    holder_.run_statements(
        {"BEGIN", "SELECT pg_advisory_xact_lock(7)", "INSERT INTO bookings VALUES (1)"});
    EXPECT_TRUE(waiter_.start_blocked_query(sql));
    holder_.run_statements({"COMMIT"});
    return waiter_.wait_for_responses();
  }

  Client& holder_ = connect_client(0);
  Client& waiter_ = connect_client(1);
};

TEST_F(RoutineLockTest, SingleQuerySeesThePreviousHolder) {
  EXPECT_THAT(execute_after_wait("SELECT call_stably(), count_bookings()"),
              has_responses("1|0", "SELECT 1"));
}

TEST_F(RoutineLockTest, ReadOnlyScanSeesThePreviousHolder) {
  waiter_.run_statements({"CREATE TEMPORARY TABLE drafts (id int)", "BEGIN READ ONLY"});
  EXPECT_THAT(execute_after_wait("SELECT lock_and_count() FROM notes"),
              has_responses("1", "1", "SELECT 2"));
  waiter_.run_statements({"COMMIT"});
}

TEST_F(RoutineLockTest, EachFetchSeesThePreviousHolder) {
  waiter_.run_statements({"BEGIN", "DECLARE counts CURSOR FOR SELECT call_stably() FROM notes"});
  EXPECT_THAT(execute_after_wait("FETCH counts"), has_responses("1", "FETCH 1"));
  EXPECT_THAT(waiter_.execute_query("FETCH counts"), has_responses("1", "FETCH 1"));
}

TEST_F(RoutineLockTest, CursorThatCallsAVolatileRoutineSeesThePreviousHolder) {
  waiter_.run_statements({"BEGIN", "DECLARE counts CURSOR FOR SELECT lock_and_count() FROM notes"});
  EXPECT_THAT(execute_after_wait("FETCH counts"), has_responses("1", "FETCH 1"));
  EXPECT_THAT(waiter_.execute_query("FETCH counts"), has_responses("1", "FETCH 1"));
  waiter_.run_statements({"COMMIT"});
}

TEST_F(RoutineLockTest, OutdatedReadOfACursorAfterAWriteIsAConflict) {
  waiter_.run_statements({"BEGIN", "DECLARE counts CURSOR FOR SELECT lock_and_count() FROM notes",
                          "INSERT INTO notes VALUES (3)"});
  EXPECT_EQ(execute_after_wait("FETCH counts").back(), "ERROR 40001");
}

TEST_F(RoutineLockTest, RoutineOfALockHolderSeesTheWritesBeforeTheFetch) {
  for (const char* policy : {"SET quorate.on_conflict = error", "SET quorate.on_conflict = wait"}) {
    waiter_.run_statements({policy, "BEGIN", "SELECT pg_advisory_xact_lock(7)",
                            "DECLARE counts CURSOR FOR SELECT lock_and_count() FROM notes"});
    EXPECT_THAT(waiter_.execute_query("FETCH counts"), has_responses("0", "FETCH 1"));
    waiter_.run_statements({"INSERT INTO bookings VALUES (1)"});
    EXPECT_THAT(waiter_.execute_query("FETCH counts"), has_responses("1", "FETCH 1"));
    waiter_.run_statements({"ROLLBACK"});
  }
}

TEST_F(RoutineLockTest, RoutineUsesTheCatalogOfItsSnapshot) {
  holder_.run_statements({R"(CREATE FUNCTION lock_and_call() RETURNS bigint LANGUAGE plpgsql
      AS 'BEGIN PERFORM pg_advisory_xact_lock(7);
          RETURN (SELECT lock_and_count() FROM notes LIMIT 1); END')"});
  waiter_.run_statements({"CREATE TEMPORARY TABLE drafts (id int)", "BEGIN READ ONLY",
                          "DECLARE counts CURSOR FOR SELECT lock_and_call() FROM notes"});
  holder_.run_statements({"TRUNCATE bookings", "INSERT INTO bookings VALUES (1), (2)"});
  EXPECT_THAT(execute_after_wait("FETCH counts"), has_responses("3", "FETCH 1"));
}

TEST_F(RoutineLockTest, OnlyAChangeOfARelationThatWasReadIsAConflict) {
  for (const char* begin : {"BEGIN READ ONLY", "BEGIN"}) {
    waiter_.run_statements(
        {begin, "DECLARE counts CURSOR FOR SELECT lock_and_count() FROM notes, notes others",
         "FETCH counts"});
    holder_.run_statements({"CREATE TABLE unrelated (id int)", "DROP TABLE unrelated"});
    EXPECT_THAT(waiter_.execute_query("FETCH counts"), has_responses("0", "FETCH 1")) << begin;
    holder_.run_statements({"TRUNCATE bookings"});
    EXPECT_EQ(waiter_.execute_query("FETCH counts").back(), "ERROR 40001") << begin;
    waiter_.run_statements({"ROLLBACK"});
  }
}

TEST_F(RoutineLockTest, OutdatedReadUnderRepeatableReadCannotCommit) {
  for (const char* query : {"SELECT call_stably()", "FETCH counts"}) {
    waiter_.run_statements({"BEGIN ISOLATION LEVEL REPEATABLE READ",
                            "DECLARE counts CURSOR FOR SELECT lock_and_count()"});
    execute_after_wait(query);
    waiter_.execute_query("INSERT INTO notes VALUES (3)");
    waiter_.execute_query("COMMIT");
    EXPECT_THAT(holder_.execute_query("DELETE FROM notes WHERE id = 3"), has_responses("DELETE 0"))
        << query;
  }
  waiter_.run_statements({"BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT call_stably()",
                          "INSERT INTO notes VALUES (3)", "COMMIT"});
}

TEST_F(RoutineLockTest, OutdatedReadAfterAWriteIsAConflict) {
  waiter_.run_statements({"BEGIN", "INSERT INTO notes VALUES (3)"});
  EXPECT_EQ(execute_after_wait("SELECT call_stably()").back(), "ERROR 40001");
  waiter_.run_statements({"ROLLBACK", "BEGIN", "INSERT INTO notes VALUES (3)"});
  EXPECT_THAT(waiter_.execute_query("SELECT call_stably()"), has_responses("1", "SELECT 1"));
  waiter_.run_statements({"COMMIT"});
}

}  // namespace
}  // namespace quorate
