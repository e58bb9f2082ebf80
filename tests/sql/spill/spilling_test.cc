#include <gmock/gmock.h>

#include "tests/sql/support/local_database.h"

namespace quorate {
namespace {

// Each needs more than 64 kB.
constexpr auto kQueries = std::to_array<const char*>({
    "SELECT * FROM items ORDER BY label DESC, price",
    "SELECT id FROM items ORDER BY category LIMIT 1500 OFFSET 700",
    "SELECT DISTINCT label, tags FROM items",
    "SELECT DISTINCT ON (label) label, id FROM items ORDER BY label, id DESC",
    "SELECT label, count(*), sum(price), array_agg(id) FROM items GROUP BY 1 ORDER BY 1",
    "SELECT category, count(DISTINCT label), sum(DISTINCT price) FROM items GROUP BY 1",
    "SELECT category, string_agg(label, ',' ORDER BY price, id) FROM items GROUP BY 1",
    "SELECT array_agg(DISTINCT label ORDER BY label DESC) FROM items",
    "SELECT a.id, b.id FROM items a JOIN items b ON a.label = b.label AND a.id <> b.id",
    "SELECT a.id, b.* FROM items a LEFT JOIN items b ON a.price = b.price + 1 AND b.id > a.id",
    "SELECT a.id, b.id FROM items a FULL JOIN items b ON a.price = b.price + 9 ORDER BY 1, 2",
    "SELECT a.id, b.id FROM items a LEFT JOIN items b ON a.label = b.label ORDER BY a.id",
    "SELECT id FROM items a WHERE EXISTS (SELECT FROM items WHERE label = a.label AND id > a.id)",
    "SELECT id FROM items a WHERE NOT EXISTS (SELECT FROM items WHERE price = a.price * 2)",
    "SELECT n, id FROM generate_series(0, 3) n LEFT JOIN items ON category % 2 = n",
    "SELECT n, label FROM generate_series(1, 3) n LEFT JOIN items ON id + n > 3990",
    "SELECT label FROM items EXCEPT SELECT label FROM items WHERE id % 3 = 0 ORDER BY 1",
    "SELECT label FROM items EXCEPT ALL SELECT label FROM items WHERE id % 3 = 0 ORDER BY 1",
    "SELECT label FROM items INTERSECT SELECT label FROM items WHERE id % 3 = 0 ORDER BY 1",
    "SELECT label FROM items INTERSECT ALL SELECT label FROM items WHERE id > 900 ORDER BY 1",
    "SELECT lag(label, 900) OVER w, sum(price) OVER w FROM items WINDOW w AS (ORDER BY id)",
    "WITH c AS MATERIALIZED (TABLE items) SELECT * FROM c UNION ALL SELECT * FROM c",
    "SELECT n FROM generate_series(3990, 4010) n WHERE n > ALL (SELECT id FROM items)",
    R"(SELECT id, (SELECT category), count(DISTINCT category) FROM items
       GROUP BY ROLLUP (id, category))",
    "BEGIN; UPDATE items SET id = -id, label = label || 'x' RETURNING *",
});

class SpillingTest : public testing::Test {
 protected:
  SpillingTest() {
    database_.query_column(R"(
        CREATE TABLE items (id int PRIMARY KEY, category int, label text, price numeric,
                            tags text[], duration interval, ratio float8);
        INSERT INTO items
        SELECT n, n % 5, CASE WHEN n % 101 <> 0 THEN md5((n % 1700)::text) END,
               CASE WHEN n % 97 <> 0 THEN n * 37 % 2500 END, ARRAY[(n % 2)::text, NULL],
               n * interval '1 day 1 second', n / 7.0
        FROM generate_series(1, 4000) n)");
  }

  PostgresResult execute_with_limit(const std::string& sql, std::string_view limit) {
    database_.query_column(
        fmt::format("SET work_mem = '{0}'; SET maintenance_work_mem = '{0}'", limit));
    storage_.written_bytes = 0;
    PostgresResult result = database_.execute(sql);
    EXPECT_EQ(storage_.open_file_count, 0);
    database_.execute("ROLLBACK");
    if (sql.find("ORDER BY") == std::string::npos) std::ranges::sort(result.rows);
    return result;
  }

  LocalDatabase database_;
  MemoryTemporaryStorage& storage_ = database_.get_temporary_storage();
};

TEST_F(SpillingTest, PendingReferentialActionsSpill) {
  database_.query_column(R"(
      CREATE TABLE parents (id int PRIMARY KEY);
      CREATE TABLE children (id int PRIMARY KEY REFERENCES parents ON DELETE CASCADE);
      INSERT INTO parents SELECT generate_series(1, 100);
      INSERT INTO children TABLE parents)");
  for (int count = 0; count < 40; ++count) {
    database_.query_column("ALTER TABLE children ADD FOREIGN KEY (id) REFERENCES parents");
  }
  EXPECT_EQ(execute_with_limit("DELETE FROM parents WHERE id > 1", "64kB").error_message, "");
  EXPECT_GT(storage_.written_bytes, 0);
  EXPECT_THAT(database_.query_column("TABLE children"), testing::ElementsAre("1"));
}

TEST_F(SpillingTest, DeferredChecksSpill) {
  database_.query_column(R"(
      CREATE TABLE links (id int PRIMARY KEY, next_id int REFERENCES links INITIALLY DEFERRED);
      SET work_mem = '64kB')");
  for (const bool has_last_link : {false, true}) {
    storage_.written_bytes = 0;
    database_.query_column("BEGIN");
    for (int first_id = 0; first_id < 3000; first_id += 50) {
      database_.query_column(
          fmt::format("INSERT INTO links SELECT n, n + 50 FROM generate_series({0}, {0} + 49) n;"
                      "SAVEPOINT orphan; INSERT INTO links VALUES (-1, -2); ROLLBACK TO orphan",
                      first_id));
    }
    EXPECT_GT(storage_.written_bytes, 0);
    database_.query_column(fmt::format("INSERT INTO links SELECT generate_series(3000, {})",
                                       has_last_link ? 3049 : 3048));
    EXPECT_EQ(database_.execute("COMMIT").error_message.empty(), has_last_link);
    EXPECT_EQ(storage_.open_file_count, 0);
  }
}

TEST_F(SpillingTest, ResultsDoNotDependOnTheMemoryLimit) {
  for (const char* sql : kQueries) {
    SCOPED_TRACE(sql);
    const PostgresResult expected = execute_with_limit(sql, "64MB");
    ASSERT_FALSE(expected.rows.empty()) << expected.error_message;
    EXPECT_EQ(storage_.written_bytes, 0);
    // The smaller limit takes more than one merge pass.
    for (const std::string_view limit : {"64kB", "1kB"}) {
      EXPECT_TRUE(execute_with_limit(sql, limit).rows == expected.rows) << limit;
      EXPECT_GT(storage_.written_bytes, 0) << limit;
    }
  }
}

TEST_F(SpillingTest, FullDiskFailsTheStatementOnly) {
  for (const char* sql : kQueries) {
    SCOPED_TRACE(sql);
    storage_.max_written_bytes = std::numeric_limits<std::size_t>::max();
    const PostgresResult expected = execute_with_limit(sql, "64kB");
    const std::size_t needed_bytes = storage_.written_bytes;
    for (const std::size_t capacity : {std::size_t{0}, needed_bytes / 2, needed_bytes - 1}) {
      storage_.max_written_bytes = capacity;
      EXPECT_EQ(execute_with_limit(sql, "64kB").sqlstate, "53100") << capacity;
    }
    storage_.max_written_bytes = needed_bytes;
    EXPECT_TRUE(execute_with_limit(sql, "64kB").rows == expected.rows);
  }
}

TEST_F(SpillingTest, CancellationRemovesTheFiles) {
  database_.get_transaction_manager().on_interrupt_check = [&] {
    if (storage_.open_file_count > 0) database_.cancel_statement();
  };
  for (const char* sql : kQueries) {
    EXPECT_EQ(execute_with_limit(sql, "64kB").sqlstate, "57014") << sql;
  }
}

TEST_F(SpillingTest, SchemaChangesSpillTheirSorts) {
  const std::vector<std::string> expected =
      database_.query_column("SELECT id FROM items WHERE label > '' ORDER BY label, id");
  for (const char* sql :
       {"CREATE INDEX ON items (label)", "ALTER TABLE items ALTER category TYPE bigint"}) {
    SCOPED_TRACE(sql);
    EXPECT_EQ(execute_with_limit(sql, "64kB").error_message, "");
    EXPECT_GT(storage_.written_bytes, 0);
    const std::string query = "SELECT id FROM items WHERE label > ''";
    EXPECT_THAT(database_.query_column("EXPLAIN " + query),
                testing::ElementsAre(testing::HasSubstr("items_label_idx")));
    EXPECT_EQ(database_.query_column(query), expected);
  }
  EXPECT_EQ(execute_with_limit("CREATE UNIQUE INDEX ON items (price)", "64kB").sqlstate, "23505");
}

TEST_F(SpillingTest, NewPrimaryKeySortsTheRowsThatAreOutOfOrder) {
  database_.query_column(
      "CREATE TABLE copied (id int, label text);"
      "INSERT INTO copied SELECT id, label FROM items ORDER BY id % 2, id");
  EXPECT_EQ(
      execute_with_limit(
          "BEGIN; INSERT INTO copied VALUES (2); ALTER TABLE copied ADD PRIMARY KEY (id)", "64kB")
          .sqlstate,
      "23505");
  EXPECT_EQ(execute_with_limit("ALTER TABLE copied ADD PRIMARY KEY (id)", "64kB").sqlstate, "");
  EXPECT_GT(storage_.written_bytes, 0);
  EXPECT_EQ(database_.execute("TABLE copied").rows,
            database_.execute("SELECT id, label FROM items").rows);
}

TEST_F(SpillingTest, ManyStepsStayWithinTheLimitOfAStatement) {
  // At the default work_mem, each step has 6 MB, and all of them together exceed the limit.
  constexpr int kStepCount = 110;
  database_.query_column("CREATE VIEW wide AS SELECT id || repeat('x', 1500) AS text FROM items");
  std::string branches = "SELECT 4000";
  std::string columns = "SELECT 4000";
  for (int index = 0; index < kStepCount; ++index) {
    branches += " UNION ALL SELECT count(DISTINCT text) FROM wide";
    columns += fmt::format(", count(DISTINCT text || {})", index);
  }
  EXPECT_THAT(
      database_.execute(branches).rows,
      testing::AllOf(testing::SizeIs(kStepCount + 1), testing::Each(testing::ElementsAre("4000"))));
  EXPECT_THAT(database_.execute(columns + " FROM wide").rows,
              testing::ElementsAre(testing::Each("4000")));
}

}  // namespace
}  // namespace quorate
