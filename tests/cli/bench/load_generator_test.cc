// Runs the load generator and its checker against PostgreSQL, whose answers are trusted.

#include "cli/bench/load_generator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cli/bench/invariant_checker.h"
#include "cli/bench/loader.h"
#include "cli/bench/report.h"
#include "cli/bench/workload.h"
#include "tests/support/postgres_server.h"
#include "tests/support/result_assertions.h"

namespace quorate::bench {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class LoadGeneratorTest : public testing::Test {
 protected:
  void load_features(std::vector<std::string> features) {
    ledger_ = load_database(dsns_, {.scale = 1, .features = std::move(features)}).value();
  }

  void execute_sql(const std::string& sql) {
    ASSERT_EQ(server_.connect().execute(sql).error_message, "");
  }

  RunStatistics run_clients(RunOptions options, const std::string& sql_of_each_second = "") {
    options.warmup_seconds = 0;
    const auto handle_progress = [&](int /*second*/, const Summary& /*summary*/) {
      if (!sql_of_each_second.empty()) execute_sql(sql_of_each_second);
      return true;
    };
    return run_workload(plan_run(dsns_, options, ledger_).value(), ledger_, handle_progress)
        .value();
  }

  std::vector<std::string> find_violations() {
    return check_invariants(dsns_, ledger_, {.shipments_per_range = 3000}).value().violations;
  }

  // Each anomaly is a statement and a part of the violation that it causes. The anomalies
  // accumulate, so each must produce a violation that the earlier ones did not.
  void expect_detection(const std::vector<std::pair<std::string, std::string>>& anomalies) {
    std::vector<std::string> violations = find_violations();
    ASSERT_THAT(violations, IsEmpty());
    for (const auto& [sql, expected_text] : anomalies) {
      EXPECT_THAT(violations, testing::Not(Contains(HasSubstr(expected_text))));
      execute_sql(sql);
      violations = find_violations();
      EXPECT_THAT(violations, Contains(HasSubstr(expected_text))) << sql;
    }
  }

  PostgresServer server_;
  std::vector<std::string> dsns_ = {server_.get_connection_string()};
  Ledger ledger_;
};

TEST_F(LoadGeneratorTest, CountsStayExactAcrossLostConnections) {
  load_features({});
  // A slow commit makes most terminations arrive after the commit and before its acknowledgement.
  execute_sql("ALTER SYSTEM SET commit_delay = 20000");
  execute_sql("ALTER SYSTEM SET commit_siblings = 0");
  execute_sql("ALTER SYSTEM SET fsync = on");
  execute_sql("SELECT pg_reload_conf()");

  const RunStatistics statistics = run_clients(
      {.client_count = 12, .seconds = 3, .weights = {{"hot", 20}}, .interactive_percent = 50},
      R"(SELECT pg_terminate_backend(pid) FROM pg_stat_activity
         WHERE backend_type = 'client backend' AND pid <> pg_backend_pid())");

  EXPECT_TRUE(is_success(check_run_statistics(statistics)));
  EXPECT_GT(statistics.total.failover_count, 0);
  EXPECT_THAT(ledger_.unresolved_counts, testing::Each(testing::Pair(testing::_, 0)));
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(LoadGeneratorTest, StandbyConnectionsSkipAnUnreachableWriter) {
  load_features({});
  // No socket file can exist under /dev/null.
  dsns_.insert(dsns_.end(), {"host=/dev/null", server_.get_connection_string()});

  const RunStatistics statistics =
      run_clients({.client_count = 6, .seconds = 1, .opens_standby_connections = true});

  EXPECT_TRUE(is_success(check_run_statistics(statistics)));
  dsns_.resize(1);
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(LoadGeneratorTest, OpenLoopReportsUnsentTransactions) {
  load_features({});
  const RunStatistics statistics = run_clients({.client_count = 1, .seconds = 1, .rate = 1e6});
  EXPECT_NEAR(statistics.unsent_count + statistics.total.latencies.get_count(), 1e6, 1e4);
  EXPECT_GT(statistics.total.latencies.get_percentile(1), std::chrono::milliseconds(500));
}

TEST_F(LoadGeneratorTest, ReportsWrongAnswers) {
  load_features({});
  execute_sql("DELETE FROM counters");
  const RunStatistics statistics = run_clients({.client_count = 1, .seconds = 1, .mix = "hot"});
  EXPECT_THAT(statistics.unexpected_results.first_message, HasSubstr("\"UPDATE 0\""));
  EXPECT_FALSE(check_run_statistics(statistics));
}

TEST_F(LoadGeneratorTest, PartsOfALoadAddUpToTheWholeDatabase) {
  LoadOptions options{.scale = 1,
                      .region_count = 2,
                      .connection_count = 2,
                      .features = get_mixes().at("large-application").features,
                      .validates_foreign_keys = false};
  const auto load_step = [&](LoadStep step, int part_index, int part_count) {
    std::tie(options.step, options.part_index, options.part_count) =
        std::tuple(step, part_index, part_count);
    ledger_ = load_database(dsns_, options).value();
  };
  load_step(LoadStep::kSchema, 0, 1);
  load_step(LoadStep::kRows, 0, 3);
  load_step(LoadStep::kRows, 1, 3);
  EXPECT_THAT(find_violations(), Contains(HasSubstr("region 1: \"every loaded shipment")));
  load_step(LoadStep::kRows, 2, 3);
  load_step(LoadStep::kConstraints, 0, 1);
  EXPECT_TRUE(is_success(check_run_statistics(run_clients({.client_count = 2, .seconds = 1}))));
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(LoadGeneratorTest, ResumedLoadSkipsTheCommittedBatches) {
  LoadOptions options{.scale = 1, .region_count = 2, .step = LoadStep::kSchema};
  ASSERT_TRUE(is_success(load_database(dsns_, options)));
  options.step = LoadStep::kRows;
  options.part_count = 2;
  ASSERT_TRUE(is_success(load_database(dsns_, options)));
  options.part_count = 1;
  ASSERT_FALSE(load_database(dsns_, options));

  execute_sql("DELETE FROM shipments WHERE region_id = 1 AND shipment_id >= 1000");
  options.is_resumed = true;
  ledger_ = load_database(dsns_, options).value();
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(LoadGeneratorTest, PurgedEventsStayAccountedFor) {
  ledger_ =
      load_database(dsns_,
                    {.scale = 1, .region_count = 2, .connection_count = 3, .features = {"purge"}})
          .value();
  // A slow machine needs a longer run before a client has events that are old enough.
  for (int seconds = 2;
       server_.connect().execute("SELECT 1 FROM purges WHERE event_count > 0").rows.empty();
       seconds *= 2) {
    ASSERT_TRUE(is_success(check_run_statistics(
        run_clients({.client_count = 2, .seconds = seconds, .weights = {{"purge", 5}}}))));
  }
  ASSERT_THAT(find_violations(), IsEmpty());

  execute_sql("DELETE FROM scan_events");
  EXPECT_THAT(find_violations(), Contains(HasSubstr("the remaining and the purged events")));
}

TEST_F(LoadGeneratorTest, CheckerDetectsEachAnomaly) {
  load_features(
      {"tracking", "random-index", "timestamp-index", "status-index", "upserts", "serial-keys"});
  ASSERT_TRUE(is_success(check_run_statistics(run_clients({.client_count = 6,
                                                           .seconds = 2,
                                                           .weights = {{"track", 10}},
                                                           .bulk_update_interval_seconds = 0.5,
                                                           .bulk_row_count = 1000}))));
  expect_detection({
      {"UPDATE counters SET total = 1 WHERE counter_id = 2", "1 hot transactions are stored"},
      {"UPDATE shipments SET scan_count = scan_count + 1 WHERE shipment_id = 7", "scan counts"},
      {"UPDATE accounts SET balance = balance + 0.01 WHERE account_id = 7", "balances"},
      {"UPDATE hub_inventory SET parcel_count = 0 WHERE hub_id = 7", "parcel total"},
      {"UPDATE hub_inventory SET movement_count = movement_count + 1", "hub movements"},
      {"UPDATE shipments SET inspection_count = 99 WHERE shipment_id = 7", "inspection counts"},
      {"DELETE FROM labels WHERE shipment_id = 7", "has a label"},
      {"DELETE FROM shipments WHERE shipment_id = 8", "every loaded shipment"},
      {"INSERT INTO depot_totals VALUES (9999, 1)", "depot totals"},
      {"INSERT INTO audit_log (shipment_id) VALUES (7)", "audit log"},
      {"INSERT INTO invoice_lines VALUES (0, 7, 7, 0)", "one invoice line"},
      {"DELETE FROM scan_events", "0 scan transactions are stored"},
  });
}

TEST_F(LoadGeneratorTest, RetryPolicyDecidesWhetherAConflictFailsTheTransaction) {
  load_features({});
  RunOptions options = {.client_count = 3,
                        .seconds = 1,
                        .mix = "hot",
                        .interactive_percent = 100,
                        .commit_pause_ms = 50,
                        .isolation_level = "repeatable read",
                        .retry_policy = RetryPolicy::kBackoff};
  const Summary with_backoff = run_clients(options).total;
  EXPECT_GT(with_backoff.conflict_count, 0);
  EXPECT_EQ(with_backoff.failed_count, 0);

  options.retry_policy = RetryPolicy::kNever;
  const Summary without_retries = run_clients(options).total;
  EXPECT_GT(without_retries.conflict_count, 0);
  EXPECT_EQ(without_retries.failed_count, without_retries.conflict_count);
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(LoadGeneratorTest, DisjointWritesHaveNoRowConflicts) {
  const std::vector<std::string> mixes = {"inserts", "orm", "batch-load"};
  load_features(mixes);
  for (const std::string& mix : mixes) {
    const RunStatistics statistics = run_clients(
        {.client_count = 2, .seconds = 1, .mix = mix, .isolation_level = "repeatable read"});
    EXPECT_TRUE(is_success(check_run_statistics(statistics))) << mix;
    EXPECT_EQ(statistics.total.conflict_count, 0) << mix;
  }
  expect_detection(
      {{"INSERT INTO hidden_readings VALUES (0, 0, 0, 0, now())", "hidden transactions"},
       {"UPDATE parcels SET scan_count = 1 WHERE id = 7", "scans per parcel"},
       {"DELETE FROM sales WHERE line_number = 7", "every batch is complete"}});
}

class ServicesTest : public LoadGeneratorTest, public testing::WithParamInterface<const char*> {};

TEST_P(ServicesTest, KeepsItsInvariantsAndTheCheckerDetectsEachAnomaly) {
  ledger_ =
      load_database(dsns_, {.scale = 1,
                            .region_count = 2,
                            .features = {GetParam(), "more-indexes", "no-created-at-indexes"}})
          .value();
  const RunOptions options = {.client_count = 8,
                              .seconds = 1,
                              .mix = GetParam(),
                              .weights = {{"redeem_promotion", 20}, {"read_last_order", 10}}};
  // A slow machine needs several runs before every class has committed.
  do {
    ASSERT_TRUE(is_success(check_run_statistics(run_clients(options))));
  } while (testing::Value(ledger_.acknowledged_counts, Contains(testing::Pair(testing::_, 0))));
  expect_detection({
      {"UPDATE customers SET balance_cents = 0", "balances equal"},
      {"UPDATE customers SET order_count = order_count + 1", "order counts equal"},
      {"UPDATE customers SET login_count = 2 * login_count", "record_login transactions"},
      {"UPDATE orders SET version = version + 1", "versions equal"},
      {"UPDATE promotions SET redemption_count = 0", "redemption counts equal"},
      {"DELETE FROM order_items", "totals equal"},
      {"DELETE FROM payments", "0 record_payment transactions"},
      {"DELETE FROM order_events", "0 advance_order transactions"},
  });
}

INSTANTIATE_TEST_SUITE_P(KeyTypes, ServicesTest,
                         testing::Values("services", "services-serial", "services-uuid"));

TEST_F(LoadGeneratorTest, HotRowsKeepTheirInvariantsAndTheCheckerDetectsEachAnomaly) {
  load_features({"hot-rows"});
  ASSERT_TRUE(is_success(
      check_run_statistics(run_clients({.client_count = 4, .seconds = 1, .mix = "hot-rows"}))));
  expect_detection({{"UPDATE stock_levels SET quantity = quantity + 1", "total quantity"},
                    {"UPDATE sales_totals SET sale_count = sale_count + 1", "add_to_total"},
                    {"UPDATE number_series SET last_number = last_number + 1", "skip_number"},
                    {"INSERT INTO documents VALUES (0, 0, 0)", "issue_number"}});
}

TEST_F(LoadGeneratorTest, QueueConsumersTakeEachRowOnce) {
  ledger_ = load_database(dsns_, {.scale = 1, .features = {"queue"}}).value();
  RunOptions options = {.client_count = 4, .seconds = 1, .mix = "queue"};
  options.rate = 500;
  options.weights = {{"add_job", 1}, {"delete_message", 1}};
  ASSERT_TRUE(is_success(check_run_statistics(run_clients(options))));
  expect_detection({{"UPDATE jobs SET status = 0", "claim_job transactions"},
                    {"DELETE FROM messages WHERE id = (SELECT min(id) FROM messages)",
                     "delete_message transactions"}});
}

TEST_F(LoadGeneratorTest, TpccKeepsItsConditionsAndTheCheckerDetectsEachViolation) {
  ledger_ = load_database(dsns_, {.region_count = 2, .features = {"tpcc"}}).value();
  ASSERT_TRUE(is_success(
      check_run_statistics(run_clients({.client_count = 6, .seconds = 2, .mix = "tpcc"}))));
  ASSERT_THAT(find_violations(), IsEmpty());

  execute_sql(R"(
      UPDATE district SET d_ytd = d_ytd + 0.01, d_next_o_id = d_next_o_id + 1 WHERE d_id = 1;
      DELETE FROM new_order WHERE no_o_id = 2999;
      DELETE FROM order_line WHERE ol_o_id = 2998 AND ol_number = 1;
      UPDATE customer SET c_ytd_payment = c_ytd_payment + 0.01 WHERE c_id = 7;
      UPDATE stock SET s_ytd = s_ytd + 1 WHERE s_i_id = 7)");
  const std::vector<std::string> violations = find_violations();
  for (const Invariant& invariant : get_features().at("tpcc").invariants) {
    EXPECT_THAT(violations, Contains(HasSubstr(invariant.description)));
  }
}

}  // namespace
}  // namespace quorate::bench
