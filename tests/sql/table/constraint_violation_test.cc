#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

using testing::HasSubstr;
using testing::Not;

using ConstraintViolationTest = SessionFixture;

TEST_F(ConstraintViolationTest, DetailShowsValuesOnlyWithTheSelectPrivilege) {
  session_.run_statements(R"(
      CREATE TABLE payroll (name text NOT NULL CHECK (name <> ''), salary int,
                            UNIQUE (name, salary));
      CREATE TABLE payment (name text, salary int,
                            FOREIGN KEY (name, salary) REFERENCES payroll (name, salary));
      INSERT INTO payroll VALUES ('Ada', 98765), ('Bo', 98765);
      INSERT INTO payment VALUES ('Ada', 98765);
      CREATE USER clerk;
      GRANT UPDATE, DELETE ON payroll, payment TO clerk)");
  TestSession clerk(database_, {}, "clerk");
  for (const auto& [sql, error] : std::vector<std::pair<std::string, std::string>>{
           {"UPDATE payroll SET name = NULL", "ERROR 23502"},
           {"UPDATE payroll SET name = ''", "ERROR 23514"},
           {"UPDATE payroll SET name = 'Bo'", "ERROR 23505"},
           {"UPDATE payment SET name = 'Cy'", "ERROR 23503"},
           {"DELETE FROM payroll", "ERROR 23503"}}) {
    SCOPED_TRACE(sql);
    EXPECT_THAT(clerk.execute_query(sql), has_responses(error));
    EXPECT_THAT(clerk.last_error.detail, Not(HasSubstr("98765")));
    session_.run_statements("GRANT SELECT ON payroll, payment TO clerk");
    EXPECT_THAT(clerk.execute_query(sql), has_responses(error));
    EXPECT_THAT(clerk.last_error.detail, HasSubstr("98765"));
    session_.run_statements("REVOKE SELECT ON payroll, payment FROM clerk");
  }
}

}  // namespace
}  // namespace quorate
