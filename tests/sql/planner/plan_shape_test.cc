#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include "tests/sql/support/local_database.h"

namespace quorate {
namespace {

class PlanShapeTest : public testing::Test {
 protected:
  void SetUp() override {
    database_.query_column(R"(
        CREATE TABLE account (region integer, id integer, name varchar(20) UNIQUE, balance numeric,
                              PRIMARY KEY (region, id));
        CREATE TABLE parcel (region integer, id bigint, account_id integer, weight integer,
                             status integer, PRIMARY KEY (region, id));
        CREATE INDEX by_account ON parcel (region, account_id);
        CREATE INDEX by_weight ON parcel (weight);
        CREATE TABLE note (parcel_id bigint, body text))");
  }

  // Each level of indentation becomes one '>'.
  std::string explain(const std::string& sql) {
    std::vector<std::string> lines = database_.query_column("EXPLAIN " + sql);
    for (std::string& line : lines) {
      const std::size_t indentation = line.find_first_not_of(' ');
      line.replace(0, indentation, indentation / 2, '>');
    }
    return absl::StrJoin(lines, " ");
  }

  int count_scanned_rows(const std::string& clauses) {
    int row_count = 0;
    for (const std::string& line :
         database_.query_column("EXPLAIN ANALYZE SELECT * FROM parcel a " + clauses)) {
      if (line.find("Scan on") != std::string::npos)
        row_count += std::stoi(line.substr(line.rfind("rows=") + 5));
    }
    return row_count;
  }

  LocalDatabase database_;
};

TEST_F(PlanShapeTest, EqualitiesAndRangesChooseTheIndex) {
  EXPECT_EQ(explain("SELECT * FROM parcel WHERE id = 5 AND 1::bigint = region"),
            "Scan on parcel using parcel_pkey: region = 1 AND id = 5");
  EXPECT_EQ(
      explain("SELECT * FROM parcel WHERE region = 1 AND account_id = 2 AND id > 3"),
      "Cheapest Of >Filter: parcel.id > 3 "
      ">>Scan on parcel using by_account: region = 1 AND account_id = 2 "
      ">Filter: parcel.account_id = 2 >>Scan on parcel using parcel_pkey: region = 1 AND id > 3");
  EXPECT_EQ(explain("SELECT * FROM parcel WHERE region = 1 AND id BETWEEN 2 AND 1 + 2"),
            "Scan on parcel using parcel_pkey: region = 1 AND id >= 2 AND id <= 3");
  EXPECT_EQ(explain("SELECT * FROM account WHERE name = 'a'"),
            "Scan on account using account_name_key: name = 'a'");
}

TEST_F(PlanShapeTest, RangeSizesChooseAmongIndexes) {
  database_.query_column(R"(
      INSERT INTO parcel SELECT 1, n, n / 19990, n, 0 FROM generate_series(1, 20000) n)");
  EXPECT_EQ(count_scanned_rows("WHERE region = 1 AND account_id = 0 AND weight < 8"), 7);
  EXPECT_EQ(count_scanned_rows("WHERE region = 1 AND account_id = 1 AND weight > 8"), 11);
  // The trial of the ordered scan reads them too.
  EXPECT_EQ(count_scanned_rows("WHERE region = 1 AND account_id = 0 ORDER BY weight LIMIT 5"), 10);
  EXPECT_EQ(count_scanned_rows("WHERE region = 1 AND account_id = 1 ORDER BY weight LIMIT 5"), 11);
  const std::string join =
      "JOIN parcel b USING (region, id) WHERE a.region = 1 AND a.account_id = ";
  EXPECT_EQ(count_scanned_rows(join + "0 AND b.weight < 8"), 14);
  EXPECT_EQ(count_scanned_rows(join + "1 AND b.weight > 8"), 22);
}

TEST_F(PlanShapeTest, JoinHashesOnlyAfterExpensiveSearches) {
  database_.query_column(R"(
      INSERT INTO parcel SELECT least(n, 100), n, n, n, 0 FROM generate_series(1, 5000) n)");
  const std::string join = "LEFT JOIN parcel b ON b.region = a.region AND b.status = a.weight ";
  EXPECT_EQ(count_scanned_rows(join + "WHERE a.weight < 8"), 14);
  // Searching for every row would read 24 million.
  EXPECT_LT(count_scanned_rows(join), 40'000);
  // Only a row that no search finds would divide by zero.
  EXPECT_EQ(count_scanned_rows("LEFT JOIN parcel b ON b.weight = a.id + 1 AND 1 / (b.id - 1) = 0"),
            9999);
}

TEST_F(PlanShapeTest, PartialIndexNeedsItsPredicateAndExpression) {
  ASSERT_EQ(
      database_.execute("CREATE INDEX folded ON account (lower(name)) WHERE name <> ''").sqlstate,
      "");
  EXPECT_THAT(explain("SELECT * FROM account WHERE lower(name) = 'a' AND name <> ''"),
              testing::EndsWith("using folded: lower(name) = 'a'"));
  EXPECT_THAT(explain("SELECT * FROM account WHERE lower(name) = 'a'"),
              testing::EndsWith("using account_pkey"));
  EXPECT_THAT(explain("SELECT * FROM account WHERE upper(name) = 'a' AND name <> ''"),
              testing::Not(testing::HasSubstr("using folded:")));
}

TEST_F(PlanShapeTest, ParameterValueDecidesOnAPartialIndex) {
  database_.query_column(R"(
      CREATE TABLE job (id int PRIMARY KEY, state varchar(9), is_done boolean);
      CREATE INDEX ready ON job (id) WHERE state = 'ready';
      CREATE INDEX active ON job (id) WHERE state IN ('new', 'running');
      CREATE INDEX pending ON job (id) WHERE NOT is_done)");
  // Like a parameter, a setting is unknown to the planner.
  using testing::HasSubstr;
  EXPECT_THAT(explain("SELECT id FROM job WHERE state = current_setting('role')"),
              testing::AllOf(HasSubstr("using ready"), HasSubstr("using active"),
                             HasSubstr("using job_pkey")));
  EXPECT_THAT(explain("SELECT id FROM job WHERE is_done = current_setting('jit')::boolean"),
              HasSubstr("using pending"));
  EXPECT_THAT(explain("SELECT id FROM job WHERE state > current_setting('role')"),
              testing::Not(HasSubstr("using ready")));
}

TEST_F(PlanShapeTest, ListsAreSearchedFor) {
  EXPECT_EQ(explain("SELECT * FROM parcel WHERE region = 1 AND id IN (3, 2)"),
            "Scan on parcel using parcel_pkey: region = 1 AND id = ANY '{2,3}'");
  EXPECT_EQ(explain("SELECT * FROM parcel WHERE region = 1 AND id IN (SELECT parcel_id FROM note)"),
            "Scan on parcel using parcel_pkey: region = 1 AND id = ANY ARRAY (Subquery 1) "
            "Subquery 1 >Scan on note");
}

TEST_F(PlanShapeTest, DisjunctionsAndPatternsImplySearchConditions) {
  EXPECT_THAT(
      explain("SELECT * FROM parcel WHERE (region, id) IN ((1, 2), (3, 4))"),
      testing::EndsWith("using parcel_pkey: region = ANY ARRAY(1, 3) AND id = ANY ARRAY(2, 4)"));
  EXPECT_THAT(explain("SELECT * FROM account WHERE name LIKE 'ab%'"),
              testing::EndsWith("using account_name_key: name >= 'ab' AND name < 'ac'"));
}

TEST_F(PlanShapeTest, NullsAreSearchedForOrSkipped) {
  EXPECT_EQ(explain("SELECT * FROM parcel WHERE weight IS NULL"),
            "Scan on parcel using by_weight: weight IS NULL");
  EXPECT_THAT(explain("SELECT * FROM parcel WHERE weight IS NULL AND region = 1"),
              testing::ContainsRegex("parcel_pkey: region = 1 .* by_weight: weight IS NULL"));
  EXPECT_THAT(explain("SELECT max(weight) FROM parcel"),
              testing::EndsWith("Backward Scan on parcel using by_weight: weight IS NOT NULL"));
}

TEST_F(PlanShapeTest, LocalTimesAreSearchedForByAnInstant) {
  database_.query_column("CREATE TABLE visit (at timestamp PRIMARY KEY, day date UNIQUE)");
  EXPECT_THAT(explain("SELECT * FROM visit WHERE at > now()"),
              testing::EndsWith("using visit_pkey: at >= earliest_local(now())"));
  EXPECT_THAT(explain("SELECT * FROM visit WHERE day < now()"),
              testing::EndsWith("using visit_day_key: day <= latest_local(now())"));
}

TEST_F(PlanShapeTest, RowComparisonBoundsSeveralColumns) {
  for (const std::string condition :
       {"(region, id) > (1, 2)", "region > 1 OR region = 1 AND id > 2"}) {
    const std::string plan =
        explain("SELECT * FROM parcel WHERE " + condition + " ORDER BY region, id LIMIT 5");
    EXPECT_THAT(plan, testing::StartsWith("Limit: 5 >Filter"));
    EXPECT_THAT(plan, testing::EndsWith("using parcel_pkey: (region, id) >= (1, 2)"));
  }
}

TEST_F(PlanShapeTest, DisjunctionSearchesAnIndexForEachOperand) {
  const std::string query = "SELECT * FROM parcel WHERE region = 1 AND (weight = 2 OR id = 3)";
  EXPECT_EQ(explain(query),
            "Filter: parcel.region = 1 >Distinct: rows of parcel >>Append "
            ">>>Scan on parcel using by_weight: weight = 2 "
            ">>>Scan on parcel using parcel_pkey: region = 1 AND id = 3");
  EXPECT_THAT(explain(query + " ORDER BY id LIMIT 5"), testing::HasSubstr("Append"));
  EXPECT_THAT(explain("SELECT * FROM parcel WHERE weight = 2 OR status = 3"),
              testing::EndsWith(" >Scan on parcel using parcel_pkey"));
}

TEST_F(PlanShapeTest, SubqueryTestStartsFromTheSelectiveSide) {
  EXPECT_EQ(explain("SELECT * FROM account WHERE name = 'a' AND id IN (SELECT weight FROM parcel)"),
            "Nested Loop Semi Join >Scan on account using account_name_key: name = 'a' "
            ">Scan on parcel using by_weight: weight = account.id");
  EXPECT_EQ(
      explain("SELECT * FROM parcel WHERE EXISTS (SELECT FROM account WHERE name = 'a' AND id = "
              "weight)"),
      "Nested Loop Join >Distinct: account.id >>Scan on account using account_name_key: name = 'a' "
      ">Scan on parcel using by_weight: weight = account.id");
  EXPECT_THAT(explain("DELETE FROM parcel WHERE (region, id) IN "
                      "(SELECT region, id FROM parcel WHERE weight < 5 LIMIT 100)"),
              testing::EndsWith("using parcel_pkey: region = parcel.region AND id = parcel.id"));
}

TEST_F(PlanShapeTest, LimitedSortUsesAnIndexOnItsFirstKey) {
  EXPECT_EQ(
      explain("SELECT * FROM parcel ORDER BY weight, status LIMIT 5"),
      "Limit: 5 >Incremental Sort: parcel.weight, parcel.status >>Scan on parcel using by_weight");
}

TEST_F(PlanShapeTest, OptionalFilterHasAPlanForEachCase) {
  EXPECT_EQ(explain("SELECT * FROM parcel WHERE current_user = '' OR weight = 1"),
            "Append >Filter: ONCE(IS_TRUE(current_user() = '')) >>Scan on parcel using parcel_pkey "
            ">Filter: ONCE(NOT(IS_TRUE(current_user() = ''))) >>Scan on parcel using by_weight: "
            "weight = 1");
}

TEST_F(PlanShapeTest, LimitReachesExpressionIndexesAndUnionBranches) {
  database_.query_column("CREATE INDEX folded ON account (lower(name))");
  EXPECT_EQ(explain("SELECT * FROM account ORDER BY lower(name) LIMIT 5"),
            "Limit: 5 >Scan on account using folded");
  EXPECT_THAT(
      explain("SELECT weight FROM parcel UNION ALL SELECT region FROM account ORDER BY 1 LIMIT 5"),
      testing::MatchesRegex("Limit: 5 >Sort[^S]*Scan on parcel using by_weight[^S]*Scan on account "
                            "using account_pkey"));
}

TEST_F(PlanShapeTest, VolatileAndConvertedOperandsUseNoIndex) {
  EXPECT_EQ(explain("SELECT * FROM parcel WHERE weight = random()::integer"),
            "Filter: parcel.weight = random()::integer >Scan on parcel using parcel_pkey");
  EXPECT_EQ(explain("SELECT * FROM parcel WHERE weight = 1.5"),
            "Filter: parcel.weight::numeric = 1.5 >Scan on parcel using parcel_pkey");
}

TEST_F(PlanShapeTest, IndexOrderReplacesSort) {
  EXPECT_EQ(explain("SELECT * FROM parcel WHERE region = 1 ORDER BY id DESC LIMIT 5"),
            "Limit: 5 >Backward Scan on parcel using parcel_pkey: region = 1");
  EXPECT_EQ(explain("SELECT * FROM parcel ORDER BY weight, region, id LIMIT 5"),
            "Limit: 5 >Scan on parcel using by_weight");
  EXPECT_EQ(explain("SELECT * FROM parcel WHERE weight = 1 ORDER BY status LIMIT 5"),
            "Limit: 5 >Sort: parcel.status >>Scan on parcel using by_weight: weight = 1");
}

TEST_F(PlanShapeTest, ExtremesReadOneRowEach) {
  EXPECT_EQ(explain("SELECT max(id) FROM parcel WHERE region = 1"),
            "Aggregate: max(parcel.id) >Limit: 1 >>Filter: NOT(IS_NULL(parcel.id)) "
            ">>>Backward Scan on parcel using parcel_pkey: region = 1");
}

TEST_F(PlanShapeTest, GroupsInIndexOrderAreStreamed) {
  EXPECT_EQ(explain("SELECT count(*) FROM parcel GROUP BY id, region"),
            "Streaming Aggregate by parcel.id, parcel.region: count() "
            ">Scan on parcel using parcel_pkey");
  EXPECT_EQ(explain("SELECT sum(weight) FROM parcel GROUP BY status HAVING status > 1"),
            "Hash Aggregate by parcel.status: sum(parcel.weight) >Filter: parcel.status > 1 "
            ">>Scan on parcel using parcel_pkey");
}

TEST_F(PlanShapeTest, JoinStartsFromTheSelectiveSide) {
  EXPECT_EQ(
      explain("SELECT 1 FROM parcel p, account a "
              "WHERE a.region = p.region AND a.id = p.account_id AND a.name = 'a'"),
      "Nested Loop Join >Scan on account using account_name_key: name = 'a' "
      ">Scan on parcel using by_account: region = account.region AND account_id = account.id");
}

TEST_F(PlanShapeTest, JoinWithoutIndexIsHashed) {
  EXPECT_EQ(explain("SELECT 1 FROM parcel LEFT JOIN note ON parcel_id = id AND body > 'a'"),
            "Hash Left Join: parcel.id = note.parcel_id >Scan on parcel using parcel_pkey "
            ">Filter: note.body > 'a' >>Scan on note");
  EXPECT_EQ(
      explain("SELECT 1 FROM parcel WHERE NOT EXISTS (SELECT FROM note WHERE parcel_id = id)"),
      "Hash Anti Join: parcel.id = note.parcel_id >Scan on parcel using parcel_pkey "
      ">Scan on note");
}

TEST_F(PlanShapeTest, ConditionsReachScansInsideSubqueries) {
  const std::string scan = "Scan on parcel using by_weight: weight = 1";
  EXPECT_EQ(explain("SELECT 1 FROM (SELECT *, id + 1 FROM parcel) s WHERE weight = 1"), scan);
  EXPECT_EQ(explain("WITH c AS (TABLE parcel) SELECT 1 FROM c WHERE weight = 1"), scan);
  EXPECT_EQ(explain("SELECT 1 FROM (TABLE parcel UNION ALL TABLE parcel) s WHERE weight = 1"),
            "Append >" + scan + " >" + scan);
}

TEST_F(PlanShapeTest, ConditionOnAPartitionKeyPassesItsWindow) {
  EXPECT_THAT(explain("SELECT * FROM (SELECT weight, rank() OVER (PARTITION BY weight) FROM "
                      "parcel) s WHERE weight = 1"),
              testing::EndsWith("using by_weight: weight = 1"));
}

TEST_F(PlanShapeTest, LimitEndsAWindowEarly) {
  database_.query_column("INSERT INTO parcel SELECT 1, n, 1, n FROM generate_series(1, 100) n");
  EXPECT_EQ(database_
                .query_column("EXPLAIN ANALYZE SELECT *, lead(id) OVER (ORDER BY weight) FROM "
                              "parcel ORDER BY weight LIMIT 5")
                .at(2),
            "    Scan on parcel using by_weight (rows=6 loops=1)");
}

TEST_F(PlanShapeTest, WritesAreDeferredOnlyIfAScanCouldSeeThem) {
  EXPECT_EQ(explain("UPDATE parcel SET id = 7 WHERE region = 1 AND id = 2"),
            "Update on parcel >Scan on parcel using parcel_pkey: region = 1 AND id = 2");
  EXPECT_EQ(explain("UPDATE parcel SET status = 1 WHERE weight = 2"),
            "Update on parcel >Scan on parcel using by_weight: weight = 2");
  EXPECT_EQ(explain("UPDATE parcel SET weight = weight + 1 WHERE weight = 2"),
            "Update on parcel (deferred) >Scan on parcel using by_weight: weight = 2");
  EXPECT_EQ(explain("INSERT INTO note TABLE note"), "Insert on note (deferred) >Scan on note");
}

TEST(ExplainTest, OnlyAnalyzeExecutes) {
  LocalDatabase database;
  database.query_column("CREATE TABLE t (a integer)");
  const std::string insert = "INSERT INTO t SELECT n FROM generate_series(1, 5) n WHERE n > 2";
  database.query_column("EXPLAIN " + insert);
  std::vector<std::string> lines = database.query_column("EXPLAIN ANALYZE " + insert);
  EXPECT_TRUE(lines.back().starts_with("Execution Time: "));
  lines.pop_back();
  EXPECT_EQ(lines,
            (std::vector<std::string>{
                "Insert on t (rows=3 loops=1)", "  Filter: generate_series > 2 (rows=3 loops=1)",
                "    Function Scan: generate_series(1, 5) (rows=5 loops=1)"}));
  EXPECT_EQ(database.query_column("SELECT count(*) FROM t"), std::vector<std::string>{"3"});
}

TEST_F(PlanShapeTest, BranchesOfAUnionShareOnePlanOfASubquery) {
  database_.query_column(
      "CREATE VIEW parts AS SELECT id, status FROM parcel WHERE region = 1 AND account_id = 1 "
      "UNION ALL SELECT id, status FROM parcel WHERE region = 2 AND account_id = 1");
  constexpr int kReferenceCount = 6;
  std::string sql = "SELECT id FROM parts";
  for (int count = 1; count < kReferenceCount; ++count) {
    sql = "SELECT id FROM parts WHERE status IN (" + sql + ")";
  }
  const auto is_scan = [](const std::string& line) {
    return line.find("region = 2") != std::string::npos;
  };
  EXPECT_EQ(std::ranges::count_if(database_.query_column("EXPLAIN " + sql), is_scan),
            kReferenceCount);
}

TEST_F(PlanShapeTest, TwoListsSkipTheCombinationsThatTheIndexLacks) {
  database_.query_column("INSERT INTO parcel SELECT n, n FROM generate_series(1, 1000) n");
  // Searching for each of the 10^10 combinations would exceed the timeout of the test.
  const std::string sql =
      "SELECT count(*) FROM parcel WHERE region IN (SELECT generate_series(1, 100000)) "
      "AND id IN (SELECT generate_series(1, 100000))";
  EXPECT_EQ(explain(sql).find("Filter"), std::string::npos);
  EXPECT_EQ(database_.query_column(sql).at(0), "1000");
}

TEST_F(PlanShapeTest, BranchesOfAUnionSearchForTheRowsOfASimpleSubquery) {
  EXPECT_THAT(explain("SELECT * FROM (SELECT * FROM parcel WHERE status > 0 UNION ALL "
                      "SELECT * FROM parcel WHERE status < 0) AS parts "
                      "WHERE (region, id) IN (SELECT region, id FROM account WHERE name = 'a')"),
              testing::HasSubstr("parcel_pkey: region = account.region AND id = account.id"));
}

TEST_F(PlanShapeTest, ColumnOfAnAggregatedOrLimitedSubqueryIsComputedBelowAJoin) {
  for (const std::string subquery : {"SELECT max(body)::jsonb AS document FROM note",
                                     "SELECT body::jsonb AS document FROM note LIMIT 1"}) {
    EXPECT_THAT(explain("SELECT document -> weight FROM parcel, (" + subquery + ") AS s"),
                testing::ContainsRegex("(Join|Loop).*>Project"));
  }
}

TEST_F(PlanShapeTest, BooleanColumnIsAnEquality) {
  database_.query_column("ALTER TABLE account ADD is_blocked boolean");
  database_.query_column("CREATE INDEX by_flag ON account (is_blocked)");
  EXPECT_EQ(explain("SELECT * FROM account WHERE is_blocked"),
            explain("SELECT * FROM account WHERE is_blocked = true"));
  EXPECT_EQ(explain("SELECT * FROM account WHERE NOT is_blocked"),
            explain("SELECT * FROM account WHERE is_blocked = false"));
}

TEST_F(PlanShapeTest, SelectiveConditionsReadOnlyTheirRows) {
  database_.query_column("INSERT INTO parcel SELECT 1, n, n, n FROM generate_series(1, 5000) n");
  std::string ranges = "WHERE weight BETWEEN 1 AND 2";
  for (int index = 1; index < 200; ++index) {
    ranges += fmt::format(" OR weight BETWEEN {} AND {}", index * 10, index * 10 + 1);
  }
  EXPECT_EQ(count_scanned_rows(ranges), 400);
  EXPECT_EQ(count_scanned_rows("FULL JOIN parcel b ON b.weight = a.weight WHERE b.weight = 5"), 2);
  EXPECT_EQ(count_scanned_rows("WHERE weight = coalesce(5, weight)"), 1);
}

TEST_F(PlanShapeTest, BoundOnRowNumberIsALimit) {
  const auto explain_window = [&](const std::string& window) {
    return explain("SELECT * FROM (SELECT row_number() OVER (" + window +
                   ") AS n FROM parcel) AS s WHERE n <= 10");
  };
  EXPECT_THAT(explain_window("ORDER BY weight"), testing::ContainsRegex("Limit.*by_weight"));
  EXPECT_THAT(explain_window("PARTITION BY status"), testing::Not(testing::HasSubstr("Limit")));
}

TEST_F(PlanShapeTest, ComputedListIsSortedOnce) {
  // Comparing each of the 10^11 pairs would exceed the timeout of the test.
  EXPECT_EQ(database_
                .query_column("SELECT count(*) FROM generate_series(1, 500000) n "
                              "WHERE n <> ALL (ARRAY(SELECT generate_series(600000, 400001, -1)))")
                .at(0),
            "400000");
}

}  // namespace
}  // namespace quorate
