#include "sql/executor/execution.h"

#include <gtest/gtest.h>

#include "sql/parser/parser.h"
#include "sql/planner/planner.h"
#include "tests/support/engine/test_writer.h"
#include "tests/support/manual_event_loop.h"
#include "tests/support/result_assertions.h"

namespace quorate {
namespace {

constexpr std::size_t kMemoryLimitBytes = 100'000;

// Runs statements that need no table, without temporary files.
class ExecutionTest : public testing::Test, private StatementContext {
 protected:
  ExecutionTest() {
    catalog = &catalog_;
    transaction = transaction_.get();
  }

  Result<std::shared_ptr<const Plan>> plan_statement(std::string_view sql) {
    return plan_query(*parse_query(sql).value(), *this, std::array{Type{TypeId::kInt4}});
  }

  Execution create_execution(std::string_view sql) {
    return Execution(plan_statement(sql).value());
  }

  // Returns the SQLSTATE of a complete run.
  std::string run_execution(Execution& execution, int parameter) {
    Result<bool> has_row =
        execution.open(*this, std::array{Value::from_integer(parameter)}).map([] { return true; });
    while (has_row && *has_row) {
      has_row = execution.advance();
    }
    execution.close();
    return get_result_sqlstate(has_row);
  }

  // Returns the result of run_statement, which is called on a fiber.
  std::string cancel_at_first_yield(absl::FunctionRef<std::string()> run_statement) {
    runner_->set_interrupt(std::nullopt);
    ManualEventLoop loop;
    return loop.run_on_fiber([&] {
      loop.post([&] { runner_->set_interrupt(Error({.code = ErrorCode::kQueryCanceled})); });
      return run_statement();
    });
  }

  TestWriter manager_;
  std::unique_ptr<TransactionRunner> runner_ = manager_.create_runner();

 private:
  UniqueId generate_unique_id() override { return {}; }
  Result<std::int64_t> prepare_sequence_change(const SequenceSchema& sequence) override {
    return sequence.initial_value;
  }
  [[nodiscard]] MemoryLimits get_memory_limits(MemoryUse /*use*/) const override {
    return {.max_bytes = kMemoryLimitBytes};
  }

  SystemObjects system_objects_;
  Catalog catalog_{system_objects_, {}};
  std::unique_ptr<Transaction> transaction_ = runner_->begin({}).value();
};

TEST_F(ExecutionTest, EveryBufferCountsAgainstTheMemoryLimit) {
  for (const char* sql : {
           "SELECT n FROM generate_series(1, $1) n ORDER BY n DESC",
           "SELECT n, count(*) FROM generate_series(1, $1) n GROUP BY n",
           "SELECT DISTINCT n FROM generate_series(1, $1) n",
           "SELECT count(DISTINCT n) FROM generate_series(1, $1) n",
           "SELECT array_agg(n) FROM generate_series(1, $1) n",
           "SELECT ARRAY(SELECT generate_series(1, $1))",
           "SELECT 0 IN (SELECT generate_series(1, $1))",
           "SELECT 0 EXCEPT SELECT generate_series(1, $1)",
           "SELECT count(*) OVER (), n FROM generate_series(1, $1) n",
           "SELECT FROM generate_series(1, 2) m LEFT JOIN generate_series(1, $1) n ON m = n",
           "WITH c AS MATERIALIZED (SELECT generate_series(1, $1)) TABLE c",
       }) {
    SCOPED_TRACE(sql);
    Execution execution = create_execution(sql);
    EXPECT_EQ(run_execution(execution, 10'000), "53200");
    // Each run has the whole budget again.
    for (int run = 0; run < 20; ++run) {
      EXPECT_EQ(run_execution(execution, 500), "00000");
    }
  }
}

TEST_F(ExecutionTest, LargeValuesCountOnlyWhileTheyLive) {
  Execution successive =
      create_execution("SELECT length(repeat('x', $1 + n)) FROM generate_series(1, 50) n");
  EXPECT_EQ(run_execution(successive, 70'000), "00000");
  Execution simultaneous = create_execution("SELECT repeat('x', $1) = repeat('y', $1)");
  EXPECT_EQ(run_execution(simultaneous, 70'000), "53200");
}

TEST_F(ExecutionTest, LongBindingYieldsAndCanBeInterrupted) {
  std::string sql = "VALUES (0)";
  while (sql.size() < 50'000) {
    sql += ",(1)";
  }
  EXPECT_EQ(cancel_at_first_yield([&] { return get_result_sqlstate(plan_statement(sql)); }),
            "57014");
}

TEST_F(ExecutionTest, LongWorkOnOneRowYields) {
  for (const char* sql :
       {"SELECT md5(repeat('0123456789', $1 + n)) FROM generate_series(1, 60) n",
        "SELECT 'y' = ANY (string_to_array(repeat('x', $1), NULL)) FROM generate_series(1, 60)"}) {
    Execution execution = create_execution(sql);
    EXPECT_EQ(cancel_at_first_yield([&] { return run_execution(execution, 2000); }), "57014")
        << sql;
  }
}

TEST_F(ExecutionTest, SortBelowLimitKeepsOnlyTheFirstRows) {
  Execution execution = create_execution(
      "SELECT repeat('x', 50) || n FROM generate_series(1, $1) n ORDER BY 1 DESC LIMIT 10");
  EXPECT_EQ(run_execution(execution, 100'000), "00000");
}

TEST_F(ExecutionTest, EndlessStatementsCanBeInterrupted) {
  for (const char* sql : {
           "SELECT count(*) FROM generate_series(1, $1) a, generate_series(1, $1) b, "
           "generate_series(1, $1) c, generate_series(1, $1) d, generate_series(1, $1) e",
           "SELECT max(n) FROM generate_series(1, 1e18::bigint * sign($1)::integer) n",
           "WITH RECURSIVE c (n) AS (SELECT $1 UNION ALL TABLE c) SELECT FROM c WHERE n < 0",
       }) {
    SCOPED_TRACE(sql);
    int check_count = 0;
    runner_->set_interrupt(std::nullopt);
    manager_.on_interrupt_check = [&] {
      if (++check_count == 2000) runner_->set_interrupt(Error({.code = ErrorCode::kQueryCanceled}));
    };
    Execution execution = create_execution(sql);
    EXPECT_EQ(run_execution(execution, 100), "57014");
  }
}

}  // namespace
}  // namespace quorate
