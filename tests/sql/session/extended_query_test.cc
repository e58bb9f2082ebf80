#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

class ExtendedQueryTest : public SessionFixture {
 protected:
  ExtendedQueryTest() { session_.run_statements("CREATE TABLE parcels (id int)"); }

  void add_statement(std::string_view sql) {
    requests_.insert(requests_.end(), {ParseRequest{.sql = sql}, BindRequest{}, ExecuteRequest{}});
  }

  std::vector<Request> requests_ = {ParseRequest{.statement_name = "finish", .sql = "COMMIT"}};
};

TEST_F(ExtendedQueryTest, ClosedCommitPortalCommitsNothing) {
  add_statement("BEGIN");
  add_statement("INSERT INTO parcels VALUES (1)");
  requests_.insert(requests_.end(),
                   {BindRequest{.portal_name = "p", .statement_name = "finish"},
                    CloseRequest{RequestTarget::kPortal, "p"}, ExecuteRequest{"p"}});
  EXPECT_EQ(session_.execute_batch(requests_).back(), "ERROR 34000");
  EXPECT_THAT(session_.execute_query("COMMIT; TABLE parcels"),
              has_responses("ROLLBACK", "SELECT 0"));
}

TEST_F(ExtendedQueryTest, ReplacedCommitStatementCommitsNothing) {
  add_statement("BEGIN");
  add_statement("INSERT INTO parcels VALUES (1)");
  add_statement("DEALLOCATE finish");
  add_statement("PREPARE finish AS SELECT 1");
  requests_.insert(requests_.end(), {BindRequest{.statement_name = "finish"}, ExecuteRequest{}});
  EXPECT_EQ(session_.execute_batch(requests_).back(), "SELECT 1");
  EXPECT_THAT(session_.execute_query("ROLLBACK; TABLE parcels"),
              has_responses("ROLLBACK", "SELECT 0"));
}

TEST_F(ExtendedQueryTest, APortalReadsTheStateAtItsBind) {
  for (const std::string level : {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}) {
    session_.run_statements("DELETE FROM parcels; INSERT INTO parcels VALUES (1)");
    session_.run_statements("BEGIN ISOLATION LEVEL " + level);
    session_.execute_batch({ParseRequest{.sql = "TABLE parcels"}, BindRequest{.portal_name = "p"}});
    TestSession(database_).run_statements("INSERT INTO parcels VALUES (2)");
    session_.run_statements("TABLE parcels; INSERT INTO parcels VALUES (3)");
    EXPECT_THAT(session_.execute_batch({ExecuteRequest{"p"}}), has_responses("1", "SELECT 1"))
        << level;
    session_.run_statements("ROLLBACK");
  }
}

class UnfetchedPortalTest : public ExtendedQueryTest,
                            public testing::WithParamInterface<std::string> {
 protected:
  UnfetchedPortalTest() {
    session_.run_statements("CREATE SEQUENCE numbers CACHE 1; INSERT INTO parcels VALUES (1)");
    session_.run_statements("BEGIN ISOLATION LEVEL " + GetParam());
  }

  void bind_portal(std::string_view sql) {
    ASSERT_EQ(
        session_.execute_batch({ParseRequest{.sql = sql}, BindRequest{.portal_name = "p"}}).back(),
        "BindComplete");
  }
};

TEST_P(UnfetchedPortalTest, HasNoSideEffect) {
  bind_portal("SELECT setval('numbers', 50), set_config('app.key', 'set', false) FROM parcels");
  session_.run_statements(
      "SAVEPOINT first; UPDATE parcels SET id = 2; CREATE TABLE notes (id int); COMMIT");
  EXPECT_THAT(session_.select_rows("SELECT nextval('numbers'), current_setting('app.key', true)"),
              has_responses("1|NULL"));
}

TEST_P(UnfetchedPortalTest, WithSideEffectsReadsTheStateAtItsBind) {
  session_.run_statements("INSERT INTO parcels VALUES (2), (3)");
  bind_portal("SELECT id, nextval('numbers') FROM parcels");
  session_.run_statements(
      "UPDATE parcels SET id = 7 WHERE id = 2; DELETE FROM parcels WHERE id <> 7;"
      "INSERT INTO parcels VALUES (nextval('numbers') + 7); SAVEPOINT first; ROLLBACK TO first");
  EXPECT_THAT(session_.execute_query("FETCH p; ROLLBACK TO first"),
              has_responses("1|2", "FETCH 1", "ROLLBACK"));
  EXPECT_THAT(session_.execute_batch({ExecuteRequest{"p"}}),
              has_responses("2|3", "3|4", "SELECT 2"));
  EXPECT_THAT(session_.select_rows("TABLE parcels"), has_responses("7", "8"));
}

TEST_P(UnfetchedPortalTest, SurvivesASchemaChangeIfOnlyEarlierStatementsWroteItsTable) {
  session_.run_statements("UPDATE parcels SET id = 2");
  bind_portal("SELECT id, nextval('numbers') FROM parcels");
  session_.run_statements("CREATE TABLE notes (id int)");
  EXPECT_THAT(session_.execute_batch({ExecuteRequest{"p"}}), has_responses("2|1", "SELECT 1"));
}

TEST_P(UnfetchedPortalTest, KeepsTheLocksOfItsRowsAfterARollbackOfItsFirstFetch) {
  session_.run_statements("INSERT INTO parcels VALUES (2)");
  bind_portal("SELECT id FROM parcels WHERE pg_try_advisory_xact_lock(id)");
  session_.run_statements("SAVEPOINT first; FETCH p; ROLLBACK TO first");
  EXPECT_THAT(session_.select_rows("FETCH p"), has_responses("2"));
  EXPECT_THAT(peer_.select_rows("SELECT pg_try_advisory_xact_lock(2)"), has_responses("f"));
}

TEST_P(UnfetchedPortalTest, HidesLaterWritesAndSchemaChanges) {
  session_.run_statements("INSERT INTO parcels SELECT generate_series(2, 5000); COMMIT");
  for (const char* earlier_sql :
       {"SELECT", "UPDATE parcels SET id = 5001 - id", "CREATE TABLE notes AS SELECT 1 AS id"}) {
    for (const char* later_sql :
         {"COMMENT ON TABLE parcels IS 'freight'", "TRUNCATE parcels", "DROP TABLE parcels",
          "CREATE TABLE depots (id int); DELETE FROM parcels WHERE id % 2 = 0",
          "ALTER TABLE parcels ADD note text; UPDATE parcels SET id = 0, note = repeat('x', 99)"}) {
      session_.run_statements("BEGIN ISOLATION LEVEL " + GetParam() + "; " + earlier_sql);
      bind_portal("SELECT sum(id), pg_try_advisory_xact_lock(1) FROM parcels");
      session_.run_statements(later_sql);
      EXPECT_THAT(session_.execute_batch({ExecuteRequest{"p"}}),
                  has_responses("12502500|t", "SELECT 1"))
          << earlier_sql << "; " << later_sql;
      session_.run_statements("ROLLBACK");
    }
  }
}

TEST_P(UnfetchedPortalTest, ReadsTheSystemTablesAtItsBind) {
  bind_portal("SELECT count(*), nextval('numbers') FROM pg_class WHERE relname = 'notes'");
  session_.run_statements("CREATE TABLE notes (id int)");
  EXPECT_THAT(session_.execute_batch({ExecuteRequest{"p"}}), has_responses("0|1", "SELECT 1"));
}

TEST_P(UnfetchedPortalTest, CursorComputesOnlyTheFetchedRows) {
  session_.run_statements(
      "INSERT INTO parcels SELECT generate_series(2, 5000); COMMIT AND CHAIN;"
      "DECLARE c CURSOR FOR SELECT id, nextval('numbers') FROM parcels;"
      "DELETE FROM parcels WHERE id = 1");
  EXPECT_THAT(session_.select_rows("FETCH c"), has_responses("1|1"));
  session_.run_statements(
      "SAVEPOINT first; ALTER TABLE parcels ADD note text; MOVE 998 c;"
      "UPDATE parcels SET id = 0, note = repeat('x', 99); MOVE 2000 c");
  EXPECT_THAT(session_.select_rows("FETCH c"), has_responses("3000|3000"));
  EXPECT_THAT(session_.select_rows("SELECT count(*), max(id) FROM parcels"),
              has_responses("4999|0"));
  session_.run_statements("ROLLBACK TO first");
  EXPECT_THAT(session_.select_rows("FETCH c"), has_responses("3001|3001"));
  session_.run_statements("COMMIT");
  EXPECT_THAT(session_.select_rows("SELECT min(id), nextval('numbers') FROM parcels"),
              has_responses("2|3002"));
}

TEST_P(UnfetchedPortalTest, SuspendedPortalLocksOnlyTheFetchedRows) {
  peer_.run_statements("INSERT INTO parcels VALUES (2), (3)");
  session_.execute_batch(
      {ParseRequest{.sql = "SELECT id FROM parcels WHERE pg_try_advisory_xact_lock(id)"},
       BindRequest{.portal_name = "p"}, ExecuteRequest{"p", 1}});
  peer_.run_statements("INSERT INTO parcels VALUES (4)");
  session_.run_statements("INSERT INTO parcels VALUES (5)");
  EXPECT_THAT(peer_.select_rows("SELECT pg_try_advisory_lock(2)"), has_responses("t"));
  EXPECT_THAT(session_.select_rows("FETCH ALL p"), has_responses("3"));
}

TEST_P(UnfetchedPortalTest, ExecuteStartsADeclaredCursor) {
  session_.run_statements("DECLARE c CURSOR FOR SELECT nextval('numbers') FROM parcels");
  EXPECT_THAT(session_.execute_batch({ExecuteRequest{"c"}}), has_responses("1", "SELECT 1"));
}

TEST_P(UnfetchedPortalTest, CannotContinueAfterAFailedFetch) {
  session_.run_statements(
      "DECLARE c CURSOR FOR SELECT nextval('numbers') / (id - 1) FROM parcels; SAVEPOINT first");
  EXPECT_THAT(session_.execute_query("FETCH c"), has_responses("ERROR 22012"));
  EXPECT_EQ(session_.execute_query("ROLLBACK TO first; FETCH c").back(), "ERROR 55000");
}

TEST_P(UnfetchedPortalTest, FailsOnlyAtTheFetchOfTheInvalidRow) {
  session_.run_statements("INSERT INTO parcels VALUES (0)");
  bind_portal("SELECT 1 / id FROM parcels");
  EXPECT_THAT(session_.execute_query("DELETE FROM parcels"), has_responses("DELETE 2"));
  EXPECT_THAT(session_.execute_batch({ExecuteRequest{"p"}}), has_responses("1", "ERROR 22012"));
}

INSTANTIATE_TEST_SUITE_P(Levels, UnfetchedPortalTest,
                         testing::Values("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"));

TEST_F(ExtendedQueryTest, UnexecutedPortalOfAOneShotTransactionHasNoSideEffect) {
  session_.run_statements("CREATE SEQUENCE numbers CACHE 1");
  requests_.insert(requests_.end(), {ParseRequest{.sql = "SELECT nextval('numbers')"},
                                     BindRequest{.portal_name = "p"}});
  add_statement("INSERT INTO parcels VALUES (1)");
  EXPECT_EQ(session_.execute_batch(requests_).back(), "INSERT 0 1");
  EXPECT_THAT(session_.select_rows("SELECT nextval('numbers')"), has_responses("1"));
}

TEST_F(ExtendedQueryTest, SerializableCommitValidatesTheReadsOfADeferredCursor) {
  session_.run_statements(
      "BEGIN ISOLATION LEVEL SERIALIZABLE;"
      "DECLARE c CURSOR FOR SELECT pg_try_advisory_xact_lock(id) FROM parcels;"
      "CREATE TABLE notes (id int); FETCH ALL c");
  peer_.run_statements("INSERT INTO parcels VALUES (1)");
  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(ExtendedQueryTest, ListsTheOpenCursorsAndPortals) {
  const std::string query = "SELECT name, statement, is_holdable FROM pg_cursors ORDER BY name";
  session_.run_statements("DECLARE c CURSOR WITH HOLD FOR SELECT");
  session_.run_statements("BEGIN");
  session_.execute_batch({ParseRequest{.sql = "TABLE parcels"}, BindRequest{.portal_name = "p"}});
  EXPECT_THAT(session_.select_rows(query),
              has_responses("c|DECLARE c CURSOR WITH HOLD FOR SELECT|t", "p|TABLE parcels|f"));
  session_.run_statements("COMMIT; CLOSE c");
  EXPECT_THAT(session_.select_rows(query), has_responses());
}

TEST_F(ExtendedQueryTest, SeveralStatementsOfAMessageAreABlockForACursor) {
  const std::string declaration = "DECLARE c CURSOR FOR TABLE parcels";
  EXPECT_THAT(session_.execute_query(declaration), has_responses("ERROR 25P01"));
  EXPECT_THAT(session_.execute_query("SET work_mem = '8MB'; " + declaration),
              has_responses("SET", "DECLARE CURSOR"));
}

TEST_F(ExtendedQueryTest, TableOfAUserHidesPgCursors) {
  session_.run_statements(
      "CREATE TABLE public.pg_cursors AS SELECT 'orders' AS name;"
      "CREATE VIEW feeds AS SELECT name FROM pg_cursors");
  EXPECT_THAT(session_.select_rows("TABLE feeds"), has_responses("orders"));
  EXPECT_THAT(session_.select_rows("TABLE pg_catalog.pg_cursors"), has_responses());
}

TEST_F(ExtendedQueryTest, DiscardAllMustBeAloneInItsTransaction) {
  for (const char* sql : {"SELECT 1; DISCARD ALL", "DISCARD ALL; SELECT 1"}) {
    EXPECT_EQ(session_.execute_query(sql).back(), "ERROR 25001") << sql;
  }
  add_statement("COMMIT");
  add_statement("DISCARD ALL");
  EXPECT_EQ(session_.execute_batch(requests_).back(), "DISCARD ALL");
  requests_.clear();
  add_statement("SET application_name = billing");
  add_statement("DISCARD ALL");
  EXPECT_EQ(session_.execute_batch(requests_).back(), "ERROR 25001");
}

TEST_F(ExtendedQueryTest, StatementsOfOneQueryMessageShareTheirTimestamp) {
  session_.on_command_complete = [&](const Transcript&) {
    loop_.advance(std::chrono::milliseconds(1));
  };
  session_.run_statements("BEGIN; TABLE parcels");
  const Transcript responses = session_.execute_query(
      "SELECT statement_timestamp(); SELECT statement_timestamp(); COMMIT; SELECT now()");
  EXPECT_THAT(responses, has_responses(responses.at(0), "SELECT 1", responses.at(0), "SELECT 1",
                                       "COMMIT", responses.at(0), "SELECT 1"));
}

TEST_F(ExtendedQueryTest, FinishedPortalReportsNoFurtherRows) {
  add_statement("INSERT INTO parcels VALUES (1), (2) RETURNING id");
  requests_.emplace_back(ExecuteRequest{});
  EXPECT_THAT(session_.execute_batch(requests_),
              has_responses("ParseComplete", "ParseComplete", "BindComplete", "1", "2",
                            "INSERT 0 2", "INSERT 0 0"));
}

TEST_F(ExtendedQueryTest, DescriptionOfAnUnnamedStatementIsNeverOutdated) {
  session_.execute_batch({ParseRequest{.sql = "TABLE parcels"}});
  peer_.run_statements("ALTER TABLE parcels ADD note text");
  EXPECT_THAT(session_.execute_batch({ParseRequest{.statement_name = "other", .sql = "SELECT"},
                                      DescribeRequest{RequestTarget::kStatement, ""}}),
              has_responses("ParseComplete", "ERROR 0A000"));
}

TEST_F(ExtendedQueryTest, StatementTimestampAdvancesWithinAPipeline) {
  writer_.repeats_one_shot_bodies = true;
  session_.on_command_complete = [&](const Transcript&) {
    loop_.advance(std::chrono::milliseconds(1));
  };
  for (int count = 0; count < 2; ++count) {
    add_statement("INSERT INTO parcels SELECT (statement_timestamp() > now())::int");
  }
  session_.execute_batch(requests_);
  EXPECT_THAT(session_.select_rows("TABLE parcels"), has_responses("0", "1"));
}

}  // namespace
}  // namespace quorate
