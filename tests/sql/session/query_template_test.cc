#include "sql/plan_cache/query_template.h"

#include <absl/strings/str_replace.h>

#include "tests/sql/session/session_fixture.h"

namespace quorate {
namespace {

// Returns whether second_sql gets the template that first_sql has created.
bool shares_template(std::string_view first_sql, std::string_view second_sql) {
  QueryTemplateCache cache;
  EXPECT_EQ(cache.find_template(first_sql).query_template, nullptr);
  const auto created = cache.find_template(first_sql).query_template;
  return created != nullptr && cache.find_template(second_sql).query_template == created;
}

TEST(QueryTemplateCacheTest, SharesTemplatesBetweenValues) {
  EXPECT_TRUE(shares_template("BEGIN", "BEGIN"));
  EXPECT_TRUE(
      shares_template(R"(SELECT * FROM t1 WHERE "it's" = 1 AND b IN ('x', -1.5) LIMIT 5)",
                      R"(SELECT * FROM t1 WHERE "it's" = 22 AND b IN ('--''$', -2.) LIMIT 6)"));
  EXPECT_TRUE(
      shares_template("BEGIN; INSERT INTO t VALUES (1, 'a'::date); UPDATE t SET a = a + 1; END",
                      "BEGIN; INSERT INTO t VALUES (2, 'b'::date); UPDATE t SET a = a + 3; END"));
}

TEST(QueryTemplateCacheTest, SharesTemplatesBetweenArgumentsSubqueriesAndComments) {
  EXPECT_TRUE(
      shares_template("SELECT WHERE lower(a) = lower('x')", "SELECT WHERE lower(a) = lower('y')"));
  EXPECT_TRUE(shares_template("SELECT WHERE a IN (SELECT b WHERE c = 1)",
                              "SELECT WHERE a IN (SELECT b WHERE c = 2)"));
  EXPECT_TRUE(shares_template("UPDATE t SET a = CASE b WHEN 1 THEN ARRAY[2] END",
                              "UPDATE t SET a = CASE b WHEN 3 THEN ARRAY[4] END"));
  EXPECT_TRUE(shares_template("TABLE t /*trace='1'*/", "TABLE t /* it's $2 */"));
  EXPECT_FALSE(shares_template("TABLE t /**/ LIMIT 1 /**/", "TABLE t /*/*/ LIMIT 1 /**/"));
}

TEST(QueryTemplateCacheTest, KeepsLiteralsThatInfluenceThePlan) {
  EXPECT_FALSE(shares_template("TABLE t1", "TABLE t2"));
  EXPECT_FALSE(shares_template("TABLE t ORDER BY 1", "TABLE t ORDER BY 2"));
  EXPECT_FALSE(shares_template("SELECT WHERE a LIKE 'x%'", "SELECT WHERE a LIKE 'y%'"));
  EXPECT_FALSE(shares_template("SELECT WHERE a = 1", "SELECT WHERE a = 3000000000"));
}

class QueryTemplateTest : public SessionFixture {
 protected:
  QueryTemplateTest() {
    session_.run_statements(R"(
        CREATE TYPE mood AS ENUM ('sad', 'abc');
        CREATE TABLE t (id int PRIMARY KEY, n numeric(4, 1), s varchar(3), c char(3), d timestamptz,
                        m mood, small int2, f float4);
        INSERT INTO t VALUES (1, 1, '1', 'abc', '2026-01-02', 'abc', 1, 1.25),
                             (2, 1.3, 'abc', '1', '2026-02-01', 'sad', -1, 2))");
  }

  // Returns everything that a client can observe, and rolls back any change.
  Transcript observe_query(const std::string& sql) {
    session_.run_statements("BEGIN");
    session_.last_error = {};
    session_.last_columns.clear();
    Transcript transcript = session_.execute_query(sql);
    transcript.push_back(
        fmt::format("{} at {}", session_.last_error.message, session_.last_error.position));
    for (const ResultColumn& column : session_.last_columns) {
      transcript.push_back(column.name + " " + format_type(column.type));
    }
    session_.run_statements("ROLLBACK");
    return transcript;
  }

  // A line comment excludes a text from templates.
  void expect_same_without_template(const std::string& sql) {
    EXPECT_EQ(observe_query(sql), observe_query(sql + " --")) << sql;
  }
};

TEST_F(QueryTemplateTest, GivesTheResultsAndErrorsOfTheOwnText) {
  const std::vector<std::string> literals = {"7",
                                             "0",
                                             "1",
                                             "2",
                                             "040000",
                                             "2147483648",
                                             "9223372036854775807",
                                             "3000000000",
                                             "0.5",
                                             "1.25",
                                             "1.",
                                             "9223372036854775808",
                                             "-7",
                                             "-0",
                                             "-1",
                                             "-3000000000",
                                             "-4000000000",
                                             "-2147483648",
                                             "-0.5",
                                             "-1.25",
                                             "-9223372036854775808",
                                             "-1.0",
                                             "- 7",
                                             "- 2",
                                             "- 1",
                                             "-(-7)",
                                             "-(-2)",
                                             "-(-1)",
                                             "7e0",
                                             "2e0",
                                             "1e0",
                                             ".7",
                                             ".2",
                                             ".1",
                                             "''",
                                             "'1'",
                                             "'abc'",
                                             "'abc  '",
                                             "'abcd'",
                                             "''''",
                                             "'\\'",
                                             "'ü'",
                                             "'1.25'",
                                             "'2026-01-02'",
                                             "'{1}'",
                                             "'t'",
                                             "'x'\n''",
                                             "'y'\n''",
                                             "'a'\n'bc'",
                                             "E'x'",
                                             "E'y'",
                                             "E'\\x31'",
                                             "NULL",
                                             "NULL",
                                             "true",
                                             "true"};
  for (const char* pattern :
       {"VALUES (?)",
        "VALUES (5 ?)",
        "VALUES (?), (1.5)",
        "VALUES (? + 2147483647, 1 / ?, ? || 'x')",
        "VALUES (?::varchar(2), ?::text::int2)",
        "VALUES (?::regclass)",
        "VALUES (?::int[])",
        "VALUES (? BETWEEN 1 AND 1.5, ? IN (1, 2), coalesce(?, ?))",
        "VALUES (? = ?, NOT ?)",
        "VALUES (abs(?), -/* ? */?)",
        "VALUES (? /**/ ?)",
        "VALUES (lower(?), concat(?, 1), format('%s', ?))",
        "VALUES (pg_typeof(?), json_build_object('a', ?))",
        "VALUES (to_json(?))",
        "VALUES (date(?))",
        "VALUES (text(?))",
        "VALUES (ARRAY[?], (ARRAY[1, 2])[?])",
        "VALUES (ARRAY[?, '2']::numeric(2, 1)[])",
        "VALUES (? IS NULL, ? IS DISTINCT FROM NULL, nullif(?, 1), greatest(?, 1))",
        "VALUES (? COLLATE \"C\")",
        "VALUES (? IS TRUE)",
        "VALUES (CASE ? WHEN '1' THEN ? END, CASE WHEN false THEN ?::int2 END)",
        "SELECT id FROM t WHERE id = ANY (ARRAY[?, 2])",
        "SELECT id FROM t a WHERE EXISTS (SELECT FROM t WHERE id = a.id AND small = ?)",
        "SELECT id FROM t WHERE id = (SELECT max(id) FROM t WHERE s >= ?)",
        "SELECT ? FROM t WHERE id = ?",
        "SELECT id FROM t WHERE n = ? OR f = ?",
        "SELECT id FROM t WHERE ? IN (s, c)",
        "SELECT id FROM t WHERE d = ?",
        "SELECT id FROM t WHERE m >= ?",
        "SELECT id FROM t WHERE (id, small) > (?, ?)",
        "SELECT id FROM t WHERE id = ? AND missing",
        "SELECT id, small FROM t ORDER BY ? LIMIT ?",
        "SELECT id + ? FROM t WHERE id <> ? GROUP BY id + 1",
        "SELECT * FROM (SELECT id FROM t WHERE id IN (?, 9)) a JOIN t ON t.small = ?",
        "INSERT INTO t (id, s, c) VALUES (3, ?, ?) RETURNING *",
        "UPDATE t SET s = ? WHERE false",
        "INSERT INTO t (id) VALUES (?) ON CONFLICT (id) DO UPDATE SET n = ? RETURNING *",
        "UPDATE t SET small = ? WHERE false",
        "DELETE FROM t WHERE s = ?::text; UPDATE t SET n = n * ?; TABLE t"}) {
    for (const std::string& literal : literals) {
      expect_same_without_template(absl::StrReplaceAll(pattern, {{"?", literal}}));
    }
  }
}

TEST_F(QueryTemplateTest, ReadsLiteralsWithTheCurrentSettings) {
  for (const char* zone : {"UTC", "Asia/Tokyo", "America/Lima", "UTC"}) {
    session_.run_statements(fmt::format("SET TimeZone = '{}'", zone));
    expect_same_without_template("SELECT id FROM t WHERE d = '2026-01-02'");
    expect_same_without_template("SELECT d < '2026-01-02' FROM t WHERE id = 1");
  }
}

TEST_F(QueryTemplateTest, FollowsSchemaChanges) {
  for (const char* type : {"int", "text", "numeric", "bool", "date"}) {
    peer_.run_statements(fmt::format("DROP TABLE IF EXISTS u; CREATE TABLE u (a {})", type));
    expect_same_without_template("INSERT INTO u VALUES ('01') RETURNING a");
  }
}

TEST_F(QueryTemplateTest, ReplaysEachStatementWithItsOwnLiterals) {
  session_.run_statements("SET quorate.on_conflict = replay");
  session_.run_statements("BEGIN");
  for (const char* increment : {"0.1", "0.2", "0.4"}) {
    session_.run_statements(fmt::format("UPDATE t SET n = n + '{}' WHERE id = 1", increment));
  }
  peer_.run_statements("UPDATE t SET n = 10 WHERE id = 1");
  // The replay must plan the template again.
  peer_.run_statements("CREATE TABLE unrelated (a int)");
  session_.run_statements("COMMIT");
  EXPECT_THAT(session_.select_rows("SELECT n FROM t WHERE id = 1"), has_responses("10.7"));
}

TEST_F(QueryTemplateTest, KeepsUsingAPartialIndex) {
  session_.run_statements("CREATE INDEX ON t (small) WHERE s <> 'x'");
  for (int index = 0; index < 3; ++index) {
    // The order of the rows shows which index was scanned.
    EXPECT_THAT(session_.select_rows("SELECT id FROM t WHERE s <> 'x' AND small IN (-1, 1)"),
                has_responses("2", "1"));
    expect_same_without_template("UPDATE t SET s = 'x' WHERE id = 1 AND s <> 'x' RETURNING *");
  }
}

}  // namespace
}  // namespace quorate
