// Every way to make a statement deep must either work or fail with an error, on a fiber's stack.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/sql/support/local_database.h"

namespace quorate {
namespace {

// The statement is head, n copies of prefix, core, and n copies of suffix. Within prefix and
// suffix, {0} is the number of the copy and {1} that of the next.
struct Nesting {
  const char* name;
  std::string_view head;
  std::string_view prefix;
  std::string_view core;
  std::string_view suffix;
  // A count that is within the limits.
  int supported_count;

  [[nodiscard]] std::string make_statement(int count) const {
    std::string sql(head);
    for (const std::string_view part : {prefix, suffix}) {
      for (int index = 0; index < count; ++index) {
        fmt::format_to(std::back_inserter(sql), fmt::runtime(part), index, index + 1);
      }
      if (part.data() == prefix.data()) sql += core;
    }
    return sql;
  }
};

const std::vector<Nesting> kNestings{
    {"OperatorChain", "SELECT ", "", "random()", " + 1", 990},
    {"RightOperands", "SELECT ", "1 + (", "random()", ")", 990},
    {"Negations", "SELECT ", "NOT ", "random() < 2", "", 990},
    {"NegatedLists", "SELECT ", "(", "(random() < 2)", " NOT IN (true, false))", 990},
    {"Casts", "SELECT ", "", "random()", "::text::float8", 490},
    {"Calls", "SELECT ", "abs(", "random()", ")", 990},
    {"Cases", "SELECT ", "CASE ", "random()", " WHEN 1 THEN 2 END", 990},
    {"Slices", "SELECT (ARRAY[random()])", "", "", "[1:1]", 990},
    {"ScalarSubqueries", "", "SELECT (", "SELECT 1", ")", 190},
    {"ExistsSubqueries", "", "SELECT FROM t t{0} WHERE EXISTS (", "SELECT WHERE t0.a = 1", ")",
     190},
    {"DerivedTables", "", "SELECT a + 1 AS a FROM (", "TABLE t", ") s ORDER BY 1 LIMIT 1", 190},
    {"NestedCommonTables", "", "WITH c AS (", "TABLE t", ") TABLE c", 190},
    {"ChainedCommonTables", "WITH c0 AS (TABLE t)", ", c{1} AS MATERIALIZED (TABLE c{0})",
     " TABLE c200", "", 200},
    {"InlinedCommonTables", "WITH c0 AS (TABLE t)",
     ", c{1} AS (SELECT DISTINCT unnest(ARRAY[rank() OVER (ORDER BY -max(a))]) + 0 AS a FROM c{0} "
     "WHERE a > 0 GROUP BY a + 1 HAVING count(*) > 0 ORDER BY 1 LIMIT 1)",
     " TABLE c200", "", 200},
    {"SetOperations", "TABLE t", "", "", " UNION TABLE t", 990},
    {"Joins", "SELECT 1 FROM t", "", "", " JOIN t t{0} ON t{0}.a = t.a", 990},
    {"OuterJoins", "SELECT 1 FROM t", "", "", " LEFT JOIN t t{0} USING (a)", 990},
    {"FromItems", "SELECT 1 FROM t", "", "", ", t t{0}", 990},
    {"Semijoins", "SELECT FROM t WHERE true", "", "", " AND EXISTS (SELECT WHERE a > -{0})", 990},
    {"Windows", "SELECT 1", "", "", ", rank() OVER (ORDER BY {0} + 0)", 990},
    {"Ranges", "SELECT ", "(", "(random() < 2)", " BETWEEN false AND true)", 10},
};

void PrintTo(const Nesting& nesting, std::ostream* output) {
  *output << nesting.name;
}

class NestingTest : public testing::TestWithParam<Nesting> {
 protected:
  void SetUp() override {
    database_.query_column("CREATE TABLE t (a integer PRIMARY KEY); INSERT INTO t VALUES (1)");
  }

  LocalDatabase database_;
};

TEST_P(NestingTest, WorksUpToTheLimitAndFailsBeyondIt) {
  const std::string supported_sql = GetParam().make_statement(GetParam().supported_count);
  const PostgresResult result = database_.execute(supported_sql);
  EXPECT_EQ(result.error_message, "");
  EXPECT_EQ(result.rows.size(), 1);
  EXPECT_EQ(database_.execute("EXPLAIN ANALYZE " + supported_sql).error_message, "");

  for (const int count : {2100, 100'000}) {
    const PostgresResult failure = database_.execute(GetParam().make_statement(count));
    EXPECT_TRUE(failure.sqlstate.starts_with("54")) << count << ": " << failure.error_message;
  }
}

INSTANTIATE_TEST_SUITE_P(Constructs, NestingTest, testing::ValuesIn(kNestings),
                         [](const auto& nesting) { return nesting.param.name; });

TEST(WideStatementTest, FlatListsHaveNoDepthLimit) {
  LocalDatabase database;
  const Nesting list{"", "SELECT 1 WHERE 5 IN (", "{0}, ", "-1)", "", 0};
  const Nesting disjunction{"", "SELECT 1 WHERE ", "random() = {1} OR ", "true", "", 0};
  const Nesting values{"", "SELECT min(a) FROM (VALUES ", "({1}), ", "(1)) v (a)", "", 0};
  for (const Nesting& statement : {list, disjunction, values}) {
    EXPECT_EQ(database.query_column(statement.make_statement(100'000)),
              std::vector<std::string>{"1"});
  }
}

TEST(CommonTableNestingTest, DepthsOfChainedQueriesAddUp) {
  LocalDatabase database;
  const std::string unions = Nesting{"", "", "", "", " UNION SELECT 1", 0}.make_statement(400);
  const std::string link = ", c{1} AS (TABLE c{0}" + unions + ")";
  const Nesting chain{"", "WITH c0 AS (SELECT 1)", link, " TABLE c2", "", 0};
  EXPECT_EQ(database.execute(chain.make_statement(2)).rows.size(), 1);
  EXPECT_EQ(database.execute(chain.make_statement(3)).sqlstate, "54001");
}

TEST(ViewNestingTest, DepthOfViewsIsLimited) {
  LocalDatabase database;
  database.query_column("CREATE VIEW v0 AS SELECT random() AS a");
  const Nesting sum{"", "", "", "a", " + 1", 0};
  std::string sqlstate;
  for (int index = 0; index < 1000 && sqlstate.empty(); ++index) {
    sqlstate = database
                   .execute(fmt::format("CREATE VIEW v{} AS SELECT (SELECT a FROM v{}){} AS a",
                                        index + 1, index, sum.make_statement(100).substr(1)))
                   .sqlstate;
  }
  EXPECT_EQ(sqlstate, "54001");
}

}  // namespace
}  // namespace quorate
