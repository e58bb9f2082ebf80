#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/sql/support/local_database.h"

namespace quorate {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

// PostgreSQL's results for these statements depend on its plan.
class SingleEvaluationTest : public testing::Test {
 protected:
  SingleEvaluationTest() {
    query_column(
        "CREATE SEQUENCE numbers; CREATE TABLE queues (id int PRIMARY KEY);"
        "CREATE TABLE jobs (id int PRIMARY KEY, queue_id int);"
        "CREATE TABLE details (job_id int PRIMARY KEY, kind int);"
        "INSERT INTO queues SELECT generate_series(0, 2);"
        "INSERT INTO jobs SELECT i, i % 3 FROM generate_series(1, 30) i;"
        "INSERT INTO details SELECT id, 1 FROM jobs");
  }

  std::vector<std::string> query_column(const std::string& sql) {
    return database_.query_column(sql);
  }

 private:
  LocalDatabase database_;
};

TEST_F(SingleEvaluationTest, VolatileLateralRunsOnceForEachDrivingRow) {
  for (const char* driver :
       {"queues q", "(VALUES (1), (1), (1)) q (id)", "generate_series(1, 3) q (id)",
        "(SELECT a.id FROM queues a, queues b WHERE a.id = 1) q",
        "(SELECT DISTINCT queue_id FROM jobs) q (id)",
        "(SELECT 1 UNION ALL SELECT id FROM queues WHERE id > 0) q (id)", "common q",
        "queues p CROSS JOIN LATERAL (SELECT id FROM jobs WHERE id = 1 + p.id / 9) q"}) {
    for (const char* pattern :
         {"details d, {}, LATERAL {}", "details d, {} CROSS JOIN LATERAL {}",
          "details d CROSS JOIN {} LEFT JOIN LATERAL {} ON true", "{}, details d, LATERAL {}",
          "details d, (SELECT n FROM {}, LATERAL {}) s"}) {
      const std::string items =
          fmt::format(fmt::runtime(pattern), driver, "(SELECT nextval('numbers') n, q.id) l");
      EXPECT_THAT(
          query_column(fmt::format(
              "WITH common AS (TABLE queues) SELECT count(*) FROM {} WHERE d.kind = 1 GROUP BY n",
              items)),
          ElementsAre("30", "30", "30"))
          << items;
    }
  }
}

TEST_F(SingleEvaluationTest, LateralSearchBehindAnUnrelatedTableStartsOnceForEachDrivingRow) {
  for (const char* clauses :
       {"ORDER BY random() LIMIT 1", "ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"}) {
    EXPECT_THAT(
        query_column(fmt::format(
            "EXPLAIN ANALYZE SELECT FROM details d, queues q, LATERAL (SELECT id FROM jobs WHERE "
            "queue_id = q.id {}) c WHERE d.job_id = c.id AND d.kind = 1",
            clauses)),
        Contains(HasSubstr("Limit: 1 (rows=3 loops=3)")));
  }
}

TEST_F(SingleEvaluationTest, EarlierItemNarrowsALateralItemInANestedJoin) {
  for (const char* join : {"JOIN", "LEFT JOIN"}) {
    query_column("SELECT setval('numbers', 1, false)");
    query_column(
        fmt::format("SELECT n FROM details d, jobs j {} LATERAL (SELECT nextval('numbers') n, "
                    "j.id) l ON true WHERE j.id = d.job_id AND EXISTS (SELECT FROM queues WHERE id "
                    "IN (1, 2) AND id = d.job_id)",
                    join));
    EXPECT_THAT(query_column("SELECT currval('numbers')"), ElementsAre("2")) << join;
  }
}

TEST_F(SingleEvaluationTest, LateralRowsAreNotStoredIfNoDrivingRowRepeats) {
  for (const char* items :
       {"jobs j", "generate_series(1, 9) j (id)", "jobs j JOIN queues ON queues.id = j.queue_id"}) {
    EXPECT_THAT(query_column(fmt::format(
                    "EXPLAIN SELECT * FROM {}, LATERAL (SELECT random() * j.id) l", items)),
                Not(Contains(HasSubstr("Memoize"))));
  }
}

}  // namespace
}  // namespace quorate
