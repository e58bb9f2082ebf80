#include "tests/sql/session/session_fixture.h"
#include "types/record.h"

// What the scripts cannot compare with PostgreSQL: concurrency and limits.

namespace quorate {
namespace {

class UserTypeTest : public SessionFixture {
 protected:
  UserTypeTest() {
    session_.run_statements(
        "CREATE DOMAIN amount AS int; CREATE DOMAIN fee AS amount;"
        "CREATE TABLE fees (id int PRIMARY KEY, fee fee); INSERT INTO fees VALUES (1, 1)");
  }

  static constexpr std::string_view kAddCheck = "ALTER DOMAIN amount ADD CHECK (VALUE > 0)";
  static constexpr std::string_view kInsertViolation = "INSERT INTO fees VALUES (2, 0)";
};

TEST_F(UserTypeTest, NewDomainConstraintLosesToACommittedViolation) {
  session_.run_statements(fmt::format("BEGIN; {}", kAddCheck));
  peer_.run_statements(kInsertViolation);

  EXPECT_THAT(session_.execute_query("COMMIT"), has_responses("ERROR 40001"));
}

TEST_F(UserTypeTest, OpenViolationLosesToANewDomainConstraint) {
  peer_.run_statements(fmt::format("BEGIN; {}", kInsertViolation));
  session_.run_statements(kAddCheck);

  EXPECT_THAT(peer_.execute_query("COMMIT"), has_responses("ERROR 40001"));
  EXPECT_THAT(peer_.execute_query(kInsertViolation), has_responses("ERROR 23514"));
}

TEST_F(UserTypeTest, CreateTableAsChecksTheNullOfAnOuterJoin) {
  session_.run_statements("ALTER DOMAIN amount SET NOT NULL");

  EXPECT_THAT(
      session_.execute_query(
          "CREATE TABLE copies AS SELECT b.fee FROM fees a LEFT JOIN fees b ON a.id < b.id"),
      has_responses("ERROR 23502"));
}

TEST_F(UserTypeTest, NewDomainConstraintChecksStoredLiterals) {
  session_.run_statements("CREATE TYPE price AS (net amount)");
  for (const std::string_view definition :
       {"CREATE INDEX ON fees ((id + ('(0)'::price).net))",
        "ALTER TABLE fees ADD price price CHECK (price <> '(0)'::price)",
        "CREATE DOMAIN offer AS price CHECK (VALUE <> '(0)'::price)"}) {
    session_.run_statements(
        fmt::format("BEGIN; {}; ALTER DOMAIN amount ADD CHECK (VALUE < 9) NOT VALID", definition));

    EXPECT_THAT(session_.execute_query(fmt::format("{} NOT VALID", kAddCheck)),
                has_responses("ERROR 23514"))
        << definition;
    session_.run_statements("ROLLBACK");
  }
}

TEST_F(UserTypeTest, RecursiveDomainConstraintFails) {
  session_.run_statements("ALTER DOMAIN amount ADD CHECK (VALUE::fee > 0) NOT VALID");

  EXPECT_THAT(session_.execute_query("SELECT 1::amount"), has_responses("ERROR 54001"));
  session_.run_statements("DROP DOMAIN amount CASCADE");
}

TEST_F(UserTypeTest, NestingOfTypesAndValuesIsLimited) {
  session_.run_statements("CREATE TYPE level_1 AS (a int)");
  const auto format_level = [](int level) {
    return fmt::format("CREATE TYPE level_{0} AS (a level_{1}, b level_{1}[])", level, level - 1);
  };
  for (int level = 2; level <= kMaxRecordDepth; ++level) {
    session_.run_statements(format_level(level));
  }

  EXPECT_THAT(session_.execute_query(format_level(kMaxRecordDepth + 1)),
              has_responses("ERROR 54001"));
  EXPECT_THAT(session_.select_rows("SELECT '(,)'::level_32 = '(,)'::level_32"), has_responses("t"));
  for (const auto& [fields, expected] :
       {std::pair{"ARRAY[r]", "ERROR 54001"}, {"r, r, r, r", "ERROR 54000"}}) {
    EXPECT_THAT(
        session_.execute_query(fmt::format("WITH RECURSIVE t (r) AS (SELECT ROW(1)::record UNION "
                                           "ALL SELECT ROW({}) FROM t) SELECT count(r) FROM t",
                                           fields)),
        has_responses(expected));
  }
}

TEST_F(UserTypeTest, VerifiesAndSortsLargeCompositeValues) {
  session_.run_statements(
      "CREATE TYPE note AS (number fee, body text); CREATE TABLE notes (key note PRIMARY KEY, "
      "large note);"
      "INSERT INTO notes SELECT ROW(i, 'k')::note, ROW(-i, repeat('x', 9000))::note FROM "
      "generate_series(1, 200) i;"
      "CREATE INDEX ON notes (key DESC); SET work_mem = '64kB'");

  EXPECT_THAT(session_.select_rows("SELECT quorate_verify_table('notes')"), has_responses("{}"));
  EXPECT_THAT(session_.select_rows("SELECT key FROM notes ORDER BY large OFFSET 199"),
              has_responses("(1,k)"));
}

}  // namespace
}  // namespace quorate
