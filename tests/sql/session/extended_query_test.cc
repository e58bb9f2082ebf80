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

TEST_P(UnfetchedPortalTest, RefusesAFetchThatWouldSeeLaterWrites) {
  bind_portal("SELECT id, nextval('numbers') FROM parcels");
  session_.run_statements("CREATE TABLE notes (id int); UPDATE parcels SET id = 2");
  EXPECT_THAT(session_.execute_batch({ExecuteRequest{"p"}}), has_responses("ERROR 0A000"));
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
