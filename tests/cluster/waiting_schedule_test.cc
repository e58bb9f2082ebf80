// Random schedules of sessions that wait for their rows, on different writers. PostgreSQL must give
// the same results if it gets each statement at the time at which it has ended here.

#include <algorithm>
#include <random>

#include "tests/cluster/cluster_fixture.h"
#include "tests/support/postgres_server.h"
#include "tests/support/schedule_checker.h"

namespace quorate {
namespace {

constexpr const char* kSchema = R"(
    CREATE TABLE invoice (id int PRIMARY KEY, total int CHECK (total < 90), code int UNIQUE);
    CREATE TABLE line (id int PRIMARY KEY, invoice_id int REFERENCES invoice ON DELETE CASCADE,
                       cents int);
    CREATE TABLE report (id int PRIMARY KEY, cents int);
    CREATE FUNCTION add_cents(line_id int) RETURNS int LANGUAGE plpgsql AS $$
      DECLARE old_cents int;
      BEGIN
        SELECT cents INTO old_cents FROM line WHERE id = line_id FOR UPDATE;
        UPDATE line SET cents = old_cents + 2 WHERE id = line_id;
        RETURN old_cents;
      END $$)";
constexpr const char* kReset = R"(
    DELETE FROM report; DELETE FROM invoice; INSERT INTO invoice VALUES (1, 0, 1), (2, 0, NULL);
    INSERT INTO line VALUES (1, 1, 5), (2, 2, 7))";
constexpr const char* kFinalRead = R"(
    SELECT 0, id, total, code FROM invoice UNION ALL SELECT 1, * FROM line
    UNION ALL SELECT 2, id, cents, 0 FROM report ORDER BY 1, 2)";

// {0} is an invoice and {1} is a line.
constexpr auto kStatements = std::to_array<std::string_view>({
    "SELECT total FROM invoice WHERE id = {0} FOR UPDATE",
    "SELECT total FROM invoice WHERE id = {0} FOR NO KEY UPDATE",
    "SELECT total FROM invoice WHERE id = {0} AND total < 10 FOR SHARE",
    "SELECT id FROM invoice WHERE id = {0} FOR KEY SHARE",
    "SELECT id, cents FROM line WHERE invoice_id = {0} ORDER BY id FOR UPDATE",
    "SELECT id FROM line ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
    "SELECT cents FROM line WHERE id = {1} FOR UPDATE NOWAIT",
    "SELECT add_cents({1})",
    "INSERT INTO invoice VALUES ({0}, 0)",
    "INSERT INTO line VALUES ({1}, {0}, 40)",
    "INSERT INTO line VALUES ({1}, {0}, 80) ON CONFLICT DO NOTHING",
    "INSERT INTO report VALUES ({0}, 1) ON CONFLICT (id) DO UPDATE SET cents = report.cents + 1 "
    "RETURNING cents",
    "INSERT INTO report SELECT {1}, sum(cents) FROM line ON CONFLICT DO NOTHING",
    "UPDATE invoice SET total = total + 50 WHERE id = {0} RETURNING total",
    "UPDATE invoice SET total = (SELECT count(*) FROM line WHERE invoice_id = {0}) WHERE id = {0}",
    "UPDATE invoice SET code = {1} WHERE id = {0}",
    "UPDATE line SET cents = cents + 1 WHERE invoice_id = {0}",
    "UPDATE line SET invoice_id = {0} WHERE id = {1}",
    "DELETE FROM line WHERE id = {1} RETURNING cents",
    "DELETE FROM invoice WHERE id = {0}",
    "SELECT count(*), sum(cents) FROM line WHERE invoice_id = {0}",
    "SELECT total FROM invoice WHERE id = {0}",
});

bool updates_line(const std::string& sql) {
  return sql.starts_with("UPDATE line") || sql.starts_with("SELECT add_cents");
}

bool writes_line(const std::string& sql) {
  return updates_line(sql) || sql.starts_with("INSERT INTO line");
}

struct Step {
  std::size_t client_index = 0;
  std::string sql;
  std::string result;
};

// The steps that have ended between two instants at which every client was idle or blocked.
using StepGroup = std::vector<Step>;

std::string receive_result(const PostgresConnection& connection) {
  std::string text;
  while (PGresult* const result = PQgetResult(connection.get_handle())) {
    const char* const sqlstate = PQresultErrorField(result, PG_DIAG_SQLSTATE);
    text = sqlstate != nullptr ? sqlstate : PQcmdStatus(result);
    for (int row = 0; row < PQntuples(result); ++row) {
      for (int column = 0; column < PQnfields(result); ++column) {
        text += fmt::format("{}{}", column == 0 ? ' ' : '|', PQgetvalue(result, row, column));
      }
    }
    PQclear(result);
  }
  return text;
}

std::string run_statement(const PostgresConnection& connection, const std::string& sql) {
  PQsendQuery(connection.get_handle(), sql.c_str());
  return receive_result(connection);
}

bool is_blocked(const PostgresConnection& monitor, const PostgresConnection& connection) {
  return run_statement(monitor, fmt::format("SELECT WHERE pg_blocking_pids({}) <> '{{}}'",
                                            PQbackendPID(connection.get_handle()))) == "SELECT 1";
}

class WaitingScheduleTest : public ClusterTest {
 protected:
  struct Client {
    PostgresConnection connection;
    // On the same writer.
    PostgresConnection monitor;
    PostgresConnection reference;
    // The next one is last.
    std::vector<std::string> statements;
    bool is_running = false;
  };

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterTest::SetUp());
    for (int index = 0; index < kWriterCount; ++index) {
      const Client& client =
          clients_.emplace_back(Client{.connection = PostgresConnection(cluster_.get_dsn(index)),
                                       .monitor = PostgresConnection(cluster_.get_dsn(index)),
                                       .reference = PostgresServer::get_shared().connect()});
      run_statement(client.connection, "SET quorate.on_conflict = wait; SET deadlock_timeout = 20");
      run_statement(client.reference, "SET lock_timeout = 5; SET client_min_messages = error");
    }
    run_statement(clients_.front().connection, kSchema);
    run_statement(clients_.front().reference, kSchema);
  }

  std::string draw_statement() {
    return fmt::format(fmt::runtime(kStatements.at(random_() % kStatements.size())),
                       random_() % 4 == 0 ? 2 : 1, 1 + random_() % 3);
  }

  std::vector<std::string> draw_transaction() {
    if (random_() % 5 == 0) return {draw_statement()};
    std::vector<std::string> statements = {"BEGIN"};
    for (std::size_t count = 2 + random_() % 2; count > 0; --count) {
      const bool is_undone = random_() % 8 == 0;
      if (is_undone) statements.emplace_back("SAVEPOINT undone");
      std::string sql = draw_statement();
      // PostgreSQL checks the unchanged foreign key of a row that its transaction has written.
      while (updates_line(sql) && std::ranges::any_of(statements, writes_line)) {
        sql = draw_statement();
      }
      statements.push_back(std::move(sql));
      if (is_undone) statements.emplace_back("ROLLBACK TO undone");
    }
    statements.emplace_back(random_() % 6 == 0 ? "ROLLBACK" : "COMMIT");
    std::ranges::reverse(statements);
    return statements;
  }

  StepGroup wait_until_idle_or_blocked() {
    StepGroup group;
    for (bool is_settled = false; !std::exchange(is_settled, true);) {
      for (std::size_t index = 0; index < clients_.size(); ++index) {
        Client& client = clients_[index];
        PGconn* const handle = client.connection.get_handle();
        if (!client.is_running) continue;
        if (PQconsumeInput(handle) != 0 && PQisBusy(handle) != 0) {
          is_settled &= is_blocked(client.monitor, client.connection);
          continue;
        }
        group.push_back({index, client.statements.back(), receive_result(client.connection)});
        client.statements.pop_back();
        client.is_running = is_settled = false;
      }
    }
    return group;
  }

  std::vector<StepGroup> run_random_schedule() {
    run_statement(clients_.front().connection, kReset);
    for (Client& client : clients_) {
      client.statements = draw_transaction();
    }
    std::vector<StepGroup> groups;
    while (!std::ranges::all_of(clients_, [](const Client& c) { return c.statements.empty(); })) {
      Client& client = clients_[random_() % clients_.size()];
      const bool sends = !client.is_running && !client.statements.empty();
      // These can see the first locks of a blocked statement, which PostgreSQL gets only later.
      if (sends && std::ranges::any_of(clients_, &Client::is_running) &&
          (client.statements.back().ends_with("NOWAIT") ||
           client.statements.back().ends_with("SKIP LOCKED"))) {
        client.statements.back() = "SELECT 1";
      }
      if (sends) PQsendQuery(client.connection.get_handle(), client.statements.back().c_str());
      client.is_running |= sends;
      if (StepGroup group = wait_until_idle_or_blocked(); !group.empty())
        groups.push_back(std::move(group));
      if (sends && client.is_running) ++wait_count_;
    }
    groups.push_back({{0, kFinalRead, run_statement(clients_.front().connection, kFinalRead)}});
    return groups;
  }

  // Returns the number of first groups whose results PostgreSQL repeats.
  std::size_t count_matching_groups(const std::vector<StepGroup>& groups) {
    for (const Client& client : clients_) {
      run_statement(client.reference, "ROLLBACK");
    }
    run_statement(clients_.front().reference, kReset);
    const auto matches = [&](const Step& step) {
      // The victim of a deadlock only has to fail.
      const bool is_victim = step.result == "40P01";
      const std::string result = run_statement(clients_[step.client_index].reference,
                                               is_victim ? "SELECT 1 / 0" : step.sql);
      return is_victim || result == step.result;
    };
    return std::ranges::find_if_not(
               groups,
               [&](const StepGroup& group) { return std::ranges::all_of(group, matches); }) -
           groups.begin();
  }

  // Tries each order of the groups from first_index on.
  bool is_allowed(std::vector<StepGroup>& groups, std::size_t first_index) {
    const std::size_t matching_count = count_matching_groups(groups);
    if (matching_count == groups.size()) return true;
    for (std::size_t index = matching_count + 1; index-- > first_index;) {
      StepGroup& group = groups[index];
      const StepGroup initial_order = group;
      std::ranges::sort(group, {}, &Step::client_index);
      do {
        if (group.size() > 1 && is_allowed(groups, index + 1)) return true;
      } while (std::ranges::next_permutation(group, {}, &Step::client_index).found);
      group = initial_order;
    }
    return false;
  }

  std::mt19937 random_{static_cast<std::uint32_t>(GTEST_FLAG_GET(random_seed))};
  std::vector<Client> clients_;
  int wait_count_ = 0;
};

TEST_F(WaitingScheduleTest, GivesOnlyResultsOfPostgres) {
  constexpr int kScheduleCount = 200;
  for (int schedule = 0; schedule < kScheduleCount; ++schedule) {
    std::vector<StepGroup> groups = run_random_schedule();
    std::string description;
    for (const StepGroup& group : groups) {
      for (const Step& step : group) {
        description += fmt::format("\n{}: {} -> {}", step.client_index, step.sql, step.result);
      }
      if (group.size() > 1) description += fmt::format(" ({} together)", group.size());
    }
    ASSERT_TRUE(is_allowed(groups, 0)) << description;
  }
  EXPECT_GT(wait_count_, kScheduleCount / 4);
}

// These schedules also have disconnects, triggers, table locks and schema changes. Only the last
// two may cause 40001, and wait less than in PostgreSQL, so the checker searches for the order.
class WaitingScheduleSearchTest : public ClusterTest {
 protected:
  struct Client {
    PostgresConnection connection;
    // On the same writer.
    PostgresConnection monitor;
    bool is_running = false;
  };

  PostgresConnection open_connection(std::size_t writer_index) {
    PostgresConnection connection(cluster_.get_dsn(static_cast<int>(writer_index)));
    run_statement(connection,
                  "SET quorate.on_conflict = wait; SET deadlock_timeout = 20; "
                  "SET client_min_messages = error");
    return connection;
  }

  void wait_until_idle_or_blocked(Schedule& schedule) {
    for (bool is_settled = false; !std::exchange(is_settled, true);) {
      for (std::size_t index = 0; index < clients_.size(); ++index) {
        Client& client = clients_[index];
        PGconn* const handle = client.connection.get_handle();
        if (!client.is_running) continue;
        if (PQconsumeInput(handle) != 0 && PQisBusy(handle) != 0) {
          is_settled &= is_blocked(client.monitor, client.connection);
          continue;
        }
        client.is_running = is_settled = false;
        if (!schedule.end_step(index, receive_step_result(client.connection)))
          run_statement(client.connection, "ROLLBACK");
      }
    }
  }

  void run_schedule(Schedule& schedule) {
    // The number of draws depends on timing, which must not change the later schedules.
    std::mt19937 order(random_());
    while (!schedule.is_finished()) {
      const std::size_t index = order() % clients_.size();
      Client& client = clients_[index];
      if (!client.is_running && schedule.has_next_step(index)) {
        if (const ScheduleStep& step = schedule.begin_step(index); step.disconnects) {
          client.connection = open_connection(index);
          schedule.end_step(index, {"ROLLBACK"});
        } else {
          client.is_running = PQsendQuery(client.connection.get_handle(), step.sql.c_str()) != 0;
        }
      }
      wait_until_idle_or_blocked(schedule);
    }
  }

  std::mt19937 random_{static_cast<std::uint32_t>(GTEST_FLAG_GET(random_seed))};
  std::vector<Client> clients_;
};

TEST_F(WaitingScheduleSearchTest, GivesOnlyResultsThatPostgresAllows) {
  constexpr int kScheduleCount = 200;
  ScheduleChecker checker;
  for (std::size_t index = 0; index < kScheduleClientCount; ++index) {
    clients_.push_back({.connection = open_connection(index), .monitor = open_connection(index)});
  }
  const PostgresConnection observer = open_connection(0);
  ASSERT_EQ(execute_step(observer, Schedule::get_setup_sql()).back(), "UPDATE 1");
  int overlap_count = 0;
  for (int count = 0; count < kScheduleCount; ++count) {
    Schedule schedule(random_);
    run_schedule(schedule);
    overlap_count += schedule.has_overlap() ? 1 : 0;
    EXPECT_FALSE(schedule.has_conflict_without_table_lock()) << schedule.format_steps();
    const StepResult final_rows = execute_step(observer, Schedule::kFinalRead);
    EXPECT_TRUE(checker.is_allowed(schedule, final_rows))
        << schedule.format_steps() << testing::PrintToString(final_rows);
    ASSERT_EQ(execute_step(observer, schedule.get_reset_sql()).back(), "UPDATE 1");
  }
  EXPECT_GT(overlap_count, kScheduleCount / 2);
}

}  // namespace
}  // namespace quorate
