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

}  // namespace
}  // namespace quorate
