// No condition of a query may raise an error that depends on a row which a view omits.

#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include "tests/sql/support/local_database.h"

namespace quorate {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Each shows only the note with id 2.
constexpr auto kViewDefinitions = std::to_array<const char*>({
    "AS SELECT id, body FROM note WHERE owner = current_user",
    "WITH (security_barrier) AS SELECT id, body FROM note WHERE owner = current_user",
    "WITH (security_barrier = off, security_invoker = false) AS "
    "SELECT id, body FROM note WHERE owner = (SELECT current_user)",
    "AS SELECT id, body FROM note WHERE id + 0 * random() = 2",
    "AS SELECT id, body FROM note JOIN share ON note_id = id + 0 WHERE reader = current_user",
    "AS SELECT id, body FROM note WHERE EXISTS (SELECT FROM share WHERE note_id = id AND reader = "
    "user)",
    "AS WITH own AS (SELECT * FROM note WHERE owner = user) SELECT DISTINCT id, body FROM own",
    "AS SELECT id, body FROM note GROUP BY id, body HAVING max(owner) = current_user",
    "AS SELECT id, body FROM note WHERE owner = user UNION ALL SELECT 0, 'secret' WHERE user = ''",
});

class ViewSecurityTest : public testing::Test {
 protected:
  void SetUp() override {
    database_.query_column(R"(
        CREATE TABLE note (id int PRIMARY KEY, owner text, body text);
        CREATE INDEX folded ON note (lower(body));
        CREATE TABLE share (token int PRIMARY KEY, note_id int, reader text);
        INSERT INTO note VALUES (1, 'other', 'secret'), (2, user, '1'), (3, 'other', 'secret');
        INSERT INTO share VALUES (1, 2, user), (2, 3, 'other'))");
  }

  std::string explain_query(const std::string& sql) {
    return absl::StrJoin(database_.query_column("EXPLAIN " + sql), "\n");
  }

  LocalDatabase database_;
};

TEST_F(ViewSecurityTest, FailingConditionsSeeOnlyVisibleRows) {
  for (const std::string definition : kViewDefinitions) {
    database_.query_column("CREATE OR REPLACE VIEW own " + definition);
    for (const char* query : {
             "SELECT id FROM own WHERE body::int = 1",
             "SELECT id FROM own WHERE id > 0 AND 1 / (length(body) - 6) = 0",
             "SELECT id FROM own WHERE body < 's' OR 1 / 0 = 1",
             "SELECT id FROM own WHERE CASE WHEN body > 's' THEN 1 / 0 END IS NULL",
             "SELECT id FROM own WHERE body NOT LIKE 'sec\\'",
             "SELECT id FROM own WHERE (SELECT body::int) = 1",
             "SELECT id FROM own WHERE body::int IN (SELECT token FROM share)",
             "SELECT id FROM share JOIN own ON body::int = token WHERE token = 1",
             "SELECT id FROM share LEFT JOIN own ON body::int = 1 WHERE token = 1",
             "SELECT id FROM own, generate_series(1, body::int)",
             "SELECT note_id FROM share WHERE EXISTS (SELECT FROM own WHERE body::int = token)",
             "WITH mine AS (TABLE own) SELECT id FROM mine WHERE body::int = 1",
             "SELECT max(id) FROM own WHERE body::int = 1",
             "SELECT id FROM own GROUP BY id, body HAVING body::int = 1",
             "UPDATE share SET note_id = 2 FROM own WHERE token = body::int RETURNING id",
         }) {
      const PostgresResult result = database_.execute(query);
      EXPECT_THAT(result.rows, ElementsAre(ElementsAre("2"))) << definition << "\n"
                                                              << query << "\n"
                                                              << result.error_message;
    }
  }
}

TEST_F(ViewSecurityTest, WhetherAQueryFailsDoesNotDependOnOmittedRows) {
  for (const std::string definition : kViewDefinitions) {
    database_.query_column("CREATE OR REPLACE VIEW own " + definition);
    for (const char* failing_condition : {"id <> 1 / 0", "id NOT IN (SELECT 1 / 0)", "1 / 0 = 1"}) {
      const auto probe_body = [&](const char* body) {
        return database_
            .execute(
                fmt::format("SELECT FROM own WHERE body = '{}' AND {}", body, failing_condition))
            .sqlstate;
      };
      EXPECT_EQ(probe_body("secret"), probe_body("absent")) << definition << "\n"
                                                            << failing_condition;
    }
  }
}

TEST_F(ViewSecurityTest, CallsOfARoutineDoNotDependOnOmittedRows) {
  database_.query_column(R"(
      CREATE FUNCTION count_call(int) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN
        PERFORM set_config('test.calls', current_setting('test.calls') || '+', false);
        RETURN 0;
      END $$)");
  for (const std::string definition : kViewDefinitions) {
    database_.query_column("CREATE OR REPLACE VIEW own " + definition);
    for (const char* query : {
             "SELECT FROM own WHERE body = '{}' AND id <> count_call(0)",
             "SELECT FROM own WHERE body = '{}' AND id NOT IN (7, 1 + count_call(0))",
             "SELECT FROM share, own WHERE body = '{}' AND id <> count_call(token)",
             "SELECT (SELECT count(*) FROM own WHERE body = '{}' AND id <> count_call(token)) FROM "
             "share",
             "SELECT (SELECT count(*) FROM own WHERE body = '{}' AND id <> (SELECT "
             "count_call(token))) FROM share",
         }) {
      const auto list_calls = [&](const char* body) {
        database_.query_column("SET test.calls = ''");
        const PostgresResult result = database_.execute(fmt::format(fmt::runtime(query), body));
        EXPECT_EQ(result.error_message, "");
        return database_.query_column("SHOW test.calls");
      };
      EXPECT_EQ(list_calls("secret"), list_calls("absent")) << definition << "\n" << query;
    }
  }
  database_.query_column(
      "CREATE OR REPLACE VIEW own AS SELECT id, body FROM note WHERE owner = user");
  EXPECT_THAT(explain_query("SELECT FROM own WHERE id = count_call(0)"),
              HasSubstr("note_pkey: id ="));
  EXPECT_THAT(
      explain_query("SELECT (SELECT body FROM own WHERE id = count_call(token)) FROM share"),
      HasSubstr("note_pkey: id ="));
}

TEST_F(ViewSecurityTest, LeakproofConditionsStillUseIndexes) {
  database_.query_column(R"(
      CREATE VIEW own AS SELECT id, body FROM note WHERE owner = 'other';
      CREATE VIEW shared AS SELECT body, token FROM note JOIN share ON note_id = id)");
  EXPECT_THAT(explain_query("SELECT FROM own WHERE id = length(now()::text)"),
              HasSubstr("note_pkey: id ="));
  EXPECT_THAT(explain_query("SELECT FROM own WHERE id IN (SELECT note_id FROM share)"),
              HasSubstr("note_pkey: id"));
  EXPECT_THAT(explain_query("SELECT FROM own WHERE lower(body) = 'a'"), HasSubstr("using folded:"));
  EXPECT_THAT(explain_query("SELECT max(id) FROM own"), HasSubstr("Limit"));
  EXPECT_THAT(explain_query("SELECT FROM note JOIN shared ON token = id + 1 WHERE id IN (1, 2)"),
              HasSubstr("share_pkey: token ="));
}

TEST_F(ViewSecurityTest, InvokerPrivilegesAreRefused) {
  EXPECT_EQ(database_.execute("CREATE VIEW own WITH (security_invoker) AS TABLE note").sqlstate,
            "0A000");
}

}  // namespace
}  // namespace quorate
